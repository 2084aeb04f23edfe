"""mppctl start skips a replaced coordinator that still runs when the command begins."""

import signal
from contextlib import ExitStack

import psycopg

from harness import wait_until
from harness.commands import spawn_mppctl
from harness.hosts import Hosts
from harness.node import send_signal


def test_start_skips_a_replaced_coordinator(tmp_path):
    settings = {"mpp.promotion_delay": "4s"}
    with Hosts(tmp_path / "hosts", node_count=3, settings=settings) as hosts:
        hosts.start()
        hosts.wait_for_attachment()
        # The server then stops during a connection of mppctl.
        hosts.execute("ALTER SYSTEM SET pre_auth_delay = 2")
        hosts.execute("SELECT pg_reload_conf()")
        wait_until(lambda: hosts.execute("SHOW pre_auth_delay") == [("2s",)])
        with ExitStack() as pause:
            pause.enter_context(hosts.coordinator.pause())
            wait_until(
                lambda: hosts.execute("SELECT pg_is_in_recovery()", hosts.standby) == [(False,)],
                ignored_errors=(psycopg.Error,),
            )
            # The postmaster resumes first, so the server accepts sessions but cannot stop itself.
            send_signal([hosts.coordinator.get_pid()], signal.SIGCONT)
            with spawn_mppctl("start", *hosts.get_layout(hosts.coordinator)) as start:
                assert "was replaced by its promoted standby" in start.stderr.readline()
                pause.close()
                messages = start.stderr.read()
                assert start.wait() == 0, messages
