"""SQL on a connection with replication=database has the guarantees of any other session."""

import psycopg
import pytest
from psycopg.pq import DiagnosticField, ExecStatus

from harness import wait_until
from harness.accounts import run_in_background
from harness.manual_hosts import ManualHosts

COUNT = "SELECT count(*) FROM notes"


def execute(connection, statement):
    """Such a connection supports only the simple query protocol. Returns a value or a SQLSTATE."""
    result = connection.pgconn.exec_(statement.encode())
    if result.status == ExecStatus.FATAL_ERROR:
        return result.error_field(DiagnosticField.SQLSTATE).decode()
    return result.get_value(0, 0).decode() if result.ntuples else None


def test_commit_needs_half_of_the_data_nodes(start_cluster):
    cluster = start_cluster(1, {"mpp.peer_timeout": "3s"})
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    connection = cluster.connect(replication="database")
    assert execute(connection, "INSERT INTO notes VALUES (1)") is None
    cluster.data_nodes[0].kill()
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state <> 'up'"))
    assert execute(connection, "INSERT INTO notes VALUES (2)") == "08006"
    assert cluster.execute("TABLE notes") == [(1,)]


@pytest.fixture
def hosts(tmp_path):
    with ManualHosts(tmp_path / "hosts", 1, {"wal_level": "logical"}) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        hosts.wait_for_replay()
        yield hosts


@pytest.fixture
def reader(hosts):
    with hosts.connect(hosts.standby) as connection:
        parameters = connection.info.dsn
    with psycopg.connect(
        parameters, password=hosts.password, replication="database", autocommit=True
    ) as connection:
        yield connection


def test_read_on_the_standby_waits_for_the_replay(hosts, reader):
    with hosts.standby.pause("startup"):
        hosts.execute("INSERT INTO notes VALUES (1)")
        assert execute(reader, COUNT) == "08006"
    wait_until(lambda: execute(reader, COUNT) == "1")


def test_snapshot_of_a_slot_on_the_standby_is_not_advanced(hosts, reader):
    execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    command = "CREATE_REPLICATION_SLOT copy TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use')"
    creation = run_in_background(execute, reader, command)
    wait_until(lambda: hosts.execute("SELECT pg_log_standby_snapshot()") and creation.done())
    assert creation.result() == "copy"
    hosts.execute("INSERT INTO notes VALUES (1)")
    hosts.wait_for_replay()
    assert execute(reader, COUNT) == "0"
