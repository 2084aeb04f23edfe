"""Windows that are split over nodes or threads give PostgreSQL's results."""

import random

import pytest


def explain(oracle, query):
    return "\n".join(line for (line,) in oracle.mpp.execute(f"EXPLAIN {query}".encode()))


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(3, {"mpp.executor_threads": "3"})


def create_events(oracle, row_count):
    oracle.execute(f"""
        CREATE TABLE events AS
        SELECT id, CASE WHEN id % 10 < 8 THEN NULL ELSE id % 50 END AS account,
               nullif(id % 3, 1) AS kind,
               nullif(id * 13 % 31, 7) / 4.0 AS amount, id::int8 * 7919 % 1009 AS step,
               nullif(id * 17 % 101, 3) / 7::float8 AS ratio
        FROM generate_series(1, {row_count}) AS id;
        ANALYZE events""")


def test_rows_are_numbered_without_a_gather(oracle):
    create_events(oracle, 400_000)
    query = """
        SELECT count(DISTINCT number), min(number), max(number), min(total), sum(id)
        FROM (SELECT id, row_number() OVER () AS number, sum(amount) OVER () AS total
              FROM events WHERE id > 9999) AS numbered"""
    assert "task_row_number" in explain(oracle, query)
    oracle.assert_same_result(query)
    oracle.assert_same_result("""
        WITH numbered AS MATERIALIZED (SELECT id, row_number() OVER () AS number FROM events)
        SELECT count(*) FROM numbered AS a JOIN numbered AS b USING (number) WHERE a.id = b.id""")


@pytest.mark.parametrize(
    ("call", "is_rewritten"),
    [
        ("sum(amount) OVER (PARTITION BY kind)", True),
        ("count(ratio) FILTER (WHERE step > 9) OVER (PARTITION BY kind, account)", True),
        ("row_number() OVER (PARTITION BY account ORDER BY step, id)", True),
        ("rank() OVER (PARTITION BY account ORDER BY step DESC)", True),
        ("sum(amount) OVER (PARTITION BY account ORDER BY step)", True),
        ("lag(step, 2) OVER (PARTITION BY account ORDER BY id)", None),
        ("dense_rank() OVER (PARTITION BY step ORDER BY amount)", False),
    ],
)
def test_large_partitions(oracle, call, is_rewritten):
    create_events(oracle, 400_000)
    query = f"""SELECT count(value), sum(value::numeric * id)
                FROM (SELECT id, {call} AS value FROM events) AS t"""
    assert is_rewritten in (None, "Shared" in explain(oracle, query))
    oracle.assert_same_result(query)


def test_sliding_float_sums_are_exact(oracle):
    create_events(oracle, 2000)
    generator = random.Random(1)
    bounds = [
        "UNBOUNDED PRECEDING",
        "40 PRECEDING",
        "3 PRECEDING",
        "CURRENT ROW",
        "2 FOLLOWING",
        "70 FOLLOWING",
    ]
    for _ in range(20):
        first = generator.randrange(len(bounds))
        frame = f"BETWEEN {bounds[first]} AND {generator.choice(bounds[max(first, 1) :])}"
        value = generator.choice(
            ["ratio", "-ratio", "ratio * 1e306", "CASE id WHEN 999 THEN 'NaN' ELSE ratio END"]
        )
        oracle.assert_same_outcome(f"""
            SELECT id, (sum({value}) FILTER (WHERE id % 200 > 9) OVER w)::text FROM events
            WINDOW w AS ({generator.choice(["", "PARTITION BY kind"])} ORDER BY id ROWS {frame})""")
