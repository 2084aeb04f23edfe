"""Named snapshots are transactional and durable, and retain only the row versions that they see."""

import os
import signal

import psycopg
import pytest
from psycopg import errors

from harness import run_mppctl, wait_until
from harness.accounts import ACCOUNT_COUNT, create_accounts, run_in_background
from harness.cleanup import wait_for_cleanup

DEPOSIT = "UPDATE accounts SET balance = balance + 1"
DROP_ALL = "SELECT mpp.drop_snapshot(name) FROM mpp.snapshots"
REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
OLD_BALANCE = "SELECT min((data).balance) FROM mpp.get_changes(NULL::accounts, 'base')"
MAX_SNAPSHOT_COUNT = 1000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, {"max_prepared_transactions": 2})


@pytest.fixture(autouse=True)
def accounts(cluster):
    create_accounts(cluster)
    yield
    cluster.close_connections()
    cluster.execute(DROP_ALL)


@pytest.fixture
def session(cluster):
    return cluster.connect()


def create_snapshot(session, name):
    session.execute("SELECT mpp.create_snapshot(%s)", [name])


def drop_snapshot(session, name):
    session.execute("SELECT mpp.drop_snapshot(%s)", [name])


def list_names(session):
    return [name for (name,) in session.execute("SELECT name FROM mpp.snapshots ORDER BY name")]


def count_old_versions(cluster):
    cluster.execute("VACUUM accounts")
    query = "SELECT sum(dead_row_count) FROM mpp.get_node_sizes('accounts')"
    return cluster.fetch_value(query) / ACCOUNT_COUNT


def check_retained_versions(cluster, expected_count):
    """Replaces every row, and checks the number of its old versions after their cleanup."""
    for _ in range(3):
        cluster.execute(DEPOSIT)
    wait_for_cleanup(cluster)
    wait_until(lambda: count_old_versions(cluster) <= expected_count)
    assert count_old_versions(cluster) == expected_count


def wait_for_lock_waiter(cluster):
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))


def test_snapshot_retains_only_the_versions_that_it_sees(cluster, session):
    query = "SELECT name, owner, retained_bytes > 0 FROM mpp.snapshots ORDER BY created_at"
    create_snapshot(session, "first")
    session.execute(DEPOSIT)
    session.execute(DEPOSIT)
    create_snapshot(session, "second")
    expected_rows = [("first", "postgres", True), ("second", "postgres", False)]
    wait_until(lambda: cluster.execute(query) == expected_rows)
    check_retained_versions(cluster, 2)
    drop_snapshot(session, "first")
    wait_until(lambda: count_old_versions(cluster) == 1)
    drop_snapshot(session, "second")
    wait_until(lambda: count_old_versions(cluster) == 0)


def test_rollback_undoes_creation_and_drop(cluster, session):
    create_snapshot(session, "old")
    session.execute(DEPOSIT)
    session.execute("BEGIN")
    drop_snapshot(session, "old")
    create_snapshot(session, "new")
    assert (list_names(session), list_names(cluster.connect())) == (["new"], ["old"])
    check_retained_versions(cluster, 2)
    session.execute("ROLLBACK")
    assert list_names(session) == ["old"]
    wait_until(lambda: count_old_versions(cluster) == 1)


def test_savepoints(cluster, session):
    create_snapshot(session, "old")
    session.execute("BEGIN; SAVEPOINT s")
    drop_snapshot(session, "old")
    create_snapshot(session, "old")
    create_snapshot(session, "undone")
    session.execute("ROLLBACK TO s")
    assert list_names(session) == ["old"]
    create_snapshot(session, "released")
    session.execute("RELEASE s; SAVEPOINT s")
    drop_snapshot(session, "released")
    session.execute("ROLLBACK TO s; COMMIT")
    assert list_names(cluster.connect()) == ["old", "released"]


@pytest.mark.parametrize("end_statement", ["COMMIT", "ROLLBACK"])
def test_changes_of_one_name_wait_for_each_other(cluster, session, end_statement):
    for change, error_type in [
        (create_snapshot, errors.DuplicateObject),
        (drop_snapshot, errors.UndefinedObject),
    ]:
        session.execute("BEGIN")
        change(session, "shared")
        waiter = run_in_background(change, cluster.connect(), "shared")
        wait_for_lock_waiter(cluster)
        change(cluster.connect(), "unrelated")
        session.execute(end_statement)
        error = waiter.exception()
        assert isinstance(error, error_type) if end_statement == "COMMIT" else error is None


@pytest.mark.parametrize(
    ("change", "name"),
    [(drop_snapshot, "replaced"), (create_snapshot, "dropped"), (drop_snapshot, "created")],
)
def test_repeatable_read_cannot_change_a_concurrently_changed_name(cluster, session, change, name):
    other_session = cluster.connect()
    create_snapshot(other_session, "dropped")
    create_snapshot(other_session, "replaced")
    session.execute(REPEATABLE_READ)
    other_session.execute(DROP_ALL)
    create_snapshot(other_session, "replaced")
    create_snapshot(other_session, "created")
    assert list_names(session) == ["dropped", "replaced"]
    with pytest.raises(errors.SerializationFailure):
        change(session, name)


def test_dropped_snapshot_is_retained_for_an_older_transaction(cluster, session):
    create_snapshot(session, "base")
    session.execute(DEPOSIT)
    session.execute(REPEATABLE_READ)
    cluster.execute(DROP_ALL)
    check_retained_versions(cluster, 2)
    assert session.execute(OLD_BALANCE).fetchone() == (0,)
    session.execute("COMMIT")
    wait_until(lambda: count_old_versions(cluster) == 0)


def test_resolved_snapshot_is_retained_until_its_reader_ends(cluster, session):
    create_snapshot(session, "base")
    session.execute(DEPOSIT)
    session.execute(f"BEGIN; {OLD_BALANCE}")
    cluster.execute(DROP_ALL)
    check_retained_versions(cluster, 1)
    session.execute("COMMIT")
    wait_until(lambda: count_old_versions(cluster) == 0)


def test_snapshot_keeps_its_partitions_when_its_predecessors_are_removed(cluster, session):
    session.execute("CREATE TABLE months (id int) PARTITION BY LIST (id)")
    for index in range(5):
        session.execute(f"CREATE TABLE month_{index} AS SELECT {index} AS id")
    for index in range(5):
        attach = f"ALTER TABLE months ATTACH PARTITION month_{index} FOR VALUES IN ({index})"
        session.execute("BEGIN; SELECT mpp.create_snapshot('aborted'); ROLLBACK")
        session.execute(f"{REPEATABLE_READ}; {attach}; SELECT mpp.create_snapshot('{index}'); END")
    for name in "013":
        drop_snapshot(session, name)
    wait_for_cleanup(cluster)
    query = "SELECT (data).id FROM mpp.get_changes(NULL::months, %s) ORDER BY 1"
    assert session.execute(query, ["2"]).fetchall() == [(2,), (3,), (4,)]
    assert session.execute(query, ["4"]).fetchall() == [(4,)]


def test_own_writes_are_never_omitted_silently(session):
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="READ COMMITTED"):
        session.execute("INSERT INTO accounts VALUES (0, 0); SELECT mpp.create_snapshot('s')")
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    session.execute(f"{REPEATABLE_READ}; {DEPOSIT}; SELECT mpp.create_snapshot('s'); COMMIT")
    assert notices == ['snapshot "s" does not contain the changes of this transaction']


def test_names(session):
    names = ["'; DROP TABLE accounts; --", "CLOSE", "close", "x" * 63, "{} %s é"]
    for name in names:
        create_snapshot(session, name)
    assert sorted(list_names(session)) == names
    for name, error_type in [
        (None, errors.NullValueNotAllowed),
        ("", errors.InvalidParameterValue),
        ("é" * 32, errors.NameTooLong),
    ]:
        for change in (create_snapshot, drop_snapshot):
            with pytest.raises(error_type):
                change(session, name)


def test_count_limit(session):
    create_many = "SELECT mpp.create_snapshot(i::text) FROM generate_series(1, %s) AS i"
    with pytest.raises(errors.ProgramLimitExceeded, match=f'"{MAX_SNAPSHOT_COUNT + 1}"'):
        session.execute(create_many, [100 * MAX_SNAPSHOT_COUNT])
    session.execute(create_many, [MAX_SNAPSHOT_COUNT])
    session.execute("SELECT mpp.drop_snapshot('1'), mpp.create_snapshot('1')")
    assert len(list_names(session)) == MAX_SNAPSHOT_COUNT


def test_changes_need_a_writable_transaction_on_the_coordinator(cluster, session):
    with pytest.raises(errors.FeatureNotSupported):
        create_snapshot(cluster.connect(cluster.data_nodes[0]), "s")
    session.execute("BEGIN READ ONLY")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        create_snapshot(session, "s")


def test_privileges(session):
    create_snapshot(session, "close")
    session.execute("CREATE ROLE analyst; SET ROLE analyst")
    assert list_names(session) == ["close"]
    for change in (create_snapshot, drop_snapshot):
        with pytest.raises(errors.InsufficientPrivilege, match="denied for function"):
            change(session, "close")
    session.execute(
        "RESET ROLE; GRANT EXECUTE ON FUNCTION mpp.create_snapshot, mpp.drop_snapshot TO analyst;"
        "SET ROLE analyst"
    )
    create_snapshot(session, "own")
    drop_snapshot(session, "own")
    with pytest.raises(errors.InsufficientPrivilege, match="must be owner"):
        drop_snapshot(session, "close")


@pytest.mark.parametrize("dropped_object", ["database", "extension"])
def test_snapshots_belong_to_their_database(cluster, session, dropped_object):
    database = f"dropped_{dropped_object}"
    session.execute(f"CREATE DATABASE {database}")
    other_session = cluster.connect(dbname=database)
    other_session.execute("CREATE EXTENSION IF NOT EXISTS pg_mpp")
    create_snapshot(other_session, "close")
    assert list_names(session) == []
    session.execute(DEPOSIT)
    create_snapshot(session, "close")
    if dropped_object == "database":
        other_session.execute("BEGIN; SELECT mpp.create_snapshot('uncommitted')")
        session.execute(f"DROP DATABASE {database} WITH (FORCE)")
    else:
        other_session.execute("BEGIN; DROP EXTENSION pg_mpp; ROLLBACK")
        assert list_names(other_session) == ["close"]
        other_session.execute("DROP EXTENSION pg_mpp")
    check_retained_versions(cluster, 1)
    assert list_names(session) == ["close"]


def test_dump_omits_snapshots(cluster, session):
    create_snapshot(session, "month_close")
    dump = cluster.run_client("pg_dump").stdout
    assert "accounts" in dump
    assert "month_close" not in dump


def test_crash_keeps_exactly_the_committed_and_prepared_snapshots(cluster, session):
    create_snapshot(session, "committed")
    for statement in [
        "BEGIN; SELECT mpp.drop_snapshot('committed'), mpp.create_snapshot('uncommitted')",
        "BEGIN; SELECT mpp.create_snapshot('prepared'); PREPARE TRANSACTION 'p'",
    ]:
        session.execute(DEPOSIT)
        cluster.connect().execute(statement)
    session.execute(DEPOSIT)
    with (
        cluster.coordinator.crash_at("snapshot_list_before_header"),
        pytest.raises(psycopg.OperationalError),
    ):
        create_snapshot(session, "interrupted")
    cluster.wait_until_available()
    assert list_names(cluster.connect()) == ["committed"]
    check_retained_versions(cluster, 2)
    cluster.execute("COMMIT PREPARED 'p'")
    assert list_names(cluster.connect()) == ["committed", "prepared"]


@pytest.mark.parametrize("damage", ["zeroed", "truncated", "removed"])
def test_damaged_list_does_not_release_the_snapshots(cluster, session, damage):
    create_snapshot(session, "base")
    session.execute(DEPOSIT)
    coordinator = cluster.coordinator
    cluster.stop(coordinator)
    path = coordinator.data_directory / "global/9882"
    content = path.read_bytes()
    path.write_bytes(bytes(len(content) if damage == "zeroed" else 0))
    if damage == "removed":
        moved_path = path.rename(path.with_name("moved"))
    message = '"global/9882" is empty' if damage == "zeroed" else "is missing or empty"
    message_count = coordinator.read_log().count(message)
    run_mppctl("start", "--dir", cluster.directory, "--timeout=1", check=False)
    wait_until(lambda: coordinator.read_log().count(message) > message_count)
    coordinator.kill()
    if damage == "removed":
        moved_path.rename(path)
    path.write_bytes(content)
    cluster.start()
    wait_for_cleanup(cluster)
    assert cluster.fetch_value(OLD_BALANCE) == 0


def test_removal_of_the_list_drops_only_the_snapshots(cluster, session):
    create_snapshot(session, "base")
    session.execute(DEPOSIT)
    cluster.stop(cluster.coordinator)
    for name in ("global/9882", "global/9883"):
        (cluster.coordinator.data_directory / name).unlink()
    cluster.start()
    session = cluster.connect()
    assert list_names(session) == []
    create_snapshot(session, "base")
    session.execute(DEPOSIT)
    assert cluster.fetch_value(OLD_BALANCE) == 1


def test_commit_is_durable_with_synchronous_commit_off(cluster, session):
    cluster.coordinator.arm_fault("resolver_before_round", "pause")
    cluster.coordinator.wait_for_fault("resolver_before_round")
    with cluster.coordinator.pause("walwriter"):
        session.execute("SET synchronous_commit = off; SELECT mpp.create_snapshot('s')")
        cluster.coordinator.kill()
    cluster.coordinator.disarm_all_faults()
    cluster.start()
    assert list_names(cluster.connect()) == ["s"]


def test_session_that_holds_the_list_lock_does_not_delay_cleanup(cluster, session):
    create_snapshot(session, "earlier")
    cluster.coordinator.arm_fault("snapshot_before_registration", "pause")
    creation = run_in_background(create_snapshot, session, "s")
    try:
        cluster.coordinator.wait_for_fault("snapshot_before_registration")
        check_retained_versions(cluster, 1)
    finally:
        cluster.coordinator.disarm_all_faults()
    creation.result()
    check_retained_versions(cluster, 1)


def test_stopped_session_cannot_retain_a_snapshot_that_the_floor_has_passed(cluster, session):
    session.execute(REPEATABLE_READ)
    os.kill(session.info.backend_pid, signal.SIGSTOP)
    try:
        check_retained_versions(cluster, 1)
    finally:
        os.kill(session.info.backend_pid, signal.SIGCONT)
    with pytest.raises(psycopg.Error, match="stopped by a signal"):
        create_snapshot(session, "s")
    session.execute("ROLLBACK")
    create_snapshot(session, "s")
