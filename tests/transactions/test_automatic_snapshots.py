"""mpp.history_retention keeps snapshots that timestamps select."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.cleanup import wait_for_cleanup

LIST_SNAPSHOTS = "SELECT name, created_at FROM mpp.automatic_snapshots"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1)


def set_retention(cluster, value, interval="1s"):
    cluster.execute(f"ALTER SYSTEM SET mpp.history_interval = '{interval}'")
    cluster.execute(f"ALTER SYSTEM SET mpp.history_retention = '{value}'")
    cluster.execute("SELECT pg_reload_conf()")


def wait_for_new_snapshot(cluster):
    """Returns once a snapshot contains all earlier commits."""
    start_time = cluster.fetch_value("SELECT now()")
    query = f"SELECT count(*) FROM mpp.automatic_snapshots WHERE created_at > '{start_time}'"
    # The first one may have been taken before `start_time`.
    wait_until(lambda: cluster.fetch_value(query) >= 2)


def test_timestamp_undoes_a_delete_and_a_drop(cluster):
    set_retention(cluster, "1h")
    cluster.execute("CREATE TABLE ledger AS SELECT generate_series(1, 100) AS id")
    wait_for_new_snapshot(cluster)
    # Snapshots are thinned after 60 intervals.
    set_retention(cluster, "1h", interval="1h")
    time = cluster.fetch_value("SELECT now()")
    cluster.execute("DELETE FROM ledger")
    cluster.coordinator.kill()
    cluster.start()
    wait_for_cleanup(cluster)
    session = cluster.connect()
    messages = []
    session.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    session.execute(f"SET mpp.read_as_of = '{time}'")
    assert session.execute("SELECT count(*) FROM ledger").fetchone() == (100,)
    session.execute("SET mpp.read_as_of = '2001-01-01'")
    with pytest.raises(errors.UndefinedObject, match="The oldest is of"):
        session.execute("TABLE ledger")
    session.execute("RESET mpp.read_as_of")
    name = [name for name, created_at in session.execute(LIST_SNAPSHOTS) if created_at <= time][-1]
    assert messages[0].startswith(f'using snapshot "{name}"')
    query = "SELECT sum(sign) FROM mpp.get_changes(NULL::ledger, %s)"
    assert session.execute(query, [name]).fetchone() == (-100,)
    session.execute("DROP TABLE ledger")
    session.execute("SELECT mpp.clone_table('ledger', 'ledger', as_of => %s)", [time])
    assert session.execute("SELECT count(*) FROM ledger").fetchone() == (100,)


def test_only_automatic_snapshots_expire(cluster):
    cluster.execute("SELECT mpp.create_snapshot('kept')")
    set_retention(cluster, "1s")
    first = wait_until(lambda: cluster.execute(LIST_SNAPSHOTS))[0]
    wait_until(lambda: first not in cluster.execute(LIST_SNAPSHOTS))
    set_retention(cluster, "0")
    wait_until(lambda: not cluster.execute(LIST_SNAPSHOTS))
    assert cluster.execute("SELECT name FROM mpp.snapshots") == [("kept",)]
    cluster.execute("SELECT mpp.drop_snapshot('kept')")


def test_snapshots_expire_before_the_disk_is_full(cluster):
    set_retention(cluster, "1h")
    cluster.execute("CREATE TABLE events AS SELECT generate_series(1, 10000) AS id")
    wait_for_new_snapshot(cluster)
    set_retention(cluster, "1h", interval="1h")
    cluster.execute("DROP TABLE events")
    query = "SELECT sum(retained_bytes) FROM mpp.node_storage"
    wait_until(lambda: cluster.fetch_value(query) > 0)
    node = cluster.data_nodes[0]
    cluster.execute("ALTER SYSTEM SET mpp.reserved_disk_space = '2047GB'", node=node)
    cluster.stop(node)
    cluster.start()
    set_retention(cluster, "1h")
    wait_until(lambda: "before the end of mpp.history_retention" in cluster.coordinator.read_log())
    wait_until(lambda: cluster.fetch_value(query) == 0)
