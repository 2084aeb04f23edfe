"""Statements skip segments by their stored bounds and key directories, and keep their results."""

import itertools
import random

import psycopg
import pytest

from harness import wait_until
from harness.explain import count_row_groups, explain, iterate_nodes

BATCH_ROW_COUNT = 20_000
BATCH_COUNT = 12


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """A small write buffer keeps the segments of the batches from being merged."""
    return start_module_cluster(1, {"mpp.segment_file_min_rows": 100, "mpp.write_buffer": "1MB"})


def create_events(database, options=""):
    database.execute(f"""CREATE TABLE events (id bigint, token uuid PRIMARY KEY, day date,
        ratio float8, label text, kind text, amount numeric) {options}""")
    for first_id in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        database.execute(f"""INSERT INTO events
            SELECT i, md5(i::text)::uuid, date '2020-01-01' + nullif(i / 1000, 77),
                CASE i WHEN 5 THEN 'NaN' ELSE i / 7.0::float8 END, 'event of ' || i,
                'kind' || nullif(i / 9000, 3), i % 1000 / 8.0
            FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) i""")


def test_top_rows_and_extremes_equal_those_of_postgresql(oracle, connection):
    create_events(oracle)
    oracle.execute("DELETE FROM events WHERE id < 3 OR id > 238500")
    oracle.execute("UPDATE events SET day = day - 300 WHERE id = 200000")
    oracle.execute("ALTER TABLE events ADD added integer DEFAULT 7")
    oracle.execute("INSERT INTO events (id, token, added) VALUES (-1, md5('x')::uuid, 6)")
    generator = random.Random(1)
    conditions = ["true", "id % 1000 = 1", "day < '2020-03-01'", "day IS NULL", "amount > 200"]
    orders = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]
    columns = ["id", "day", "ratio", "label", "kind", "amount", "added"]
    for column, order in itertools.product(columns, orders):
        rows = f"FROM events WHERE {generator.choice(conditions)}"
        limit = f"LIMIT {generator.choice([1, 3, 2000])} OFFSET {generator.choice([0, 9000])}"
        oracle.assert_same_result(f"SELECT {column} {rows} ORDER BY 1 {order} {limit}")
        oracle.assert_same_result(f"SELECT id, token {rows} ORDER BY {column} {order}, 2 {limit}")
        oracle.assert_same_result(f"SELECT min({column}), max({column}), max(day) {rows}")
    for query in (
        "SELECT * FROM events ORDER BY id DESC LIMIT 3",
        "SELECT id + 1 FROM events WHERE amount = 1 ORDER BY day, id LIMIT 3",
        "SELECT min(day), max(day) FROM events",
    ):
        scanned_count, pruned_count = count_row_groups(connection, query)
        assert 0 < scanned_count < pruned_count / 2, query


def test_key_directory_is_stored_used_by_scans_and_rebuilt_after_damage(cluster, connect):
    (node,) = cluster.data_nodes
    directory = node.data_directory / "pgsql_tmp_mpp_keys"
    wait_until(lambda: not list(directory.iterdir()))
    # A replicated table has one shard, with enough keys for a file.
    create_events(connect(), "WITH (mpp.replicated)")
    ids = sorted(random.Random(1).sample(range(BATCH_COUNT * BATCH_ROW_COUNT), 200))
    tokens = ", ".join(f"md5('{number}')::uuid" for number in ids)

    def check_keys():
        connection = connect()
        rows = connection.execute(f"SELECT id FROM events WHERE token IN ({tokens}) ORDER BY id")
        assert [number for (number,) in rows] == ids
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(f"""INSERT INTO events (token) SELECT md5(i::text)::uuid
                FROM generate_series(-{BATCH_ROW_COUNT}, 0) i""")
        connection.close()
        return set(directory.iterdir())

    wait_until(check_keys)
    cluster.stop()
    cluster.start()
    assert check_keys()

    cluster.stop()
    damaged_paths = set(directory.iterdir())
    for path in damaged_paths:
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size // 2))
    cluster.start()
    wait_until(lambda: not check_keys() & damaged_paths)
    assert "a key directory will be rebuilt" in node.read_log()
    connect().execute("DROP TABLE events")
    wait_until(lambda: not list(directory.iterdir()))


def test_analyze_counts_the_distinct_values_of_skewed_columns(connection):
    connection.execute("""CREATE TABLE visits AS
        SELECT n * 1000003 AS visitor, 'page ' || n AS page, n AS fixed
        FROM generate_series(1, 2000000::bigint) i,
             LATERAL (SELECT CASE WHEN i % 10 = 0 THEN i / 10 ELSE i % 2000 END AS n) skewed""")
    connection.execute("ALTER TABLE visits ALTER fixed SET (n_distinct = 42)")
    connection.execute("ANALYZE visits")
    counts = dict(
        connection.execute("""SELECT attname, greatest(n_distinct, n_distinct * -2000000)
        FROM pg_stats WHERE tablename = 'visits' AND schemaname = current_schema""").fetchall()
    )
    assert counts == pytest.approx({"visitor": 200_000, "page": 200_000, "fixed": 42}, rel=0.1)


def test_estimates_include_the_dates_that_were_loaded_after_analyze(connection):
    insert = "INSERT INTO sales SELECT date '2020-01-01' + i / 100 FROM generate_series({}, {}) i"
    connection.execute(
        "CREATE TABLE sales (day date) WITH (mpp.order_by = day, autovacuum_enabled = off)"
    )
    connection.execute(f"{insert.format(0, 99_999)}; SELECT pg_stat_force_next_flush()")
    connection.execute("ANALYZE sales")
    connection.execute(f"{insert.format(100_000, 108_999)}; SELECT pg_stat_force_next_flush()")
    query = "SELECT * FROM sales WHERE day >= date '2020-01-01' + 1060"

    def estimate_rows():
        return max(node["Plan Rows"] for node in iterate_nodes(explain(connection, query)))

    wait_until(lambda: estimate_rows() == pytest.approx(3000, rel=0.2))
