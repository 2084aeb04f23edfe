"""Statements that start their own plans work while no connected nodes have every shard."""

import psycopg
import pytest

from harness import wait_until
from harness.derived_storage import check_stored_rows, is_valid
from harness.relay import relay_first_node

ROW_COUNT = 60_000
# Every third row has one key, so that a join spreads its rows.
ROWS = [(index, 1 if index % 3 == 0 else index + 1) for index in range(1, ROW_COUNT + 1)]
PAIRS = "SELECT a.id, b.id FROM links a JOIN links b ON a.next_id = b.id"
VIEW_QUERY = """SELECT region, count(*), sum(links.id), max(links.id)
    FROM links JOIN stops ON stops.id = next_id GROUP BY region"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(3)
    relays = relay_first_node(cluster)
    cluster.execute(f"""
        CREATE TABLE links WITH (mpp.distributed_by = 'id') AS
            SELECT id, CASE id % 3 WHEN 0 THEN 1 ELSE id + 1 END AS next_id
            FROM generate_series(1, {ROW_COUNT}) id;
        ALTER TABLE links ADD PRIMARY KEY (id);
        CREATE TABLE stops (id int PRIMARY KEY, region int);
        INSERT INTO stops SELECT id, id % 7 FROM generate_series(1, {ROW_COUNT + 1}) id;
        CREATE TABLE probes (id int) WITH (mpp.distributed_by = 'id');
        CREATE TABLE regions (id int) WITH (mpp.replicated);
        CREATE INDEX earlier_copy ON links USING mpp_copy (next_id);
        CREATE MATERIALIZED VIEW earlier_view WITH (mpp.incremental) AS {VIEW_QUERY};
        ANALYZE""")
    relays["data1"].is_inbound_open.clear()
    relays["data1"].is_outbound_open.clear()
    # These fail until the coordinator has noticed the cut, and the replicated shard avoids it.
    statement = "INSERT INTO probes SELECT id + 1 FROM links; INSERT INTO regions VALUES (1)"
    wait_until(lambda: cluster.execute(statement) == [], 180, (psycopg.OperationalError,))
    yield cluster
    for relay in relays.values():
        relay.close()


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        yield connection


def fetch_rows(connection, query):
    return sorted(connection.execute(query))


@pytest.mark.parametrize("placement", ["", "mpp.distributed_by = 'id'", "mpp.replicated"])
def test_load(connection, directory, placement):
    options = f"WITH ({placement})" if placement else ""
    connection.execute(f"BEGIN; CREATE TABLE loaded (id int, next_id int) {options}")
    for name, option in [("all", ""), ("{node_index}", ", ON_NODES")]:
        path = directory / name
        connection.execute(f"TRUNCATE loaded; COPY links TO '{path}' (FORMAT csv{option})")
        connection.execute(f"COPY loaded FROM '{path}' (FORMAT csv{option})")
        assert fetch_rows(connection, "TABLE loaded") == ROWS
    connection.rollback()


def test_validation_and_rewrites(connection):
    connection.execute("CREATE TABLE keyed AS TABLE links")
    for action, error in [
        ("ADD UNIQUE (next_id)", psycopg.errors.UniqueViolation),
        ("ADD FOREIGN KEY (id) REFERENCES few_stops", psycopg.errors.ForeignKeyViolation),
    ]:
        with pytest.raises(error):
            connection.execute(
                f"CREATE TABLE few_stops (id int PRIMARY KEY); ALTER TABLE keyed {action}"
            )
    for statement in [
        "VACUUM FULL keyed",
        "ALTER TABLE keyed SET (mpp.distributed_by = 'next_id')",
        "ALTER TABLE keyed ADD PRIMARY KEY (next_id, id)",
        "ALTER TABLE keyed ADD FOREIGN KEY (id) REFERENCES stops",
        "ALTER TABLE keyed SET (mpp.replicated)",
        "CREATE UNIQUE INDEX ON keyed (id)",
    ]:
        connection.execute(statement)
        assert fetch_rows(connection, "TABLE keyed") == ROWS, statement
        assert fetch_rows(connection, "SELECT id FROM keyed WHERE next_id = 5") == [(4,)]
    connection.execute("DROP TABLE keyed")


@pytest.mark.parametrize("consolidated_node_count", [0, 2])
def test_export_on_nodes(connection, directory, consolidated_node_count):
    connection.execute(f"SET mpp.consolidated_node_count = {consolidated_node_count}")
    connection.execute("SET mpp.enable_view_rewrite = off")
    for query, expected_rows in [
        (PAIRS, [row for row in ROWS if row[1] <= ROW_COUNT]),
        ("SELECT * FROM links WHERE id = 4", [(4, 5)]),
        ("SELECT next_id, count(*) FROM links GROUP BY 1 HAVING count(*) > 1", [(1, 20_000)]),
    ]:
        connection.execute(f"COPY ({query}) TO '{directory}/{{node_index}}' (ON_NODES)")
        lines = "".join((directory / str(index)).read_text() for index in range(3))
        assert sorted(tuple(map(int, line.split())) for line in lines.splitlines()) == expected_rows


def test_views_and_copies(connection):
    connection.execute("CREATE INDEX later_copy ON stops USING mpp_copy (region)")
    connection.execute(
        f"CREATE MATERIALIZED VIEW later_view WITH (mpp.incremental) AS {VIEW_QUERY}"
    )
    expected_query = f"SELECT * FROM ({VIEW_QUERY.replace('stops.id', 'stops.id + 0')})"
    for change in [
        "INSERT INTO links SELECT -id, id FROM generate_series(1, 5000) id",
        "UPDATE stops SET region = region + 1 WHERE id % 10 = 1",
        "DELETE FROM links WHERE id < 0",
        "REFRESH MATERIALIZED VIEW earlier_view",
    ]:
        connection.execute(change)
        expected_rows = fetch_rows(connection, expected_query)
        for name in ("earlier_view", "later_view"):
            assert fetch_rows(connection, f"TABLE {name}") == expected_rows
            connection.execute(f"SELECT mpp.advance_view('{name}')")
            assert is_valid(connection, name)
            assert fetch_rows(connection, f"TABLE {name}") == expected_rows
        check_stored_rows(connection, "earlier_copy", "SELECT next_id, id FROM links")
        check_stored_rows(connection, "later_copy", "SELECT region, id FROM stops")
