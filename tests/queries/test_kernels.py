"""Compares every native kernel and aggregate with plain PostgreSQL over seeded edge values.

Each tier of values is a table of its own, because the range of a vector selects the code path:
unchecked 64-bit, checked, 128-bit or arbitrary precision.
"""

import itertools
import random

import pytest

from harness import Oracle
from harness.oracle import capture_outcome

ROW_COUNT = 240
TIERS = ("small", "wide", "extreme")


def draw_decimal(generator, digit_count, scale):
    digits = generator.randrange(10 ** generator.randint(1, digit_count))
    return f"{generator.choice('+-')}{digits}e-{scale}"


def draw_date(generator, years):
    return f"{generator.choice(years):04}-{generator.randint(1, 12)}-{generator.randint(1, 28)}"


def draw_time(generator):
    fraction = generator.choice([0, generator.randrange(10**6)])
    return "{}:{}:{}.{:06}".format(*map(generator.randrange, (24, 60, 60)), fraction)


def draw_text(generator, alphabet, max_length):
    return "".join(generator.choices(alphabet, k=generator.randint(0, max_length)))


def draw_timestamp(generator, tier):
    years = [1750, 1999, 2020, 2021, 2031, 2280] if tier == "small" else range(1, 9999)
    era = generator.choice(["", " BC"]) if tier == "extreme" else ""
    return f"{draw_date(generator, range(1, 4700) if era else years)} {draw_time(generator)}{era}"


def draw_value(generator, type_name, tier):
    level = TIERS.index(tier)
    match type_name:
        case "int2" | "int4" | "int8":
            limit = 100 if level == 0 else 2 ** generator.randrange(8 * int(type_name[3]))
            return generator.randrange(-limit, limit)
        case "float4" | "float8":
            return draw_decimal(generator, 4 + 6 * level, generator.randint(0, 2 + 9 * level))
        case "numeric":
            return draw_decimal(generator, (6, 22, 60)[level], generator.randint(0, 3 + 12 * level))
        case "numeric(18, 2)":
            return draw_decimal(generator, (5, 18, 18)[level], 2)
        case "date" | "timestamp" | "timestamptz":
            return draw_timestamp(generator, tier)
        case "time":
            return draw_time(generator)
        case "interval":
            months, days, seconds = (generator.randint(-40, 40) * 97**level for _ in range(3))
            return f"{months} mons {days} days {seconds * 1234.567:f} secs"
        case "text" | "char(4)":
            alphabet = ("ab ", "abAB %_\\", "aAäÄßİıẞǅΣς€😀 _")[level]
            return draw_text(generator, alphabet, 4 if type_name != "text" else (3, 60, 24)[level])
        case "uuid":
            return f"{generator.getrandbits((3, 128, 128)[level]):032x}"
    return generator.choice(["true", "false"])


FLOAT_EDGES = ["0", "-0", "1", "-1", "0.5", "2.5", "NaN", "Infinity", "-Infinity", "32767.5"]
CALENDAR_EDGES = ["infinity", "-infinity", "4714-11-24 BC", "0001-01-01 BC", "0001-01-01"]
CALENDAR_EDGES += ["2000-01-01", "2020-02-29", "2021-01-31", "2021-01-03", "2024-12-30"]
# The skipped and repeated hours of the tested time zones.
TIMESTAMP_EDGES = CALENDAR_EDGES + ["2021-03-14 02:30", "2021-11-07 01:30", "2021-11-07 06:30"]
TIMESTAMP_EDGES += ["2018-11-04 00:00", "2018-11-04 15:00", "2018-02-17 23:30", "2011-12-30 12:00"]
TIMESTAMP_EDGES += ["294276-12-31 23:59:59.999999", "294260-01-01 00:00:00.123456"]
EDGES = {
    **{
        f"int{size}": [0, 1, -1, 2, -(2 ** (8 * size - 1)), 2 ** (8 * size - 1) - 1]
        for size in (2, 4, 8)
    },
    "float4": FLOAT_EDGES + ["3.4e38", "1e-45", "2147483648"],
    "float8": FLOAT_EDGES + ["1.7e308", "5e-324", "1e-200", "2147483647.5", "9223372036854775807"],
    "numeric": FLOAT_EDGES + ["0.000", "9999", "10000", "9" * 38, "1e400", "1e-1100", "-0.00005"],
    "date": CALENDAR_EDGES + ["5874897-12-31", "294277-01-01", "2018-11-04", "2011-12-30"],
    "timestamp": TIMESTAMP_EDGES,
    "timestamptz": TIMESTAMP_EDGES,
    "time": ["00:00", "24:00"],
    "interval": ["0", "infinity", "-infinity", "1 mon", "30 days", "-1 day", "720 hours"]
    + ["2147483647 days", "-2147483648 mons", "2562047788 hours"],
}
# Each type has two columns: PREFIX_a and PREFIX_b.
TYPES = {
    "i2": "int2",
    "i4": "int4",
    "i8": "int8",
    "f4": "float4",
    "f8": "float8",
    "n": "numeric",
    "m": "numeric(18, 2)",
    "d": "date",
    "t": "time",
    "ts": "timestamp",
    "tz": "timestamptz",
    "iv": "interval",
    "s": "text",
    "c": "char(4)",
    "u": "uuid",
    "b": "bool",
}
COLUMNS = {f"{prefix}_{side}": name for prefix, name in TYPES.items() for side in "ab"}
COLUMN_DEFINITIONS = ", ".join(f"{name} {type_name}" for name, type_name in COLUMNS.items())


def expand(template, *choices):
    """Returns `template` for each combination of the space-separated or listed `choices`."""
    lists = [choice.split() if isinstance(choice, str) else choice for choice in choices]
    return [template.format(*combination) for combination in itertools.product(*lists)]


INTEGERS = "i2 i4 i8"
COMPARISONS = "= <> < <= > >="
DATE_UNITS = "day week month quarter year decade century millennium"
TIME_UNITS = "microseconds milliseconds second minute hour"
DATE_FIELDS = DATE_UNITS + " isoyear epoch dow isodow doy"
LIKE_PATTERNS = ["", "%", "a", "a%", "%a", "%ab%", "%a%b %", "_", "_%_", "a_%_b", "%_a_%", "%ä_"]
LIKE_PATTERNS += [r"%\%%", r"%\\_", r"%\_a%", "%ß%", "%Σ_%ı", "%%b a%%A"]
DATETIME_TEMPLATES = ["YYYY-MM", 'YYYY-"Q"Q', "yyyymmdd", "Dy, DD Mon", "Day|Month|HH24:MI:SS"]
ZONED_EXPRESSIONS = [
    *expand("to_char(tz_a, '{}')", DATETIME_TEMPLATES),
    *expand("{}_a::{}", "d ts", "timestamptz"),
    *expand("tz_a::{}", "date timestamp text"),
    *expand("tz_a {} {}", "+ -", ["iv_b", "interval '1 day'", "interval '1 mon'"]),
    *expand("date_trunc('{}', tz_a)", f"{DATE_UNITS} {TIME_UNITS}"),
    *expand("extract({} FROM tz_a)", "year day hour minute epoch"),
    *expand("{}_a {} tz_b", "d ts", "= <"),
    *expand("tz_a {} {}_b", "<= <>", "d ts"),
]
EXPRESSIONS = {
    "integer": [
        *expand("{}_a {} {}_b", INTEGERS, "+ - * /", INTEGERS),
        *expand("{0}_a {1} {0}_b", INTEGERS, "% & | #"),
        *expand("{}({}_a)", "- abs ~", INTEGERS),
        *expand("{}_a::{}", INTEGERS, "int2 int4 int8 float4 float8 numeric text"),
        *expand("i8_a {} {}", "/ %", "7 -1 1000000007"),
        *expand("(i8_a % 9007199254740992) {} {}", "/ %", ["3", "(abs(i2_b::int) + 1)"]),
        *expand("{}_a {} {}", INTEGERS, "<< >>", "0 1 15"),
        *["i4_a::bool", "i4_a << 31", "i8_a << 63", "i8_a >> 40"],
        "b_a::int4",
    ],
    "float": [
        *expand("{}_a {} {}_b", "f4 f8", "+ - * /", "f4 f8"),
        *expand("{}(f8_a)", "- abs round ceil floor trunc sign sqrt exp ln log"),
        *expand("{}_a::{}", "f4 f8", "int2 int4 int8 float4 float8 numeric"),
        *expand("{}(f8_a)", "sin cos tan asin acos atan"),
        *["atan2(f8_a, f8_b)", "(i4_a::float8 / 7)::numeric", "(i8_a / 1e9::float8)::numeric"],
        *expand("(i2_a / {0}::float{1})::float{1}::numeric", "2048 3e6", "4 8"),
        *expand("power(f8_a, {})", "f8_b i2_b"),
    ],
    "numeric": [
        *expand("{}_a {} {}", "n m", "+ - * / %", "n_b m_b i8_b 1.5"),
        *expand("{}({}_a)", "- abs round ceil floor trunc sign sqrt", "n m"),
        *expand("{}({}_a, {})", "round trunc", "n m", "-3 1 2 20 45"),
        *expand("{}_a::{}", "n m", "int2 int4 int8 float4 float8 text"),
        *expand("{}_a::numeric({})", "n m", "3,1 20,4 2,2 3,-2 2,5 60,40"),
        "div(n_a, n_b)",
        "m_a * (1 - m_b) + n_a",
    ],
    "datetime": [
        *expand("d_a {} {}", "+ -", "i4_b iv_b 1"),
        *expand("{0}_a - {0}_b", "d ts tz iv"),
        *expand("ts_a {} iv_b", "+ -"),
        *expand("iv_a {} {}", "* /", "f8_b i2_b"),
        "f8_a * iv_b",
        *expand("date_trunc('{}', ts_a)", f"{DATE_UNITS} {TIME_UNITS}"),
        *expand("extract({} FROM {}_a)", DATE_FIELDS, "d ts"),
        *expand("extract({} FROM {}_a)", TIME_UNITS, "ts t iv"),
        *expand("extract({} FROM iv_a)", "day week month year epoch"),
        *expand("date_part('{}', {}_a)", f"{TIME_UNITS} epoch", "ts t iv"),
        *expand("d_a {} ts_b", COMPARISONS),
        *expand("{}_a AT TIME ZONE '{}'", "ts tz", "UTC Europe/Dublin"),
        *expand("to_char(ts_a, '{}')", DATETIME_TEMPLATES),
        *["iv_a + iv_b", "-iv_a", "d_a + t_b", "d_a::timestamp", "ts_a::date", "d_a::text"],
        "date_trunc('Months', d_a::timestamp)::date",
        *ZONED_EXPRESSIONS,
    ],
    "string": [
        *expand("s_a {} '{}'", ["LIKE", "NOT ILIKE"], LIKE_PATTERNS),
        *expand("{}({}_a)", "length octet_length lower upper ltrim rtrim btrim", "s c"),
        *expand("{}(s_a, s_b)", "ltrim rtrim btrim strpos starts_with concat"),
        *expand("{}(s_a, {})", "left right substr", ["i4_b", "i4_b % 9"]),
        *expand("substr(s_a, {}, {})", ["i4_a", "i4_a % 5"], ["i4_b", "i4_b % 5"]),
        *expand("split_part(s_a, {}, i4_a % 4)", ["s_b", "'a'"]),
        *expand("{}_a::{}", "s c", "varchar(2) char(3) char(8) text"),
        *expand("{}_a::text", "u b ts tz"),
        *expand("{}(s_a)", "md5 reverse"),
        *expand("{}(s_a, {}, {})", "lpad rpad", "-1 0 2 30", ["s_b", "'0'"]),
        *expand("translate(s_a, {})", ["'ab a', 'XY'", "'%_', 'b_?'"]),
        *["concat(b_a)", "concat_ws(s_a, s_b, i4_a, b_a, c_a, n_a)", "concat_ws('|', s_a, NULL)"],
        *["c_a LIKE '%a '", "s_a || c_b", "replace(s_a, left(s_b, 1), s_b)"],
    ],
    "generic": [
        *expand("{0}_a {1} {0}_b", list(TYPES), "= < >="),
        *expand("{0}({1}_a, {1}_b)", "coalesce greatest least nullif", "i8 f8 n iv s c"),
        *expand("CASE WHEN b_a THEN {0}_a WHEN b_b THEN {0}_b END", "i4 n s"),
        *expand("{}_a IN ({})", "i2 f8 n", ["0, 1", "1, NULL", ", ".join(map(str, range(-9, 9)))]),
        *expand("{}_a NOT IN ('{}')", "s c", ["a', 'b ", "', '".join(["", *"abcdefghä", "a "])]),
        *expand("b_a {} 1 / i2_a > 0", "AND OR"),
        "CASE WHEN i4_b <> 0 THEN i4_a / i4_b ELSE 0 END",
        "CASE WHEN i2_a < 0 THEN 'low' WHEN i2_a > 9 THEN 'high' END",
        "coalesce(n_a, 1 / n_b)",
    ],
}
AGGREGATES = [
    *expand("{}({}_a)", "sum avg var_samp var_pop stddev_samp stddev_pop", "i2 i4 i8 n m"),
    *expand("{}({}_a)", "min max count", "i8 m d t ts tz s"),
    # Equal values of these types can differ in text, and which one is returned is unspecified.
    *expand("trim_scale({}(n_a))", "min max"),
    *expand("{}({}_a) + 0", "min max", "f4 f8"),
    *expand("{}(c_a)::text", "min max"),
    *expand("justify_interval({}(iv_a) FILTER (WHERE b_a))", "min"),
    *expand("{} FILTER (WHERE b_b)", "count(*) sum(n_a) max(s_a)"),
    *expand("{}({})", "sum avg", ["t_a - t_b + i2_a * interval '1 mon 1 day'"]),
    *expand("{}(iv_a) FILTER (WHERE NOT isfinite(iv_a) OR id < 70)", "sum avg"),
    *expand("count(DISTINCT {}_a)", list(TYPES)),
    *["bool_and(b_a)", "bool_or(b_a)", "sum(i2_a::float8)", "avg(i2_a::float4)"],
]

# Returns the error that `expression` raises for each row, or NULL.
FIND_ERRORS = """
CREATE FUNCTION find_errors(expression text, table_name text)
RETURNS TABLE (row_id int, error text) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION evaluate_row(%I) RETURNS text STABLE LANGUAGE sql
                  RETURN (SELECT (%s)::text FROM (SELECT $1.*) AS source)', table_name, expression);
  DECLARE source record;
  BEGIN
    FOR source IN EXECUTE format('SELECT id, t FROM %I AS t', table_name) LOOP
      row_id := source.id;
      BEGIN
        PERFORM evaluate_row(source.t);
        error := NULL;
      EXCEPTION WHEN OTHERS THEN
        error := SQLERRM;
      END;
      RETURN NEXT;
    END LOOP;
  END;
END $$"""


def generate_literal(generator, type_name, tier):
    if generator.random() < 0.08:
        return "NULL"
    if tier == "extreme" and type_name in EDGES and generator.random() < 0.7:
        return f"'{generator.choice(EDGES[type_name])}'"
    return f"'{draw_value(generator, type_name, tier)}'"


@pytest.fixture(params=TIERS)
def loaded_oracle(request, oracle):
    """An oracle whose table `operands` has the values of one tier."""
    generator = random.Random(request.param)
    oracle.execute("SET TimeZone = 'UTC'; SET jit = off")
    oracle.execute(f"CREATE TABLE operands (id int, {COLUMN_DEFINITIONS})")
    rows = (
        [
            str(row_id),
            *(generate_literal(generator, name, request.param) for name in COLUMNS.values()),
        ]
        for row_id in range(ROW_COUNT)
    )
    oracle.execute(
        "INSERT INTO operands VALUES " + ", ".join(f"({', '.join(row)})" for row in rows)
    )
    oracle.reference.execute(FIND_ERRORS.encode())
    return oracle


def assert_same_behavior(oracle: Oracle, expression):
    """Compares all rows that have a result, and one row for each kind of error."""
    query = f"SELECT id, {expression} FROM operands"
    if capture_outcome(oracle.reference, query).error is None:
        oracle.assert_same_result(query)
        return
    errors = oracle.reference.execute("SELECT * FROM find_errors(%s, 'operands')", [expression])
    ids_by_error = {}
    for row_id, error in errors.fetchall():
        ids_by_error.setdefault(error and error.split('"')[-1], []).append(str(row_id))
    for error, row_ids in ids_by_error.items():
        if error is None:
            oracle.assert_same_result(f"{query} WHERE id IN ({', '.join(row_ids)})")
            continue
        actual, expected = (
            capture_outcome(connection, f"{query} WHERE id = {row_ids[-1]}").error
            for connection in (oracle.mpp, oracle.reference)
        )
        assert actual is not None, f"{expression} raises no error for row {row_ids[-1]}"
        for field in ("sqlstate", "message_primary", "message_detail"):
            assert getattr(actual.diag, field) == getattr(expected.diag, field), expression


@pytest.mark.parametrize("family", EXPRESSIONS)
def test_kernels_match_postgresql(loaded_oracle, family):
    for expression in EXPRESSIONS[family]:
        assert_same_behavior(loaded_oracle, expression)


@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
def test_compared_expressions_have_native_kernels(connection, zone):
    """An expression that PostgreSQL evaluates would only be compared with itself."""
    connection.execute(
        f"SET TimeZone = '{zone}'; CREATE TABLE operands ({COLUMN_DEFINITIONS})".encode()
    )

    def is_native(expression):
        rows = capture_outcome(connection, f"EXPLAIN SELECT {expression} FROM operands").rows
        plan = "\n".join(line for (line,) in rows)
        return "MppQuery" in plan and "evaluator[" not in plan and "coordinator[" not in plan

    assert not is_native("initcap(s_a)")
    expressions = itertools.chain(*EXPRESSIONS.values())
    assert [expression for expression in expressions if not is_native(expression)] == []


def test_time_zones_match_postgresql(loaded_oracle):
    for zone in ("America/New_York", "America/Sao_Paulo", "Pacific/Apia"):
        loaded_oracle.execute(f"SET TimeZone = '{zone}'")
        for expression in ZONED_EXPRESSIONS:
            assert_same_behavior(loaded_oracle, expression)


def test_zones_from_a_column_match_postgresql(loaded_oracle):
    # MSK has had several offsets, so PostgreSQL converts the batches that name it.
    for zones in ("America/New_York, utc, PST, Asia/Kathmandu, <+03>-3, NULL", "UTC, MSK", "x"):
        zone = f"('{{{zones}}}'::text[])[1 + id % 6]"
        source = f"(SELECT ts_a, tz_a, {zone} AS zone FROM operands OFFSET 0) source"
        for column in ("ts_a", "tz_a"):
            query = f"SELECT {column} AT TIME ZONE zone FROM {source}"
            assert "convert_zones" in str(loaded_oracle.mpp.execute(f"EXPLAIN {query}").fetchall())
            loaded_oracle.assert_same_outcome(query)
            extreme = f"{column} NOT BETWEEN '4000-01-01 BC' AND '200000-01-01'"
            loaded_oracle.assert_same_outcome(f"{query} WHERE ({extreme}) IS NOT TRUE")


def test_similar_datetime_templates_match_postgresql(loaded_oracle):
    parts = ["YYYY", "Y", "MM", "Mon", "DD", "D", "Dy", "SS", "MI", "Q", "th", ",", '"', "\\"]
    for template in expand("{}{}", parts, parts):
        loaded_oracle.assert_same_outcome(f"SELECT to_char(ts_a, '{template}') FROM operands")


def test_aggregates_match_postgresql(loaded_oracle):
    for aggregate in AGGREGATES:
        loaded_oracle.assert_same_outcome(f"SELECT {aggregate} FROM operands GROUP BY id % 70")
    for condition in ("b_a", "id < 0"):
        query = f"SELECT {', '.join(AGGREGATES[:60])} FROM operands WHERE {condition}"
        loaded_oracle.assert_same_result(query)


def test_interval_sums_over_windows_match_postgresql(loaded_oracle):
    loaded_oracle.assert_same_result(
        "SELECT id, avg(t_a - t_b) OVER (ORDER BY id ROWS 2 PRECEDING) FROM operands"
    )


def test_grouping_keys_match_postgresql(loaded_oracle):
    for first, second in zip(TYPES, [*TYPES][1:] + [*TYPES][:1], strict=True):
        query = f"SELECT min(id), count(*) FROM operands GROUP BY {first}_a, {second}_b"
        loaded_oracle.assert_same_result(query)
