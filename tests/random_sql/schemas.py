"""Random tables, created once with the mpp access method and once as heap tables."""

import itertools
import random
from contextlib import suppress
from dataclasses import dataclass

import psycopg
from psycopg.rows import TupleRow

DISTRIBUTED_SCHEMA = "random_mpp"
REFERENCE_SCHEMA = "random_heap"

# Per SQL type: its class in expressions, its common literals and its edge literals. Floats are
# multiples of 0.25, so that their sums do not depend on the order of addition.
SMALL_INTEGERS = [str(number) for number in range(-3, 9)]
WORDS = ["a", "b", "ab", "abc", "B", "rail", "road", "air"]
DATES = ["2024-01-31", "2024-02-29", "2024-03-01", "2024-12-31", "2025-01-01", "2025-06-15"]
UUIDS = [f"{digit * 8}-0000-0000-0000-00000000000{digit}" for digit in "0179af"]
COLUMN_TYPES = {
    "smallint": ("int", SMALL_INTEGERS, ["32767", "-32768"]),
    "integer": ("int", SMALL_INTEGERS, ["2147483647", "-2147483648"]),
    "bigint": ("int", SMALL_INTEGERS, ["9223372036854775807", "-9223372036854775808"]),
    "numeric(12,2)": ("numeric", ["0", "1", "2.5", "-1.25", "3", "7.01"], ["9999999999.99", "NaN"]),
    "numeric": (
        "numeric",
        ["0", "1", "1.0", "2.5", "2.50", "-1.25"],
        ["1e30", "1e45", "1e-20", "0.001"],
    ),
    "float8": ("float", ["0", "1", "2.5", "-1.25", "3", "0.25"], ["NaN", "Infinity", "-0"]),
    "text": ("text", WORDS, ["", "a ", "é", "%", "long " * 30]),
    "varchar(12)": ("text", WORDS, ["", "ab ", "ü"]),
    "char(4)": ("char", WORDS, ["", "a "]),
    "date": ("date", DATES, ["0001-01-01", "1999-12-31", "9999-12-31"]),
    "timestamp": ("timestamp", DATES + ["2024-02-29 13:14:15.5"], ["1969-12-31 23:59:59.999999"]),
    "interval": ("interval", ["1 month", "30 days", "720 hours", "1 day", "24 hours"], ["0"]),
    "boolean": ("bool", ["true", "false"], ["true"]),
    "uuid": ("uuid", UUIDS, ["ffffffff-ffff-ffff-ffff-ffffffffffff"]),
}
# Their equal values can differ, so they cannot be keys of an incremental view.
UNGROUPED_TYPES = ["float8", "interval"]
# Per SQL type, a value that is computed from the non-negative integer {}, for large tables.
COMPUTED_VALUES = {
    "smallint": "{} % 30000 - 3",
    "integer": "{} - 3",
    "bigint": "{} * 7 - 3",
    "numeric(12,2)": "({} - 8) * 0.25",
    "float8": "({} - 8) * 0.25",
    "text": "(ARRAY['a', 'rail ', 'é'])[{0} % 3 + 1] || {0}",
    "varchar(12)": "'ab' || {}",
    "date": "date '2024-01-31' + {} % 3000",
    "timestamp": "timestamp '2024-02-29' + {} * interval '90 min'",
}


@dataclass(frozen=True)
class Table:
    name: str
    column_types: dict
    is_distributed: bool


def draw_literal(rng, sql_type, null_probability=0.0):
    _, common_values, edge_values = COLUMN_TYPES[sql_type]
    if rng.random() < null_probability:
        return f"NULL::{sql_type}"
    return f"'{rng.choice(edge_values if rng.random() < 0.06 else common_values)}'::{sql_type}"


def draw_options(rng, column_names, has_primary_key):
    key = ", ".join(["id"] if has_primary_key else rng.sample(column_names, rng.choice([1, 1, 2])))
    options = rng.choice([[], ["mpp.replicated"], *[[f"mpp.distributed_by = '{key}'"]] * 3])
    if rng.random() < 0.4:
        options = [*options, f"mpp.order_by = '{rng.choice(column_names)}'"]
    return f"WITH ({', '.join(options)})" if options else ""


def draw_small_inserts(rng, sql_types, null_probability):
    row_ids = list(range(rng.choice([0, 1, *[8, 20, 20, 30, 40] * 3])))
    while row_ids:
        rows = [
            [str(row_ids.pop())] + [draw_literal(rng, t, null_probability) for t in sql_types]
            for _ in range(rng.randint(1, len(row_ids)))
        ]
        yield "INSERT INTO {} VALUES " + ", ".join(f"({', '.join(row)})" for row in rows)


def draw_column_values(rng, sql_type, row_count, null_probability):
    """Return an expression of the row's id, whose values are uniform, skewed or ascending."""
    if sql_type not in COMPUTED_VALUES or rng.random() < 0.3:
        literals = ", ".join(draw_literal(rng, sql_type, null_probability) for _ in range(20))
        return f"(ARRAY[{literals}])[abs(hashint4(id + {rng.randrange(10**6)}) % 20) + 1]"
    value_count = rng.choice([2, 12, 200, 3000, row_count])
    uniform = f"abs(hashint4(id + {rng.randrange(10**6)}) % {value_count})"
    number = rng.choice(
        [uniform, f"({uniform} >> id % 8)", f"(id / {row_count // value_count + 1})"]
    )
    is_null = f"abs(hashint4(-id - {rng.randrange(10**6)}) % 100) < {100 * null_probability}"
    return f"CASE WHEN NOT {is_null} THEN {COMPUTED_VALUES[sql_type].format(number)} END"


def draw_large_inserts(rng, sql_types, null_probability, row_count):
    values = ", ".join(draw_column_values(rng, t, row_count, null_probability) for t in sql_types)
    bounds = [0, *sorted(rng.sample(range(1, row_count), rng.randrange(3))), row_count]
    for start, end in itertools.pairwise(bounds):
        yield f"INSERT INTO {{}} SELECT id, {values} FROM generate_series({start}, {end - 1}) id"


def create_table(rng, connection, name, large_row_count):
    column_types = {"id": "integer", "k": rng.choice(["smallint", "integer", "bigint"])}
    column_types |= {f"c{index}": rng.choice(list(COLUMN_TYPES)) for index in range(5)}
    has_primary_key = rng.random() < 0.5
    columns = ", ".join(f"{column} {sql_type}" for column, sql_type in column_types.items())
    columns += ", PRIMARY KEY (id)" if has_primary_key else ""
    options = draw_options(rng, list(column_types), has_primary_key)
    method = "USING heap" if rng.random() < 0.08 else f"USING mpp {options}"
    null_probability = rng.choice([0, 0.1, 0.3])
    sql_types = list(column_types.values())[1:]
    statements = list(
        draw_large_inserts(rng, sql_types, null_probability, large_row_count)
        if large_row_count
        else draw_small_inserts(rng, sql_types, null_probability)
    )
    statements.append(f"DELETE FROM {{}} WHERE id % 11 = {rng.randrange(20)}")
    statements.append(f"UPDATE {{}} SET k = id % 4 WHERE id % 7 = {rng.randrange(14)}")
    statements.append(rng.choice(["ANALYZE {}", "VACUUM ANALYZE {}"]))
    for schema, clause in [(DISTRIBUTED_SCHEMA, method), (REFERENCE_SCHEMA, "USING heap")]:
        connection.execute(f"CREATE TABLE {schema}.{name} ({columns}) {clause}")
        for statement in statements:
            connection.execute(statement.format(f"{schema}.{name}"))
    # Overstated statistics make the optimizer choose the plans of large tables.
    connection.execute(
        "SELECT pg_restore_relation_stats('schemaname', %s::text, 'relname', %s::text,"
        " 'reltuples', %s::real)",
        [DISTRIBUTED_SCHEMA, name, 10 ** rng.choice([1, 3, 6, 8, 9])],
    )
    return Table(name, column_types, method != "USING heap")


def create_derived_tables(
    rng: random.Random, connection: psycopg.Connection[TupleRow], table: Table
) -> None:
    """Add a copy and a view that can replace most scans of `table`, and pending rows."""
    name = f"{DISTRIBUTED_SCHEMA}.{table.name}"
    key, *other_columns = rng.sample(["k", "id"], 2) + list(table.column_types)[2:]
    # A table without a unique key or a distribution key cannot have a copy.
    with suppress(psycopg.errors.FeatureNotSupported):
        connection.execute(
            f"CREATE INDEX ON {name} USING mpp_copy ({key}) INCLUDE ({', '.join(other_columns)})"
        )
    keys = [c for c, sql_type in table.column_types.items() if sql_type not in UNGROUPED_TYPES]
    connection.execute(
        f"CREATE MATERIALIZED VIEW {name}_counts WITH (mpp.incremental)"
        f" AS SELECT count(*) FROM {name} GROUP BY {', '.join(keys)}"
    )
    for statement in [
        f"UPDATE {{}} SET k = id % 5 WHERE id % 6 = {rng.randrange(9)}",
        f"DELETE FROM {{}} WHERE id % 8 = {rng.randrange(12)}",
    ]:
        for schema in [DISTRIBUTED_SCHEMA, REFERENCE_SCHEMA]:
            connection.execute(statement.format(f"{schema}.{table.name}"))


def create_tables(rng, connection, large_row_count=0):
    """With `large_row_count`, one table has that many rows, and another a hundredth of them."""
    for schema in [DISTRIBUTED_SCHEMA, REFERENCE_SCHEMA]:
        connection.execute(f"DROP SCHEMA IF EXISTS {schema} CASCADE")
        connection.execute(f"CREATE SCHEMA {schema}")
        # Only the coordinator can run these, because they have a query.
        connection.execute(
            f"""
            CREATE FUNCTION {schema}.is_odd(number bigint) RETURNS bool STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN (SELECT number % 2 <> 0); END';
            CREATE FUNCTION {schema}.find_any_id(number int) RETURNS int STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN (SELECT id FROM t0 WHERE id >= number % 3 LIMIT 1); END';
            """
        )
    row_counts = [large_row_count, large_row_count // 100, 0, 0, 0]
    if large_row_count:
        row_counts = row_counts[:3]
    return [create_table(rng, connection, f"t{i}", count) for i, count in enumerate(row_counts)]
