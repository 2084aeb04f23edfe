"""The analysts, and the auditor that reads the totals."""

import math
import random
import threading
import time

import psycopg

from bench.main_job.history import TOTALS_QUERY, JobOptions, Observation, ReportRun
from bench.main_job.session import Session, sleep_until
from bench.workload import draw_query, draw_report, read_reports


class Analysts:
    """The analysts of one process, who share a uniform reservoir sample of their reports."""

    def __init__(self, options: JobOptions, process_index: int) -> None:
        self.samples: dict[int, Observation] = {}
        self._options = options
        self._reports = read_reports(options.excluded_reports)
        self._generator = random.Random(f"{options.seed} analysts {process_index}")
        self._capacity = math.ceil(options.sample_count / options.process_count)
        self._report_count = 0
        self._lock = threading.Lock()

    def run_session(self, session: Session, start_time: float, end_time: float) -> None:
        sleep_until(min(start_time + self._draw_think_time(), end_time))
        while (report_start_time := time.monotonic()) < end_time:
            report = draw_report(self._reports, self._generator)
            query = draw_query(report, self._generator, self._options.row_count)
            try:
                if (sample_index := self._draw_sample_index()) < self._capacity:
                    self.samples[sample_index] = session.observe_query(report.name, query)
                else:
                    # libpq receives all rows; converting them would only load the driver.
                    session.get_connection().execute(query)
                run = ReportRun(report.name, report_start_time, time.monotonic())
                session.history.report_runs.append(run)
            except psycopg.Error as error:
                session.record_error("report", error)
            sleep_until(min(time.monotonic() + self._draw_think_time(), end_time))

    def _draw_think_time(self) -> float:
        return self._generator.expovariate(1) * self._options.think_time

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
