"""The main job is valid on a cluster, and each of its checks can fail."""

import copy
import dataclasses
import itertools
import math
import shutil
from collections import Counter
from decimal import Decimal

import pytest

from bench.comparison import ComparisonOptions, compare_latency
from bench.database import open_connection
from bench.loading import LoadOptions, load_warehouse
from bench.main_job import checks
from bench.main_job.driver import record_history
from bench.main_job.figures import compute_worst_p99, print_figures, print_intervals
from bench.main_job.history import (
    DASHBOARDS,
    HEAVY_REPORTS,
    SMALL_REPORT_NAMES,
    SMALL_REPORTS,
    ClientError,
    History,
    JobOptions,
    ReportRun,
    Write,
)
from bench.main_job.readers import draw_arrival_offsets

ROW_COUNT = 20000


def replay_samples(options, history, directory):
    with open_connection(str(shutil.copy(options.reference, directory))) as reference:
        return list(checks.replay_samples(options, history, reference))


def test_main_job(start_cluster, tmp_path, capsys):
    target = start_cluster().get_connection_string()
    reference = str(tmp_path / "reference.duckdb")
    for destination in (target, reference):
        load_warehouse(LoadOptions(destination, ROW_COUNT, stream_count=2))
    assert compare_latency(ComparisonOptions(target, reference, ROW_COUNT, repeat_count=1))
    options = JobOptions(
        target,
        ROW_COUNT,
        reference,
        duration=4,
        warmup=0,
        analyst_count=3,
        process_count=1,
        dashboards_per_second=20,
        dashboard_session_count=2,
        dashboard_process_count=1,
        sample_count=20,
        audit_interval=0.2,
        bulk_corrections_per_minute=60,
        dimension_updates_per_minute=60,
    )
    history, start_time = record_history(options)
    dashboard_names = {run.name for run in history.report_runs if run.report_class == DASHBOARDS}
    assert dashboard_names and dashboard_names <= set(SMALL_REPORT_NAMES)
    print_intervals(options, history, start_time)
    print_figures(options, history, start_time)
    assert "dashboards: p99 of the worst 60 s" in capsys.readouterr().out
    scratch_directory = tmp_path / "scratch"
    scratch_directory.mkdir()
    assert history.samples and history.writes
    assert not [*checks.check_totals(history), *checks.check_snapshots(history)]
    assert not replay_samples(options, history, scratch_directory)

    lost_write = copy.deepcopy(history)
    lost_write.writes.remove(next(write for write in lost_write.writes if write.transfers))
    assert list(checks.check_totals(lost_write))
    assert replay_samples(options, lost_write, scratch_directory)

    wrong_answer = copy.deepcopy(history)
    sample = next(sample for sample in wrong_answer.samples if sample.rows)
    sample.rows[0] = tuple(
        value + 1 if isinstance(value, int | Decimal) else value for value in sample.rows[0]
    )
    (violation,) = replay_samples(options, wrong_answer, scratch_directory)
    assert violation.startswith("wrong answer")

    stale_read = copy.deepcopy(history)
    stale_read.audits[-1] = dataclasses.replace(
        history.audits[-1], snapshot=history.audits[0].snapshot
    )
    assert list(checks.check_snapshots(stale_read))


@pytest.mark.parametrize(("commit_count", "is_void"), [(94, True), (95, False)])
def test_missed_commits_void_the_run(commit_count, is_void):
    history = History(writes=[Write("load")] * commit_count, scheduled_counts=Counter(load=100))
    assert bool(list(checks.check_commit_counts(history))) == is_void


def test_open_loop_reports_arrive_in_bursts_at_the_requested_rate():
    options = JobOptions("", ROW_COUNT, reports_per_hour=400_000, process_count=4)
    offsets = Counter(itertools.takewhile(lambda t: t < 3600, draw_arrival_offsets(options, 0)))
    assert set(offsets.values()) == {10}
    assert offsets.total() == pytest.approx(100_000, rel=0.05)


def test_worst_window_shows_a_short_stall_and_errors():
    runs = [ReportRun("report", index / 8 - 1, index / 8) for index in range(8 * 600)]
    history = History(report_runs=runs + [ReportRun("report", 290, 300)] * 10)
    assert compute_worst_p99(history, 0, 600) == 10
    assert compute_worst_p99(history, 301, 299) == 1
    history.errors = [ClientError(SMALL_REPORTS, "failed", 500)] * 10
    assert compute_worst_p99(history, 301, 299) == math.inf
    history.report_runs.append(ReportRun("report", 400, 403, HEAVY_REPORTS))
    assert compute_worst_p99(history, 301, 299, (HEAVY_REPORTS,)) == 3
