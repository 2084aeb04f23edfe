"""The client that compares reports with and without copies and views, in one snapshot."""

import random
import re
import time
from typing import Any

import psycopg

from bench.derived_tables import has_derived_tables
from bench.main_job.history import JobOptions, RewriteCheck
from bench.main_job.session import Session, sleep_until
from bench.workload import draw_query, draw_report, read_reports

USED_TABLES_PATTERN = re.compile(r"^\s*Derived Tables: (.*)", re.MULTILINE)


def get_text_rows(cursor: psycopg.Cursor[Any]) -> list[list[bytes | None]]:
    result = cursor.pgresult
    assert result is not None
    return [
        [result.get_value(row, column) for column in range(result.nfields)]
        for row in range(result.ntuples)
    ]


def compare_with_base_tables(session: Session, name: str, query: str) -> RewriteCheck:
    cursor = session.get_connection().execute(
        f"BEGIN ISOLATION LEVEL REPEATABLE READ; {query}; EXPLAIN ANALYZE {query};"
        "SELECT coalesce(max(pending_rows), 0) FROM mpp.incremental_views;"
        f"SET LOCAL mpp.enable_view_rewrite = off; {query}; COMMIT"
    )
    is_equal = get_text_rows(cursor.set_result(1)) == get_text_rows(cursor.set_result(5))
    plan = "\n".join(line for (line,) in cursor.set_result(2))
    ((pending_row_count,),) = cursor.set_result(3).fetchall()
    used_tables = ", ".join(USED_TABLES_PATTERN.findall(plan))
    return RewriteCheck(name, query, is_equal, used_tables, pending_row_count)


def run_rewrite_verifier(
    options: JobOptions, session: Session, start_time: float, end_time: float
) -> None:
    if not has_derived_tables(session.get_connection()):
        return
    reports = read_reports(options.excluded_reports)
    generator = random.Random(f"{options.seed} verifier")
    sleep_until(start_time)
    while time.monotonic() + options.verification_interval < end_time:
        time.sleep(options.verification_interval)
        report = draw_report(reports, generator)
        query = draw_query(report, generator, options.row_count)
        try:
            check = compare_with_base_tables(session, report.name, query)
            session.history.rewrite_checks.append(check)
        except psycopg.Error as error:
            session.record_error("verification", error)
