"""With three data nodes, a lost coordinator or standby is replaced without an operator."""

import shutil
import subprocess
import time
from contextlib import ExitStack, contextmanager

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.hosts import Hosts

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"


@pytest.fixture(scope="module")
def module_hosts(tmp_path_factory):
    settings = {"mpp.peer_timeout": "30s", "mpp.promotion_delay": "0", "mpp.detachment_delay": "0"}
    directory = tmp_path_factory.mktemp("failover") / "hosts"
    with Hosts(directory, node_count=3, settings=settings) as hosts:
        hosts.start()
        yield hosts


@pytest.fixture
def hosts(module_hosts):
    """Each test starts with an attached standby, and enables the automatic steps that it needs."""
    module_hosts.replace_stopped_standby()
    set_delays(module_hosts)
    module_hosts.wait_for_attachment()
    create_accounts(module_hosts)
    return module_hosts


def set_delays(hosts, promotion="0", detachment="0"):
    for node in (hosts.coordinator, hosts.standby):
        hosts.execute(f"ALTER SYSTEM SET mpp.promotion_delay = '{promotion}'", node)
        hosts.execute(f"ALTER SYSTEM SET mpp.detachment_delay = '{detachment}'", node)
        hosts.execute("SELECT pg_reload_conf()", node)


def fetch_state(hosts, node=None):
    return hosts.execute("SELECT state FROM mpp.standby", node)[0][0]


def wait_for_promotion(hosts):
    wait_until(lambda: hosts.execute("SELECT pg_is_in_recovery()", hosts.standby) == [(False,)])
    hosts.coordinator, hosts.standby = hosts.standby, hosts.coordinator


@contextmanager
def reject_partner(hosts, node):
    """Cuts the connections that the partner opens to `node`."""
    path = node.data_directory / "pg_hba.conf"
    rules = path.read_text()
    path.write_text(f"host replication all all reject\n{rules}")
    query = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication"
    hosts.execute("SELECT pg_reload_conf()", node)
    wait_until(lambda: not hosts.execute(query, node))
    yield
    path.write_text(rules)
    if node.get_pid():
        hosts.execute("SELECT pg_reload_conf()", node)


def test_lost_coordinator_is_replaced(hosts):
    set_delays(hosts, promotion="3s")
    ((position,),) = hosts.execute("SELECT pg_current_wal_lsn()")
    hosts.execute(DEPOSIT)
    hosts.coordinator.kill()
    wait_for_promotion(hosts)
    assert hosts.fetch_balance() == 1
    # Crash recovery must not need the streamed WAL, which an old disk could have overwritten.
    assert hosts.execute(f"SELECT redo_lsn > '{position}' FROM pg_control_checkpoint()") == [
        (True,)
    ]
    hosts.execute(DEPOSIT)


@contextmanager
def restore_disk_afterwards(node):
    """Ends with `node` killed, and with the disk that it had before the block."""
    copy_path = node.data_directory.with_name("old_disk")
    with node.pause():
        subprocess.run(["cp", "-a", node.data_directory, copy_path], check=True)
    yield
    node.destroy()
    shutil.rmtree(node.data_directory)
    copy_path.rename(node.data_directory)


@pytest.mark.parametrize("lost_byte_count", [0, 2_000_000])
def test_coordinator_with_an_old_disk_is_replaced(hosts, lost_byte_count):
    set_delays(hosts, detachment="1s")
    with restore_disk_afterwards(hosts.coordinator):
        hosts.execute(f"SELECT pg_logical_emit_message(true, '', repeat('x', {lost_byte_count}))")
        hosts.execute(DEPOSIT)
    hosts.run("start", hosts.coordinator, check=False)
    wait_until(lambda: not hosts.coordinator.get_pid())
    hosts.promote()
    assert hosts.fetch_balance() == 1
    hosts.coordinator.kill()
    hosts.run("start", hosts.coordinator)
    assert hosts.fetch_balance() == 1


def test_coordinator_with_an_old_disk_does_not_overwrite_the_standbys_wal(hosts):
    with restore_disk_afterwards(hosts.coordinator):
        hosts.execute(DEPOSIT)
    log_length = len(hosts.coordinator.read_log())
    # The standby can connect for its stream, but the coordinator cannot read its position.
    with reject_partner(hosts, hosts.standby):
        hosts.run("start", hosts.coordinator, "--timeout=2", check=False)
        wait_until(lambda: "before streaming" in hosts.coordinator.read_log()[log_length:])
        # The coordinator's own WAL grows past the standby's.
        hosts.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 2000000), true)")
    wait_until(lambda: not hosts.coordinator.get_pid())
    hosts.standby.kill()
    hosts.run("start", hosts.standby)
    hosts.promote()
    assert hosts.fetch_balance() == 1


def test_standby_with_an_old_disk_is_not_promoted(hosts):
    with restore_disk_afterwards(hosts.standby):
        hosts.execute(DEPOSIT)
        hosts.coordinator.kill()
    hosts.run("start", hosts.standby)
    refusal = hosts.run("promote", hosts.standby, "--timeout=2", check=False)
    assert "did not get enough votes" in refusal.stderr
    hosts.run("start", hosts.coordinator)
    assert hosts.fetch_balance() == 1


def test_coordinator_with_an_old_disk_does_not_detach_the_standby(hosts):
    with restore_disk_afterwards(hosts.coordinator):
        hosts.execute(DEPOSIT)
        hosts.standby.kill()
    refusal = hosts.run("detach-standby", hosts.coordinator, "--timeout=5", check=False)
    assert refusal.returncode != 0
    hosts.coordinator.kill()
    hosts.run("start", hosts.standby)
    hosts.promote()
    assert hosts.fetch_balance() == 1


def test_empty_machine_creates_no_cluster_while_its_partner_is_silent(tmp_path):
    with Hosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        create_accounts(hosts)
        empty = hosts.coordinator
        empty.destroy()
        shutil.rmtree(empty.data_directory.parent)
        hosts.promote()
        with ExitStack() as pauses:
            for silent_nodes in ([hosts.coordinator], hosts.data_nodes):
                for node in silent_nodes:
                    pauses.enter_context(node.pause())
                refusal = hosts.run("start", empty, "--timeout=1", check=False)
                assert "no new cluster is created" in refusal.stderr
                assert not empty.data_directory.exists()
        hosts.run("start", empty)
        hosts.wait_for_attachment()
        assert hosts.fetch_balance() == 0


def test_pg_promote_commits_nothing_without_the_election(hosts):
    with ExitStack() as pauses:
        for node in hosts.data_nodes:
            pauses.enter_context(node.pause())
        hosts.execute("SELECT pg_promote()", hosts.standby)
        wait_for_promotion(hosts)
        commit = run_in_background(hosts.execute, "CREATE SCHEMA promoted")
        query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'SCHEMA'"
        wait_until(lambda: hosts.execute(query))
    commit.result()
    wait_until(lambda: not hosts.standby.get_pid())
    assert hosts.fetch_balance() == 0


def test_standby_is_replaced_by_a_machine_with_another_address(tmp_path):
    with Hosts(tmp_path / "hosts", node_count=3, settings={"mpp.promotion_delay": "3s"}) as hosts:
        hosts.start()
        create_accounts(hosts)
        replaced = hosts.move_standby("127.0.0.9")
        hosts.run("start", hosts.standby, "--timeout=60")
        hosts.execute(DEPOSIT)
        wait_until(lambda: fetch_state(hosts, replaced) == "detached")
        hosts.wait_for_attachment()
        hosts.coordinator.kill()
        wait_for_promotion(hosts)
        assert hosts.fetch_balance() == 1


def test_lost_standby_is_detached_and_attached_again(hosts):
    set_delays(hosts, detachment="1s")
    with hosts.connect(autocommit=False) as connection:
        connection.execute(DEPOSIT)
        hosts.standby.kill()
        assert hosts.execute(BALANCE) == [(0,)]
    assert fetch_state(hosts) == "lost"
    hosts.run("start", hosts.standby)
    set_delays(hosts, promotion="3s")
    hosts.wait_for_attachment()
    hosts.coordinator.kill()
    wait_for_promotion(hosts)
    assert hosts.fetch_balance() == 1


def test_standby_that_answers_but_flushes_nothing_is_detached(hosts):
    set_delays(hosts, detachment="1s")
    with hosts.standby.pause("walreceiver"):
        hosts.execute(DEPOSIT)
        wait_until(lambda: fetch_state(hosts, hosts.standby) == "detached")
    hosts.wait_for_attachment()


def test_detached_standby_is_not_promoted(hosts):
    set_delays(hosts, promotion="3s", detachment="1s")
    with hosts.standby.pause():
        hosts.execute(DEPOSIT)
        hosts.coordinator.kill()
    wait_until(lambda: fetch_state(hosts, hosts.standby) == "detached")
    assert hosts.execute("SELECT pg_is_in_recovery()", hosts.standby) == [(True,)]
    hosts.run("start", hosts.coordinator)
    assert hosts.fetch_balance() == 1


def test_replaced_coordinator_that_reaches_only_the_nodes_stops(hosts):
    old = hosts.coordinator
    with reject_partner(hosts, old), reject_partner(hosts, hosts.standby):
        set_delays(hosts, promotion="1s")
        wait_for_promotion(hosts)
        assert hosts.fetch_balance() == 0
        log_length = len(hosts.coordinator.read_log())
        hosts.execute(DEPOSIT)
        stale_read = run_in_background(hosts.execute, BALANCE, old)
        set_delays(hosts, detachment="1s")
        wait_until(lambda: not old.get_pid())
    assert isinstance(stale_read.exception(), psycopg.OperationalError)
    assert "is down" not in hosts.coordinator.read_log()[log_length:]


def test_coordinator_that_was_cut_off_from_all_continues(hosts):
    set_delays(hosts, detachment="500ms")
    with ExitStack() as pauses:
        for node in (hosts.standby, *hosts.data_nodes):
            pauses.enter_context(node.pause())
        time.sleep(2)
    hosts.execute(DEPOSIT)
    hosts.wait_for_attachment()
    assert hosts.fetch_balance() == 1


def test_power_cut_of_all_machines_changes_no_role(hosts):
    set_delays(hosts, promotion="12s", detachment="2s")
    hosts.execute(DEPOSIT)
    for node in hosts.nodes:
        node.kill()
    hosts.start()
    assert hosts.execute("SELECT pg_is_in_recovery()", hosts.standby) == [(True,)]
    assert hosts.fetch_balance() == 1


def test_promotion_continues_after_a_crash_of_the_winner(hosts):
    hosts.execute(DEPOSIT)
    hosts.coordinator.kill()
    hosts.standby.arm_fault("succession_after_store", "pause")
    promotion = run_in_background(hosts.run, "promote", hosts.standby)
    hosts.standby.wait_for_fault("succession_after_store")
    hosts.standby.kill()
    hosts.standby.disarm_all_faults()
    assert promotion.exception()
    hosts.run("start", hosts.standby)
    wait_for_promotion(hosts)
    assert hosts.fetch_balance() == 1


def test_delayed_attachment_does_not_overwrite_a_promoted_server(hosts):
    old, new = hosts.coordinator, hosts.standby
    query = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'SELECT mpp.run_succession%'"
    with old.pause("pg_mpp succession"), reject_partner(hosts, old):
        attachment = run_in_background(hosts.run, "attach-standby", new)
        wait_until(lambda: hosts.execute(query))
        set_delays(hosts, promotion="1s")
        wait_for_promotion(hosts)
        assert hosts.fetch_balance() == 0
        hosts.execute(DEPOSIT)
    assert attachment.exception()
    wait_until(lambda: not old.get_pid())
    assert hosts.fetch_balance() == 1
