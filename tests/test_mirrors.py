"""Failover, catch-up and rebalancing of mirrored data nodes, under concurrent transfers."""

import json
import shutil
import subprocess
import time

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.cluster import run_mppctl
from harness.ports import PortReservation
from harness.transfers import TransferWorkload

SETTINGS = {"mpp.peer_timeout": "3s", "mpp.failover_delay": "1s"}
BULK_ROW_COUNT = 100_000
SYNCHRONIZED = "synchronized"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2, settings=SETTINGS, has_mirrors=True)


@pytest.fixture
def workload(cluster):
    workload = TransferWorkload(cluster)
    yield workload
    workload.stop()


def get_pairs(cluster):
    return cluster.execute("SELECT primary_name, mirror_state FROM mpp.nodes ORDER BY node_index")


def wait_for_pair(cluster, index, primary_name, mirror_state):
    wait_until(lambda: get_pairs(cluster)[index] == (primary_name, mirror_state))


def destroy_disk(node):
    node.kill()
    shutil.rmtree(node.data_directory)


def start_node(cluster, node):
    """Returns whether mppctl had to copy the node's partner."""
    return "Copying" in run_mppctl("start", "--dir", cluster.directory, "--node", node.name).stderr


def start_without_primary(cluster, mirror):
    """mppctl leaves the mirror running, but reports that it has not caught up."""
    arguments = ("--dir", cluster.directory, "--node", mirror.name, "--timeout", 3)
    assert run_mppctl("start", *arguments, check=False).returncode != 0
    wait_until(
        lambda: cluster.execute("SELECT 1", mirror), ignored_errors=(psycopg.OperationalError,)
    )


def get_roles(cluster):
    servers = json.loads(run_mppctl("status", "--dir", cluster.directory, "--json").stdout)
    return {server["name"]: (server["role"], server["mirror_state"]) for server in servers[1:]}


def test_two_destroyed_primaries_are_replaced_and_rebalanced(cluster, workload):
    cluster.execute(f"CREATE TABLE bulk AS SELECT generate_series(1, {BULK_ROW_COUNT}) AS id")
    assert list((cluster.data_nodes[0].data_directory / "mpp_segments").iterdir())
    bulk_sum = BULK_ROW_COUNT * (BULK_ROW_COUNT + 1) // 2
    old_snapshot = cluster.connect()
    old_snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    old_balances = old_snapshot.execute("SELECT * FROM accounts ORDER BY id").fetchall()

    for index, node in enumerate(cluster.data_nodes):
        wait_for_pair(cluster, index, node.name, SYNCHRONIZED)
        destroy_disk(node)
        workload.wait_for_progress()
        assert cluster.fetch_value("SELECT sum(id) FROM bulk") == bulk_sum
    assert get_pairs(cluster) == [("mirror0", "stale"), ("mirror1", "stale")]
    assert get_roles(cluster)["mirror0"] == ("data", "stale")
    refusal = run_mppctl("rebalance", "--dir", cluster.directory, check=False)
    assert "is not synchronized" in refusal.stderr

    cluster.start()
    assert get_pairs(cluster) == [("mirror0", SYNCHRONIZED), ("mirror1", SYNCHRONIZED)]
    assert get_roles(cluster)["data0"] == ("mirror", SYNCHRONIZED)
    assert "Copying" not in run_mppctl("rebalance", "--dir", cluster.directory).stderr
    assert get_pairs(cluster) == [("data0", SYNCHRONIZED), ("data1", SYNCHRONIZED)]

    workload.finish()
    assert workload.report_errors == []
    assert cluster.fetch_value("SELECT sum(id) FROM bulk") == bulk_sum
    assert old_snapshot.execute("SELECT * FROM accounts ORDER BY id").fetchall() == old_balances


@pytest.mark.parametrize(("index", "worker_name"), [(0, None), (1, "pg_mpp engine")])
def test_paused_primary_is_fenced(cluster, workload, index, worker_name):
    primary, mirror = cluster.data_nodes[index], cluster.mirrors[index]
    with primary.pause(worker_name):
        wait_for_pair(cluster, index, mirror.name, "stale")
        workload.wait_for_progress()
    # The former primary runs again, and tries to connect to the other node as before.
    if index == 1:
        wait_until(lambda: "do not agree" in cluster.data_nodes[0].read_log())
    workload.wait_for_progress()
    assert get_pairs(cluster)[index] == (mirror.name, "stale")

    # After a clean shutdown it first tries to follow the new primary, but its WAL has diverged.
    if index == 0:
        cluster.stop(primary)
    assert start_node(cluster, primary)
    mirror.kill()
    workload.finish()
    assert get_pairs(cluster)[index] == (primary.name, "stale")
    assert workload.report_errors == []


def test_lost_mirror_stops_no_commit_and_is_not_promoted(cluster, workload):
    primary, mirror = cluster.data_nodes[0], cluster.mirrors[0]
    with mirror.pause():
        wait_for_pair(cluster, 0, primary.name, "stale")
        workload.wait_for_progress()
    wait_for_pair(cluster, 0, primary.name, SYNCHRONIZED)

    mirror.kill()
    wait_for_pair(cluster, 0, primary.name, "stale")
    workload.wait_for_progress()
    assert workload.report_errors == []
    primary.kill()
    start_without_primary(cluster, mirror)
    wait_until(lambda: len(workload.report_errors) > 100)
    assert get_pairs(cluster)[0] == (primary.name, "stale")
    assert cluster.fetch_value("SELECT pg_is_in_recovery()", mirror)

    cluster.start(primary)
    wait_for_pair(cluster, 0, primary.name, SYNCHRONIZED)
    primary.kill()
    workload.finish()


def test_old_disk_of_mirror_is_not_used_and_catches_up(cluster, workload, tmp_path):
    primary, mirror = cluster.data_nodes[0], cluster.mirrors[0]
    cluster.stop(mirror)
    subprocess.run(["cp", "-a", mirror.data_directory, tmp_path / "old"], check=True)
    assert not start_node(cluster, mirror)
    workload.wait_for_progress()

    # The coordinator's record says that the mirror is synchronized, but its disk is replaced.
    primary.kill()
    destroy_disk(mirror)
    shutil.move(tmp_path / "old", mirror.data_directory)
    start_without_primary(cluster, mirror)
    wait_until(lambda: "its disk is an old copy" in cluster.coordinator.read_log())
    assert get_pairs(cluster)[0][0] == primary.name

    cluster.start(primary)
    assert start_node(cluster, mirror)
    destroy_disk(primary)
    workload.finish()


def test_mirror_whose_wal_is_gone_is_copied(start_cluster):
    settings = {**SETTINGS, "max_slot_wal_keep_size": "48MB", "wal_keep_size": 0}
    cluster = start_cluster(1, settings, has_mirrors=True)
    primary, mirror = cluster.data_nodes[0], cluster.mirrors[0]
    cluster.stop(mirror)
    create_accounts(cluster)
    for _ in range(6):
        cluster.execute("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()", primary)
    cluster.execute("CHECKPOINT", primary)
    assert start_node(cluster, mirror)
    destroy_disk(primary)
    assert cluster.fetch_value(make_balance_query()) == 0


def test_damaged_copy_does_not_replace_an_intact_one(cluster):
    primary, mirror = cluster.data_nodes[0], cluster.mirrors[0]
    cluster.execute(f"CREATE TABLE bulk AS SELECT hashint4(generate_series(1, {BULK_ROW_COUNT}))")
    path = next(primary.data_directory.glob("mpp_segments/*.segment"))
    content = path.read_bytes()
    mirror_path = mirror.data_directory / "mpp_segments" / path.name
    wait_until(lambda: mirror_path.read_bytes() == content, ignored_errors=(OSError,))
    mirror_path.write_bytes(content[:1000] + bytes([content[1000] ^ 1]) + content[1001:])
    primary.kill()
    wait_for_pair(cluster, 0, mirror.name, "stale")
    arguments = ("--dir", cluster.directory, "--node", primary.name, "--timeout", 3)
    assert run_mppctl("start", *arguments, check=False).returncode != 0
    assert path.read_bytes() == content


def test_coordinator_pause_causes_no_failover(cluster, workload):
    with cluster.coordinator.pause():
        # The nodes close their connections after mpp.peer_timeout.
        time.sleep(4)
    workload.finish()
    assert cluster.execute("SELECT term FROM mpp.nodes") == [(0,), (0,)]


def test_promoted_standby_knows_the_primaries(cluster):
    standby = cluster.add_standby()
    create_accounts(cluster)
    cluster.data_nodes[0].kill()
    wait_for_pair(cluster, 0, "mirror0", "stale")
    cluster.execute("UPDATE accounts SET balance = 1")
    cluster.coordinator.kill()
    run_mppctl("promote", "--dir", cluster.directory)
    assert start_node(cluster, cluster.data_nodes[0])
    run_mppctl("rebalance", "--dir", cluster.directory)
    query = "SELECT primary_name, mirror_state, term FROM mpp.nodes WHERE node_index = 0"
    assert cluster.execute(query, standby) == [("data0", SYNCHRONIZED, 2)]
    assert cluster.fetch_value(make_balance_query(), standby) == 1


def test_vote_waits_for_mirror(start_cluster):
    cluster = start_cluster(1, {"mpp.failover_delay": "60s"}, has_mirrors=True)
    create_accounts(cluster)
    query = "SELECT ssl FROM pg_stat_ssl JOIN pg_stat_replication USING (pid)"
    assert cluster.fetch_value(query, cluster.data_nodes[0])
    with pytest.raises(psycopg.OperationalError, match="requires a valid client certificate"):
        cluster.connect(cluster.data_nodes[0], replication="true", sslmode="require")
    with cluster.mirrors[0].pause():
        commit = run_in_background(cluster.execute, "UPDATE accounts SET balance = 1")
        wait_until(lambda: cluster.execute("TABLE mpp.prepared_transactions"))
        # The engine serves reads meanwhile.
        for _ in range(50):
            assert cluster.fetch_value(make_balance_query()) == 0
        assert not commit.done()
    commit.result(60)
    assert cluster.fetch_value(make_balance_query()) == 1


@pytest.mark.parametrize("fault_point", ["pair_record_before_flush", "pair_record_after_flush"])
def test_coordinator_crash_during_failover(cluster, fault_point):
    create_accounts(cluster)
    cluster.execute("UPDATE accounts SET balance = 1")
    cluster.coordinator.arm_fault(fault_point, "pause")
    cluster.data_nodes[0].kill()
    cluster.coordinator.wait_for_fault(fault_point)
    cluster.coordinator.kill()
    cluster.coordinator.disarm_fault(fault_point)
    cluster.start()
    cluster.execute("UPDATE accounts SET balance = balance + 1")
    primary_name, mirror_state = get_pairs(cluster)[0]
    # Without the record, either server may be chosen: both have every commit.
    assert primary_name == "mirror0" or fault_point == "pair_record_before_flush"
    assert mirror_state == SYNCHRONIZED
    cluster.restart()
    assert get_pairs(cluster)[0] == (primary_name, SYNCHRONIZED)
    assert cluster.fetch_value(make_balance_query()) == 2


def test_read_is_retried_on_its_snapshot_without_repeating_host_functions(cluster):
    create_accounts(cluster)
    cluster.execute("CREATE TABLE factors USING heap AS SELECT 3 AS factor; CREATE SEQUENCE calls")
    reader, writer = cluster.connect(), cluster.connect()
    writer.execute("BEGIN; UPDATE accounts SET balance = 5")
    key_readers = [cluster.connect() for _ in range(8)]
    with cluster.data_nodes[1].pause():
        key_reads = [
            run_in_background(session.execute, f"SELECT id, balance FROM accounts WHERE id = {key}")
            for key, session in enumerate(key_readers, 1)
        ]
        query = """
            WITH scale AS MATERIALIZED (SELECT factor * nextval('calls') AS factor FROM factors)
            SELECT sum((balance + 1) * factor), count(*) FROM accounts, scale
        """
        assert reader.execute(query).fetchall() == [(192, 64)]
        assert [read.result(60).fetchone() for read in key_reads] == [
            (key, 0) for key in range(1, 9)
        ]
    # The writes that were not prepared are lost with the primary.
    with pytest.raises(psycopg.OperationalError):
        writer.execute("COMMIT")
    assert cluster.fetch_value(make_balance_query()) == 0


def test_mirrors_are_the_default_on_several_hosts(tmp_path):
    ports = PortReservation(5)
    port, hosts = ports.first_port, ["127.0.0.1", "127.0.0.2"]
    path = tmp_path / "cluster.toml"
    path.touch(0o600)
    layout = f"""
        secret = "0123456789abcdef"
        password = "password"
        coordinator = {{ host = "{hosts[0]}", port = {port} }}
        data = [{{ host = "{hosts[0]}", port = {port + 1} }},
                {{ host = "{hosts[1]}", port = {port + 1} }}]
        settings = {{ "mpp.executor_threads" = 1, max_connections = 20, shared_buffers = "16MB" }}
    """

    def start_host(host):
        return run_mppctl("start", "--config", path, "--host", host, "--dir", tmp_path / host)

    def list_mirrors():
        for task in [run_in_background(start_host, host) for host in hosts]:
            task.result()
        passfile = tmp_path / hosts[0] / "pgpass"
        with psycopg.connect(
            host=hosts[0], port=port, user="postgres", passfile=passfile
        ) as session:
            return session.execute("SELECT mirror_host, mirror_state FROM mpp.nodes").fetchall()

    def stop_hosts():
        for host in hosts:
            run_mppctl("stop", "--dir", tmp_path / host, check=False)

    try:
        path.write_text(f'{layout}\nmirror = [{{ of = "data0", host = "{hosts[0]}" }}]')
        with pytest.raises(RuntimeError, match="must not be on its host"):
            start_host(hosts[0])
        path.write_text(f"{layout}\nmirrors = false")
        assert list_mirrors() == [(None, None), (None, None)]
        stop_hosts()
        path.write_text(layout)
        wait_until(lambda: list_mirrors() == [(hosts[1], SYNCHRONIZED), (hosts[0], SYNCHRONIZED)])
    finally:
        stop_hosts()
        ports.release()
        for host in hosts:
            shutil.rmtree(tmp_path / host, ignore_errors=True)
