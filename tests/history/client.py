"""A session that records its errors and long waits, and never waits without a timeout."""

import os
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from history.events import EventLog, Failure, Wait

APPLICATION_NAME = "history"
RETRY_DELAY = 0.2
MIN_RECORDED_WAIT = 0.5

# Both ends detect a silently lost connection, and the server releases that session's locks. There
# is no statement_timeout, which would hide a hang.
CONNECTION_DEFAULTS = {
    "application_name": APPLICATION_NAME,
    "connect_timeout": 3,
    "keepalives_idle": 2,
    "keepalives_interval": 1,
    "keepalives_count": 5,
    "tcp_user_timeout": 8000,
    "target_session_attrs": "read-write",
}
SESSION_OPTIONS = (
    "-c search_path=history_check -c idle_in_transaction_session_timeout=15s"
    " -c tcp_keepalives_idle=2 -c tcp_keepalives_interval=1 -c tcp_keepalives_count=5"
    " -c tcp_user_timeout=8000"
)

Rows = list[tuple[Any, ...]]


class Client:
    def __init__(self, connection_string: str, log: EventLog, timeout: float) -> None:
        parameters: dict[str, Any] = {**CONNECTION_DEFAULTS, **conninfo_to_dict(connection_string)}
        parameters["options"] = f"{SESSION_OPTIONS} {parameters.get('options', '')}"
        self.log = log
        self._connection_string = make_conninfo("", **parameters)
        self._timeout = timeout
        self._connection: psycopg.Connection[tuple[Any, ...]] | None = None
        self._lock = threading.Lock()
        self._statement_start_time: float | None = None
        self._is_timed_out = False

    def execute(self, statement: str) -> psycopg.Cursor[tuple[Any, ...]]:
        with self._time_statement(statement) as connection:
            return connection.execute(statement.encode())

    def fetch_rows(self, statement: str) -> Rows:
        return self.execute(statement).fetchall()

    def copy_rows(self, statement: str, text: str) -> None:
        with (
            self._time_statement(statement) as connection,
            connection.cursor().copy(statement.encode()) as copy,
        ):
            copy.write(text)

    def is_connected(self) -> bool:
        return self._connection is not None and not self._connection.closed

    def record_failure(self, error: psycopg.Error) -> None:
        self.log.append_event(Failure(time.monotonic(), error.sqlstate, str(error)[:300]))
        # A serialization failure or a deadlock can be retried at once.
        if not (error.sqlstate or "").startswith("40"):
            time.sleep(RETRY_DELAY)

    @contextmanager
    def recover_from_errors(self) -> Iterator[None]:
        """Records an error of the block, and leaves the session outside any transaction."""
        try:
            yield
        except psycopg.Error as error:
            try:
                if self.is_connected():
                    self.execute("ROLLBACK")
            except psycopg.Error:
                self.close()
            self.record_failure(error)

    def enforce_timeout(self) -> None:
        """Called by another thread. Breaks the connection if a statement exceeds the timeout."""
        with self._lock, suppress(OSError, psycopg.Error):
            start_time = self._statement_start_time
            if self._connection and start_time and time.monotonic() > start_time + self._timeout:
                self._is_timed_out = True
                with socket.socket(fileno=os.dup(self._connection.fileno())) as duplicate:
                    duplicate.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        if self._connection:
            self._connection.close()

    @contextmanager
    def _time_statement(self, statement: str) -> Iterator[psycopg.Connection[tuple[Any, ...]]]:
        if self._connection is None or self._connection.closed:
            self._connection = psycopg.connect(
                self._connection_string, autocommit=True, prepare_threshold=None
            )
        start_time = self._statement_start_time = time.monotonic()
        try:
            yield self._connection
        finally:
            with self._lock:
                self._statement_start_time = None
                is_timed_out, self._is_timed_out = self._is_timed_out, False
            duration = time.monotonic() - start_time
            if duration >= MIN_RECORDED_WAIT or is_timed_out:
                self.log.append_event(Wait(start_time, duration, statement[:80], is_timed_out))
