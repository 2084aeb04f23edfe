"""Checks a recorded history of transactions under random faults.

MPP_HISTORY_DURATION (seconds) and MPP_HISTORY_SEED select a longer or another run.
"""

import os
import time
from collections import Counter

from harness.accounts import run_in_background
from history.checker import Checker, Limits
from history.events import load_history
from history.faults import FaultInjector
from history.recorder import RecorderOptions, prepare_history, record_workload
from history.report import format_report

DURATION = float(os.environ.get("MPP_HISTORY_DURATION", "30"))
SEED = int(os.environ.get("MPP_HISTORY_SEED", "1"))
PEER_TIMEOUT = 2


def check_recording(path):
    history = load_history(path)
    checker = Checker(history, Limits())
    checker.check_history()
    print(*format_report(history, checker), sep="\n")
    return history, set(checker.violations)


def test_random_faults_violate_no_guarantee(start_cluster, tmp_path):
    cluster = start_cluster(settings={"mpp.peer_timeout": f"{PEER_TIMEOUT}s"})
    options = RecorderOptions(
        cluster.get_connection_string(),
        tmp_path / "history.jsonl",
        duration=DURATION,
        writer_count=16,
        process_count=2,
        seed=SEED,
    )
    prepare_history(options)
    recording = run_in_background(record_workload, options)
    injector = FaultInjector(cluster, SEED, max_pause=1.5 * PEER_TIMEOUT)
    start_time = time.monotonic()
    kinds = []
    while time.monotonic() < start_time + DURATION - 2:
        time.sleep(1)
        kinds = kinds or injector.draw_faults()
        print(f"{time.monotonic() - start_time:.1f} s: {kinds[-1]}")
        injector.inject_fault(kinds.pop())
    recording.result()

    history, violations = check_recording(options.output)
    assert violations == set()
    assert Counter(item.outcome for item in history.transactions)["committed"] > 100
    assert any(not (failure.sqlstate or "").startswith("40") for failure in history.failures)
    assert {read.kind for read in history.reads} >= {"read committed", "repeatable read", "key"}


def test_checker_detects_a_server_that_drops_writes(cluster, tmp_path):
    options = RecorderOptions(
        cluster.get_connection_string(),
        tmp_path / "history.jsonl",
        duration=3,
        writer_count=4,
        process_count=1,
    )
    prepare_history(options)
    cluster.execute(
        """
        CREATE FUNCTION history_check.skip_row() RETURNS trigger
            LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_row BEFORE INSERT ON history_check.entries
            FOR EACH ROW WHEN (NEW.entry_id % 16 = 0) EXECUTE FUNCTION history_check.skip_row()
        """
    )
    record_workload(options)
    cluster.execute("DROP SCHEMA history_check CASCADE")
    assert "wrong totals" in check_recording(options.output)[1]
