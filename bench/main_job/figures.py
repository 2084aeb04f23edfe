"""Prints the rates, latencies and errors of a run."""

import bisect
import math
from collections import Counter
from collections.abc import Iterable

from bench.database import get_percentile
from bench.main_job.history import (
    DASHBOARDS,
    HEAVY_REPORTS,
    MIX_CLASSES,
    SMALL_REPORTS,
    History,
    JobOptions,
    ReportRun,
    RewriteCheck,
)
from bench.workload import read_reports

MAX_PRINTED_LINE_COUNT = 20
WORST_WINDOW_SECONDS = 60
CLASSES = (*MIX_CLASSES, DASHBOARDS)


def group_latencies(runs: Iterable[ReportRun]) -> dict[str, list[float]]:
    latencies: dict[str, list[float]] = {name: [] for name in CLASSES}
    for run in runs:
        latencies[run.report_class].append(run.get_latency())
    return latencies


def print_intervals(options: JobOptions, history: History, start_time: float) -> None:
    """Prints a line for each interval after the warmup, with the events that end in it."""
    print(
        f"{'from s':>6} {'reports/h':>10} {'p50 ms':>8} {'p99 ms':>8} {'small p99':>10}"
        f" {'dashboards/s':>13} {'p99 ms':>8} {'failed':>7}"
        f" {'commits':>8} {'p99 ms':>8} {'other errors':>13}"
    )
    for index in range(math.ceil(options.duration / options.interval)):
        offset = index * options.interval
        length = min(options.interval, options.duration - offset)
        begin = start_time + options.warmup + offset
        end = begin + length
        latencies = group_latencies(
            run for run in history.report_runs if begin <= run.end_time < end
        )
        reports = latencies[SMALL_REPORTS] + latencies[HEAVY_REPORTS]
        small_p99, dashboard_p99 = (
            1000 * get_percentile(latencies[name], 99) for name in (SMALL_REPORTS, DASHBOARDS)
        )
        commits = [w.get_latency() for w in history.writes if begin <= w.acknowledged_time < end]
        errors = [error for error in history.errors if begin <= error.time < end]
        failed_count = sum(error.activity in CLASSES for error in errors)
        p50, p99 = (1000 * get_percentile(reports, percent) for percent in (50, 99))
        print(
            f"{offset:6.0f} {3600 * len(reports) / length:10.0f} {p50:8.0f} {p99:8.0f}"
            f" {small_p99:10.0f} {len(latencies[DASHBOARDS]) / length:13.0f} {dashboard_p99:8.0f}"
            f" {failed_count:7} {len(commits):8} {1000 * get_percentile(commits, 99):8.0f}"
            f" {len(errors) - failed_count:13}"
        )


def compute_worst_p99(
    history: History, start_time: float, duration: float, classes: tuple[str, ...] = MIX_CLASSES
) -> float:
    """Returns the highest p99 of the reports of `classes` that end in any WORST_WINDOW_SECONDS.

    A failed report has an infinite latency. The last window includes the reports that end later.
    """
    events = sorted(
        [
            (run.end_time, run.get_latency())
            for run in history.report_runs
            if run.report_class in classes
        ]
        + [(error.time, math.inf) for error in history.errors if error.activity in classes]
    )
    last_offset = max(math.ceil(duration) - WORST_WINDOW_SECONDS, 0)
    percentiles = []
    for offset in range(last_offset + 1):
        length = WORST_WINDOW_SECONDS if offset < last_offset else math.inf
        begin = bisect.bisect(events, (start_time + offset,))
        end = bisect.bisect(events, (start_time + offset + length,))
        if begin < end:
            percentiles.append(get_percentile([latency for _, latency in events[begin:end]], 99))
    return max(percentiles, default=math.nan)


def print_latencies(name: str, latencies: list[float]) -> None:
    p50, p99 = (1000 * get_percentile(latencies, percent) for percent in (50, 99))
    print(f"{name:26} {len(latencies):8} {p50:10.1f} {p99:10.1f}")


def print_derived_table_use(checks: list[RewriteCheck]) -> None:
    for (name, tables), count in sorted(Counter((c.name, c.used_tables) for c in checks).items()):
        print(f"{name:26} {count:8} verified with {tables or 'base tables'}")
    share = sum(check.used_tables != "" for check in checks) / len(checks)
    backlogs = [check.pending_row_count for check in checks]
    middle_index = len(backlogs) // 2
    print(
        f"{share:.0%} of the verified reports used copies or views; the largest backlog was"
        f" {max(backlogs[:middle_index], default=0)} rows in the first half of the run,"
        f" and {max(backlogs[middle_index:])} in the second"
    )


def print_figures(options: JobOptions, history: History, start_time: float) -> None:
    window_start = start_time + options.warmup
    window_end = window_start + options.duration
    all_runs = [run for run in history.report_runs if run.end_time >= window_start]
    runs = [run for run in all_runs if run.report_class in MIX_CLASSES]
    class_latencies = {name: values for name, values in group_latencies(all_runs).items() if values}
    print(f"{'':26} {'count':>8} {'p50 ms':>10} {'p99 ms':>10}")
    for report in read_reports(options.excluded_reports):
        latencies = [run.get_latency() for run in runs if run.name == report.name]
        print_latencies(report.name, latencies)
    print_latencies("all reports", [run.get_latency() for run in runs])
    for name, latencies in class_latencies.items():
        print_latencies(name, latencies)
    writes = [write for write in history.writes if write.acknowledged_time >= window_start]
    for kind in history.scheduled_counts:
        latencies = [w.get_latency() for w in writes if w.kind == kind]
        print_latencies(kind, latencies)
    print_latencies("COMMIT alone", [w.acknowledged_time - w.commit_start_time for w in writes])
    if history.rewrite_checks:
        print_derived_table_use(history.rewrite_checks)
    error_counts = Counter(f"{error.activity}: {error.message}" for error in history.errors)
    for message, count in error_counts.most_common(MAX_PRINTED_LINE_COUNT):
        print(f"{count} errors in {message}")
    for name in class_latencies:
        worst_p99 = compute_worst_p99(history, window_start, options.duration, (name,))
        print(f"{name}: p99 of the worst {WORST_WINDOW_SECONDS} s: {1000 * worst_p99:.1f} ms")
    worst_p99 = compute_worst_p99(history, window_start, options.duration)
    print(f"report p99 of the worst {WORST_WINDOW_SECONDS} s: {1000 * worst_p99:.1f} ms")
    rate = 3600 * sum(run.end_time <= window_end for run in runs) / options.duration
    commit_p99 = get_percentile([w.get_latency() for w in writes], 99)
    print(f"{rate:.0f} reports/hour, commit p99 {1000 * commit_p99:.1f} ms")
    print(f"{len(history.writes)} of {history.scheduled_counts.total()} scheduled commits")
