"""Window functions and sorts on distributed tables give PostgreSQL's results."""

import random

import pytest

AGGREGATES = [
    "count(*)",
    "count(amount) FILTER (WHERE id % 3 = 0)",
    "sum(step)",
    "sum(big)",
    "sum(amount)",
    "sum(special)",
    "sum(ratio)",
    "avg(amount)",
    "min(label)",
    "max(ratio)",
    "max(day) FILTER (WHERE step > 2)",
]
POSITIONAL_FUNCTIONS = [
    "row_number()",
    "ntile(7)",
    "lag(amount)",
    "lead(label, step, 'none')",
    "lag(amount, 2, special)",
    "first_value(amount)",
    "last_value(label)",
    "nth_value(day, 2)",
    "min(amount)",
]
RANK_FUNCTIONS = ["rank()", "dense_rank()", "percent_rank()", "cume_dist()"]
BOUNDS = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING"]


@pytest.fixture
def events(oracle):
    oracle.execute("""
        CREATE TABLE events (id int, part int, step int, big bigint, amount numeric,
                             special numeric, ratio float8, label text, day date);
        INSERT INTO events
        SELECT i, nullif(i % 4, 3), nullif(i * 7 % 23, 5) - 3, 9223372036854775807 - i,
               round(nullif(i * 13 % 31, 7) / 4.0, i % 3),
               CASE i % 40 WHEN 0 THEN 'NaN' WHEN 9 THEN 'Infinity' WHEN 21 THEN 1e40 ELSE i END,
               CASE WHEN i = 77 THEN 'NaN' ELSE (i * 5 % 17) / 4.0::float8 END,
               nullif('label ' || i * 3 % 11, 'label 4'),
               CASE i % 50 WHEN 1 THEN 'infinity' WHEN 2 THEN NULL
                    ELSE date '2024-01-01' + i * 11 % 37 END
        FROM generate_series(1, 200) i""")
    return oracle


def draw_frame(generator, unit):
    first = generator.randrange(4)
    bounds = [BOUNDS[first], generator.choice([*BOUNDS[max(first, 1) :], "UNBOUNDED FOLLOWING"])]
    start, end = (bound.format(generator.choice([0, 1, 3, 500])) for bound in bounds)
    return f"{unit} BETWEEN {start} AND {end}"


@pytest.mark.parametrize("unit", ["ROWS", "RANGE", "GROUPS"])
def test_random_frames(events, unit):
    generator = random.Random(unit)
    for _ in range(25):
        order = "step " + generator.choice(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])
        functions = AGGREGATES + RANK_FUNCTIONS
        if unit == "ROWS":
            order += ", id"
            functions += POSITIONAL_FUNCTIONS
        partition = generator.choice(["", "PARTITION BY part", "PARTITION BY label, part"])
        calls = ", ".join(f"{function} OVER w" for function in functions)
        events.assert_same_result(
            f"SELECT id, {calls} FROM events"
            f" WINDOW w AS ({partition} ORDER BY {order} {draw_frame(generator, unit)})"
        )


def test_window_runs_in_the_engine(events):
    plan = events.mpp.execute(
        "EXPLAIN SELECT sum(amount) OVER (PARTITION BY part ORDER BY id ROWS 2 PRECEDING)"
        " FROM events"
    )
    text = "\n".join(line for (line,) in plan)
    assert "Window" in text and "WindowAgg" not in text


@pytest.mark.parametrize(
    "call",
    [
        "count(*) OVER ()",
        "rank() OVER (PARTITION BY amount ORDER BY special DESC, ratio)",
        "count(*) OVER (ORDER BY day RANGE BETWEEN '3 days' PRECEDING AND '1 day' FOLLOWING)",
        "count(*) OVER (ORDER BY big RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING)",
        "ntile(nullif(step, 4) + 4) OVER (ORDER BY id)",
        "ntile(0) OVER ()",
        "nth_value(id, step) OVER (ORDER BY id)",
        "sum(ratio * 4e307) OVER ()",
    ],
)
def test_edge_cases(events, call):
    events.assert_same_outcome(f"SELECT id, {call} FROM events")


class TestSpilling:
    @pytest.fixture(scope="class")
    @classmethod
    def cluster(cls, start_module_cluster):
        return start_module_cluster(2, {"mpp.memory_limit": "4MB"})

    def test_partitions_larger_than_the_memory_limit(self, oracle):
        oracle.execute("""
            CREATE TABLE wide AS
            SELECT i AS id, i % 3 AS part, repeat(md5(i::text), 6) AS label
            FROM generate_series(1, 90000) i""")
        oracle.assert_same_result("""
            SELECT count(*), sum(position * id), max(label) FROM (
                SELECT id, label, row_number() OVER (PARTITION BY part ORDER BY label) AS position
                FROM wide) numbered""")
        oracle.assert_same_result("SELECT * FROM wide ORDER BY label OFFSET 89000", is_ordered=True)
