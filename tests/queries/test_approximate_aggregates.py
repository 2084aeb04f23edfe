"""The error bounds of the approximate aggregates, and their equality in both executors."""

import pytest

from harness.explain import explain, is_wholly_distributed

ROW_COUNT = 60_000
COUNT = "mpp.approx_count_distinct"
PERCENTILE = "mpp.approx_percentile"


@pytest.fixture
def facts(oracle):
    oracle.execute(
        f"""CREATE TABLE facts AS
        SELECT id, length(id::text) AS digits, nullif(id % 5, 0) AS kind,
               hashint4(id) % 100000 / 100.0 * 10 ^ (id % 4)::numeric AS amount
        FROM generate_series(1, {ROW_COUNT}) AS id;
        CREATE TABLE kinds AS SELECT n % 5 AS kind, n FROM generate_series(1, 12) AS n;
        ANALYZE facts, kinds"""
    )
    return oracle


def test_distinct_counts_are_within_their_bound(facts, connection):
    values = ["id", "amount", "'key' || id", "id / 7.0::float8", "md5(id::text)::uuid"]
    for value in [*values, "(id::bigint << 32) + id"]:
        query = (
            f"SELECT {COUNT}({value}), count(DISTINCT {value}) FROM facts GROUP BY ROLLUP (digits)"
        )
        assert is_wholly_distributed(explain(connection, query))
        for estimate, count in connection.execute(query):
            assert abs(estimate - count) <= (0.025 * count if count > 1024 else 0), value
        facts.assert_same_result(query)


def test_distinct_counts_follow_the_equality_of_the_type(facts):
    facts.execute(
        "CREATE TYPE level AS ENUM ('0', '1', '2'); CREATE DOMAIN code AS varchar(9);"
        "CREATE COLLATION any_case"
        " (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"
    )
    for value in [
        "round(id % 9, id % 4)",
        "(ARRAY[0, '-0', 'NaN', 1]::float8[])[kind]",
        "(ARRAY['1 mon', '30 days', '1 day']::interval[])[kind]",
        "rpad(kind::text, id % 3 + 1)::bpchar",
        "kind::text::code",
        "(id % 3)::text::level",
        "kind::text::bytea",
        "to_jsonb(round(id % 9, id % 4))",
        "ARRAY[kind, digits]",
        "to_jsonb(id % 9 - 4)",
        "(kind, digits)::text",
        "NULL::int",
    ]:
        query = f"SELECT {COUNT}({value}), count(DISTINCT {value}) FROM facts WHERE id < 3000"
        [(estimate, count)] = facts.assert_same_result(query)
        assert estimate == count, value
    for value in ["(kind, digits)", "point(id, id)", "id::text COLLATE any_case"]:
        assert facts.assert_same_error(f"SELECT {COUNT}({value}) FROM facts") == "0A000"


def test_percentiles_are_within_their_bound(facts, connection):
    values = ["amount::float8", "id % 1025 - 512", "exp(id % 1400 - 700.5::float8)"]
    # The last two have subnormal values.
    for value in [*values, "(id - 500) * 1e-320::float8", "id * 1e-312::float8"]:
        for fraction in [0, 0.001, 0.25, 0.5, 0.99, 1]:
            query = (
                f"SELECT {PERCENTILE}({value}, {fraction}), percentile_disc({fraction})"
                f" WITHIN GROUP (ORDER BY {value}) FROM facts GROUP BY digits"
            )
            for estimate, exact in connection.execute(query):
                error_bound = 0 if isinstance(exact, int) else abs(exact) / 256
                assert 0 <= exact - estimate <= error_bound, query
    special_value = "(ARRAY['-Infinity', '-0', 'Infinity', 'NaN']::float8[])[kind]"
    calls = ", ".join(f"{PERCENTILE}({special_value}, {part / 4})" for part in range(1, 5))
    rows = facts.assert_same_result(f"SELECT {calls} FROM facts")
    assert rows == [("-Infinity", "0", "Infinity", "NaN")]


def test_query_forms_have_the_results_of_heap_tables(facts, connection):
    calls = (
        f"{COUNT}(amount), {COUNT}(DISTINCT id) FILTER (WHERE kind = 1), {PERCENTILE}(amount, 0.9),"
        f" {PERCENTILE}(id, 0.5) FILTER (WHERE kind > 2), sum(id)"
    )
    for query in [
        f"SELECT {calls} FROM facts",
        f"SELECT {calls} FROM facts WHERE id < 0",
        f"SELECT {calls} FROM facts GROUP BY id",
        f"SELECT {calls} FROM facts GROUP BY id % 20000",
        f"SELECT {calls} FROM facts GROUP BY floor(id ^ 0.25)",
        f"SELECT {calls}, count(DISTINCT digits) FROM facts GROUP BY CUBE (kind, digits)",
        f"SELECT {calls}, mode() WITHIN GROUP (ORDER BY digits) FROM facts GROUP BY kind",
        f"SELECT n % 2, {calls} FROM facts JOIN kinds USING (kind) GROUP BY 1",
        f"SELECT n, {calls} FROM kinds LEFT JOIN facts USING (kind) GROUP BY n",
        f"SELECT {PERCENTILE}(DISTINCT digits, 0.5), {PERCENTILE}(id, NULL) FROM facts",
        f"SELECT n, (SELECT {COUNT}(id) FROM facts WHERE digits = n) FROM kinds",
        f"SELECT digits FROM facts GROUP BY digits ORDER BY {COUNT}(id) DESC LIMIT 2",
    ]:
        assert is_wholly_distributed(explain(connection, query)), query
        facts.assert_same_result(query)
    frame = "OVER (ORDER BY n ROWS 2 PRECEDING)"
    facts.assert_same_result(
        f"SELECT {COUNT}(kind) {frame}, {PERCENTILE}(n, 0.5) {frame} FROM kinds"
    )
    facts.assert_same_result(f"SELECT {PERCENTILE}(id, kind / 4.0) FROM facts GROUP BY kind")


def test_fraction_as_a_parameter(facts):
    facts.execute(f"PREPARE percentile AS SELECT {PERCENTILE}(amount, $1) FROM facts")
    facts.execute("SET plan_cache_mode = force_generic_plan")
    for fraction in ["0.1", "NULL", "1"]:
        facts.assert_same_result(f"EXECUTE percentile({fraction})")
    for fraction in ["-0.1", "1.5", "'NaN'"]:
        assert facts.assert_same_error(f"EXECUTE percentile({fraction})") == "22003"
    assert facts.assert_same_error(f"SELECT {PERCENTILE}(id, kind / 4.0) FROM facts") == "22023"
