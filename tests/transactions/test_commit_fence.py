"""No setting, copy or replication worker acknowledges a commit that the promoted standby lacks."""

import subprocess

import psycopg
import pytest

from harness import Node, PortReservation, wait_until
from harness.accounts import run_in_background
from harness.manual_hosts import ManualHosts

NOTES = "SELECT id FROM notes ORDER BY id"
UNCONFIRMED = "standby coordinator did not confirm"
WAITERS = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ '^(COM|PREP)'"
SETTINGS = {"max_prepared_transactions": "2", "wal_level": "logical"}


@pytest.fixture
def hosts(tmp_path):
    with ManualHosts(tmp_path / "hosts", settings=SETTINGS) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int PRIMARY KEY) USING heap")
        yield hosts


@pytest.fixture
def peer(start_cluster):
    """The other end of a subscription."""
    cluster = start_cluster(1, {"wal_level": "logical"})
    cluster.execute("CREATE TABLE notes (id int PRIMARY KEY) USING heap")
    return cluster


def begin_unreplicated_commit(hosts):
    connection = hosts.connect()
    connection.execute("BEGIN; INSERT INTO notes VALUES (1)")
    hosts.standby.kill()
    commit = run_in_background(connection.execute, "COMMIT")
    wait_until(lambda: hosts.execute(WAITERS))
    return commit


def wait_for_standby_timeout(hosts):
    with pytest.raises(psycopg.OperationalError, match=UNCONFIRMED):
        hosts.execute(NOTES)


def promote_after_loss(hosts):
    hosts.coordinator.kill()
    hosts.run("start", hosts.standby)
    hosts.promote()


def wait_for_initial_copy(subscriber):
    wait_until(lambda: subscriber.execute("SELECT srsubstate FROM pg_subscription_rel") == [("r",)])


@pytest.mark.parametrize("change", ["RESET ALL", "SET synchronous_standby_names = ''"])
def test_alter_system_does_not_end_the_wait_for_the_standby(hosts, change):
    commit = begin_unreplicated_commit(hosts)
    hosts.execute(f"ALTER SYSTEM {change}")
    hosts.execute("SELECT pg_reload_conf()")
    wait_for_standby_timeout(hosts)
    assert not commit.done()
    hosts.run("start", hosts.standby)
    commit.result(timeout=60)


@pytest.mark.parametrize("role", ["none", "coordinator"])
@pytest.mark.needs_release_build
def test_copy_of_the_standby_confirms_no_commit(hosts, role):
    directory = hosts.standby.copy_disk("copy")
    (directory / "postmaster.pid").unlink()
    hosts.standby.kill()
    ports = PortReservation(1)
    copy = Node("copy", ports.first_port, directory, directory.with_name("copy.log"))
    hosts.nodes.append(copy)
    options = [f"--port={copy.port}", f"--mpp.role={role}", "--mpp.server_location="]
    program = (directory / "postmaster.opts").read_text().partition(' "')[0]
    with copy.log_path.open("w") as log:
        server = subprocess.Popen(
            [program, "-D", "/proc/self/cwd", *options],
            cwd=directory,
            user=directory.stat().st_uid,
            stderr=log,
        )
    try:
        wait_until(lambda: any(text in copy.read_log() for text in ("streaming WAL", "reserved")))
        with hosts.connect() as connection:
            commit = run_in_background(connection.execute, "INSERT INTO notes VALUES (1)")
            wait_for_standby_timeout(hosts)
            assert not commit.done()
            hosts.run("start", hosts.standby)
            commit.result(timeout=60)
    finally:
        copy.destroy()
        server.wait()
        ports.release()
    hosts.coordinator.kill()
    hosts.promote()
    assert hosts.execute(NOTES) == [(1,)]


@pytest.mark.parametrize("statement", ["COMMIT PREPARED 'note'", "PREPARE TRANSACTION 'note'"])
def test_cancel_acknowledges_no_two_phase_statement(hosts, statement):
    with hosts.connect() as connection:
        connection.execute("BEGIN; INSERT INTO notes VALUES (1)")
        if statement.startswith("COMMIT"):
            connection.execute("PREPARE TRANSACTION 'note'")
        hosts.standby.kill()
        run = run_in_background(connection.execute, statement)
        wait_until(lambda: hosts.execute(WAITERS))
        connection.cancel_safe()
        assert isinstance(run.exception(timeout=60), psycopg.OperationalError)
        assert connection.broken


def test_cancelled_commit_succeeds_if_the_standby_returns_within_the_timeout(tmp_path):
    with ManualHosts(tmp_path / "hosts", settings={"mpp.peer_timeout": "120s"}) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        with hosts.connect() as connection:
            connection.execute("BEGIN; INSERT INTO notes VALUES (1)")
            with hosts.standby.pause("walreceiver"):
                commit = run_in_background(connection.execute, "COMMIT")
                wait_until(lambda: hosts.execute(WAITERS))
                connection.cancel_safe()
                assert hosts.execute(WAITERS)
            assert commit.result(timeout=60).statusmessage == "COMMIT"
            assert connection.execute(NOTES).fetchall() == [(1,)]


def test_volatile_functions_need_a_confirmation(hosts):
    hosts.execute("CREATE SEQUENCE numbers; SELECT lo_from_bytea(77777, 'text')")
    ((xid,),) = hosts.execute("SELECT pg_current_xact_id()")
    calls = [
        f"pg_xact_status('{xid}')",
        f"txid_status({xid})",
        "nextval('numbers')",
        "lo_get(77777)",
    ]
    with hosts.standby.pause():
        runs = {call: run_in_background(hosts.execute, f"SELECT {call}") for call in calls}
        for call, run in runs.items():
            assert UNCONFIRMED in str(run.exception()), call
        views = "pg_stat_activity, pg_stat_replication, pg_locks, pg_replication_slots, mpp.standby"
        assert hosts.execute(f"SELECT count(*) > 0, pg_current_wal_lsn() > '0/0' FROM {views}") == [
            (True, True)
        ]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_subscription_confirms_only_what_the_standby_has(hosts, peer, is_restarted):
    peer.execute("CREATE PUBLICATION notes FOR TABLE notes")
    password = (peer.directory / "password").read_text().strip()
    source = f"host=127.0.0.1 port={peer.port} user=postgres password={password}"
    options = "WITH (synchronous_commit = on)" if is_restarted else ""
    hosts.execute(f"CREATE SUBSCRIPTION notes CONNECTION '{source}' PUBLICATION notes {options}")
    wait_for_initial_copy(hosts)
    hosts.execute("CREATE SCHEMA replicated")
    hosts.standby.kill()
    peer.execute("INSERT INTO notes VALUES (1)")
    wait_for_standby_timeout(hosts)
    if is_restarted:
        hosts.coordinator.kill("checkpointer")
        wait_until(lambda: hosts.execute("SELECT 1"), ignored_errors=(psycopg.Error,))
        wait_for_standby_timeout(hosts)
    promote_after_loss(hosts)
    peer.execute("INSERT INTO notes VALUES (2)")
    wait_until(lambda: (2,) in hosts.execute(NOTES))
    assert hosts.execute(NOTES) == [(1,), (2,)]


def test_publication_sends_only_what_the_standby_has(hosts, peer):
    hosts.execute("CREATE PUBLICATION notes FOR TABLE notes")
    source = f"host=127.0.0.1 port={hosts.coordinator.port} user=postgres password=password"
    peer.execute(f"CREATE SUBSCRIPTION notes CONNECTION '{source}' PUBLICATION notes")
    wait_for_initial_copy(peer)
    commit = begin_unreplicated_commit(hosts)
    wait_for_standby_timeout(hosts)
    assert peer.execute(NOTES) == []
    hosts.run("start", hosts.standby)
    commit.result(timeout=60)
    wait_until(lambda: peer.execute(NOTES) == [(1,)])


def test_tablespace_is_refused_beside_a_standby_on_the_same_machine(hosts):
    directory = hosts.coordinator.data_directory.with_name("tablespace")
    subprocess.run(
        ["cp", "-a", hosts.coordinator.data_directory / "pg_serial", directory], check=True
    )
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="on the same machine"):
        hosts.execute(f"CREATE TABLESPACE shared LOCATION '{directory}'")
