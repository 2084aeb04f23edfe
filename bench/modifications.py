"""Times bulk UPDATE, DELETE, MERGE and upserts. Each is rolled back, so all see the same rows."""

import time
from dataclasses import dataclass
from typing import Any

from bench.database import is_duckdb, open_connection

COLUMNS = "id bigint, day int NOT NULL, carrier int, amount numeric(12, 2), note text"
ROW = "i, i % 1000, i * 31 % 97, (i % 9973) / 4.0, 'note ' || (i % 5000)"
SET_AMOUNT = "UPDATE facts SET amount = amount + 1"
# `changes` has a fifth as many rows as `facts`, and half of them are new.
STATEMENTS = {
    "update 1 row by key": f"{SET_AMOUNT} WHERE id = 77",
    "update 0.001%": f"{SET_AMOUNT} WHERE day = 7 AND carrier = 7",
    "update 0.1%": f"{SET_AMOUNT} WHERE day = 7",
    "update 3%": f"{SET_AMOUNT} WHERE day < 30",
    "update all": SET_AMOUNT,
    "update key 10%": "UPDATE facts SET id = -id WHERE day < 100",
    "update from": "UPDATE facts SET amount = c.amount FROM changes c WHERE c.id = facts.id",
    "delete 50%": "DELETE FROM facts WHERE day < 500",
    "delete using": "DELETE FROM facts USING changes c WHERE c.id = facts.id",
    "merge": "MERGE INTO facts USING changes c ON c.id = facts.id"
    " WHEN MATCHED THEN UPDATE SET amount = c.amount"
    " WHEN NOT MATCHED THEN INSERT VALUES (c.id, c.day, c.carrier, c.amount, c.note)",
    "upsert": "INSERT INTO facts SELECT * FROM changes"
    " ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
}


@dataclass(frozen=True)
class ModificationOptions:
    target: str
    row_count: int
    reference: str | None = None
    seed: int = 1
    repeat_count: int = 3


def create_tables(connection: Any, options: ModificationOptions) -> None:
    change_count = options.row_count // 5
    series = "generate_series(1, {}::bigint) s (n)"
    for statement in (
        "DROP TABLE IF EXISTS facts",
        "DROP TABLE IF EXISTS changes",
        f"CREATE TABLE facts ({COLUMNS}, PRIMARY KEY (id))",
        f"CREATE TABLE changes ({COLUMNS})",
        f"INSERT INTO facts SELECT {ROW}"
        f" FROM (SELECT n AS i FROM {series.format(options.row_count)}) x",
        f"INSERT INTO changes SELECT {ROW.replace('9973', '1009')}"
        f" FROM (SELECT n * 10 - {options.seed % 10} AS i FROM {series.format(change_count)}) x",
        "ANALYZE facts",
        "ANALYZE changes",
    ):
        connection.execute(statement)


def run_statement(connection: Any, target: str, statement: str) -> tuple[float, Any]:
    """Returns the milliseconds, and the totals of the changed table."""
    connection.execute("BEGIN")
    start_time = time.perf_counter()
    connection.execute(statement)
    milliseconds = 1000 * (time.perf_counter() - start_time)
    totals = connection.execute("SELECT count(*), sum(id), sum(amount) FROM facts").fetchall()
    connection.execute("ROLLBACK")
    if not is_duckdb(target):
        connection.execute("VACUUM facts")
    return milliseconds, totals


def compare_modifications(options: ModificationOptions) -> bool:
    """Times bulk modifications, alternately on the target and on the reference."""
    targets = [options.target, *filter(None, [options.reference])]
    connections = [(open_connection(target), target) for target in targets]
    for connection, _ in connections:
        create_tables(connection, options)
    are_totals_equal = True
    for name, statement in STATEMENTS.items():
        runs = [
            [run_statement(connection, target, statement) for connection, target in connections]
            for _ in range(options.repeat_count)
        ]
        are_totals_equal &= all(totals == runs[0][0][1] for run in runs for _, totals in run)
        times = [[round(time, 1) for time, _ in column] for column in zip(*runs, strict=True)]
        print(f"{name:20}", *(f"{column} ms" for column in times), flush=True)
    print("the totals agree" if are_totals_equal else "the totals differ")
    return are_totals_equal
