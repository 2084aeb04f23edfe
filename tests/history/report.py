"""Formats the figures and violations of a checked history."""

import itertools
import re
from collections import Counter
from collections.abc import Iterator

from history.checker import Checker, compute_settle_times
from history.events import History

MIN_OUTAGE = 1.0
LISTED_ITEM_COUNT = 12


def format_outages(activity: str, success_times: list[float], history: History) -> str:
    start_time = history.header.start_time
    end_time = start_time + history.header.duration
    times = [start_time, *sorted(time for time in success_times if time < end_time), end_time]
    outages = [
        (later - earlier, earlier - start_time)
        for earlier, later in itertools.pairwise(times)
        if later - earlier >= MIN_OUTAGE
    ]
    longest, offset = max(outages, default=(0, 0))
    return (
        f"gaps of {MIN_OUTAGE:.0f} s or more without a {activity}: {len(outages)},"
        f" {sum(duration for duration, _ in outages):.1f} s in total,"
        f" longest {longest:.1f} s at {offset:.0f} s"
    )


def format_report(history: History, checker: Checker) -> Iterator[str]:
    start_time, duration = history.header.start_time, history.header.duration
    commits = [item for item in history.transactions if item.outcome == "committed"]
    outcomes = Counter(item.outcome for item in history.transactions)
    applied_unknown_count = sum(
        item.outcome == "unknown" for model in checker.models for item in model.applied.values()
    )
    yield f"{duration:.0f} s, {len(commits) / duration:.1f} commits/s, {dict(outcomes)}"
    yield f"unknown outcomes that committed: {applied_unknown_count}"
    if latencies := sorted(1000 * (item.end_time - item.start_time) for item in commits):
        median, tail = latencies[len(latencies) // 2], latencies[len(latencies) * 99 // 100]
        yield f"transaction latency: median {median:.0f} ms, p99 {tail:.0f} ms"
    yield f"reads: {dict(Counter(read.kind for read in history.reads))}"
    pins = Counter(read.snapshot_id for read in history.reads if read.kind == "pinned")
    yield f"most reads of one pinned snapshot, 1 s or more apart: {max(pins.values(), default=0)}"
    yield format_outages("commit", [item.end_time for item in commits], history)
    read_times = [read.end_time for read in history.reads if read.kind == "read committed"]
    yield format_outages("read of all nodes", read_times, history)
    if wait := max(history.waits, key=lambda wait: wait.duration, default=None):
        offset = wait.start_time - start_time
        yield f"longest wait: {wait.duration:.1f} s at {offset:.0f} s: {wait.statement}"
    settle_time = max(compute_settle_times(history).values(), default=0)
    sample_count = sum(sample.are_nodes_up for sample in history.prepared_samples)
    yield f"longest time prepared with all nodes up: {settle_time:.1f} s ({sample_count} samples)"
    errors = Counter(
        (failure.sqlstate or "-", re.sub(r"\d+", "N", failure.message.partition("\n")[0]))
        for failure in history.failures
    )
    for (sqlstate, message), count in errors.most_common(LISTED_ITEM_COUNT):
        yield f"{count:8} x {sqlstate} {message[:150]}"
    for kind, descriptions in checker.violations.items():
        yield f"VIOLATION {kind} ({len(descriptions)} times), first: {descriptions[0]}"
    violation_count = sum(map(len, checker.violations.values()))
    yield f"{violation_count} violations (the clock read {start_time:.1f} at the start)"
