"""Random values, clock defaults and input checks are computed on the data nodes."""

import random

import pytest

from harness.explain import explain, find_nodes, iterate_nodes

ROW_COUNT = 30_000


@pytest.fixture
def source(connection):
    connection.execute(
        f"""CREATE TABLE source AS
          SELECT id, (date '2020-01-01' + id % 999)::text AS day
          FROM generate_series(1, {ROW_COUNT}) id;
        ANALYZE source"""
    )
    return connection


def fetch_row(connection, query):
    return connection.execute(query).fetchone()


def run_insert(connection, statement):
    """Returns whether the data nodes wrote the rows."""
    return bool(find_nodes(explain(connection, statement, ", ANALYZE"), "Insert"))


def describe_node_work(connection, query):
    """Returns the operators below the topmost gather, as text."""
    return str(find_nodes(explain(connection, query), "Gather")[0])


@pytest.mark.parametrize("placement", ["mpp.distributed_by = 'token'", "mpp.replicated"])
def test_volatile_defaults(source, placement):
    source.execute(
        f"""CREATE TABLE staged (id int, day text, token uuid DEFAULT gen_random_uuid(),
          timed uuid DEFAULT uuidv7(), loaded_at timestamptz DEFAULT clock_timestamp(),
          share float DEFAULT random(), die int DEFAULT random(1, 6),
          digest text DEFAULT md5(random()::text)) WITH ({placement})"""
    )
    (start_time,) = fetch_row(source, "SELECT clock_timestamp()")
    assert run_insert(source, "INSERT INTO staged SELECT * FROM source")
    counts = fetch_row(
        source,
        f"""SELECT count(DISTINCT token), count(DISTINCT timed), count(DISTINCT digest),
          count(DISTINCT share) FILTER (WHERE share >= 0 AND share < 1),
          count(*) FILTER (WHERE uuid_extract_version(token) = 4
            AND uuid_extract_version(timed) = 7),
          count(*) FILTER (WHERE loaded_at BETWEEN '{start_time}' AND now()),
          count(*) FILTER (WHERE uuid_extract_timestamp(timed)
            BETWEEN timestamptz '{start_time}' - interval '1 ms' AND now())
        FROM staged""",
    )
    # Two of the 52-bit values are equal once in ten million runs.
    assert counts == (ROW_COUNT,) * 7
    mean, face_count = fetch_row(source, "SELECT avg(share), count(DISTINCT die) FROM staged")
    assert 0.48 < mean < 0.52 and face_count == 6
    token, row_id = fetch_row(source, "SELECT token, id FROM staged LIMIT 1")
    assert fetch_row(source, f"SELECT id FROM staged WHERE token = '{token}'") == (row_id,)


@pytest.mark.parametrize("key", ["serial", "int"])
def test_clock_defaults_follow_an_ordered_source(source, key):
    source.execute(f"CREATE TABLE staged (id int, timed uuid DEFAULT uuidv7(), key {key})")
    source.execute("INSERT INTO staged SELECT id FROM source ORDER BY id")
    source.execute(f"INSERT INTO staged SELECT id + {ROW_COUNT} FROM source")
    ids = [row_id for (row_id,) in source.execute("SELECT id FROM staged ORDER BY timed")]
    assert ids[:ROW_COUNT] == list(range(1, ROW_COUNT + 1))
    assert sorted(ids) == list(range(1, 2 * ROW_COUNT + 1))


def test_union_all_is_written_on_the_nodes(source):
    source.execute(
        "CREATE TABLE staged (id bigint PRIMARY KEY, day date, share float DEFAULT random())"
    )
    branches = "SELECT id, day::date FROM source UNION ALL SELECT -id, NULL FROM source"
    assert run_insert(source, f"INSERT INTO staged {branches} UNION ALL SELECT 0, current_date")
    assert fetch_row(source, "SELECT count(share), count(day), sum(id) FROM staged") == (
        2 * ROW_COUNT + 1,
        ROW_COUNT + 1,
        0,
    )


def test_random_samples(source):
    sample = "SELECT count(*) FROM source WHERE random() < 0.5"
    first_rows = "SELECT id FROM source ORDER BY random() LIMIT 20"
    for query in (sample, first_rows):
        assert "random()" in describe_node_work(source, query)
    assert 0.47 < fetch_row(source, sample)[0] / ROW_COUNT < 0.53
    assert source.execute(first_rows).fetchall() != source.execute(first_rows).fetchall()


@pytest.mark.parametrize("placement", ["mpp.distributed_by = 'id'", "mpp.replicated"])
def test_each_row_has_one_random_value(source, placement):
    source.execute(f"CREATE TABLE groups WITH ({placement}) AS SELECT generate_series(0, 49) AS id")
    shares = "SELECT id, random() AS share FROM groups"
    for query in [
        f"SELECT count(DISTINCT share) FROM source JOIN ({shares}) AS g ON g.id = source.id % 50",
        f"WITH g AS ({shares}) SELECT count(*) FROM g AS a JOIN g AS b USING (share)",
        f"SELECT count(*) FROM ({shares}) AS g WHERE share = share",
        "SELECT count(DISTINCT share) FROM"
        f" (SELECT share FROM ({shares}) AS g GROUP BY CUBE (id, share)) AS totals",
    ]:
        assert fetch_row(source, query) == (50,), query


@pytest.mark.parametrize("seeding", ["SELECT setseed(0.25)", "SET seed = 0.25"])
def test_seed_determines_the_random_values(source, seeding):
    source.execute("PREPARE extremes AS SELECT min(random()) FROM source; EXECUTE extremes")
    source.execute(seeding)
    expected = fetch_row(source, f"SELECT min(random()) FROM generate_series(1, {ROW_COUNT})")
    source.execute(seeding)
    assert fetch_row(source, "EXECUTE extremes") == expected


def test_coordinator_expression_leaves_the_others_on_the_nodes(oracle):
    oracle.execute(
        "CREATE TABLE days AS SELECT id, id || '-02-03' AS day FROM generate_series(1900, 2100) id"
    )
    query = "SELECT to_tsvector('english', day), day::date, 7, id FROM days"
    node_work = describe_node_work(oracle.mpp, query)
    assert "::date" in node_work and "to_tsvector" not in node_work
    oracle.assert_same_result(query)


def test_input_checks_match_postgresql(oracle):
    generator = random.Random(1)
    parts = [
        "1",
        "23",
        "2024",
        "-",
        "-",
        ".",
        ":",
        " ",
        "e",
        "t",
        "{",
        "}",
        "now",
        "2024-02-29",
        "99999",
    ]
    texts = ["".join(generator.choices(parts, k=generator.randint(0, 4))) for _ in range(600)]
    oracle.execute(f"CREATE TABLE inputs AS SELECT unnest(ARRAY{texts} || NULL::text) AS input")
    oracle.execute(
        "CREATE DOMAIN percentage AS int CHECK (VALUE < 100); SET DateStyle = 'ISO, DMY'"
    )
    builtin_types = [
        *("int", "int2", "BIGINT", "numeric(6, 2)", "double precision", "bool", "varchar(3)"),
        *("date", "timestamp with time zone", "interval", "jsonb", "uuid", "int[]"),
    ]
    for type_name in [*builtin_types, "percentage", "regclass"]:
        query = f"SELECT input, pg_input_is_valid(input, '{type_name}') FROM inputs"
        plan = str(list(iterate_nodes(explain(oracle.mpp, query))))
        assert ("evaluator[" in plan) == (type_name in builtin_types), type_name
        oracle.assert_same_outcome(query)
    for type_name in ["int(3)", "numeric(0)", "int int", "missing", ""]:
        query = f"SELECT pg_input_is_valid(input, '{type_name}') FROM inputs"
        oracle.assert_same_error(query)
        oracle.assert_same_result(f"{query} WHERE input = 'absent'")


@pytest.mark.parametrize(
    "build_side",
    [
        "SELECT id, gen_random_uuid() AS token FROM samples",
        "SELECT id, id AS token FROM samples WHERE random() < 0.5",
    ],
)
def test_join_table_with_random_values_is_not_cached(connection, build_side):
    connection.execute(
        """CREATE TABLE samples (id int PRIMARY KEY);
        INSERT INTO samples SELECT generate_series(0, 99);
        CREATE TABLE events WITH (mpp.distributed_by = 'id') AS
          SELECT number % 100 AS id FROM generate_series(1, 100000) number;
        ANALYZE samples, events"""
    )
    query = f"SELECT DISTINCT token FROM ({build_side}) JOIN events USING (id)"
    assert len({frozenset(connection.execute(query)) for _ in range(4)}) == 4


def test_random_group_key_is_evaluated_once(connection):
    connection.execute(
        "CREATE TABLE pairs AS SELECT n / 2 AS id FROM generate_series(0, 399999) n; ANALYZE pairs"
    )
    # Group pruning evaluates the keys a second time, in a filter.
    query = "SELECT id + floor(random() * 2)::int, count(*) FROM pairs GROUP BY 1 LIMIT 5"
    assert "find_hash_bucket" not in str(explain(connection, query))
    assert "find_hash_bucket" in str(explain(connection, query.replace("random()", "0.7")))


def test_random_join_condition_is_evaluated_for_each_pair(source):
    source.execute("CREATE TABLE bounds AS SELECT 0::float AS bound FROM generate_series(1, 20)")
    query = """SELECT count(*) FROM source JOIN bounds ON bound + random() < id * 0::float + 0.5
      WHERE id <= 2000 GROUP BY id"""
    assert len(set(source.execute(query))) > 5


def assert_groups_are_complete(source, from_clause):
    source.execute(
        "CREATE TABLE groups AS SELECT generate_series(0, 99) AS key, 0.5::float AS probability"
    )
    # A group keeps all of its rows or none, whatever the random values are.
    row_counts = source.execute(f"SELECT DISTINCT count(*) FROM {from_clause} GROUP BY key")
    assert row_counts.fetchall() == [(ROW_COUNT // 100,)]


@pytest.mark.parametrize(
    "from_clause",
    [
        "source JOIN groups ON key = id % 100 WHERE probability > random()",
        "source JOIN groups ON key = id % 100 AND probability > random()",
        "source, groups WHERE id >= 0 AND (key = id % 100 AND probability > random())",
    ],
)
def test_random_filter_of_a_joined_table_runs_once_per_table_row(source, from_clause):
    assert_groups_are_complete(source, from_clause)


def test_random_filter_of_a_subquery_with_a_join_runs_once_per_table_row(source):
    assert_groups_are_complete(
        source,
        """(SELECT key, probability FROM source JOIN groups ON key = id % 100) joined
        WHERE probability > random()""",
    )


def test_materialized_random_filter_runs_once_per_table_row(source):
    source.execute("CREATE TABLE groups AS SELECT generate_series(0, 99) AS id")
    row_counts = source.execute(
        """WITH sample AS MATERIALIZED (SELECT id FROM groups WHERE id * 0 + 0.5 > random())
        SELECT DISTINCT count(*) FROM source JOIN sample ON sample.id = source.id % 100
        GROUP BY sample.id"""
    )
    assert row_counts.fetchall() == [(ROW_COUNT // 100,)]
