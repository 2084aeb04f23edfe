"""Joins on inequalities, checked against PostgreSQL."""

import pytest

# Each maps the integer {} to a value, preserving the order.
VALUES = {
    "integer": "{}",
    "bigint": "CASE {0} WHEN 0 THEN -9223372036854775808 WHEN 59 THEN 9223372036854775807"
    " ELSE {0} END",
    "date": "DATE '2026-01-01' + {}",
    "numeric": "round(1e17 + {0} * 0.1, 1 + {0} % 3)",
    "numeric(10, 2)": "({} - 30) * 0.1",
    "float8": "CASE {0} WHEN 59 THEN 'NaN' WHEN 0 THEN '-Infinity' ELSE ({0} - 30) * -0.0::float8"
    " + ({0} - 30) END",
    "text": "'prefix ' || to_char({}, 'FM00')",
    "interval": "{} * interval '1 day'",
}
CONDITIONS = [
    "a.low BETWEEN b.low AND b.high",
    "b.low >= a.low AND b.low < a.high",
    "a.low < b.high AND b.low < a.high AND a.id <> b.id",
    "a.grp = b.grp AND a.low > b.low AND a.low <= b.high",
    "a.grp = b.grp AND a.high < b.low",
    "a.low >= b.high",
]
QUERIES = [
    "SELECT count(*), sum(a.id * b.id) FROM a JOIN b ON {}",
    "SELECT count(*), count(b.id), sum(a.id) FROM a LEFT JOIN b ON {}",
    "SELECT count(*), count(a.id), sum(b.id) FROM a RIGHT JOIN b ON {}",
    "SELECT sum(id) FROM a WHERE EXISTS (SELECT FROM b WHERE {})",
    "SELECT sum(id) FROM b WHERE NOT EXISTS (SELECT FROM a WHERE {})",
]


def create_tables(oracle, type_name):
    low = VALUES[type_name].format("(n * 37 % 60)")
    high = VALUES[type_name].format("least(n * 37 % 60 + n * n % 11 - 1, 59)")
    for table, row_count in (("a", 200), ("b", 90)):
        oracle.execute(
            f"CREATE TABLE {table} (id integer, grp integer, low {type_name}, high {type_name})"
        )
        oracle.execute(
            f"INSERT INTO {table} SELECT n, nullif(n % 4, 3),"
            f" CASE WHEN n % 17 > 0 THEN {low} END, CASE WHEN n % 19 > 0 THEN {high} END"
            f" FROM generate_series(1, {row_count}) n"
        )
        oracle.execute(f"ANALYZE {table}")


@pytest.mark.parametrize("type_name", VALUES)
def test_range_joins_of_every_kind(oracle, type_name):
    create_tables(oracle, type_name)
    for condition in CONDITIONS:
        for query in QUERIES:
            oracle.assert_same_result(query.format(condition))


def test_operands_can_be_expressions(oracle):
    create_tables(oracle, "integer")
    oracle.assert_same_result(QUERIES[0].format("a.low BETWEEN b.low - 2 AND b.low + 2"))
    oracle.assert_same_result(QUERIES[0].format("a.low * 0.10 <= b.low * 0.1 AND a.id > b.id"))


def test_an_operand_does_not_fail_on_a_row_that_an_earlier_condition_excludes(oracle):
    create_tables(oracle, "integer")
    oracle.assert_same_result(QUERIES[0].format("a.low * b.low <> 0 AND 600 / a.low < 600 / b.low"))
