"""The analysts, and the auditor that reads the totals."""

import dataclasses
import math
import random
import threading
import time
from collections.abc import Iterator

import psycopg

from bench.main_job.history import (
    DASHBOARDS,
    HEAVY_REPORTS,
    SMALL_REPORT_NAMES,
    SMALL_REPORTS,
    TOTALS_QUERY,
    JobOptions,
    Observation,
    ReportRun,
)
from bench.main_job.session import Session, sleep_until
from bench.workload import draw_query, draw_report, read_reports


def draw_arrival_offsets(options: JobOptions, process_index: int) -> Iterator[float]:
    """Yields the seconds after the start at which the open-loop reports of one process arrive."""
    generator = random.Random(f"{options.seed} arrivals {process_index}")
    bursts_per_second = options.reports_per_hour / 3600 / options.burst_size / options.process_count
    offset = 0.0
    while True:
        offset += generator.expovariate(bursts_per_second)
        yield from [offset] * options.burst_size


def make_dashboard_options(options: JobOptions) -> JobOptions:
    """Returns the options of analysts who send only the stream of dashboards."""
    heavy_names = [
        report.name for report in read_reports() if report.name not in SMALL_REPORT_NAMES
    ]
    return dataclasses.replace(
        options,
        seed=-1 - options.seed,
        reports_per_hour=3600 * options.dashboards_per_second,
        analyst_count=options.dashboard_session_count,
        process_count=options.dashboard_process_count,
        excluded_reports=(*options.excluded_reports, *heavy_names),
        base_table_share=0,
    )


class Analysts:
    """The analysts of one process, who share a uniform reservoir sample of their reports."""

    def __init__(self, options: JobOptions, process_index: int, is_dashboard: bool) -> None:
        self.samples: dict[int, Observation] = {}
        self._is_dashboard = is_dashboard
        self._options = options
        self._reports = read_reports(options.excluded_reports)
        self._generator = random.Random(f"{options.seed} analysts {process_index}")
        self._capacity = math.ceil(options.sample_count / options.process_count)
        self._report_count = 0
        self._arrival_offsets = draw_arrival_offsets(options, process_index)
        self._lock = threading.Lock()

    def run_session(self, session: Session, start_time: float, end_time: float) -> None:
        ready_time = start_time
        while (report_start_time := self._draw_start_time(start_time, ready_time)) < end_time:
            sleep_until(report_start_time)
            report = draw_report(self._reports, self._generator)
            query = draw_query(report, self._generator, self._options.row_count)
            report_class = self._get_report_class(report.name)
            try:
                if (sample_index := self._draw_sample_index()) < self._capacity:
                    self.samples[sample_index] = session.observe_query(report.name, query)
                else:
                    if self._generator.random() < self._options.base_table_share:
                        query = f"SET LOCAL mpp.enable_view_rewrite = off; {query}"
                    # libpq receives all rows; converting them would only load the driver.
                    session.get_connection().execute(query)
                run = ReportRun(report.name, report_start_time, time.monotonic(), report_class)
                session.history.report_runs.append(run)
            except psycopg.Error as error:
                session.record_error(report_class, error)
            ready_time = time.monotonic()

    def _get_report_class(self, name: str) -> str:
        if self._is_dashboard:
            return DASHBOARDS
        return SMALL_REPORTS if name in SMALL_REPORT_NAMES else HEAVY_REPORTS

    def _draw_start_time(self, run_start_time: float, session_ready_time: float) -> float:
        """An open-loop report is timed from its arrival, also if no session was free then."""
        if self._options.reports_per_hour == 0:
            return session_ready_time + self._generator.expovariate(1) * self._options.think_time
        with self._lock:
            return run_start_time + next(self._arrival_offsets)

    def _draw_sample_index(self) -> int:
        with self._lock:
            self._report_count += 1
            if self._report_count <= self._capacity:
                return self._report_count - 1
            return self._generator.randrange(self._report_count)


def run_auditor(options: JobOptions, session: Session, start_time: float, end_time: float) -> None:
    sleep_until(start_time)
    while time.monotonic() + options.audit_interval < end_time:
        time.sleep(options.audit_interval)
        try:
            session.history.audits.append(session.observe_query("totals", TOTALS_QUERY))
        except psycopg.Error as error:
            session.record_error("totals", error)
