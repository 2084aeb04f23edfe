"""Compares the kernels for jsonb, arrays and casts from text with plain PostgreSQL.

A partial kernel leaves unusual input to PostgreSQL, so the texts mix valid values with mutations.
"""

import json
import random

import pytest
from test_kernels import FIND_ERRORS, assert_same_behavior, draw_value, expand

ROW_COUNT = 200
KEYS = ["a", "b", "ab", "", "ä", "0", 'quote"']
PARSED_TYPES = "int2 int4 int8 numeric float4 float8 bool uuid date time timestamp timestamptz"
ARRAY_TYPES = "int2 int4 int8 numeric float4 float8 bool uuid date timestamp interval text"
ODD_TEXTS = ["", " 1", "+1", "0x1F", "1_000", "-0", ".5", "5.", "1e3", "NaN", "infinity", "t", "NO"]
ODD_TEXTS += ["32768", "-32768", "2147483648", "-9223372036854775808", "1e-400", "1e39", "24:00:00"]
ODD_TEXTS += ["2021-02-29", "0000-01-01", "2021-03-14 02:30:00", "2021-11-07T01:30:00", "epoch"]
ODD_TEXTS += ["2021-01-01 24:00:00", "2016-12-31 23:59:60", "2021-01-01 10:00:00.1234565+16"]
PATTERNS = ['{"a": 1}', '{"a": {}}', "[]", "{}", "[1.0, null]", "[[]]", '"a"', "1", "[{}]", "true"]

NATIVE_EXPRESSIONS = {
    "jsonb": [
        *expand("document {} {}", "-> ->>", "'a' '' 'ä' key 0 -1 2 subscript"),
        *expand("document {} '{{{}}}'", "#> #>>", "a a,b 0 0,a -1,0 a,+1 ab,99999999999"),
        *expand("document @> '{}'", PATTERNS),
        *expand("jsonb_{}(document)", "typeof array_length"),
        *["document ? key", "document::text", "document -> 'a' -> 0 ->> 'b'"],
    ],
    "array": [
        *expand("{}_array[{}]", ARRAY_TYPES, "1 subscript"),
        *expand("array_{}(int4_array, subscript)", "length lower upper"),
        *expand("subscript{}", [" = ANY (int4_array)", "::int2 <> ALL (int2_array)"]),
        *expand("key {} (text_array)", ["= ANY", "<> ALL"]),
        *["cardinality(text_array)", "subscript::int8 = ANY (int8_array)"],
        *expand("string_to_array(input, '{}')", "- 00"),
        *expand("(string_to_array(input, '-'))[{}]", "2 subscript"),
        *expand("regexp_match(input, '{}')", ["[0-9]{2}", "^([0-9]+)-([0-9]+)"]),
    ],
}
PARTIAL_EXPRESSIONS = {
    "input": expand("input::{}", PARSED_TYPES),
    "template": expand(
        "to_{}(input, '{}')",
        "date timestamp",
        ["YYYY-MM-DD", "YYYY-MM-DD HH24:MI:SS", "YYYY-DD-MM"],
    ),
    "date_bin": expand(
        "date_bin(subscript * interval '{}', timestamp_array[1]{}, '2001-02-03 04:05')",
        ["7 min", "1 day 1 us", "1 mon"],
        ["", "::timestamptz"],
    ),
    "jsonb_cast": expand("document::{}", "int2 int4 int8 numeric float4 float8 bool"),
}


def draw_document(generator, depth=0):
    size = generator.choice([0, 1, 2, 3, 40 if depth == 0 else 2])
    match generator.randrange(5 if depth < 3 else 2):
        case 0:
            return generator.choice(["null", "true", "false", "1", "1.00", "1e40", "-2.5", "1e-70"])
        case 1:
            return json.dumps(generator.choice([*KEYS, "\n\t\x01\\\x7f", "x" * 300, 123456.789]))
        case 2:
            return f"[{', '.join(draw_document(generator, depth + 1) for _ in range(size))}]"
    keys = [*generator.sample(KEYS, min(size, 4)), *(f"key {index}" for index in range(4, size))]
    fields = (f"{json.dumps(key)}: {draw_document(generator, depth + 1)}" for key in keys)
    return f"{{{', '.join(fields)}}}"


def draw_array(generator, type_name):
    def draw_element():
        if generator.random() < 0.1:
            return "NULL"
        if type_name.startswith("int") and type_name != "interval":
            return str(generator.randint(-2, 4))
        if type_name == "text":
            return json.dumps(generator.choice([*KEYS, "x" * 200]), ensure_ascii=False)
        return f'"{draw_value(generator, type_name, "wide")}"'

    size = generator.choice([0, 1, 2, 3, 11])
    elements = f"{{{','.join(draw_element() for _ in range(size))}}}"
    forms = [f"[-1:{size - 2}]={elements}", f"{{{elements},{elements}}}"] if size else []
    return generator.choice([elements, elements, *forms])


def draw_input(generator):
    day = "{:04}-{:02}-{:02}".format(*(generator.randint(1, limit) for limit in (2100, 12, 31)))
    time = "{:02}:{:02}:{:02}".format(*map(generator.randrange, (24, 60, 60)))
    offset = generator.choice(["", "", "Z", "+02", "-03:30", ".25", ".123456+0530"])
    type_name = generator.choice(["int2", "int8", "float8", "bool", "uuid"])
    text = generator.choice(
        [day, time, f"{day} {time}{offset}", str(draw_value(generator, type_name, "wide"))]
        + [f"{generator.uniform(-999, 999):.{generator.randrange(30)}f}"]
    )
    if generator.random() < 0.2:
        index = generator.randrange(len(text))
        return text[:index] + generator.choice(" 09-:.T") + text[index + 1 :]
    return text


@pytest.fixture
def loaded_oracle(oracle):
    generator = random.Random(1)
    arrays = ", ".join(f"{name}_array {name}[]" for name in ARRAY_TYPES.split())
    oracle.execute(f"""
        SET TimeZone = 'America/New_York'; SET jit = off;
        CREATE TABLE operands (id int, document jsonb, key text, subscript int, input text,
                               {arrays})""")
    rows = []
    for row_id in range(ROW_COUNT):
        values = [draw_document(generator), generator.choice(KEYS), generator.randint(-2, 4)]
        values.append(ODD_TEXTS[row_id] if row_id < len(ODD_TEXTS) else draw_input(generator))
        values += [draw_array(generator, name) for name in ARRAY_TYPES.split()]
        literals = ("NULL" if generator.random() < 0.05 else f"'{value}'" for value in values)
        rows.append(f"({row_id}, {', '.join(literals)})")
    oracle.execute(f"INSERT INTO operands VALUES {', '.join(rows)}")
    oracle.reference.execute(FIND_ERRORS.encode())
    return oracle


def explain(oracle, query):
    return "\n".join(line for (line,) in oracle.mpp.execute(f"EXPLAIN {query}".encode()))


@pytest.mark.parametrize("family", NATIVE_EXPRESSIONS)
def test_kernels_match_postgresql(loaded_oracle, family):
    for expression in NATIVE_EXPRESSIONS[family]:
        plan = explain(loaded_oracle, f"SELECT {expression} FROM operands")
        assert "MppQuery" in plan and "evaluator[" not in plan, expression
        assert_same_behavior(loaded_oracle, expression)


@pytest.mark.parametrize("family", PARTIAL_EXPRESSIONS)
def test_partial_kernels_match_postgresql(loaded_oracle, family):
    for expression in PARTIAL_EXPRESSIONS[family]:
        assert "try_" in explain(loaded_oracle, f"SELECT {expression} FROM operands"), expression
        assert_same_behavior(loaded_oracle, expression)
        errors = loaded_oracle.reference.execute(
            "SELECT row_id FROM find_errors(%s, 'operands') WHERE error IS NOT NULL", [expression]
        )
        for (row_id,) in errors.fetchall()[::3]:
            loaded_oracle.assert_same_outcome(
                f"SELECT {expression} FROM operands WHERE id = {row_id}"
            )


def test_guarded_casts_raise_no_error(loaded_oracle):
    loaded_oracle.assert_same_result("""
        SELECT id, CASE WHEN input ~ '^-?[0-9]{1,9}$' THEN input::int END,
               CASE jsonb_typeof(document) WHEN 'array' THEN jsonb_array_length(document) END
        FROM operands""")


def test_set_kernels_match_postgresql(loaded_oracle):
    for call in [
        *expand("unnest({}_array)", ARRAY_TYPES),
        *expand("jsonb_array_elements{}(document)", ["", "_text"]),
        *expand("generate_series(subscript, {})", ["3", "id * 2::int8", "-3, -2", "5, subscript"]),
        "generate_series(9223372036854775805 + least(subscript, 1), 9223372036854775807, 2)",
    ]:
        query = (
            f"SELECT id, value, number FROM operands, {call} WITH ORDINALITY AS t (value, number)"
        )
        loaded_oracle.assert_same_outcome(query)
        loaded_oracle.assert_same_outcome(
            query.replace(
                "operands",
                "(SELECT * FROM operands WHERE subscript <> 0"
                " AND jsonb_typeof(document) = 'array' OFFSET 0) AS operands",
            )
        )
    loaded_oracle.assert_same_result("""
        SELECT id, count(*), sum(value * number)
        FROM operands, generate_series(1, id % 7 * (id / 190) * 9000)
             WITH ORDINALITY AS t (value, number)
        GROUP BY id""")
