"""Runs the clients in several processes, then prints the figures and checks the history."""

import multiprocessing
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

from bench.database import are_results_equal, is_duckdb, open_connection
from bench.main_job import checks
from bench.main_job.figures import MAX_PRINTED_LINE_COUNT, print_figures, print_intervals
from bench.main_job.history import TOTALS_QUERY, History, JobOptions
from bench.main_job.readers import Analysts, make_dashboard_options, run_auditor
from bench.main_job.rewrite_verifier import run_rewrite_verifier
from bench.main_job.session import Session
from bench.main_job.writers import WriteFactory

# Receives its session, and the start and end time of the run.
Client = Callable[[Session, float, float], None]

CONNECT_TIMEOUT = 300


def run_clients(options: JobOptions, clients: list[Client], barrier: threading.Barrier) -> History:
    """Connects, waits until the other processes have, and runs each client on its own thread."""
    try:
        sessions = [Session(options.target) for _ in clients]
    except Exception:
        barrier.abort()
        raise
    barrier.wait(CONNECT_TIMEOUT)
    start_time = time.monotonic()
    end_time = start_time + options.warmup + options.duration
    history = History()
    with ThreadPoolExecutor(max(len(clients), 1)) as pool:
        futures = [
            pool.submit(client, session, start_time, end_time)
            for client, session in zip(clients, sessions, strict=True)
        ]
        for future, session in zip(futures, sessions, strict=True):
            future.result()
            history.merge_history(session.close())
    return history


def run_analyst_process(
    options: JobOptions, process_index: int, is_dashboard: bool, barrier: threading.Barrier
) -> History:
    analysts = Analysts(options, process_index, is_dashboard)
    session_count = len(range(process_index, options.analyst_count, options.process_count))
    history = run_clients(options, [analysts.run_session] * session_count, barrier)
    history.samples = list(analysts.samples.values())
    return history


def run_writer_process(factory: WriteFactory, barrier: threading.Barrier) -> History:
    schedules = factory.create_schedules()
    clients: list[Client] = [
        partial(run_auditor, factory.options),
        partial(run_rewrite_verifier, factory.options),
    ]
    for schedule in schedules:
        clients += [schedule.run_session] * schedule.session_count
    history = run_clients(factory.options, clients, barrier)
    history.scheduled_counts.update({schedule.kind: schedule.write_count for schedule in schedules})
    return history


def record_history(options: JobOptions) -> tuple[History, float]:
    """Returns the history, whose first and last audits enclose the run, and its start time."""
    session = Session(options.target)
    history = History(audits=[session.observe_query("totals", TOTALS_QUERY)])
    if options.reference:
        with open_connection(options.reference) as reference:
            expected = reference.execute(TOTALS_QUERY).fetchall()
        if not are_results_equal(history.audits[0].rows, expected):
            raise ValueError("the target and the reference hold different data; load both again")
    ((last_id,),) = session.observe_query("last id", "SELECT max(shipment_id) FROM shipments").rows
    session.close()
    streams = [(options, False)]
    if options.dashboards_per_second > 0:
        streams.append((make_dashboard_options(options), True))
    readers = [
        (stream, index, is_dashboard)
        for stream, is_dashboard in streams
        for index in range(stream.process_count)
    ]
    context = multiprocessing.get_context("spawn")
    with (
        context.Manager() as manager,
        ProcessPoolExecutor(len(readers) + 1, context) as pool,
    ):
        barrier = manager.Barrier(len(readers) + 2)
        futures = [pool.submit(run_writer_process, WriteFactory(options, last_id + 1), barrier)]
        futures += [pool.submit(run_analyst_process, *reader, barrier) for reader in readers]
        try:
            barrier.wait(CONNECT_TIMEOUT)
        except threading.BrokenBarrierError:
            errors = [future.exception() for future in futures]
            causes = (e for e in errors if e and not isinstance(e, threading.BrokenBarrierError))
            raise next(causes, TimeoutError("the sessions did not connect in time")) from None
        start_time = time.monotonic()
        for future in futures:
            history.merge_history(future.result())
    history.audits.append(session.observe_query("totals", TOTALS_QUERY))
    session.close()
    return history, start_time


def find_violations(options: JobOptions, history: History) -> list[str]:
    violations = [
        *checks.check_commit_counts(history),
        *checks.check_snapshots(history),
        *checks.check_totals(history),
        *checks.check_rewrites(history),
    ]
    if (options.analyst_count > 0 or options.dashboards_per_second > 0) and not history.report_runs:
        violations.append("no report succeeded")
    if options.reference:
        with open_connection(options.reference) as reference:
            if is_duckdb(options.reference):
                # With many threads, this optimizer of DuckDB 1.5.1 loses rows of a join.
                reference.execute("SET disabled_optimizers = 'join_filter_pushdown'")
            violations += checks.replay_samples(options, history, reference)
    return violations


def run_main_job(options: JobOptions) -> bool:
    """Runs reports beside loads and corrections. Returns whether every check passes."""
    history, start_time = record_history(options)
    print_intervals(options, history, start_time)
    print_figures(options, history, start_time)
    violations = find_violations(options, history)
    for violation in violations[:MAX_PRINTED_LINE_COUNT]:
        print(violation)
    if violations:
        print(f"VOID: {len(violations)} checks failed")
        return False
    row_count, freight, *_ = history.audits[-1].rows[0]
    print(
        f"The totals reconcile to the cent in {len(history.audits) - 1} snapshots;"
        f" the last has {row_count} shipments and {freight} of freight."
    )
    if history.rewrite_checks:
        print(f"{len(history.rewrite_checks)} reports equal those on the base tables.")
    if options.reference:
        print(f"VALID: {len(history.samples)} sampled reports equal the reference's answers")
    else:
        print("UNVERIFIED: without --reference, no report was replayed")
    return True
