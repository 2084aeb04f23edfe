"""Read-only clients. Each `read_` method runs one transaction and records its reads."""

import random
import time
import uuid
from collections import Counter

import psycopg

from history.client import Client, Rows
from history.events import PreparedSample, Read
from history.schema import (
    CURSOR_QUERY,
    TOTAL_NAMES,
    get_weight,
    make_exchange_query,
    make_summary_queries,
)
from history.statements import draw_settings

FETCH_ROW_COUNT = 500
MAX_PIN_DURATION = 600


def parse_summary(kind: str, start_time: float, end_time: float, rows: Rows) -> Read:
    """A missing total is left out, and a repeated one is summed; the checker rejects both."""
    sequences = [(first, second) for label, first, second in rows if label == "writer"]
    totals: Counter[str] = Counter()
    for label, *values in rows:
        for name, value in zip(TOTAL_NAMES.get(label, ()), values, strict=False):
            totals[name] += value or 0
    return Read(kind, start_time, end_time, sequences, dict(totals))


def fetch_summary(client: Client, kind: str, writer_count: int) -> Read:
    """Reads all tables with one statement."""
    start_time = time.monotonic()
    rows = client.fetch_rows(" UNION ALL ".join(make_summary_queries(writer_count)))
    return parse_summary(kind, start_time, time.monotonic(), rows)


class Reader:
    def __init__(
        self, client: Client, writer_count: int, generator: random.Random, end_time: float
    ) -> None:
        self._client = client
        self._writer_count = writer_count
        self._generator = generator
        self._end_time = end_time

    def read_committed(self, kind: str = "read committed") -> None:
        self._client.log.append_event(fetch_summary(self._client, kind, self._writer_count))

    def read_through_exchanges(self) -> None:
        start_time = time.monotonic()
        self._client.execute(f"BEGIN{draw_settings(self._generator)}")
        rows = self._client.fetch_rows(make_exchange_query(self._writer_count))
        self._client.log.append_event(parse_summary("exchange", start_time, time.monotonic(), rows))
        self._client.execute("COMMIT")

    def read_one_key(self) -> None:
        start_time = time.monotonic()
        rows = self._fetch_one_writer()
        self._client.log.append_event(Read("key", start_time, time.monotonic(), rows, {}))

    def read_repeatably(self) -> None:
        """Reads one table per statement, twice, in a random order."""
        start_time, end_time, snapshot_id = self._open_snapshot()
        queries = make_summary_queries(self._writer_count)
        for _ in range(2):
            self._generator.shuffle(queries)
            rows = [row for query in queries for row in self._client.fetch_rows(query)]
            read = parse_summary("repeatable read", start_time, end_time, rows)
            read.snapshot_id = snapshot_id
            self._client.log.append_event(read)
        self._client.execute("COMMIT")

    def read_pinned_snapshot(self) -> None:
        """Keeps one snapshot for minutes. A savepoint lets it outlive failures of data nodes."""
        start_time, end_time, snapshot_id = self._open_snapshot()
        self._client.execute("SAVEPOINT retry")
        while time.monotonic() < min(start_time + MAX_PIN_DURATION, self._end_time):
            time.sleep(1)
            try:
                read = fetch_summary(self._client, "pinned", self._writer_count)
                key_read = Read("key", start_time, end_time, self._fetch_one_writer(), {})
            except psycopg.Error as error:
                if not self._client.is_connected():
                    raise
                self._client.record_failure(error)
                self._client.execute("ROLLBACK TO retry")
                continue
            read.start_time, read.end_time, read.snapshot_id = start_time, end_time, snapshot_id
            self._client.log.append_event(read)
            self._client.log.append_event(key_read)
        self._client.execute("COMMIT")

    def read_with_cursor(self) -> None:
        start_time = time.monotonic()
        self._client.execute(f"BEGIN; DECLARE all_rows CURSOR FOR {CURSOR_QUERY}")
        end_time = time.monotonic()
        rows: Rows = []
        while batch := self._client.fetch_rows(f"FETCH {FETCH_ROW_COUNT + len(rows)} all_rows"):
            rows += batch
            time.sleep(self._generator.uniform(0, 0.4))
        self._client.execute("COMMIT")
        accounts = [(key, value) for label, key, value in rows if label == "account"]
        entries = [(key, value) for label, key, value in rows if label == "entry"]
        read = parse_summary("cursor", start_time, end_time, rows)
        read.totals = {
            "account_count": len(accounts),
            "distinct_account_count": len(dict(accounts)),
            "weighted_balance": sum(get_weight(key) * value for key, value in accounts),
            "entry_count": len(entries),
            "weighted_entry_amount": sum(get_weight(key) * value for key, value in entries),
        }
        self._client.log.append_event(read)

    def read_prepared_transactions(self) -> PreparedSample:
        ((are_nodes_up,),) = self._client.fetch_rows("SELECT bool_and(state = 'up') FROM mpp.nodes")
        rows = self._client.fetch_rows("SELECT DISTINCT gxid::text FROM mpp.prepared_transactions")
        sample = PreparedSample(time.monotonic(), are_nodes_up, [gxid for (gxid,) in rows])
        self._client.log.append_event(sample)
        return sample

    def _fetch_one_writer(self) -> Rows:
        writer_id = self._generator.randrange(self._writer_count)
        return self._client.fetch_rows(
            f"SELECT writer_id, sequence FROM writers WHERE writer_id = {writer_id}"
        )

    def _open_snapshot(self) -> tuple[float, float, str]:
        """Takes a snapshot without contacting a data node, and returns its time bounds and id."""
        start_time = time.monotonic()
        settings = draw_settings(self._generator)
        self._client.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ{settings}; SELECT 1")
        return start_time, time.monotonic(), uuid.uuid4().hex
