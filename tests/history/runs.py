"""Records and checks a history on a cluster of the test harness."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster, wait_until
from harness.accounts import run_in_background
from history.checker import Checker, Limits
from history.events import History, load_history
from history.recorder import RecorderOptions, prepare_history, record_workload
from history.report import format_report


def check_recording(path: Path) -> tuple[History, set[str]]:
    """Prints the report, and returns the history and its kinds of violation."""
    history = load_history(path)
    checker = Checker(history, Limits())
    checker.check_history()
    print(*format_report(history, checker), sep="\n")
    return history, set(checker.violations)


@contextmanager
def record_in_background(
    cluster: Cluster, duration: float, seed: int = 1, connection_string: str | None = None
) -> Iterator[Path]:
    """Yields the history's path, and waits for the recorder. The block must end all faults."""
    options = RecorderOptions(
        connection_string or cluster.get_connection_string(),
        cluster.directory.parent / "history.jsonl",
        duration=duration,
        writer_count=16,
        process_count=2,
        recovery_timeout=60,
        seed=seed,
    )
    prepare_history(options)
    recording = run_in_background(record_workload, options)
    wait_until(lambda: recording.done() or options.output.stat().st_size > 0)
    yield options.output
    recording.result()
