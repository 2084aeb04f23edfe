"""Runs transfers and primary key lookups with pgbench on a cluster and on plain PostgreSQL."""

import os
import re
import shutil
import statistics
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from bench.database import connect_server

# Rows are locked in key order, so transfers cannot deadlock. A lookup that does not return
# exactly one row makes \gset fail.
SCRIPTS = {
    "transfer": r"""
        \set first random(1, :row_count - 1)
        \set second random(:first + 1, :row_count)
        \set amount random(1, 100)
        BEGIN;
        UPDATE integer_accounts SET balance = balance - :amount WHERE id = :first;
        UPDATE integer_accounts SET balance = balance + :amount WHERE id = :second;
        COMMIT;
    """,
    "integer lookup": r"""
        \set id random(1, :row_count)
        SELECT balance, owner FROM integer_accounts WHERE id = :id \gset
    """,
    "uuid lookup": r"""
        \set id random(1, :row_count)
        SELECT balance, owner FROM uuid_accounts WHERE id = md5(CAST(:id AS text))::uuid \gset
    """,
}
KEYS = {"integer": "i", "uuid": "md5(i::text)::uuid"}


@dataclass(frozen=True)
class KeyAccessOptions:
    target: str
    reference: str
    row_count: int
    seed: int = 1
    repeat_count: int = 3
    client_count: int = 32
    duration: int = 10


def create_accounts(target: str, row_count: int) -> None:
    with connect_server(target) as connection:
        for key_type, key in KEYS.items():
            table = f"{key_type}_accounts"
            for statement in (
                f"DROP TABLE IF EXISTS {table}",
                f"CREATE TABLE {table} (id {key_type} PRIMARY KEY, balance bigint, owner text)",
                f"INSERT INTO {table} SELECT {key}, 0, 'Owner ' || i"
                f" FROM generate_series(1, {row_count}) i",
                f"VACUUM ANALYZE {table}",
            ):
                connection.execute(statement.encode())


def measure_rate(options: KeyAccessOptions, target: str, script: str, seed: int) -> float:
    """Returns transactions per second."""
    program = shutil.which("pgbench") or str(Path(sys.executable).parent / "pgbench")
    thread_count = min(4, options.client_count, len(os.sched_getaffinity(0)))
    command = [
        program,
        "--no-vacuum",
        "--protocol=prepared",
        "--file=-",
        f"--client={options.client_count}",
        f"--jobs={thread_count}",
        f"--time={options.duration}",
        f"--random-seed={seed}",
        f"--define=row_count={options.row_count}",
        target,
    ]
    output = subprocess.check_output(command, input=script, text=True)
    return float(re.findall(r"^tps = ([0-9.]+)", output, re.MULTILINE)[0])


def compare_key_access(options: KeyAccessOptions) -> bool:
    """Times transfers and key lookups, alternately on a cluster and on plain PostgreSQL."""
    targets = (options.target, options.reference)
    for target in targets:
        create_accounts(target, options.row_count)
    for name, script in SCRIPTS.items():
        runs = [
            [measure_rate(options, target, script, options.seed + index) for target in targets]
            for index in range(options.repeat_count)
        ]
        rates, reference_rates = zip(*runs, strict=True)
        ratio = statistics.median(rates) / statistics.median(reference_rates)
        print(
            f"{name:15} target {[round(rate) for rate in rates]}/s"
            f"  reference {[round(rate) for rate in reference_rates]}/s  ratio {ratio:.2f}",
            flush=True,
        )
    with connect_server(options.target) as connection:
        totals = connection.execute(
            "SELECT count(*), sum(balance) FROM integer_accounts"
        ).fetchall()
    is_balanced = totals == [(options.row_count, 0)]
    print("the accounts balance" if is_balanced else f"wrong row count or total: {totals}")
    return is_balanced
