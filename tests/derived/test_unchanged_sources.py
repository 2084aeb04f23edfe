"""A view's reader omits the change terms of exactly those sources that cannot have changed."""

import pytest

from harness import wait_until

REPORT = "SELECT region, sum(amount) FROM sales JOIN stores USING (store_id) GROUP BY 1"
STORE_OPTIONS = {
    "distributed": "",
    "replicated": "WITH (mpp.replicated)",
    "partitioned": "PARTITION BY LIST (store_id); CREATE TABLE leaf PARTITION OF stores DEFAULT",
}
WRITES = [
    "INSERT INTO stores VALUES (10, 5)",
    "INSERT INTO stores SELECT DISTINCT store_id, 6 FROM sales WHERE store_id > 10",
    "UPDATE stores SET region = 7 WHERE store_id = 1",
    "UPDATE stores SET region = region + 1",
    "INSERT INTO stores VALUES (2, 0) ON CONFLICT (store_id) DO UPDATE SET region = 20",
    "DELETE FROM stores WHERE store_id % 2 = 0",
    "DELETE FROM stores WHERE store_id = 3",
    "MERGE INTO stores USING (SELECT 5 AS id) s ON store_id = id WHEN MATCHED THEN DELETE",
    "DELETE FROM sales WHERE amount < 100",
]


def create_view(connection, store_options=""):
    connection.execute(f"""
        CREATE TABLE sales (amount integer, store_id integer);
        CREATE TABLE stores (store_id integer PRIMARY KEY, region integer) {store_options};
        INSERT INTO sales SELECT n, n % 20000 FROM generate_series(1, 40000) n;
        INSERT INTO stores SELECT n, n % 3 FROM generate_series(0, 9) n;
        ANALYZE sales, stores; SET mpp.force_view_rewrite = on""")
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {REPORT}")


def advance_until_terms_are_omitted(connection):
    def are_terms_omitted():
        connection.execute("SELECT mpp.advance_view('v')")
        plan = [line.strip() for (line,) in connection.execute(f"EXPLAIN {REPORT}")]
        return "Derived Tables: v" in plan and not any("Change Scan" in line for line in plan)

    wait_until(are_terms_omitted)


def check_view(connection):
    """Compares prepared reads of the view with the sources, and returns the rows."""
    connection.execute("SET mpp.enable_view_rewrite = off")
    expected = sorted(connection.execute(REPORT, prepare=False))
    connection.execute("RESET mpp.enable_view_rewrite; SET mpp.force_view_rewrite = on")
    for query in (REPORT, "TABLE v"):
        assert sorted(connection.execute(query, prepare=True)) == expected
    return expected


@pytest.mark.parametrize("placement", STORE_OPTIONS)
@pytest.mark.parametrize("is_own_write", [False, True])
def test_first_write_after_the_base_is_read(connection, connect, placement, is_own_write):
    create_view(connection, STORE_OPTIONS[placement])
    writer = connection if is_own_write else connect()
    for write in WRITES:
        advance_until_terms_are_omitted(connection)
        previous_rows = check_view(connection)
        with writer.transaction():
            writer.execute(write)
            # The writer is running in this base.
            connection.execute("SELECT mpp.advance_view('v')")
            assert (check_view(connection) != previous_rows) == is_own_write, write
        assert check_view(connection) != previous_rows, write


def test_write_before_a_restart_is_read(start_cluster):
    cluster = start_cluster(node_count=2, settings={"mpp.enable_view_maintenance": "off"})
    with cluster.connect() as connection:
        create_view(connection)
        connection.execute("UPDATE stores SET region = region + 1")
        expected = check_view(connection)
    cluster.stop()
    cluster.start()
    with cluster.connect() as connection:
        assert check_view(connection) == expected
        advance_until_terms_are_omitted(connection)
        assert check_view(connection) == expected


def test_a_function_reads_the_buffered_rows_of_its_statement(connection):
    create_view(connection)
    connection.execute(f"""
        CREATE FUNCTION get_total() RETURNS integer VOLATILE LANGUAGE sql
        RETURN (SELECT sum(total) FROM ({REPORT}) report (region, total))""")
    advance_until_terms_are_omitted(connection)
    total = sum(amount for _, amount in check_view(connection))
    rows = connection.execute(
        "INSERT INTO sales SELECT get_total(), 1 FROM generate_series(1, 2) RETURNING amount"
    )
    assert sorted(rows) == [(total,), (2 * total,)]


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO parent SELECT DISTINCT store_id, 6 FROM sales WHERE store_id > 10",
        "UPDATE parent SET region = region + 1",
        "DELETE FROM parent WHERE store_id % 2 = 0",
    ],
)
def test_write_through_a_former_parent_is_read(connection, write):
    create_view(connection)
    connection.execute("""
        CREATE TABLE parent (store_id integer PRIMARY KEY, region integer)
        PARTITION BY LIST (store_id)""")
    advance_until_terms_are_omitted(connection)
    previous_rows = check_view(connection)
    connection.execute(f"""
        ALTER TABLE parent ATTACH PARTITION stores DEFAULT; {write};
        ALTER TABLE parent DETACH PARTITION stores""")
    assert check_view(connection) != previous_rows


def test_terms_are_omitted_after_a_restart_without_writes(start_cluster):
    cluster = start_cluster(node_count=2, settings={"mpp.view_advance_interval": "100ms"})
    with cluster.connect() as connection:
        create_view(connection)
        for index in range(3):
            connection.execute(
                f"CREATE MATERIALIZED VIEW v{index} WITH (mpp.incremental) AS {REPORT}"
            )
    cluster.stop()
    cluster.start()
    with cluster.connect(options="-c mpp.force_view_rewrite=on") as connection:
        # No query of a view precedes the first advances.
        query = """SELECT max(base_age) < now() - pg_postmaster_start_time()
                   FROM mpp.incremental_views"""
        wait_until(lambda: connection.execute(query).fetchone()[0])

        def are_terms_omitted(name):
            plan = [line for (line,) in connection.execute(f"EXPLAIN TABLE {name}")]
            return not any("Change Scan" in line for line in plan)

        wait_until(lambda: all(map(are_terms_omitted, ("v", "v0", "v1", "v2"))))
