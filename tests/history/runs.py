"""Records and checks a history on a cluster of the test harness."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

from harness import Cluster, wait_until
from harness.accounts import run_in_background
from harness.cluster import run_mppctl
from history.checker import Checker, Limits
from history.client import Client
from history.events import EventLog, History, load_history
from history.machine_faults import Backup
from history.machines import Machines
from history.readers import fetch_summary
from history.recorder import RecorderOptions, prepare_history, record_workload
from history.report import format_report

WRITER_COUNT = 16


def check_recording(
    path: Path, damage_periods: Sequence[tuple[float, float]] = ()
) -> tuple[History, set[str]]:
    """Prints the report, and returns the history and its kinds of violation."""
    history = load_history(path)
    history.failures = [
        failure
        for failure in history.failures
        if failure.sqlstate != "XX001"
        or not any(start < failure.time < end for start, end in damage_periods)
    ]
    checker = Checker(history, Limits())
    checker.check_history()
    print(*format_report(history, checker), sep="\n")
    return history, set(checker.violations)


@contextmanager
def record_in_background(
    cluster: Cluster | Machines,
    duration: float,
    seed: int = 1,
    connection_string: str | None = None,
    has_derived_tables: bool = False,
) -> Iterator[Path]:
    """Yields the history's path, and waits for the recorder. The block must end all faults."""
    options = RecorderOptions(
        connection_string or cluster.get_connection_string(),
        cluster.directory.parent / "history.jsonl",
        duration=duration,
        writer_count=WRITER_COUNT,
        process_count=2,
        recovery_timeout=60,
        seed=seed,
        has_derived_tables=has_derived_tables,
    )
    prepare_history(options)
    recording = run_in_background(record_workload, options)
    wait_until(lambda: recording.done() or options.output.stat().st_size > 0)
    yield options.output
    recording.result()


def record_restored_state(backup: Backup, path: Path, node_count: int) -> None:
    """Restores the backup, and records its content as a read that lasted as long as the backup."""
    directory = backup.directory.with_name("restored")
    log = EventLog(path)
    with closing(Cluster(directory, node_count, max_node_count=8)) as cluster:
        layout = ("--dir", directory, "--nodes", node_count, "--port", cluster.port)
        run_mppctl("restore", "--from", backup.directory, *layout)
        with closing(
            Client(cluster.get_connection_string(), log, RecorderOptions.timeout)
        ) as client:
            read = fetch_summary(client, "backup", WRITER_COUNT)
    read.start_time, read.end_time = backup.start_time, backup.end_time
    log.append_event(read)
    shutil.rmtree(directory)
    shutil.rmtree(backup.directory)
