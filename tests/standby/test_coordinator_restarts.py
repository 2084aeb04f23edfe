"""A coordinator starts while its standby is stalled, or is replacing it."""

import psycopg

from harness import wait_until
from harness.accounts import run_in_background
from harness.manual_hosts import ManualHosts


def test_restarted_coordinator_detaches_a_stalled_standby_beside_a_lost_node(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        coordinator = hosts.coordinator
        hosts.data_nodes[2].kill()
        hosts.execute("SELECT pg_wal_replay_pause()", hosts.standby)
        hosts.execute("CREATE TABLE notes USING heap AS SELECT 1")
        coordinator.kill()
        hosts.run("start", coordinator, "--timeout=2", check=False)
        waiting = "SELECT 1 FROM mpp.nodes WHERE last_error ~ 'waiting for its standby'"
        wait_until(lambda: hosts.execute(waiting), ignored_errors=(psycopg.Error,))
        hosts.set_setting("mpp.detachment_delay", "1s")
        wait_until(lambda: hosts.execute("TABLE notes"), ignored_errors=(psycopg.Error,))


def test_start_skips_a_coordinator_that_turns_out_to_be_replaced(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        replaced = hosts.coordinator
        replaced.kill()
        hosts.promote()
        # The command then cannot learn of the promotion before it starts the server.
        with hosts.coordinator.pause():
            start = run_in_background(hosts.run, "start", replaced)
            query = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'mppctl'"
            wait_until(lambda: hosts.execute(query, replaced), ignored_errors=(psycopg.Error,))
        assert "was replaced by its promoted standby" in start.result().stderr
        assert not replaced.get_pid()


def test_standby_is_not_elected_after_an_earlier_record_has_detached_it(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        coordinator, standby = hosts.coordinator, hosts.standby
        # The data node then learns of nothing that the copy lacks.
        coordinator.arm_fault("resolver_before_round", "pause")
        coordinator.wait_for_fault("resolver_before_round")
        old_disk = coordinator.copy_disk()
        path = standby.data_directory / "mpp_succession"
        old_state = path.read_bytes()
        link = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walsender'"
        hosts.execute(f"SELECT pg_terminate_backend(pid) FROM ({link})", standby)
        wait_until(lambda: path.read_bytes() != old_state)
        with standby.pause():
            coordinator.restore_disk(old_disk)
            hosts.run("detach-standby", coordinator)
            wait_until(lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'up'"))
            coordinator.kill()
        assert hosts.run("promote", standby, "--timeout=3", check=False).returncode != 0
        assert "is being promoted" not in standby.read_log()


def test_commit_that_cannot_be_replicated_closes_its_connection(tmp_path):
    with ManualHosts(tmp_path / "hosts", 1, {"mpp.peer_timeout": "2s"}) as hosts:
        hosts.start()
        connection = hosts.connect(autocommit=False)
        connection.execute("CREATE SCHEMA notes")
        hosts.standby.kill()
        commit = run_in_background(connection.commit)
        wait_until(commit.done, timeout=300)
        assert isinstance(commit.exception(), psycopg.OperationalError)
        assert connection.broken
