"""Benchmarks on the Jarrow warehouse.

TARGET and --reference are libpq connection strings, or paths that end in ".duckdb".
"""

import argparse
import dataclasses
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import psycopg

from bench.aging import AgingOptions, compare_aging
from bench.comparison import ComparisonOptions, compare_latency, compare_throughput
from bench.csv_load import CsvLoadOptions, compare_csv_load
from bench.demo import run_demo
from bench.derived_tables import LEVEL_FILES, replace_derived_tables
from bench.growth import KEY_EXPRESSIONS, GrowthOptions, measure_growth
from bench.key_access import KeyAccessOptions, compare_key_access
from bench.loading import DIALECTS, LoadOptions, load_warehouse
from bench.main_job.driver import run_main_job
from bench.main_job.history import JobOptions
from bench.modifications import ModificationOptions, compare_modifications
from bench.subscription import SubscriptionOptions, measure_subscription
from bench.workload import REPORT_SETS, REPOSITORY_DIRECTORY, WORKLOADS, read_reports

# Each entry has the flag, the field of the options class, the minimum and the description.
NumberOption = tuple[str, str, float, str]

JOB_OPTIONS: list[NumberOption] = [
    ("--duration", "duration", 0.1, "measured seconds"),
    ("--warmup", "warmup", 0.0, "seconds before the measurement"),
    ("--interval", "interval", 0.1, "seconds that each line of the timeline covers"),
    ("--analysts", "analyst_count", 0, "sessions that run reports"),
    ("--think-time", "think_time", 0.0, "mean seconds between an analyst's reports"),
    ("--reports-per-hour", "reports_per_hour", 0.0, "open-loop arrivals, instead of think time"),
    ("--burst-size", "burst_size", 1, "open-loop reports that arrive at once"),
    ("--processes", "process_count", 1, "driver processes for the analysts"),
    (
        "--dashboards-per-second",
        "dashboards_per_second",
        0.0,
        "open-loop small reports beside them",
    ),
    ("--dashboard-sessions", "dashboard_session_count", 1, "sessions for the dashboards"),
    ("--dashboard-processes", "dashboard_process_count", 1, "driver processes for the dashboards"),
    ("--samples", "sample_count", 1, "reports to replay on the reference"),
    ("--audit-interval", "audit_interval", 0.01, "seconds between checks of the totals"),
    ("--verify-interval", "verification_interval", 0.01, "seconds between checks of views"),
    ("--base-table-share", "base_table_share", 0.0, "share of reports without copies and views"),
    ("--loads-per-hour", "loads_per_hour", 0.0, "COPY batches"),
    ("--load-rows", "load_row_count", 1, "mean rows in a COPY batch"),
    ("--corrections-per-second", "corrections_per_second", 0.0, "two-shipment corrections"),
    ("--bulk-per-minute", "bulk_corrections_per_minute", 0.0, "corrections of a carrier's month"),
    ("--dimension-per-minute", "dimension_updates_per_minute", 0.0, "dimension updates"),
]
COMPARISON_OPTIONS: list[NumberOption] = [
    ("--min-speedup", "min_speedup", 0.0, "fail below this ratio"),
    ("--repeats", "repeat_count", 1, "latency: timed runs of each report"),
    ("--sessions", "session_count", 1, "throughput: concurrent sessions"),
    ("--queries", "query_count", 1, "throughput: reports to run"),
]
LOAD_OPTIONS: list[NumberOption] = [("--streams", "stream_count", 1, "parallel COPY streams")]
REPEAT_OPTION: NumberOption = ("--repeats", "repeat_count", 1, "runs on each system")
KEY_ACCESS_OPTIONS: list[NumberOption] = [
    REPEAT_OPTION,
    ("--clients", "client_count", 1, "concurrent sessions"),
    ("--duration", "duration", 1, "seconds of each run"),
]
AGING_OPTIONS: list[NumberOption] = [
    ("--load-rows", "load_row_count", 1, "rows in a COPY batch"),
    *COMPARISON_OPTIONS[1:],
]


def make_number_parser(minimum: float) -> Callable[[str], float]:
    """Returns a parser for numbers of the type of `minimum`."""

    def parse_number(text: str) -> float:
        value = type(minimum)(text)
        if not minimum <= value < float("inf"):
            raise argparse.ArgumentTypeError(f"must be at least {minimum}")
        return value

    return parse_number


def add_command(
    commands: Any,
    name: str,
    function: Callable[[Any], bool | None],
    options_class: type,
    number_options: list[NumberOption],
) -> argparse.ArgumentParser:
    parser: argparse.ArgumentParser = commands.add_parser(name, help=function.__doc__)
    parser.set_defaults(run=lambda **arguments: function(options_class(**arguments)))
    parser.add_argument("target")
    parser.add_argument(
        "--rows", dest="row_count", type=make_number_parser(100), required=True, help="fact rows"
    )
    for flag, field, minimum, description in [("--seed", "seed", 0, "seed"), *number_options]:
        parser.add_argument(
            flag,
            dest=field,
            type=make_number_parser(minimum),
            default=getattr(options_class, field),
            metavar="N",
            help=f"{description} (default: %(default)s)",
        )
    field_names = {field.name for field in dataclasses.fields(options_class)}
    if "workload" in field_names:
        parser.add_argument("--workload", choices=WORKLOADS, default=WORKLOADS[0])
    if "report_set" in field_names:
        parser.add_argument("--report-set", choices=REPORT_SETS, default=REPORT_SETS[0])
    if "reference" in field_names:
        parser.add_argument("--reference", required=not hasattr(options_class, "reference"))
    if "excluded_reports" in field_names:
        names = [report.name for workload in WORKLOADS for report in read_reports((), workload)]
        parser.add_argument(
            "--exclude", dest="excluded_reports", nargs="*", default=(), choices=names, metavar="R"
        )
    return parser


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench", description=__doc__)
    commands = parser.add_subparsers(required=True)
    load = add_command(commands, "load", load_warehouse, LoadOptions, LOAD_OPTIONS)
    load.add_argument("--dialect", choices=DIALECTS, default=DIALECTS[0])
    load.add_argument("--node-generator", help="path of jarrow_generate on the data nodes")
    derive = commands.add_parser("derive", help=replace_derived_tables.__doc__)
    derive.set_defaults(run=replace_derived_tables)
    derive.add_argument("target")
    derive.add_argument("level", choices=LEVEL_FILES)
    derive.add_argument("--workload", choices=WORKLOADS, default=WORKLOADS[0])
    add_command(commands, "latency", compare_latency, ComparisonOptions, COMPARISON_OPTIONS)
    add_command(commands, "throughput", compare_throughput, ComparisonOptions, COMPARISON_OPTIONS)
    add_command(commands, "main-job", run_main_job, JobOptions, JOB_OPTIONS)
    add_command(commands, "aging", compare_aging, AgingOptions, AGING_OPTIONS)
    growth = add_command(
        commands, "growth", measure_growth, GrowthOptions, [*LOAD_OPTIONS, REPEAT_OPTION]
    )
    growth.add_argument("--key-type", choices=KEY_EXPRESSIONS, default=GrowthOptions.key_type)
    add_command(commands, "csv-load", compare_csv_load, CsvLoadOptions, [REPEAT_OPTION])
    add_command(commands, "key-access", compare_key_access, KeyAccessOptions, KEY_ACCESS_OPTIONS)
    add_command(
        commands, "modifications", compare_modifications, ModificationOptions, [REPEAT_OPTION]
    )
    add_command(
        commands,
        "subscription",
        measure_subscription,
        SubscriptionOptions,
        [("--transactions", "transaction_count", 1, "size of each backlog")],
    )
    demo = commands.add_parser("demo", help="Starts a cluster and runs a short main job.")
    demo.set_defaults(run=run_demo)
    demo.add_argument("--dir", dest="directory", type=Path, default=REPOSITORY_DIRECTORY / "demo")
    demo.add_argument("--port", type=make_number_parser(1), default=5440)
    demo.add_argument("--rows", dest="row_count", type=make_number_parser(100), default=2_000_000)
    demo.add_argument("--duration", type=make_number_parser(1.0), default=15)
    return parser


def main() -> int:
    arguments = vars(make_parser().parse_args())
    try:
        return int(arguments.pop("run")(**arguments) is False)
    except (psycopg.Error, duckdb.Error, subprocess.SubprocessError, OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
