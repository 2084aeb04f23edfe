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
        SELECT id, CASE WHEN id % 99991 = 0 THEN -1 WHEN id % 10 > 7 THEN id % 50 END AS account,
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
    ("window", "functions", "is_rewritten"),
    [
        ("PARTITION BY kind", ["sum(amount)"], True),
        ("PARTITION BY kind, account", ["count(ratio) FILTER (WHERE step > 9)"], True),
        ("PARTITION BY account ORDER BY step, id", ["row_number()", "ntile(7)"], True),
        (
            "PARTITION BY account ORDER BY step DESC",
            ["rank()", "dense_rank()", "percent_rank()", "cume_dist()", "sum(amount)"],
            True,
        ),
        (
            "PARTITION BY account ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
            ["lag(step, 2)", "lead(step)", "sum(amount)"],
            True,
        ),
        ("PARTITION BY step ORDER BY amount", ["dense_rank()"], False),
    ],
)
def test_large_partitions(oracle, window, functions, is_rewritten):
    create_events(oracle, 400_000)
    calls = ", ".join(f"{name} OVER w AS v{index}" for index, name in enumerate(functions))
    sums = ", ".join(f"sum(v{index}::numeric * id)" for index in range(len(functions)))
    query = f"SELECT {sums} FROM (SELECT id, {calls} FROM events WINDOW w AS ({window})) AS t"
    assert ("Shared" in explain(oracle, query)) == is_rewritten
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
