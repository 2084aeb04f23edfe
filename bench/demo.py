"""Starts a small cluster, loads the warehouse, and runs the main job with copies and views."""

import shlex
import socket
import subprocess
import tempfile
from pathlib import Path

from psycopg.conninfo import make_conninfo

from bench.derived_tables import replace_derived_tables
from bench.loading import LoadOptions, load_warehouse
from bench.main_job.driver import run_main_job
from bench.main_job.history import JobOptions
from bench.workload import BIN_DIRECTORY

CLUSTER_SIZE = 4
PORT_COUNT = 1 + 2 * CLUSTER_SIZE


def find_free_ports(first_port: int) -> int:
    for base_port in range(first_port, first_port + 100 * PORT_COUNT, PORT_COUNT):
        try:
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return base_port
    raise OSError(f"found no {PORT_COUNT} consecutive free ports from --port {first_port} on")


def run_demo(directory: Path, port: int, row_count: int, duration: float) -> bool:
    """Leaves the cluster running. A repeated demo replaces the warehouse's tables."""
    mppctl, directory = str(BIN_DIRECTORY / "mppctl"), directory.resolve()
    stop_command = [mppctl, "stop", "--dir", str(directory)]
    if (directory / "cluster.toml").exists():
        subprocess.run(stop_command, check=True)
    port = find_free_ports(port)
    print(f"Starting a coordinator and {CLUSTER_SIZE} data nodes in {directory}", flush=True)
    layout = ["--dir", str(directory), "--nodes", str(CLUSTER_SIZE), "--port", str(port)]
    connect_hint = subprocess.check_output([mppctl, "start", *layout], text=True)
    target = make_conninfo(
        host="127.0.0.1", port=port, user="postgres", passfile=str(directory / "pgpass")
    )
    try:
        with tempfile.TemporaryDirectory() as reference_directory:
            reference = f"{reference_directory}/reference.duckdb"
            print("\nLoading the warehouse")
            load_warehouse(LoadOptions(target, row_count))
            print("\nCreating copies and incremental views, which reports use without naming them")
            replace_derived_tables(target, "views")
            print("\nLoading the same rows into DuckDB, to check the answers")
            load_warehouse(LoadOptions(reference, row_count))
            print(f"\nRunning reports beside loads and corrections for {duration:g} s", flush=True)
            options = JobOptions(
                target,
                row_count,
                reference,
                duration=duration,
                warmup=0,
                analyst_count=8,
                process_count=1,
                sample_count=36,
                audit_interval=1,
                verification_interval=0.2,
                bulk_corrections_per_minute=60 / duration,
                dimension_updates_per_minute=180 / duration,
            )
            return run_main_job(options)
    finally:
        print(f"\n{connect_hint}Stop it with:\n  {shlex.join(stop_command)}")
