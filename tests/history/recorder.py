"""Runs the writers and readers in several processes, and appends their events to one file."""

import multiprocessing
import random
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Barrier
from pathlib import Path

from history.client import Client
from history.events import EventLog, Header
from history.readers import Reader
from history.schema import DERIVED_TABLES_SCRIPT, make_schema_script
from history.writer import Writer

# After an outage, a writer makes up for at most this many seconds of its schedule.
MAX_BACKLOG = 30

# The Reader method of each reading session, and the seconds between its transactions.
READER_SCHEDULES: list[tuple[Callable[[Reader], object], float]] = [
    *[(Reader.read_committed, 0.1)] * 2,
    (Reader.read_through_exchanges, 0.1),
    *[(Reader.read_one_key, 0.02)] * 2,
    (Reader.read_repeatably, 0.1),
    (Reader.read_with_cursor, 0.5),
    (Reader.read_pinned_snapshot, 0.1),
    (Reader.read_prepared_transactions, 0.25),
]


@dataclass(frozen=True)
class RecorderOptions:
    connection_string: str
    output: Path
    duration: float = 60
    rate: float = 200
    writer_count: int = 48
    process_count: int = 4
    timeout: float = 120
    recovery_timeout: float = 300
    seed: int = 1
    has_derived_tables: bool = False


def run_session(options: RecorderOptions, end_time: float, index: int, client: Client) -> None:
    generator = random.Random(f"{options.seed} {index}")
    if index < options.writer_count:
        writer = Writer(client, index, options.writer_count, generator)
        interval = options.writer_count / options.rate
        next_time = time.monotonic() + generator.uniform(0, interval)
        while max(next_time, time.monotonic()) < end_time:
            time.sleep(max(next_time - time.monotonic(), 0))
            if writer.run_transaction():
                next_time = max(next_time + interval, time.monotonic() - MAX_BACKLOG)
    else:
        reader = Reader(client, options.writer_count, generator, end_time)
        read_rows, interval = READER_SCHEDULES[index - options.writer_count]
        while time.monotonic() < end_time:
            with client.recover_from_errors():
                read_rows(reader)
            time.sleep(generator.uniform(0, 2 * interval))


def run_clients(options: RecorderOptions, tasks: list[Callable[[Client], None]]) -> None:
    """Runs each task on a thread with its own client, and enforces the statement timeouts."""
    log = EventLog(options.output)
    clients = [Client(options.connection_string, log, options.timeout) for _ in tasks]
    with ThreadPoolExecutor(len(tasks)) as pool:
        futures = [pool.submit(task, client) for task, client in zip(tasks, clients, strict=True)]
        while wait(futures, timeout=0.25).not_done:
            for client in clients:
                client.enforce_timeout()
    for client in clients:
        client.close()
    for future in futures:
        future.result()


def create_tables(options: RecorderOptions, client: Client) -> None:
    client.execute(make_schema_script(options.writer_count))
    if options.has_derived_tables:
        client.execute(DERIVED_TABLES_SCRIPT)


def read_final_state(options: RecorderOptions, client: Client) -> None:
    """Waits for the cluster to recover. The checker rejects a history without the final read."""
    deadline = time.monotonic() + options.recovery_timeout
    reader = Reader(client, options.writer_count, random.Random(), deadline)
    while time.monotonic() < deadline:
        with client.recover_from_errors():
            # This waits for every transaction with an unknown outcome, and fails if a row has
            # not become writable again.
            client.execute(
                "BEGIN; UPDATE writers SET sequence = sequence;"
                " UPDATE accounts SET balance = balance; ROLLBACK"
            )
            if not reader.read_prepared_transactions().gxids:
                reader.read_committed("final")
                return
        time.sleep(0.25)


def prepare_history(options: RecorderOptions) -> None:
    """Replaces the schema `history_check` and the output file. Needs all nodes to be up."""
    run_clients(options, [partial(create_tables, options)])
    options.output.write_bytes(b"")


def wait_for_other_processes(barrier: Barrier) -> None:
    barrier.wait()


def record_workload(options: RecorderOptions) -> None:
    """Writes the header, and starts the clock, once all processes have loaded their modules."""
    session_count = options.writer_count + len(READER_SCHEDULES)
    count = min(options.process_count, session_count)
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(count)
    with ProcessPoolExecutor(count, context, wait_for_other_processes, (barrier,)) as pool:
        # The pool starts one process per pending call.
        list(pool.map(int, range(count)))
        header = Header(time.monotonic(), options.duration, options.writer_count)
        EventLog(options.output).append_event(header)
        tasks: list[Callable[[Client], None]] = [
            partial(run_session, options, header.start_time + options.duration, index)
            for index in range(session_count)
        ]
        list(pool.map(partial(run_clients, options), [tasks[i::count] for i in range(count)]))
    run_clients(options, [partial(read_final_state, options)])
