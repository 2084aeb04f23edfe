"""A copy's identity relies on NOT NULL constraints, which an old snapshot may precede."""

import pytest

from harness.derived_storage import list_read_derived_tables

TABLES = {
    "hashed": "(id int NOT NULL UNIQUE, customer int, note text)",
    "replicated": "(id int NOT NULL UNIQUE, customer int, note text) WITH (mpp.replicated)",
    "partitioned": """(id int NOT NULL UNIQUE, customer int, note text) PARTITION BY RANGE (id);
        CREATE TABLE low_shipments PARTITION OF shipments FOR VALUES FROM (0) TO (100);
        CREATE TABLE other_shipments PARTITION OF shipments DEFAULT""",
}
LOOKUP = "SELECT note FROM shipments WHERE customer = 5 ORDER BY note"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    # A rebuild would make the copy newer than the snapshot.
    return start_module_cluster(2, {"mpp.enable_view_maintenance": "off"})


@pytest.mark.parametrize("table", TABLES)
def test_lookup_returns_a_row_without_an_identity(connect, table):
    writer, reader = connect(), connect()
    writer.execute(f"""
        CREATE TABLE shipments {TABLES[table]};
        INSERT INTO shipments SELECT g, g, 'old' FROM generate_series(1, 5000) g;
        ANALYZE shipments""")
    writer.execute("CREATE INDEX by_customer ON shipments USING mpp_copy (customer)")
    reader.execute("SET mpp.force_view_rewrite = on")
    assert list_read_derived_tables(reader, LOOKUP) == ["by_customer"]

    writer.execute("ALTER TABLE shipments ALTER id DROP NOT NULL")
    writer.execute("INSERT INTO shipments VALUES (NULL, 5, 'without id')")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    writer.execute("UPDATE shipments SET id = 0 WHERE id IS NULL")
    writer.execute("ALTER TABLE shipments ALTER id SET NOT NULL")

    assert reader.execute(LOOKUP).fetchall() == [("old",), ("without id",)]
    reader.execute("COMMIT")
    assert list_read_derived_tables(reader, LOOKUP) == ["by_customer"]
    assert reader.execute(LOOKUP).fetchall() == [("old",), ("without id",)]


def test_advance_joins_a_row_whose_identity_its_transaction_has_set(connection):
    query = """SELECT region, count(*), sum(amount) FROM shipments JOIN customers USING (customer)
               GROUP BY 1"""
    # A smaller table would be scanned instead.
    connection.execute("""
        CREATE TABLE shipments (id int NOT NULL UNIQUE, customer int, amount int);
        INSERT INTO shipments SELECT g, g * 7919::bigint % 3000017, 1
        FROM generate_series(1, 3000000) g;
        CREATE TABLE customers (customer int PRIMARY KEY, region int);
        INSERT INTO customers SELECT g, 0 FROM generate_series(1, 100) g""")
    connection.execute("CREATE INDEX ON shipments USING mpp_copy (customer)")
    connection.execute(f"CREATE MATERIALIZED VIEW regions WITH (mpp.incremental) AS {query}")
    connection.execute("ANALYZE shipments, customers")
    connection.execute("""
        ALTER TABLE shipments ALTER id DROP NOT NULL;
        INSERT INTO shipments VALUES (NULL, 5, 1000);
        UPDATE customers SET region = 1 WHERE customer = 5""")

    # The new base lacks this transaction's changes, so it has the row without an id.
    connection.execute("""
        UPDATE shipments SET id = 0 WHERE id IS NULL;
        ALTER TABLE shipments ALTER id SET NOT NULL;
        SELECT mpp.advance_view('regions')""")
    assert sorted(connection.execute("TABLE regions")) == [(0, 99, 99), (1, 2, 1001)]
