"""Concurrent transfers and reports, whose results are checked against what was acknowledged."""

import itertools
import random
import time
from threading import Event

import psycopg

from harness.accounts import ACCOUNT_COUNT, create_accounts, run_in_background
from harness.cluster import Cluster
from harness.waiting import wait_until

WRITER_COUNT = 3
PAUSE_SECONDS = 0.01
# The join repartitions rows, so the report also uses the connections between the data nodes.
REPORT_QUERY = """
    SELECT count(*), sum(balance), count(*) FILTER (WHERE balance <> coalesce(total, 0)),
           (SELECT count(*) FROM entries) / 2
    FROM accounts
    LEFT JOIN (SELECT account_id, sum(amount) AS total FROM entries GROUP BY 1) AS totals
        ON account_id = id
"""


class TransferWorkload:
    """Runs from its construction until `finish`. A wrong report fails at once."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        create_accounts(cluster)
        cluster.execute(
            "DROP TABLE IF EXISTS entries;"
            "CREATE TABLE entries (transfer_id bigint, account_id integer, amount bigint)"
        )
        self.acknowledged_ids: list[int] = []
        self.commit_times: list[float] = []
        self.report_times: list[float] = []
        self.report_errors: list[psycopg.Error] = []
        self.transfer_errors: list[psycopg.Error] = []
        self._transfer_ids = itertools.count()
        self._is_stopped = Event()
        self._tasks = [run_in_background(self._run_transfers, seed) for seed in range(WRITER_COUNT)]
        self._tasks.append(run_in_background(self._run_reports))
        self.wait_for_progress()

    def wait_for_progress(self) -> None:
        """Waits until transfers and reports that began after this call have succeeded."""
        commit_count = len(self.commit_times) + 10 * WRITER_COUNT
        report_count = len(self.report_times) + 2

        def has_progressed() -> bool:
            for task in self._tasks:
                if task.done():
                    task.result()
            return len(self.commit_times) > commit_count and len(self.report_times) > report_count

        wait_until(has_progressed)

    def stop(self) -> None:
        self._is_stopped.set()

    def finish(self) -> None:
        """Stops the sessions, and checks that no acknowledged transfer is missing."""
        self.wait_for_progress()
        self.stop()
        for task in self._tasks:
            task.result(60)
        query = "SELECT transfer_id, count(*) FROM entries GROUP BY 1 ORDER BY 1"
        # The coordinator stayed up, so each transfer that reported an error is rolled back.
        expected = [(transfer_id, 2) for transfer_id in sorted(self.acknowledged_ids)]
        assert self._cluster.execute(query) == expected

    def _run_transfers(self, seed: int) -> None:
        generator = random.Random(seed)
        connection = self._cluster.connect()
        while not self._is_stopped.wait(PAUSE_SECONDS):
            transfer_id, amount = next(self._transfer_ids), generator.randrange(1, 100)
            account_ids = sorted(generator.sample(range(1, ACCOUNT_COUNT + 1), 2))
            try:
                with connection.transaction():
                    for account_id, change in zip(account_ids, (amount, -amount), strict=True):
                        connection.execute(
                            "UPDATE accounts SET balance = balance + %s WHERE id = %s",
                            (change, account_id),
                        )
                        connection.execute(
                            "INSERT INTO entries VALUES (%s, %s, %s)",
                            (transfer_id, account_id, change),
                        )
            except psycopg.OperationalError as error:
                assert not connection.closed
                self.transfer_errors.append(error)
                continue
            self.acknowledged_ids.append(transfer_id)
            self.commit_times.append(time.monotonic())

    def _run_reports(self) -> None:
        connection = self._cluster.connect()
        while not self._is_stopped.wait(PAUSE_SECONDS):
            min_transfer_count = len(self.acknowledged_ids)
            try:
                ((*totals, transfer_count),) = connection.execute(REPORT_QUERY).fetchall()
            except psycopg.OperationalError as error:
                self.report_errors.append(error)
                continue
            assert totals == [ACCOUNT_COUNT, 0, 0]
            assert transfer_count >= min_transfer_count
            self.report_times.append(time.monotonic())
