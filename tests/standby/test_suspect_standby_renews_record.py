"""A rolled-back standby must not let its replaced coordinator discard the lost election record."""

import signal
import time
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.manual_hosts import ManualHosts
from harness.node import list_child_pids, send_signal
from standby.test_resumed_coordinator import copy_disks, restore_disks

UPDATE = "UPDATE notes SET value = 7 RETURNING value"


def fetch_values(hosts, server, duration_seconds):
    """Returns the first answer of `server` within `duration_seconds`, or None."""
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        try:
            return hosts.execute("TABLE notes", server)
        except psycopg.Error:
            time.sleep(0.2)
    return None


def test_late_dispatcher_detaches_no_promoted_standby(tmp_path):
    settings = {"mpp.detachment_delay": "2s"}
    with ManualHosts(tmp_path / "hosts", node_count=3, settings=settings) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes USING heap AS SELECT 0 AS value")
        hosts.wait_for_replay()
        replaced, successor = hosts.coordinator, hosts.standby
        dispatcher_pids = replaced.get_worker_pids("pg_mpp dispatcher")
        other_pids = {replaced.get_pid(), *list_child_pids(replaced.get_pid())} - {*dispatcher_pids}
        with replaced.pause():
            disks = copy_disks([successor])
            hosts.promote("--timeout=60")
            wait_until(lambda: hosts.execute(UPDATE), ignored_errors=(psycopg.Error,))
            successor.kill()
            restore_disks(hosts, [successor], disks)
            send_signal(list(other_pids), signal.SIGCONT)
            assert fetch_values(hosts, replaced, 30) in (None, [(7,)])


@pytest.mark.parametrize(
    "fault",
    [
        "none",
        "dispatcher_exit",
        pytest.param("backend_crash", marks=pytest.mark.xfail(reason="the detachment is won")),
    ],
)
def test_tie_breaker_votes_for_no_replaced_coordinator(tmp_path, fault):
    with ManualHosts(tmp_path / "hosts", node_count=2, has_mirrors=True) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes AS SELECT 0 AS value")
        hosts.wait_for_replay()
        replaced, successor = hosts.coordinator, hosts.standby
        dispatcher_pids = replaced.get_worker_pids("pg_mpp dispatcher")
        session = hosts.connect()
        with replaced.pause(), ExitStack() as stack:
            disks = copy_disks([successor])
            # The startup process delays the promotion until data0 has voted and is paused.
            startup_pids = [
                pid
                for pid in list_child_pids(successor.get_pid())
                if b"startup" in Path(f"/proc/{pid}/cmdline").read_bytes()
            ]
            send_signal(startup_pids, signal.SIGSTOP)
            promotion = run_in_background(hosts.promote, "--timeout=60")
            wait_until(lambda: "is being promoted" in successor.read_log())
            stack.enter_context(hosts.data_nodes[0].pause())
            send_signal(startup_pids, signal.SIGCONT)
            promotion.result()
            wait_until(lambda: hosts.execute(UPDATE), ignored_errors=(psycopg.Error,))
            for node in (successor, hosts.data_nodes[1]):
                node.kill()
            restore_disks(hosts, [successor], disks)
            if fault == "backend_crash":
                send_signal([session.info.backend_pid], signal.SIGKILL)
            if fault == "dispatcher_exit":
                send_signal(dispatcher_pids, signal.SIGTERM)
        # The coordinator has the time to write a new record.
        assert fetch_values(hosts, replaced, 3) is None
        hosts.run("detach-standby", replaced, "--timeout=10", check=False)
        assert fetch_values(hosts, replaced, 12) in (None, [(7,)])
