"""Removal, catch-up and repair of the replicas of shards, under concurrent transfers."""

import json
import re
import shutil
import subprocess
import time

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.cluster import run_mppctl
from harness.ports import PortReservation
from harness.shards import (
    flip_middle_bit,
    get_file_size,
    list_copy_counts,
    list_segment_files,
    list_shards,
    wait_for_balance,
    wait_for_removal,
)
from harness.transfers import TransferWorkload

SETTINGS = {"mpp.peer_timeout": "3s", "mpp.failover_delay": "1s"}
BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
BULK_SUM = "SELECT sum(amount) FROM bulk"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2, settings=SETTINGS, has_mirrors=True)


@pytest.fixture
def workload(cluster):
    workload = TransferWorkload(cluster)
    yield workload
    workload.stop()


def create_bulk_table(cluster):
    """Creates a table that has a segment file in every shard, and returns its sum."""
    cluster.execute("CREATE TABLE bulk (id int, amount int) WITH (mpp.distributed_by = 'id')")
    cluster.execute("INSERT INTO bulk SELECT id, hashint4(id) FROM generate_series(1, 400000) id")
    cluster.execute("VACUUM bulk")
    assert all(map(list_segment_files, cluster.data_nodes))
    return cluster.fetch_value("SELECT sum(hashint4(id)) FROM generate_series(1, 400000) id")


def destroy_disk(node):
    node.kill()
    shutil.rmtree(node.data_directory)


def count_copied_bytes(cluster):
    log = cluster.coordinator.read_log()
    return sum(map(int, re.findall(r"the copy of .* is complete, after (\d+) bytes", log)))


def test_both_nodes_are_destroyed_and_replaced_in_turn(cluster, workload):
    bulk_sum = create_bulk_table(cluster)
    old_snapshot = cluster.connect()
    old_snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    old_balances = old_snapshot.execute("SELECT * FROM accounts ORDER BY id").fetchall()

    for node in cluster.data_nodes:
        destroy_disk(node)
        workload.wait_for_progress()
        assert cluster.fetch_value(BULK_SUM) == bulk_sum
        assert list_copy_counts(cluster) == [1] * 8
        refusal = run_mppctl("rebalance", "--dir", cluster.directory, "--timeout=1", check=False)
        assert f'node "{node.name}" is down' in refusal.stderr
        cluster.start()
        assert list_copy_counts(cluster) == [2] * 8

    run_mppctl("rebalance", "--dir", cluster.directory)
    query = "SELECT count(*) FROM mpp.shards WHERE is_leader AND shard >= 0 GROUP BY node"
    assert cluster.execute(query) == [(4,), (4,)]
    servers = json.loads(run_mppctl("status", "--dir", cluster.directory, "--json").stdout)
    assert [server["role"] for server in servers] == ["coordinator", "data", "data"]
    workload.finish()
    assert workload.report_errors == []
    assert cluster.fetch_value(BULK_SUM) == bulk_sum
    assert old_snapshot.execute("SELECT * FROM accounts ORDER BY id").fetchall() == old_balances


def test_copies_are_restored_without_an_operator(start_cluster):
    cluster = start_cluster(4, {**SETTINGS, "mpp.repair_delay": "2s"}, has_mirrors=True)
    bulk_sum = create_bulk_table(cluster)
    workload = TransferWorkload(cluster)
    try:
        for node in cluster.data_nodes[:2]:
            destroy_disk(node)
            wait_for_removal(cluster, node)
            wait_until(lambda: list_copy_counts(cluster) == [2] * 16)
        cluster.start()
        run_mppctl("rebalance", "--dir", cluster.directory)
        workload.finish()
    finally:
        workload.stop()
    assert [len(list_shards(cluster, node)) for node in cluster.data_nodes] == [9] * 4
    assert workload.report_errors == []
    assert cluster.fetch_value(BULK_SUM) == bulk_sum


@pytest.mark.parametrize(("index", "worker_name"), [(0, None), (1, "pg_mpp engine")])
def test_paused_node_is_removed_and_receives_only_what_it_lacks(
    cluster, workload, index, worker_name
):
    paused, other = cluster.data_nodes[index], cluster.data_nodes[1 - index]
    bulk_sum = create_bulk_table(cluster)
    with paused.pause(worker_name):
        wait_for_removal(cluster, paused)
        workload.wait_for_progress()
    wait_for_balance(cluster)
    stored_bytes = sum(map(get_file_size, list_segment_files(paused)))
    assert 0 < count_copied_bytes(cluster) < stored_bytes / 4
    destroy_disk(other)
    workload.finish()
    assert workload.report_errors == []
    assert cluster.fetch_value(BULK_SUM) == bulk_sum


def test_node_whose_disk_hangs_is_removed(cluster, workload):
    hanging, other = cluster.data_nodes
    hanging.arm_fault("vote_before_flush", "pause")
    wait_for_removal(cluster, hanging)
    assert "because its disk hangs" in cluster.coordinator.read_log()
    workload.wait_for_progress()
    hanging.disarm_fault("vote_before_flush")
    wait_for_balance(cluster)
    other.kill()
    workload.finish()
    assert workload.report_errors == []


@pytest.mark.parametrize("action", ["pause", "error", "crash"])
def test_failed_last_round_resumes_commits_and_lists_no_replica(cluster, workload, action):
    target, source = cluster.data_nodes
    with target.pause():
        wait_for_removal(cluster, target)
        target.arm_fault("replica_before_install", action)
    target.wait_for_fault("replica_before_install")
    workload.wait_for_progress()
    # The other actions happen only once.
    assert action != "pause" or not list_shards(cluster, target)
    target.disarm_fault("replica_before_install")
    wait_for_balance(cluster)
    destroy_disk(source)
    workload.finish()


def test_planned_restarts_fail_no_transaction(cluster, workload):
    for node in cluster.data_nodes:
        cluster.stop(node)
        assert not list_shards(cluster, node)
        workload.wait_for_progress()
        cluster.start(node)
    run_mppctl("rebalance", "--dir", cluster.directory)
    workload.finish()
    assert workload.transfer_errors == workload.report_errors == []


def test_planned_stop_waits_for_an_open_transaction(cluster):
    create_accounts(cluster)
    with cluster.connect(autocommit=False) as writer:
        writer.execute(DEPOSIT)
        stop = run_in_background(cluster.stop, cluster.data_nodes[0])
        wait_until(lambda: "is still open" in cluster.coordinator.read_log())
    stop.result()
    assert cluster.fetch_value(BALANCE) == 1


def test_removed_replica_does_not_take_over(cluster, workload):
    current, stale = cluster.data_nodes
    stale.kill()
    wait_for_removal(cluster, stale)
    workload.wait_for_progress()
    assert workload.report_errors == []
    current.kill()
    cluster.start(stale)
    report_count = len(workload.report_times)
    # This is longer than the delay after which a node is removed.
    time.sleep(6)
    wait_until(lambda: workload.report_errors)
    assert len(workload.report_times) == report_count
    assert not list_shards(cluster, stale)

    cluster.start(current)
    wait_for_balance(cluster)
    current.kill()
    workload.finish()


def test_listed_replica_with_an_old_disk_is_not_used_and_catches_up(cluster, workload, tmp_path):
    current, replaced = cluster.data_nodes
    cluster.stop(replaced, is_immediate=True)
    subprocess.run(["cp", "-a", replaced.data_directory, tmp_path / "old"], check=True)
    cluster.start(replaced)
    workload.wait_for_progress()
    wait_for_balance(cluster)

    with replaced.pause():
        current.kill()
        destroy_disk(replaced)
    shutil.move(tmp_path / "old", replaced.data_directory)
    arguments = ("--dir", cluster.directory, "--node", replaced.name, "--timeout=10")
    assert "its disk is an old copy" in run_mppctl("start", *arguments, check=False).stderr
    with pytest.raises(psycopg.OperationalError):
        cluster.execute(BALANCE)

    cluster.start(current)
    wait_for_balance(cluster)
    destroy_disk(current)
    workload.finish()


def test_two_alternating_disks_lose_no_commit(cluster, tmp_path):
    create_accounts(cluster)
    node, spare = cluster.data_nodes[0], tmp_path / "spare"
    cluster.stop()
    subprocess.run(["cp", "-a", node.data_directory, spare], check=True)
    cluster.start()
    for _ in range(3):
        cluster.execute(DEPOSIT)
        node.kill()
        removed = node.data_directory.rename(tmp_path / "removed")
        spare.rename(node.data_directory)
        removed.rename(spare)
        cluster.start(node)
    cluster.data_nodes[1].kill()
    assert cluster.fetch_value(BALANCE) == 3


def test_damaged_file_is_repaired(cluster):
    bulk_sum = create_bulk_table(cluster)
    damaged, other = cluster.data_nodes
    cluster.stop()
    for path in list_segment_files(damaged):
        flip_middle_bit(path)
    # Queries prefer the leaders, so only the scrubber reads the followers.
    cluster.settings["mpp.scrub_pause"] = "3s"
    cluster.start()

    def are_all_replicas_removed():
        assert cluster.fetch_value(BULK_SUM) == bulk_sum
        return cluster.coordinator.read_log().count("because it is damaged") >= 8

    wait_until(are_all_replicas_removed)
    wait_for_balance(cluster)
    destroy_disk(other)
    assert cluster.fetch_value(BULK_SUM) == bulk_sum


def test_replicas_with_different_damaged_files_repair_each_other(start_cluster):
    cluster = start_cluster(2, {**SETTINGS, "mpp.scrub_pause": "10ms"}, has_mirrors=True)
    table_sums, damaged_paths = {}, []
    for node in cluster.data_nodes:
        old_paths = set(list_segment_files(node))
        table_sums[node.name] = create_bulk_table(cluster)
        cluster.execute(f"ALTER TABLE bulk RENAME TO {node.name}")
        damaged_paths += set(list_segment_files(node)) - old_paths
    # The coordinator must learn of the damage on both nodes at once.
    cluster.stop(cluster.coordinator)
    for path in damaged_paths:
        flip_middle_bit(path)
    wait_until(
        lambda: all(
            any(path.name in node.read_log() for node in cluster.data_nodes)
            for path in damaged_paths
        )
    )
    cluster.start()
    wait_for_balance(cluster)
    cluster.data_nodes[0].kill()
    for name, table_sum in table_sums.items():
        assert cluster.fetch_value(f"SELECT sum(amount) FROM {name}") == table_sum


def test_damaged_copy_does_not_replace_an_intact_one(cluster):
    bulk_sum = create_bulk_table(cluster)
    intact, damaged = cluster.data_nodes
    flip_middle_bit(list_segment_files(damaged)[0])
    intact.kill()
    wait_for_removal(cluster, intact)
    cluster.stop(damaged, is_immediate=True)
    cluster.start(damaged)
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.execute(BULK_SUM)
    cluster.start(intact)
    wait_until(lambda: "because it is damaged" in cluster.coordinator.read_log())
    wait_for_balance(cluster)
    intact.kill()
    assert cluster.fetch_value(BULK_SUM) == bulk_sum


def test_short_outage_of_a_follower_removes_no_replica(start_cluster):
    cluster = start_cluster(2, {"mpp.failover_delay": "60s"}, has_mirrors=True)
    follower = cluster.data_nodes[1]
    cluster.execute("CREATE TABLE rates (id integer) WITH (mpp.distributed_by = 'id')")
    writer = cluster.connect(autocommit=False)
    # The key 0 has the hash 0, so it is in the first shard, which the first node leads.
    writer.execute("INSERT INTO rates VALUES (0)")
    follower.kill()
    wait_until(lambda: cluster.execute("SELECT name FROM mpp.nodes WHERE state = 'down'"))
    commit = run_in_background(writer.commit)
    query = "SELECT pid FROM pg_stat_activity WHERE query = 'COMMIT' AND wait_event = 'Extension'"
    wait_until(lambda: cluster.execute(query))
    cluster.start(follower)
    commit.result(60)
    run_mppctl("rebalance", "--dir", cluster.directory)
    assert "removing the replica" not in cluster.coordinator.read_log()


def test_coordinator_pause_between_two_votes_removes_no_replica(cluster):
    leader, follower = cluster.data_nodes
    cluster.execute("CREATE TABLE rates (id integer) WITH (mpp.distributed_by = 'id')")
    follower.arm_fault("vote_before_flush", "pause")
    commit = run_in_background(cluster.execute, "INSERT INTO rates VALUES (0)")
    follower.wait_for_fault("vote_before_flush")
    wait_until(lambda: cluster.execute("TABLE mpp.prepared_transactions", leader))
    with cluster.coordinator.pause():
        # The nodes close their connections after mpp.peer_timeout.
        time.sleep(4)
        follower.disarm_fault("vote_before_flush")
    expected_rows = [] if commit.exception(60) else [(0,)]
    cluster.wait_until_available()
    run_mppctl("rebalance", "--dir", cluster.directory)
    assert "removing the replica" not in cluster.coordinator.read_log()
    assert cluster.execute("TABLE rates") == expected_rows


def test_coordinator_pause_removes_no_replica_of_two_nodes(cluster, workload):
    with cluster.coordinator.pause():
        time.sleep(4)
    workload.finish()
    assert "removing the replica" not in cluster.coordinator.read_log()


def test_coordinator_pause_and_power_cut_remove_no_replica(start_cluster):
    cluster = start_cluster(3, {"mpp.peer_timeout": "3s"}, has_mirrors=True)
    workload = TransferWorkload(cluster)
    with cluster.coordinator.pause():
        # The nodes close their connections after mpp.peer_timeout.
        time.sleep(4)
    workload.finish()
    cluster.kill()
    cluster.start()
    wait_for_balance(cluster)
    assert "removing the replica" not in cluster.coordinator.read_log()


def test_promoted_standby_knows_the_shard_map(cluster):
    standby = cluster.add_standby()
    first, second = cluster.data_nodes
    create_accounts(cluster)
    first.kill()
    wait_for_removal(cluster, first)
    cluster.execute(DEPOSIT)
    cluster.coordinator.kill()
    run_mppctl("promote", "--dir", cluster.directory)
    assert cluster.fetch_value(BALANCE, standby) == 1
    assert not list_shards(cluster, first, standby)
    cluster.start(first)
    run_mppctl("rebalance", "--dir", cluster.directory)
    second.kill()
    assert cluster.fetch_value(BALANCE, standby) == 1


@pytest.mark.parametrize("placement", ["mpp.replicated", "mpp.distributed_by = 'id'"])
def test_commit_waits_for_the_follower(start_cluster, placement):
    settings = {"mpp.failover_delay": "60s", "mpp.peer_timeout": "60s"}
    cluster = start_cluster(2, settings, has_mirrors=True)
    leader, follower = cluster.data_nodes
    cluster.execute(f"CREATE TABLE rates WITH ({placement}) AS SELECT 0 AS id, 0 AS rate")
    cluster.execute("ANALYZE rates")
    with follower.pause():
        # The key 0 has the hash 0, so it is in the first shard, which the first node leads.
        commit = run_in_background(cluster.execute, "INSERT INTO rates VALUES (0, 1)")
        wait_until(lambda: cluster.execute("TABLE mpp.prepared_transactions", leader))
        for _ in range(50):
            assert cluster.fetch_value("SELECT sum(rate) FROM rates") == 0
        assert not commit.done()
    commit.result(60)
    assert cluster.fetch_value("SELECT sum(rate) FROM rates") == 1


@pytest.mark.parametrize("fault_point", ["shard_map_before_flush", "shard_map_after_flush"])
@pytest.mark.parametrize("is_removal", [True, False], ids=["removal", "addition"])
def test_coordinator_crash_during_a_change_of_the_map(cluster, fault_point, is_removal):
    first, second = cluster.data_nodes
    create_accounts(cluster)
    cluster.execute(DEPOSIT)
    if not is_removal:
        cluster.stop(first)
    cluster.coordinator.arm_fault(fault_point, "pause")
    arguments = ("start", "--dir", cluster.directory, "--node", first.name)
    fault = run_in_background(first.kill if is_removal else lambda: run_mppctl(*arguments))
    cluster.coordinator.wait_for_fault(fault_point)
    cluster.coordinator.kill()
    cluster.coordinator.disarm_fault(fault_point)
    fault.exception()
    cluster.start()
    cluster.execute(DEPOSIT)
    cluster.restart()
    assert list_copy_counts(cluster) == [2] * 8
    second.kill()
    assert cluster.fetch_value(BALANCE) == 2


def test_read_is_retried_on_its_snapshot_without_repeating_postgres_functions(cluster):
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
        wait_for_removal(cluster, cluster.data_nodes[1])
    # The writes that were not prepared are lost with the leader.
    with pytest.raises(psycopg.OperationalError):
        writer.execute("COMMIT")
    assert cluster.fetch_value(make_balance_query()) == 0


def test_copies_are_on_different_hosts_by_default(tmp_path):
    ports = PortReservation(5)
    port, hosts = ports.first_port, ["127.0.0.1", "127.0.0.2"]
    path = tmp_path / "cluster.toml"
    path.touch(0o600)

    def write_config(mirrors="", zones=("", "", "", "")):
        nodes = [
            f'{{host = "{hosts[index // 2]}", port = {port + 1 + index % 2 * 2}, zone = "{zone}"}}'
            for index, zone in enumerate(zones)
        ]
        path.write_text(f"""
            {mirrors}
            secret = "0123456789abcdef"
            password = "password"
            coordinator = {{ host = "{hosts[0]}", port = {port} }}
            data = [{", ".join(nodes)}]
            settings = {{ "mpp.executor_threads" = 1, max_connections = 20, shared_buffers = 2048 }}
        """)

    def run_on_hosts(command, check=True):
        def run_on_host(host):
            layout = ("--config", path, "--host", host, "--dir", tmp_path / host)
            run_mppctl(command, *layout, check=check)

        for task in [run_in_background(run_on_host, host) for host in hosts]:
            task.result()

    def count_copies(column):
        """Returns the distinct (copy count, distinct values of `column`) of all shards."""
        run_on_hosts("start")
        run_on_hosts("rebalance")
        with psycopg.connect(
            host=hosts[0], port=port, user="postgres", password="password"
        ) as session:
            rows = session.execute(
                f"SELECT DISTINCT count(*), count(DISTINCT {column})"
                " FROM mpp.shards JOIN mpp.nodes ON node = name WHERE shard >= 0 GROUP BY shard"
            ).fetchall()
        run_on_hosts("stop")
        return rows

    try:
        write_config("mirrors = 2")
        with pytest.raises(RuntimeError, match="needs data nodes in 3 different locations"):
            run_on_hosts("start")
        write_config("mirrors = false")
        assert count_copies("host") == [(1, 1)]
        write_config()
        assert count_copies("host") == [(2, 2)]
        write_config("mirrors = 2", zones="abca")
        assert count_copies("zone") == [(3, 3)]
    finally:
        run_on_hosts("stop", check=False)
        ports.release()
        for host in hosts:
            shutil.rmtree(tmp_path / host, ignore_errors=True)
