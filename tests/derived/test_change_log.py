"""Reports read pending rows from the change log if it has all of them, and are always exact."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.derived_storage import (
    check_stored_rows,
    list_read_derived_tables,
    wait_for_older_transactions,
)
from harness.explain import explain, find_nodes, iterate_nodes
from harness.view_oracle import ViewOracle

SETTINGS = {"mpp.enable_view_maintenance": "off"}
REPORT = """SELECT region, note, count(*), sum(amount)
            FROM sales JOIN stores USING (store_id) GROUP BY 1, 2"""
COLUMNS = "id integer, store_id integer, amount numeric(12, 2), note text"
LAYOUTS = {
    "hashed": f"({COLUMNS}, PRIMARY KEY (id))",
    "round_robin": f"({COLUMNS})",
    "partitioned": f"""({COLUMNS}, PRIMARY KEY (id)) PARTITION BY RANGE (id);
        CREATE TABLE low_sales PARTITION OF sales FOR VALUES FROM (MINVALUE) TO (500);
        CREATE TABLE high_sales (note text, amount numeric(12, 2), store_id integer,
                                 id integer NOT NULL);
        ALTER TABLE sales ATTACH PARTITION high_sales DEFAULT""",
}
WRITES = [
    "INSERT INTO sales VALUES (2000, 1, 1.25, 'new')",
    "INSERT INTO sales SELECT id + 3000, store_id, amount, NULL FROM sales WHERE id % 7 = 0",
    "UPDATE sales SET amount = amount + 0.01 WHERE id = 2000",
    "UPDATE sales SET amount = 'NaN' WHERE id = 3",
    "UPDATE sales SET amount = NULL, note = repeat('long', 5000) WHERE id IN (3, 600)",
    "UPDATE sales SET store_id = store_id + 1 WHERE id % 3 = 0",
    "UPDATE sales SET id = -id WHERE id BETWEEN 490 AND 510",
    "DELETE FROM sales WHERE id = 2000",
    "DELETE FROM sales WHERE id % 5 = 0",
    """MERGE INTO sales USING generate_series(995, 1005) AS n ON id = n
       WHEN MATCHED THEN UPDATE SET amount = 7
       WHEN NOT MATCHED THEN INSERT VALUES (n, 2, 3, 'm')""",
    """BEGIN; INSERT INTO sales VALUES (9000, 1, 1, 'a'), (9001, 1, 2, 'a');
       UPDATE sales SET amount = 5 WHERE id = 9000; DELETE FROM sales WHERE id = 9001; COMMIT""",
    """BEGIN; UPDATE sales SET amount = 1 WHERE id = 1; SAVEPOINT s;
       INSERT INTO sales SELECT n, 1, n, 'lost' FROM generate_series(7000, 7100) n;
       DELETE FROM sales WHERE id < 100; ROLLBACK TO s;
       SAVEPOINT t; UPDATE sales SET amount = 2 WHERE id IN (1, 2); RELEASE t; COMMIT""",
    "BEGIN; DELETE FROM sales; ROLLBACK",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(settings=SETTINGS, has_mirrors=True)


def create_tables(executor, layout="hashed"):
    executor.execute(f"CREATE TABLE sales {LAYOUTS[layout]}")
    executor.execute(
        "CREATE TABLE stores (store_id integer PRIMARY KEY, region integer) WITH (mpp.replicated)"
    )
    executor.execute("""
        INSERT INTO stores SELECT n, n % 3 FROM generate_series(0, 9) n;
        INSERT INTO sales SELECT n, n % 10, n / 4.0, n % 2 FROM generate_series(1, 1000) n;
        ANALYZE sales, stores""")
    wait_for_older_transactions(executor.mpp if isinstance(executor, ViewOracle) else executor)


def create_view(connection):
    create_tables(connection)
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {REPORT}")


def list_pending_scans(connection, query=REPORT):
    """Returns the kinds of scan by which the plan reads the pending rows of the table sales."""
    connection.execute("SET mpp.force_view_rewrite = on")
    assert list_read_derived_tables(connection, query)
    nodes = iterate_nodes(explain(connection, query))
    return {node["Node Type"] for node in nodes if node.get("Alias") == "sales"} - {"Scan"}


def check_report(connection, expected_scan=None, query=REPORT):
    """Compares the view with the tables in one snapshot. `expected_scan` is that before the run."""
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET mpp.force_view_rewrite = on")
    if expected_scan:
        assert list_pending_scans(connection, query) == {expected_scan}
    actual = sorted(map(str, connection.execute(query)))
    connection.execute("SET LOCAL mpp.enable_view_rewrite = off")
    assert actual == sorted(map(str, connection.execute(query)))
    connection.execute("COMMIT")


def reads_groups(connection):
    scans = find_nodes(explain(connection, REPORT), "Log Scan")
    return any(scan["Alias"] == "v" for scan in scans)


def insert_bulk_rows(connection):
    connection.execute("""INSERT INTO sales SELECT (SELECT min(id) FROM sales) - n, n % 7, n, 'bulk'
                          FROM generate_series(1, 100000) n""")


def update_rows(connection):
    connection.execute("UPDATE sales SET amount = amount + 1 WHERE id BETWEEN 480 AND 530")


def advance_until_log_is_read(connection):
    def is_log_read():
        connection.execute("SELECT mpp.advance_view('v')")
        update_rows(connection)
        return list_pending_scans(connection) == {"Log Scan"}

    wait_until(is_log_read)
    check_report(connection, "Log Scan")


@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_kind_of_write_is_logged(views: ViewOracle, layout):
    create_tables(views, layout)
    views.create_view("v", REPORT)
    for write in WRITES:
        views.execute(write)
        views.check_query(REPORT, ["v"])
        assert list_pending_scans(views.mpp) == {"Log Scan"}, write
    views.mpp.execute("SELECT mpp.advance_view('v')")
    views.check_query("TABLE v", ["v"])
    assert list_pending_scans(views.mpp) == set()


def test_setting_turns_the_log_off(connection):
    create_view(connection)
    update_rows(connection)
    connection.execute("SET mpp.enable_change_log = off")
    check_report(connection, "Change Scan")


def test_own_writes_need_a_change_scan(connection):
    create_view(connection)
    update_rows(connection)
    connection.execute("BEGIN; INSERT INTO sales VALUES (0, 1, 1, 'own')")
    assert list_pending_scans(connection) == {"Change Scan"}
    assert ("own",) in connection.execute(f"SELECT note FROM ({REPORT}) r").fetchall()
    connection.execute("COMMIT")
    check_report(connection, "Log Scan")


def test_snapshot_selects_the_entries(connection, connect):
    create_view(connection)
    early_writer, late_writer = connect(), connect()
    early_writer.execute("BEGIN; DELETE FROM sales WHERE id = 2")
    update_rows(connection)
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET mpp.force_view_rewrite = on")
    expected = sorted(connection.execute(REPORT))
    update_rows(late_writer)
    late_writer.execute("SELECT mpp.advance_view('v')")
    early_writer.execute("COMMIT")
    assert sorted(connection.execute(REPORT)) == expected
    assert list_pending_scans(connection) == {"Log Scan"}
    connection.execute("COMMIT")
    # The early writer is running in the new base.
    check_report(connection, "Log Scan")


def test_abort_after_the_votes_is_omitted(cluster, connection):
    create_view(connection)
    update_rows(connection)
    cluster.coordinator.arm_fault("commit_before_decision", "error")
    with pytest.raises(psycopg.Error, match="commit_before_decision"):
        connection.execute("DELETE FROM sales WHERE id < 50")
    cluster.coordinator.disarm_all_faults()
    check_report(connection, "Log Scan")


def test_first_report_aggregates_a_bulk_change(connection, connect):
    create_view(connection)
    for deleted_id in (5, 6):
        insert_bulk_rows(connection)
        old_reader = connect()
        old_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET mpp.force_view_rewrite = on")
        old_reader.execute("SELECT 1")
        update_rows(connection)
        check_report(connection, "Change Scan")
        assert reads_groups(connection) and not list_pending_scans(connection)
        connection.execute(f"DELETE FROM sales WHERE abs(id) = {deleted_id}")
        check_report(connection, "Log Scan")
        # The groups have an update that this snapshot does not see.
        check_report(old_reader)
    advance_until_log_is_read(connection)
    assert not reads_groups(connection)


def test_groups_follow_a_changed_dimension(connection):
    create_view(connection)
    # The second update restores the dimension of the base.
    for region in (9, 1):
        update_rows(connection)
        connection.execute(f"UPDATE stores SET region = {region} WHERE store_id = 1")
        check_report(connection)
        assert reads_groups(connection) == (region == 9)
        update_rows(connection)
        check_report(connection, "Log Scan")


def test_reports_share_the_join_with_a_distributed_table(connection, connect):
    create_tables(connection)
    query = "SELECT reason, count(*), sum(amount) FROM sales JOIN claims USING (id) GROUP BY 1"
    connection.execute("""CREATE TABLE claims (id integer, reason integer);
                          INSERT INTO claims SELECT n * 3, n % 4 FROM generate_series(1, 300) n""")
    wait_for_older_transactions(connection)
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {query}")
    sessions = [connection, connect()]
    for session in sessions:
        session.execute("SET mpp.view_grouping_node_count = 1; SET mpp.force_view_rewrite = on")
    claim_writes = ["DELETE FROM claims WHERE id < 30", "INSERT INTO claims VALUES (500, 9)"]
    both_writes = "UPDATE claims SET id = id + 1; UPDATE sales SET amount = id"
    for write in [*WRITES, *claim_writes, both_writes, WRITES[5]]:
        sessions[1].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        connection.execute(write)
        check_report(connection, query=query)
        plan = explain(connection, query)
        assert {scan["Alias"] for scan in find_nodes(plan, "Log Scan")} <= {"v"}, write
        assert [scan["Alias"] for scan in find_nodes(plan, "Scan")] == ["v"], write
        check_report(sessions[1], query=query)


def test_groups_do_not_outlive_a_partition(connection):
    create_tables(connection, "partitioned")
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {REPORT}")
    insert_bulk_rows(connection)
    check_report(connection, "Change Scan")
    assert reads_groups(connection)
    connection.execute("ALTER TABLE sales DETACH PARTITION low_sales")
    check_report(connection)


def test_failed_aggregation_fails_no_report(connection):
    create_tables(connection)
    query = "SELECT store_id, sum(100 / id), max(amount) FROM sales {} GROUP BY 1"
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {query.format('')}")
    # The row with id 0 has store_id 1.
    insert_bulk_rows(connection)
    check_report(connection, "Change Scan", query.format("WHERE store_id = 2"))
    check_report(connection, "Change Scan", query.format("WHERE store_id = 3"))


def test_stalled_aggregation_blocks_no_report(cluster, connection, connect):
    create_view(connection)
    insert_bulk_rows(connection)
    cluster.coordinator.arm_fault("view_before_aggregation", "pause")
    with ThreadPoolExecutor(1) as pool:
        try:
            stalled = pool.submit(check_report, connect())
            cluster.coordinator.wait_for_fault("view_before_aggregation")
            check_report(connection, "Change Scan")
        finally:
            cluster.coordinator.disarm_all_faults()
        stalled.result()


@pytest.mark.parametrize("layout", ["hashed", "partitioned"])
def test_copy_reads_and_advances_from_the_log(views: ViewOracle, layout):
    create_tables(views, layout)
    views.mpp.execute("CREATE INDEX c ON sales USING mpp_copy (store_id) INCLUDE (amount, note)")
    query = "SELECT store_id, amount, note, id FROM sales"
    for index, write in enumerate(WRITES):
        views.execute(write)
        for condition in ("", " WHERE store_id = 1"):
            views.check_query(query + condition, ["c"])
            assert list_pending_scans(views.mpp, query + condition) == {"Log Scan"}, write
        if index % 5 == 4:
            check_stored_rows(views.mpp, "c", query)
    assert len(find_nodes(explain(views.mpp, query + " WHERE store_id = 1"), "Gather")) == 1


def test_node_that_has_evicted_entries(start_cluster):
    cluster = start_cluster(node_count=1, settings={**SETTINGS, "mpp.memory_limit": "16MB"})
    connection = cluster.connect()
    create_view(connection)
    other_query = "SELECT n % 3, count(*) FROM other GROUP BY 1"
    connection.execute("CREATE TABLE other (n integer)")
    connection.execute(f"CREATE MATERIALIZED VIEW w WITH (mpp.incremental) AS {other_query}")
    connection.execute("INSERT INTO other SELECT generate_series(1, 50000)")
    for statement in (REPORT, "SELECT mpp.advance_view('v')"):
        update_rows(connection)
        check_report(connection, "Log Scan")
        check_report(connection, query=other_query)
        connection.execute(statement)
        check_report(connection)


def test_new_view_of_a_new_column(connection):
    create_view(connection)
    update_rows(connection)
    connection.execute("ALTER TABLE sales ADD tax integer DEFAULT 3")
    wait_for_older_transactions(connection)
    query = "SELECT store_id, sum(tax) FROM sales GROUP BY 1"
    connection.execute(f"CREATE MATERIALIZED VIEW taxes WITH (mpp.incremental) AS {query}")
    # The deleted versions are in segments that lack the column.
    connection.execute("UPDATE sales SET tax = id WHERE id < 30")
    connection.execute("DELETE FROM sales WHERE id > 990")
    check_report(connection, "Log Scan", query)
    check_report(connection, "Change Scan")
    connection.execute("DROP MATERIALIZED VIEW taxes; ALTER TABLE sales DROP tax")
    advance_until_log_is_read(connection)


@pytest.mark.parametrize(
    "statement",
    [
        "TRUNCATE sales; INSERT INTO sales VALUES (500, 1, 1, 'a')",
        "ALTER TABLE sales ALTER id TYPE bigint",
        "VACUUM FULL sales",
        "REFRESH MATERIALIZED VIEW v",
        "UPDATE stores SET region = 9 WHERE store_id = 1",
    ],
)
def test_statement_between_logged_writes(connection, statement):
    create_view(connection)
    update_rows(connection)
    connection.execute(statement)
    update_rows(connection)
    check_report(connection)
    advance_until_log_is_read(connection)


def test_partitions_are_detached_attached_and_created(connection):
    create_tables(connection, "partitioned")
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {REPORT}")
    for statement in [
        "ALTER TABLE sales DETACH PARTITION high_sales",
        "UPDATE high_sales SET amount = 0 WHERE id < 600",
        "ALTER TABLE sales ATTACH PARTITION high_sales DEFAULT",
        """CREATE TABLE new_sales PARTITION OF sales FOR VALUES FROM (5000) TO (6000);
           INSERT INTO sales VALUES (5001, 1, 1, 'a')""",
        "DROP TABLE low_sales",
    ]:
        update_rows(connection)
        connection.execute(statement)
        check_report(connection)
    advance_until_log_is_read(connection)


def test_concurrent_writers_advances_and_readers(connection, connect):
    create_view(connection)
    is_finished = threading.Event()

    def run_writer(seed):
        writer, generator = connect(), random.Random(seed)
        while not is_finished.is_set():
            row_id = generator.randrange(1, 20) * 4 + seed
            ending = generator.choice(["COMMIT", "COMMIT", "ROLLBACK"])
            writer.execute(f"BEGIN; UPDATE sales SET amount = amount + 1 WHERE id = {row_id}")
            writer.execute(f"UPDATE sales SET store_id = {row_id % 7} WHERE id = {row_id + 400}")
            writer.execute(ending)
            if generator.random() < 0.03:
                writer.execute("SELECT mpp.advance_view('v')")

    with ThreadPoolExecutor(3) as pool:
        writers = [pool.submit(run_writer, seed) for seed in range(3)]
        try:
            for _ in range(100):
                check_report(connection)
        finally:
            is_finished.set()
        for writer in writers:
            writer.result()


def test_report_needs_only_one_node(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    connection = cluster.connect()
    create_view(connection)
    update_rows(connection)
    expected = sorted(connection.execute(f"SELECT * FROM ({REPORT}) r"))
    connection.execute("SET mpp.force_view_rewrite = on")
    for node in cluster.data_nodes[1:]:
        cluster.stop(node, is_immediate=True)
    wait_until(lambda: len(cluster.execute("SELECT name FROM mpp.nodes WHERE state = 'up'")) == 1)
    assert sorted(connection.execute(REPORT)) == expected


def test_restarts_and_a_full_log(start_cluster):
    cluster = start_cluster(node_count=2, settings={**SETTINGS, "mpp.change_log_size": "64kB"})
    connection = cluster.connect()
    create_view(connection)
    advance_until_log_is_read(connection)
    for node in cluster.data_nodes:
        cluster.restart(node)
    check_report(connection, "Log Scan")
    for _ in range(100):
        connection.execute("UPDATE sales SET amount = amount + 1 WHERE id < 300")
    check_report(connection, "Change Scan")
    advance_until_log_is_read(connection)
    cluster.restart(cluster.coordinator)
    connection = cluster.connect()
    check_report(connection, "Change Scan")
    advance_until_log_is_read(connection)


def test_resizes_between_logged_writes(start_cluster):
    cluster = start_cluster(node_count=1, settings=SETTINGS)
    connection = cluster.connect()
    create_view(connection)
    for node_count in (3, 2):
        advance_until_log_is_read(connection)
        cluster.resize(node_count)
        check_report(connection, "Log Scan")
        # It deletes the row versions that were logged before the resize.
        update_rows(connection)
        check_report(connection)
    advance_until_log_is_read(connection)


def test_promotion_between_logged_writes(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    standby = cluster.add_standby()
    connection = cluster.connect()
    create_view(connection)
    advance_until_log_is_read(connection)
    cluster.coordinator.kill()
    run_mppctl("promote", "--dir", cluster.directory)
    connection = cluster.connect(standby)
    update_rows(connection)
    check_report(connection, "Change Scan")
    advance_until_log_is_read(connection)
