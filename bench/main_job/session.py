"""A client session that survives server failures."""

import time
from typing import Any

import psycopg

from bench.database import connect_server
from bench.main_job.history import ClientError, History, Observation, Snapshot

RETRY_DELAY = 0.1


def sleep_until(deadline: float) -> None:
    time.sleep(max(deadline - time.monotonic(), 0))


class Session:
    def __init__(self, target: str) -> None:
        self.history = History()
        self._target = target
        self._connection = connect_server(target)

    def get_connection(self) -> psycopg.Connection[tuple[Any, ...]]:
        """Returns a connection that is in no transaction."""
        if self._connection.closed:
            self._connection = connect_server(self._target)
        self._connection.rollback()
        return self._connection

    def record_error(self, activity: str, error: psycopg.Error) -> None:
        message = str(error).partition("\n")[0]
        self.history.errors.append(ClientError(activity, message, time.monotonic()))
        time.sleep(RETRY_DELAY)

    def observe_query(self, name: str, query: str) -> Observation:
        """Runs `query` and reads its snapshot, in one round trip."""
        start_time = time.monotonic()
        cursor = self.get_connection().execute(
            "BEGIN ISOLATION LEVEL REPEATABLE READ;"
            f"SELECT pg_current_snapshot()::text; {query}; COMMIT"
        )
        ((snapshot_text,),) = cursor.set_result(1).fetchall()
        rows = cursor.set_result(2).fetchall()
        return Observation(name, query, start_time, Snapshot.parse_text(snapshot_text), rows)

    def close(self) -> History:
        self._connection.close()
        return self.history
