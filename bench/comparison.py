"""Times the reports on two targets without concurrent writes, and compares every answer."""

import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import psycopg

from bench.database import Rows, are_results_equal, get_percentile, open_connection
from bench.workload import draw_query, draw_report, read_reports


@dataclass(frozen=True)
class ComparisonOptions:
    target: str
    reference: str
    row_count: int
    seed: int = 1
    excluded_reports: tuple[str, ...] = ()
    min_speedup: float = 0
    repeat_count: int = 3
    session_count: int = 300
    query_count: int = 1500
    workload: str = "jarrow"
    report_set: str = "reports"


def time_query(connection: Any, query: str) -> tuple[float, Rows]:
    start_time = time.perf_counter()
    rows = connection.execute(query).fetchall()
    return time.perf_counter() - start_time, rows


def compare_latency(options: ComparisonOptions) -> bool:
    """Runs each report alone, alternately on both targets. Returns whether all are right."""
    speedups, failure_count = [], 0
    with open_connection(options.target) as target, open_connection(options.reference) as reference:
        for report in read_reports(options.excluded_reports, options.workload, options.report_set):
            generator = random.Random(f"{options.seed} {report.name}")
            target_times, reference_times = [], []
            try:
                for _ in range(options.repeat_count + 1):
                    query = draw_query(report, generator, options.row_count)
                    target_time, actual = time_query(target, query)
                    reference_time, expected = time_query(reference, query)
                    if not are_results_equal(actual, expected):
                        raise ValueError(f"result differs from the reference for: {query!r}")
                    target_times.append(target_time)
                    reference_times.append(reference_time)
            except (psycopg.Error, ValueError) as error:
                print(f"{report.name:22} FAILED {str(error).splitlines()[0]}")
                failure_count += 1
                continue
            # The first run warms the caches.
            target_ms = 1000 * statistics.median(target_times[1:])
            reference_ms = 1000 * statistics.median(reference_times[1:])
            speedups.append(reference_ms / target_ms)
            print(f"{report.name:22} target {target_ms:9.1f} ms  reference {reference_ms:9.1f} ms")
    speedup = statistics.geometric_mean(speedups) if speedups else 0
    print(f"geometric mean speedup {speedup:.3f}, {failure_count} reports failed")
    return failure_count == 0 and speedup >= options.min_speedup


def measure_throughput(
    target: str, queries: list[str], session_count: int
) -> tuple[float, list[tuple[str, Rows]]]:
    """Runs `queries` from closed-loop sessions. Returns reports per hour, and the answers."""
    pending_queries = iter(queries)
    connections = [open_connection(target) for _ in range(session_count)]

    def run_session(connection: Any) -> list[tuple[str, float, Rows]]:
        with connection:
            return [(query, *time_query(connection, query)) for query in pending_queries]

    start_time = time.perf_counter()
    with ThreadPoolExecutor(session_count) as pool:
        runs = [run for session in pool.map(run_session, connections) for run in session]
    rate = 3600 * len(runs) / (time.perf_counter() - start_time)
    p50, p99 = (get_percentile([run[1] for run in runs], percent) for percent in (50, 99))
    print(f"{rate:.0f} reports/hour, p50 {p50:.2f} s, p99 {p99:.2f} s")
    return rate, [(query, rows) for query, _, rows in runs]


def compare_throughput(options: ComparisonOptions) -> bool:
    """Runs one list of reports from many sessions on each target. Returns whether all are right."""
    reports = read_reports(options.excluded_reports, options.workload, options.report_set)
    generator = random.Random(options.seed)
    drawn_reports = [draw_report(reports, generator) for _ in range(options.query_count)]
    queries = [draw_query(report, generator, options.row_count) for report in drawn_reports]
    rate, answers = measure_throughput(options.target, queries, options.session_count)
    reference_rate, reference_answers = measure_throughput(
        options.reference, queries, options.session_count
    )
    expected = dict(reference_answers)
    wrong_count = sum(not are_results_equal(rows, expected[query]) for query, rows in answers)
    speedup = rate / reference_rate
    print(f"throughput speedup {speedup:.3f}, {wrong_count} of {len(answers)} answers wrong")
    return wrong_count == 0 and speedup >= options.min_speedup
