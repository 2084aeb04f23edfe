"""Exact percentiles of groups, by selection and by the window that it replaces."""

import random

import pytest

VALUES = {
    "small": "(i::bigint * 7919 % 13 - 6)::int",
    "large": "hashint8extended(i, 0)",
    "ratio": "(ARRAY['NaN', '-NaN', 'Infinity', '-Infinity', (i % 997 / 7.0 - 70)::text])"
    "[least(i % 41 + 1, 5)]::float8",
    "finite": "hashint4(i) / 1024.0::float8",
    "single": "(i % 89 / 4.0 - 9)::real",
    "price": "(hashint4(i) % 100000 * 0.01)::numeric(12, 2)",
    "mixed": "CASE WHEN i % 501 = 0 THEN 'NaN' WHEN i % 3 = 0 THEN i * 1e40 ELSE i / 8.0 END",
    "scaled": "CASE WHEN i % 2 = 0 THEN i ELSE i + 0.25 END",
    "day": "DATE '2020-01-01' + hashint4(i) % 900",
    "duration": "hashint4(i) % 9000 * INTERVAL '1 second'",
    "token": "md5(i::text)::uuid",
}
INTERPOLATED_COLUMNS = ["small", "large", "ratio", "finite", "single", "price", "duration"]
KEYS = ["i % 3", "i / 2", "i % 700", "'key ' || i % 90, i % 2", "nullif(i % 5, 0)", "i * 0"]
FRACTIONS = [0, 0.001, 0.25, 0.5, 0.95, 1]


def draw_percentile(generator):
    column = generator.choice(list(VALUES))
    kind = generator.choice(["cont", "disc"]) if column in INTERPOLATED_COLUMNS else "disc"
    fraction = generator.choice([*FRACTIONS, f"ARRAY{generator.sample(FRACTIONS, 3)}"])
    direction = generator.choice(["", "", "DESC"])
    condition = generator.choice(["", "", "FILTER (WHERE i % 3 = 1)", "FILTER (WHERE i < 0)"])
    order = f"ORDER BY {column} {direction}"
    return f"(percentile_{kind}({fraction}) WITHIN GROUP ({order}) {condition})::text"


def get_plan(connection, query):
    return "\n".join(row[0] for row in connection.execute(f"EXPLAIN {query}"))


@pytest.mark.parametrize("setting", ["on", "off"])
def test_random_percentiles(oracle, setting):
    columns = ", ".join(
        f"CASE WHEN i % {index + 7} > 0 THEN {value} END AS {name}"
        for index, (name, value) in enumerate(VALUES.items())
    )
    oracle.execute(f"CREATE TABLE facts AS SELECT i, {columns} FROM generate_series(1, 6000) i")
    oracle.mpp.execute(f"SET mpp.enable_percentile_selection = {setting}")
    generator = random.Random(1)
    for _ in range(40):
        keys = generator.choice(KEYS)
        calls = [draw_percentile(generator) for _ in range(generator.randint(1, 3))]
        calls += generator.sample(["count(*)", "sum(price)", "max(day)"], generator.randint(0, 2))
        query = f"SELECT {keys}, {', '.join(calls)} FROM facts GROUP BY {keys}"
        assert ("Window" in get_plan(oracle.mpp, query)) == (setting == "off")
        oracle.assert_same_result(query)


def test_only_values_that_repeat_often_are_merged(oracle):
    oracle.execute("""
        CREATE TABLE facts AS
        SELECT i, i % 9 AS kind, nullif(i % 50, 0) AS common, nullif(i / 2, 7) AS rare
        FROM generate_series(1, 200000) i;
        ANALYZE facts""")
    for column in ["common", "rare"]:
        query = f"""
            SELECT kind, percentile_cont(0.3) WITHIN GROUP (ORDER BY {column}), count(*), min(i),
                   sum(i) FILTER (WHERE i % 2 = 0), count(i) FILTER (WHERE i < 0)
            FROM facts GROUP BY kind"""
        assert ("Partial Aggregate" in get_plan(oracle.mpp, query)) == (column == "common")
        oracle.assert_same_result(query)


def test_percentiles_in_joins_and_subqueries(oracle):
    oracle.execute("""
        CREATE TABLE owners AS SELECT i AS id, 'owner ' || i AS name
        FROM generate_series(0, 60000) i;
        CREATE TABLE facts AS
        SELECT i, i % 50000 AS owner_id, hashint4(i) / 8.0::float8 AS value
        FROM generate_series(1, 250000) i;
        ANALYZE owners, facts""")
    median = "percentile_cont(0.5) WITHIN GROUP (ORDER BY value)"
    for query in [
        f"""SELECT count(*), sum(median::numeric)
            FROM (SELECT {median} AS median
                  FROM facts JOIN owners ON id = owner_id GROUP BY name) t""",
        f"SELECT i % 2, {median} FROM facts GROUP BY 1",
        f"SELECT pg_get_userbyid((i % 2)::oid), {median} FROM facts WHERE i < 999 GROUP BY 1",
        f"""SELECT id, (SELECT max(median) FROM (SELECT {median} AS median FROM facts
                                                 WHERE owner_id = id GROUP BY i % 3) t)
            FROM owners WHERE id < 3""",
    ]:
        oracle.assert_same_result(query)
