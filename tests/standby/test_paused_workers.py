"""A coordinator that answers its standby, but cannot serve, is replaced."""

import signal

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts
from harness.manual_hosts import ManualHosts
from harness.node import is_process_alive, send_signal


@pytest.mark.parametrize("worker_name", ["pg_mpp dispatcher", "pg_mpp succession", "postmaster"])
def test_coordinator_with_a_paused_worker_is_replaced(tmp_path, worker_name):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute("UPDATE accounts SET balance = balance + 1")
        old = hosts.coordinator
        with old.pause(worker_name):
            hosts.execute("ALTER SYSTEM SET mpp.promotion_delay = '1s'", hosts.standby)
            hosts.execute("SELECT pg_reload_conf()", hosts.standby)
            hosts.coordinator, hosts.standby = hosts.standby, old
            assert hosts.fetch_balance() == 1
        wait_until(lambda: not old.get_pid())


def test_replaced_coordinator_with_a_paused_postmaster_ends_its_sessions(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        with hosts.connect() as session, hosts.coordinator.pause("postmaster"):
            session_pid = session.info.backend_pid
            hosts.promote()
            wait_until(lambda: not is_process_alive(session_pid))


def test_coordinator_in_an_endless_smart_shutdown_is_replaced(tmp_path):
    with ManualHosts(tmp_path / "hosts", 3, {"mpp.peer_timeout": "2s"}) as hosts:
        hosts.start()
        hosts.set_setting("mpp.promotion_delay", "3s")
        postmaster_pid = hosts.coordinator.get_pid()
        assert postmaster_pid
        with hosts.connect():
            send_signal([postmaster_pid], signal.SIGTERM)
            wait_until(
                lambda: hosts.execute("CREATE SCHEMA IF NOT EXISTS later", hosts.standby) == [],
                ignored_errors=(psycopg.Error,),
            )
            wait_until(lambda: not hosts.coordinator.get_pid())


def test_standby_in_a_smart_shutdown_is_not_promoted(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        postmaster_pid = hosts.standby.get_pid()
        assert postmaster_pid
        with hosts.connect(hosts.standby) as connection:
            send_signal([postmaster_pid], signal.SIGTERM)
            wait_until(lambda: "smart shutdown" in hosts.standby.read_log())
            hosts.coordinator.kill()
            connection.execute("ALTER SYSTEM SET mpp.promotion_delay = '100ms'")
            connection.execute("SELECT pg_reload_conf(), pg_sleep(3)")
        assert "is being promoted" not in hosts.standby.read_log()
        wait_until(lambda: not hosts.standby.get_pid())
