"""A statement that waits while something else happens fails no more than itself."""

from contextlib import ExitStack

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background


def test_timeout_in_a_savepoint_keeps_earlier_writes(start_cluster):
    cluster = start_cluster(2, {"mpp.peer_timeout": "5min"})
    create_accounts(cluster)
    connection = cluster.connect(autocommit=False)
    connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    connection.execute("SAVEPOINT report")
    with ExitStack() as pauses, pytest.raises(psycopg.errors.QueryCanceled):
        for node in cluster.data_nodes:
            pauses.enter_context(node.pause())
        connection.execute(f"SET LOCAL statement_timeout = '200ms'; {make_balance_query()}")
    connection.execute("ROLLBACK TO report")
    connection.commit()
    assert cluster.fetch_value("SELECT sum(balance) FROM accounts") == 1


def test_queued_read_survives_the_growth_from_one_node(start_cluster):
    cluster = start_cluster(1, max_node_count=2)
    cluster.execute(
        """CREATE TABLE t AS SELECT generate_series(1, 1000000) id; ANALYZE t;
        CREATE ROLE analyst LOGIN PASSWORD 'secret'; GRANT SELECT ON t TO analyst;
        ALTER ROLE analyst SET mpp.role_max_running_queries = 1"""
    )
    blocker, reader = (cluster.connect(user="analyst", password="secret") for _ in range(2))

    def wait_for_state(state):
        wait_until(lambda: cluster.execute(f"SELECT 1 FROM mpp.queries WHERE state = '{state}'"))

    run_in_background(blocker.execute, "SELECT count(*) FROM t a, t b WHERE a.id + b.id <> 7")
    wait_for_state("running")
    result = run_in_background(reader.execute, "SELECT count(DISTINCT id) FROM t")
    wait_for_state("queued")
    cluster.resize(2)
    blocker.cancel()
    assert result.result(120).fetchone() == (1_000_000,)


@pytest.mark.parametrize(
    ("writes", "expected_sum"),
    [
        ("UPDATE accounts SET balance = balance + 1 WHERE id = 1", 1),
        ("UPDATE accounts SET balance = balance + 1 WHERE id = 1;" * 3, 3),
        ("UPDATE accounts SET balance = 1 WHERE id < 5; DELETE FROM accounts WHERE id < 2", 3),
    ],
    ids=["update", "several_updates", "deletion"],
)
def test_timeout_in_an_exception_block_keeps_earlier_writes(start_cluster, writes, expected_sum):
    cluster = start_cluster(2, {"mpp.peer_timeout": "5min"})
    create_accounts(cluster)
    connection = cluster.connect(autocommit=False)
    connection.execute(writes)
    with ExitStack() as pauses:
        for node in cluster.data_nodes:
            pauses.enter_context(node.pause())
        connection.execute(
            """SET LOCAL statement_timeout = '2s';
            DO $$BEGIN PERFORM sum(balance) FROM accounts;
            EXCEPTION WHEN query_canceled THEN NULL; END$$;
            SET LOCAL statement_timeout = 0"""
        )
    connection.commit()
    assert cluster.fetch_value("SELECT sum(balance) FROM accounts") == expected_sum
