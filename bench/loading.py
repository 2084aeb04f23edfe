"""Creates and fills the warehouse."""

import re
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import IO

from psycopg import sql

from bench.database import connect_server, is_duckdb, open_connection
from bench.generated_data import write_csv_file
from bench.workload import BENCH_DIRECTORY, GENERATOR_PATH

DIALECTS = ["pg_mpp", "postgres", "citus", "cloudberry"]
FACT_TABLES = ("shipments", "claims")
# Small parts shorten the tail behind a slow node, and keep the rows nearly in date order.
PART_ROW_COUNT = 250_000
MIN_PART_COUNT = 64


@dataclass(frozen=True)
class LoadOptions:
    target: str
    row_count: int
    dialect: str = "pg_mpp"
    seed: int = 1
    stream_count: int = 4
    # The generator's path on the data nodes, which then produce the fact tables themselves.
    node_generator: str | None = None
    workload: str = "jarrow"


def translate_schema(dialect: str, workload: str = "jarrow") -> Iterator[tuple[str, list[str]]]:
    """Yields (table, DDL statements). Peers get their fastest layout and no primary keys."""
    text = (BENCH_DIRECTORY / workload / "schema.sql").read_text()
    for match in re.finditer(r"(CREATE TABLE (\w+) \(.*?\n\)) WITH \((.*?)\);", text, re.DOTALL):
        create, table = match[1].replace(" PRIMARY KEY", ""), match[2]
        order_by = re.search(r"order_by = '(\w+)'", match[3])
        if dialect == "pg_mpp":
            statements = [match[0]]
        elif dialect == "postgres":
            statements = [f"{match[1]} USING heap"]
        elif dialect == "citus" and order_by:
            statements = [
                f"{create} USING columnar",
                f"ALTER TABLE {table} SET (columnar.compression = lz4)",
                f"SELECT create_distributed_table('{table}', 'shipment_id')",
            ]
        elif dialect == "citus":
            statements = [match[1], f"SELECT create_reference_table('{table}')"]
        elif dialect == "cloudberry" and order_by:
            options = f"minmax_columns = 'shipment_id,{order_by[1]}'"
            statements = [f"{create} USING pax WITH ({options}) DISTRIBUTED BY (shipment_id)"]
        elif dialect == "cloudberry":
            statements = [f"{create} DISTRIBUTED REPLICATED"]
        else:
            statements = [create]
        yield table, statements


def copy_file(target: str, table: str, file: IO[bytes], byte_counts: list[int], index: int) -> None:
    """Loads the CSV in `file`, and adds the bytes sent to a server to `byte_counts[index]`."""
    with open_connection(target) as connection:
        if is_duckdb(target):
            path = f"/dev/fd/{file.fileno()}"
            connection.execute(f"COPY {table} FROM '{path}' (FORMAT csv, AUTO_DETECT false)")
        else:
            with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as copy:
                while chunk := file.read(1 << 20):
                    copy.write(chunk)
                    byte_counts[index] += len(chunk)


def copy_part(
    options: LoadOptions, table: str, part_count: int, index: int, byte_counts: list[int]
) -> None:
    arguments = map(str, (options.row_count, index, part_count, options.seed))
    command = [str(GENERATOR_PATH), table, *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        assert generator.stdout is not None
        copy_file(options.target, table, generator.stdout, byte_counts, index)
    if generator.returncode != 0:
        raise RuntimeError(f"{command} exited with {generator.returncode}")


def copy_view(options: LoadOptions, table: str, byte_counts: list[int]) -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "rows.csv"
        workload_directory = BENCH_DIRECTORY / options.workload
        write_csv_file(workload_directory, table, options.row_count, options.seed, path)
        with path.open("rb") as file:
            copy_file(options.target, table, file, byte_counts, 0)


def copy_on_nodes(options: LoadOptions, table: str, generator_path: str) -> None:
    part_count = max(MIN_PART_COUNT, options.row_count // PART_ROW_COUNT)
    arguments = f"{table} {options.row_count} {{part_index}} {{part_count}} {options.seed}"
    command = f"{shlex.quote(generator_path)} {arguments}"
    with connect_server(options.target) as connection:
        statement = sql.SQL("COPY {} FROM PROGRAM {} (FORMAT csv, ON_NODES, PARTS {})")
        connection.execute(statement.format(sql.Identifier(table), command, part_count))


def copy_table(options: LoadOptions, table: str) -> None:
    """Loads `table` in parallel, and shows the progress on a terminal."""
    part_count = options.stream_count if table in FACT_TABLES else 1
    byte_counts = [0] * part_count
    tasks: list[Callable[[], None]] = [
        partial(copy_part, options, table, part_count, index, byte_counts)
        for index in range(part_count)
    ]
    if options.workload != "jarrow":
        tasks = [partial(copy_view, options, table, byte_counts)]
    elif options.node_generator and table in FACT_TABLES:
        tasks = [partial(copy_on_nodes, options, table, options.node_generator)]
    start_time = time.perf_counter()

    def format_progress() -> str:
        size = f"{sum(byte_counts) / 1e6:9.1f} MB" if any(byte_counts) else ""
        return f"  {table:14} {time.perf_counter() - start_time:7.1f} s {size}"

    with ThreadPoolExecutor(len(tasks)) as pool:
        futures = [pool.submit(task) for task in tasks]
        while wait(futures, timeout=0.2).not_done:
            if sys.stdout.isatty():
                print(format_progress(), end="\r", flush=True)
        for future in futures:
            future.result()
    print(format_progress(), flush=True)


def load_warehouse(options: LoadOptions) -> None:
    """Replaces the warehouse's tables."""
    dialect = "duckdb" if is_duckdb(options.target) else options.dialect
    if options.workload != "jarrow" and dialect in ("citus", "cloudberry"):
        raise ValueError(f"--dialect {dialect} has no layout for --workload {options.workload}")
    start_time = time.perf_counter()
    with open_connection(options.target) as connection:
        for table, statements in translate_schema(dialect, options.workload):
            for statement in [f"DROP TABLE IF EXISTS {table} CASCADE", *statements]:
                connection.execute(statement)
            copy_table(options, table)
            connection.execute(f"ANALYZE {table}")
        if dialect == "duckdb":
            connection.execute("CHECKPOINT")
    print(f"loaded {options.row_count} rows in {time.perf_counter() - start_time:.1f} s")
