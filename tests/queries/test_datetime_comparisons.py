"""Comparisons across date and time types become comparisons of the column itself."""

import itertools

import pytest

OPERANDS = ["day", "local_time", "instant", "local_time::date", "instant::date"]
OPERATORS = ["=", "<>", "<", "<=", ">", ">="]
TYPES = ["date", "timestamp", "timestamptz"]
# Ordinary times, and times that the zones below skip or repeat.
TIMES = ["2011-06-15", "2011-06-15 00:30", "2011-10-16 00:30", "2011-02-19 23:30", "2011-12-30"]


def create_events(execute):
    execute("""
        CREATE TABLE events AS
            SELECT time::date AS day, time AS local_time, time AT TIME ZONE 'UTC' AS instant
            FROM (SELECT generate_series(timestamp '2011-02-01', '2012-01-10', '30 minutes')
                  UNION ALL SELECT unnest('{infinity,-infinity,NULL}'::timestamp[])) t (time)""")


@pytest.mark.parametrize("zone", ["UTC", "America/Sao_Paulo", "Pacific/Apia"])
def test_results_match_postgresql(oracle, zone):
    create_events(oracle.execute)
    oracle.execute(f"SET TimeZone = '{zone}'")
    cases = itertools.product(OPERANDS, OPERATORS, TYPES, [*TIMES, "infinity", "0001-01-01 BC"])
    for index, (operand, operator, type_name, time) in enumerate(cases):
        sides = [operand, f"{type_name} '{time}'"][:: 1 if index % 2 else -1]
        oracle.assert_same_result(f"SELECT count(*) FROM events WHERE {operator.join(sides)}")


def test_filter_compares_the_column_itself(connection):
    create_events(connection.execute)
    connection.execute("SET TimeZone = 'Europe/Oslo'")
    for operand, type_name in [*itertools.product(OPERANDS[:3], TYPES), ("instant::date", "date")]:
        query = f"EXPLAIN SELECT count(*) FROM events WHERE {operand} > {type_name} '{TIMES[1]}'"
        (condition,) = (line for (line,) in connection.execute(query) if "Filter:" in line)
        assert f"{operand.partition(':')[0]} >" in condition
