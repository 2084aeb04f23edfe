"""Times a load of the same CSV files of shipments into a cluster and into DuckDB."""

import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from bench.database import Rows, open_connection
from bench.loading import translate_schema
from bench.workload import GENERATOR_PATH

TABLE = "loaded_shipments"
CHECK_QUERY = f"""SELECT count(*), sum(shipment_id), sum(freight_charge), max(ship_date),
    count(DISTINCT customer_id) FROM {TABLE}"""


@dataclass(frozen=True)
class CsvLoadOptions:
    target: str
    row_count: int
    seed: int = 1
    repeat_count: int = 3


def generate_file(options: CsvLoadOptions, directory: str, file_count: int, index: int) -> int:
    """Returns the size of the file."""
    path = Path(directory) / f"{index}.csv"
    arguments = map(str, (options.row_count, index, file_count, options.seed))
    with path.open("wb") as file:
        subprocess.run([str(GENERATOR_PATH), "shipments", *arguments], stdout=file, check=True)
    path.chmod(0o644)
    return path.stat().st_size


def time_load(connection: Any, dialect: str, statements: list[str]) -> tuple[float, Rows]:
    """Runs `statements` on an empty table. Returns the seconds, and the result of CHECK_QUERY."""
    connection.execute(f"DROP TABLE IF EXISTS {TABLE}")
    connection.execute(dict(translate_schema(dialect))["shipments"][0].replace("shipments", TABLE))
    start_time = time.perf_counter()
    for statement in statements:
        connection.execute(statement)
    seconds = time.perf_counter() - start_time
    totals = connection.execute(CHECK_QUERY).fetchall()
    connection.execute(f"DROP TABLE {TABLE}")
    return seconds, totals


def compare_csv_load(options: CsvLoadOptions) -> bool:
    """Loads CSV files into a cluster on this machine and into DuckDB, alternately."""
    with (
        tempfile.TemporaryDirectory() as directory,
        open_connection(options.target) as target,
        open_connection(f"{directory}/reference.duckdb") as reference,
    ):
        # The data nodes may run as another user.
        Path(directory).chmod(0o755)
        (node_count,) = target.execute(
            "SELECT count(DISTINCT node_index) FROM mpp.nodes"
        ).fetchone()
        with ThreadPoolExecutor(node_count) as pool:
            generate = partial(generate_file, options, directory, node_count)
            megabytes = sum(pool.map(generate, range(node_count))) / 1e6
        prefix = f"COPY {TABLE} FROM '" + directory.replace("'", "''")
        methods = {
            "DuckDB": (
                reference,
                "duckdb",
                [f"{prefix}/*.csv' (FORMAT csv, AUTO_DETECT false)", "CHECKPOINT"],
            ),
            "on nodes": (
                target,
                "pg_mpp",
                [f"{prefix}/{{node_index}}.csv' (FORMAT csv, ON_NODES)"],
            ),
            "coordinator": (
                target,
                "pg_mpp",
                [f"{prefix}/{index}.csv' (FORMAT csv)" for index in range(node_count)],
            ),
        }
        runs = [
            {name: time_load(*method) for name, method in methods.items()}
            for _ in range(options.repeat_count)
        ]
    rates = {name: [megabytes / run[name][0] for run in runs] for name in methods}
    for name, values in rates.items():
        speedup = statistics.median(values) / statistics.median(rates["DuckDB"])
        print(f"{name:12} {', '.join(f'{rate:.0f}' for rate in values)} MB/s  ratio {speedup:.2f}")
    wrong_count = sum(totals != run["DuckDB"][1] for run in runs for _, totals in run.values())
    print(f"{megabytes:.0f} MB in {node_count} files, {wrong_count} loads wrong")
    return wrong_count == 0
