"""Checks a recorded history of transactions under random faults.

MPP_HISTORY_DURATION (seconds) and MPP_HISTORY_SEED select a longer or another run.
"""

import os
import time
from collections import Counter

from harness.explain import explain, find_nodes
from history import statements
from history.events import load_history
from history.failover_faults import FailoverInjector
from history.faults import FaultInjector
from history.recorder import RecorderOptions, prepare_history, record_workload
from history.runs import check_recording, record_in_background
from history.schema import make_exchange_query, make_schema_script

DURATION = float(os.environ.get("MPP_HISTORY_DURATION", "30"))
SEED = int(os.environ.get("MPP_HISTORY_SEED", "1"))
PEER_TIMEOUT = 2


def assert_no_violation(cluster, injector, connection_string=None):
    with record_in_background(cluster, DURATION, SEED, connection_string) as path:
        start_time = time.monotonic()
        kinds = []
        while time.monotonic() < start_time + DURATION - 2:
            time.sleep(1)
            kinds = kinds or injector.draw_faults()
            print(f"{time.strftime('%T')}, {time.monotonic() - start_time:.1f} s: {kinds[-1]}")
            injector.inject_fault(kinds.pop())

    history, violations = check_recording(path)
    assert violations == set()
    assert Counter(item.outcome for item in history.transactions)["committed"] > 100
    assert any(not (failure.sqlstate or "").startswith("40") for failure in history.failures)
    assert {read.kind for read in history.reads} >= {
        "read committed",
        "repeatable read",
        "key",
        "exchange",
    }


def test_random_faults_violate_no_guarantee(start_cluster):
    cluster = start_cluster(settings={"mpp.peer_timeout": f"{PEER_TIMEOUT}s"})
    assert_no_violation(cluster, FaultInjector(cluster, SEED, max_pause=1.5 * PEER_TIMEOUT))


def test_random_failovers_violate_no_guarantee(start_cluster):
    settings = {"mpp.peer_timeout": f"{PEER_TIMEOUT}s", "mpp.failover_delay": "1s"}
    cluster = start_cluster(2, settings, has_mirrors=True)
    injector = FailoverInjector(cluster, SEED, max_pause=3 * PEER_TIMEOUT)
    assert_no_violation(cluster, injector, injector.connection_string)


def record_with_dropped_writes(cluster, path, duration):
    """Returns whether a transaction was acknowledged although its entries were dropped."""
    options = RecorderOptions(
        cluster.get_connection_string(), path, duration, writer_count=4, process_count=1
    )
    prepare_history(options)
    cluster.execute(
        """
        CREATE FUNCTION history_check.skip_row() RETURNS trigger
            LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_row BEFORE INSERT ON history_check.entries
            FOR EACH ROW WHEN (NEW.entry_id % 16 = 0) EXECUTE FUNCTION history_check.skip_row()
        """
    )
    record_workload(options)
    cluster.execute("DROP SCHEMA history_check CASCADE")
    return any(
        item.outcome == "committed" and item.inserted_batch
        for item in load_history(path).transactions
        if (item.sequence * options.writer_count + item.writer_id) % 16 == 0
    )


def test_checker_detects_a_server_that_drops_writes(cluster, tmp_path):
    path = tmp_path / "history.jsonl"
    assert any(record_with_dropped_writes(cluster, path, duration) for duration in (3, 12, 48))
    assert "wrong totals" in check_recording(path)[1]


def test_workload_reaches_the_distributed_paths(cluster):
    writer_count = 4
    connection = cluster.connect(options="-c search_path=history_check")
    connection.execute(make_schema_script(writer_count))
    assert find_nodes(explain(connection, make_exchange_query(writer_count)), "Repartition")
    connection.execute("SET mpp.consolidated_node_count = 1")
    assert find_nodes(explain(connection, make_exchange_query(writer_count)), "Consolidate")
    connection.execute("SET mpp.bulk_modification_rows = 0")
    for statement in [
        *statements.make_account_updates({1: 5, 2: -5}),
        *statements.make_entry_increments(0),
        *statements.make_entry_deletions(0, 1),
        statements.make_repeated_insertion(0),
    ]:
        plan = explain(connection, statement)
        assert plan.get("Custom Plan Provider") == "MppModify", plan.get("Runs on Coordinator")
    connection.execute("DROP SCHEMA history_check CASCADE")
