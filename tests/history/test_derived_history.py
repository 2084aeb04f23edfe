"""Checks a history whose readers use copies and views, while nodes and coordinators fail.

MPP_HISTORY_DURATION (seconds) and MPP_HISTORY_SEED select a longer or another run.
"""

import itertools
import os
import time

from harness import wait_until
from history.failover_faults import FailoverInjector
from history.runs import check_recording, record_in_background

DURATION = float(os.environ.get("MPP_HISTORY_DURATION", "30"))
SEED = int(os.environ.get("MPP_HISTORY_SEED", "1"))
SETTINGS = {"mpp.repair_delay": "2s"}


def test_copies_and_views_violate_no_guarantee(start_cluster):
    cluster = start_cluster(settings=SETTINGS, has_mirrors=True)
    injector = FailoverInjector(cluster, SEED, max_pause=2)
    with record_in_background(
        cluster, DURATION, SEED, injector.connection_string, has_derived_tables=True
    ) as path:
        deadline = time.monotonic() + DURATION - 2
        wait_until(lambda: cluster.fetch_value("SELECT min(use_count) FROM mpp.incremental_views"))
        injector.inject_fault("replace leader and coordinator")
        kinds = itertools.cycle(injector.draw_faults())
        while time.monotonic() < deadline:
            time.sleep(1)
            injector.inject_fault(next(kinds))

    history, violations = check_recording(path)
    assert violations == set()
    assert any(item.outcome == "committed" for item in history.transactions)
