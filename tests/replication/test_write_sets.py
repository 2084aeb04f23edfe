"""Followers receive every kind of write, and the files of their leaders' merges."""

import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.accounts import run_in_background
from harness.relay import relay_first_node
from harness.shards import list_segment_files, wait_for_balance, wait_for_removal
from harness.waiting import wait_until

SETTINGS = {"mpp.failover_delay": "1s", "mpp.segment_file_min_rows": "500"}
TABLE_CLAUSES = {
    "expected": "USING heap",
    "hashed": "WITH (mpp.distributed_by = 'id', mpp.order_by = 'amount')",
    "round_robin": "",
    "replicated": "WITH (mpp.replicated)",
}
STATEMENTS = [
    "INSERT INTO {table} SELECT id, {value} FROM generate_series(1, 6000) id",
    "INSERT INTO {table} VALUES ({value}, 0)",
    "UPDATE {table} SET amount = amount + 1 WHERE id = {value}",
    "UPDATE {table} SET amount = amount + {value} WHERE id % 3 = {value} % 3",
    "UPDATE {table} SET id = id + 1 WHERE id % 50 = {value}",
    "DELETE FROM {table} WHERE (id + amount) % 7 = {value} % 7",
    "SELECT FROM {table} WHERE id = {value} FOR SHARE",
]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2, settings=SETTINGS, has_mirrors=True)


def run_random_transaction(connection, generator, depth=0):
    with connection.transaction(force_rollback=generator.random() < 0.3):
        for _ in range(generator.randint(1, 4)):
            if depth < 2 and generator.random() < 0.3:
                run_random_transaction(connection, generator, depth + 1)
                continue
            is_truncation = generator.random() < 0.04
            statement = "TRUNCATE {table}" if is_truncation else generator.choice(STATEMENTS)
            value = generator.randrange(50)
            for table in TABLE_CLAUSES:
                connection.execute(statement.format(table=table, value=value))


def test_each_replica_alone_has_the_result_of_random_transactions(cluster):
    connection = cluster.connect()
    for table, clause in TABLE_CLAUSES.items():
        connection.execute(f"CREATE TABLE {table} (id int, amount int) {clause}")
    generator = random.Random(1)
    query = "SELECT count(*), sum(hashint8(id * 100000::int8 + amount)) FROM {}"
    for node in cluster.data_nodes:
        for _ in range(15):
            run_random_transaction(connection, generator)
        expected = cluster.execute(query.format("expected"))
        assert expected[0][0] > 0
        node.kill()
        wait_for_removal(cluster, node)
        for table in TABLE_CLAUSES:
            assert cluster.execute(query.format(table)) == expected, table
        cluster.start(node)
        wait_for_balance(cluster)


def test_commit_fails_if_its_leader_is_replaced_after_voting(start_cluster):
    # Half of the nodes must flush the leader's removal, and the paused follower cannot.
    cluster = start_cluster(4, {**SETTINGS, "mpp.repair_delay": "1s"}, has_mirrors=True)
    cluster.execute("CREATE TABLE counter (value int) WITH (mpp.replicated)")
    cluster.execute("INSERT INTO counter VALUES (0)")
    leader_name = cluster.fetch_value("SELECT node FROM mpp.shards WHERE shard = -1 AND is_leader")
    follower, *_, leader = sorted(cluster.data_nodes, key=lambda node: node.name == leader_name)
    follower.arm_fault("vote_after_flush", "pause")
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(cluster.execute, "UPDATE counter SET value = value + 1")
        try:
            follower.wait_for_fault("vote_after_flush")
            wait_until(lambda: cluster.execute("TABLE mpp.prepared_transactions", leader))
            leader.kill()
            wait_for_removal(cluster, leader)
        finally:
            follower.disarm_fault("vote_after_flush")
        with pytest.raises(psycopg.OperationalError):
            commit.result()
    cluster.execute("UPDATE counter SET value = value + 10")
    cluster.start(leader)
    # Finally, only the former leader can answer.
    for node in cluster.data_nodes:
        if node is not leader:
            wait_for_balance(cluster)
            node.kill()
            wait_for_removal(cluster, node)
    assert cluster.execute("TABLE counter") == [(10,)]


def test_commit_ends_if_its_leader_loses_the_write_set_in_a_restart(start_cluster):
    cluster = start_cluster(2, {"mpp.failover_delay": "60s"}, has_mirrors=True)
    relays = relay_first_node(cluster)
    leader = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE rates (id int PRIMARY KEY)")
    writer = cluster.connect(autocommit=False)
    # The key 0 has the hash 0, so it is in the first shard, which the first node leads.
    writer.execute("INSERT INTO rates VALUES (0)")
    try:
        relays["data1"].reject_connections()
        # Both nodes then know that they have no connection, and the leader queues the write set.
        wait_until(
            lambda: cluster.execute("SELECT 1 FROM mpp.node_load WHERE avoidance_reason > ''")
        )
        commit = run_in_background(writer.commit)
        wait_until(lambda: cluster.execute("TABLE mpp.prepared_transactions", leader))
        leader.kill("pg_mpp engine")
        relays["data1"].heal_partition()
        expected_rows = [] if commit.exception(60) else [(0,)]
        cluster.wait_until_available()
        assert cluster.execute("TABLE rates") == expected_rows
    finally:
        writer.cancel()
        for relay in relays.values():
            relay.close()


def test_replicas_have_the_same_files_after_merges(start_cluster):
    cluster = start_cluster(node_count=2, has_mirrors=True)
    cluster.execute("CREATE TABLE events (id int) WITH (mpp.distributed_by = 'id')")
    # Each batch is too small for a file, so all files are the outputs of merges.
    for _ in range(12):
        cluster.execute("INSERT INTO events SELECT generate_series(1, 40000)")

    def have_same_files():
        first, second = (
            {path.name.partition(".")[0] for path in list_segment_files(node)}
            for node in cluster.data_nodes
        )
        return len(first) >= 8 and first == second

    wait_until(have_same_files)
