"""A query or pause that delays the standby's replay does not prevent its promotion."""

import signal
from contextlib import closing

import psycopg
import pytest

from harness import wait_until
from harness.manual_hosts import ManualHosts


@pytest.mark.parametrize(
    "statement", ["BEGIN; TABLE notes", "SELECT pg_wal_replay_pause()"], ids=["conflict", "pause"]
)
def test_standby_is_promoted_before_it_has_replayed_the_last_epoch(tmp_path, statement):
    settings = {"max_standby_streaming_delay": "-1", "max_standby_archive_delay": "-1"}
    with ManualHosts(tmp_path / "hosts", 1, settings) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        hosts.wait_for_replay()
        with closing(hosts.connect(hosts.standby)) as reader:
            reader.execute(statement)
            hosts.execute("ALTER TABLE notes ADD COLUMN body text")
            hosts.coordinator.kill("pg_mpp dispatcher", signal.SIGTERM)
            wait_until(
                lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'up'"),
                ignored_errors=(psycopg.OperationalError,),
            )
            hosts.execute("INSERT INTO notes VALUES (1)")
            hosts.wait_for_attachment()
            hosts.coordinator.kill()
            hosts.promote()
        assert hosts.execute("SELECT id FROM notes") == [(1,)]
