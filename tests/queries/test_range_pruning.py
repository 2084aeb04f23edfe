"""Pruning by a multi-column range key keeps each partition with a matching row."""

import itertools
import random

import pytest

COLUMNS = "abc"
VALUES = range(5)
ROWS = list(itertools.product(VALUES, repeat=3))
OPERATORS = {"<": int.__lt__, "<=": int.__le__, "=": int.__eq__, ">=": int.__ge__, ">": int.__gt__}
INFINITIES = {-1: "MINVALUE", 5: "MAXVALUE"}


def make_bound(generator, column_count):
    bound = []
    for _ in range(column_count):
        is_infinite = bound and bound[-1] in INFINITIES
        bound.append(bound[-1] if is_infinite else generator.choice([*VALUES, *VALUES, -1, 5]))
    return tuple(bound)


def create_table(connection, generator, storage):
    column_count = generator.choice([2, 3])
    bounds = sorted({make_bound(generator, column_count) for _ in range(generator.randint(3, 7))})
    texts = [", ".join(INFINITIES.get(value, str(value)) for value in bound) for bound in bounds]
    ranges = [
        f"FOR VALUES FROM ({lower}) TO ({upper})"
        for lower, upper in itertools.pairwise(texts)
        if generator.random() < 0.8
    ]
    connection.execute(f"""
        DROP TABLE IF EXISTS t;
        CREATE TABLE t (a int, b int, c int)
            PARTITION BY RANGE ({", ".join(COLUMNS[:column_count])})""")
    for index, clause in enumerate([*ranges, "DEFAULT"]):
        connection.execute(f"CREATE TABLE t{index} PARTITION OF t {clause} USING {storage}")
    connection.execute(f"INSERT INTO t VALUES {', '.join(map(str, ROWS))}")


@pytest.mark.parametrize("storage", ["mpp", "heap"])
@pytest.mark.parametrize("seed", range(3))
def test_random_conditions_find_all_rows(connection, storage, seed):
    generator = random.Random(seed)
    for _ in range(6):
        create_table(connection, generator, storage)
        for _ in range(30):
            operators = [*["="] * generator.randrange(3), generator.choice([*OPERATORS])]
            values = [generator.choice(VALUES) for _ in operators]
            # A subquery is pruned by the executor, and a constant by the planner.
            operand = generator.choice(["{}", "{}", "(SELECT {})"])
            terms = list(zip(COLUMNS, operators, values, strict=False))
            condition = " AND ".join(f"{c} {o} {operand.format(v)}" for c, o, v in terms)
            expected_count = sum(
                all(OPERATORS[o](row[COLUMNS.index(c)], v) for c, o, v in terms) for row in ROWS
            )
            command = generator.choice([*["SELECT FROM t"] * 4, "UPDATE t SET c = c"])
            assert connection.execute(f"{command} WHERE {condition}").rowcount == expected_count


def test_monthly_partitions_are_still_pruned(connection):
    connection.execute("CREATE TABLE t (year int, month int) PARTITION BY RANGE (year, month)")
    for year, month in itertools.product((2025, 2026), range(1, 13)):
        connection.execute(f"""CREATE TABLE t{year}_{month} PARTITION OF t
            FOR VALUES FROM ({year}, {month}) TO ({year}, {month + 1}) USING heap""")
    plan = connection.execute("EXPLAIN SELECT FROM t WHERE year = 2026 AND month = 3").fetchall()
    assert sum("Seq Scan" in line for (line,) in plan) == 1
