"""The attachment of a standby whose release differs from its coordinator's."""

import psycopg
import pytest
from test_upgrade import get_previous_bin_directory

from harness import wait_until
from harness.accounts import create_accounts, run_in_background
from harness.manual_hosts import ManualHosts
from harness.paths import BIN_DIRECTORY

pytestmark = pytest.mark.previous_release


@pytest.fixture
def previous_directory():
    return get_previous_bin_directory("0.3.0")


@pytest.fixture
def hosts(tmp_path, previous_directory):
    """A cluster of release 0.3.0 whose data node has been upgraded."""
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.bin_directory = previous_directory
        hosts.start()
        hosts.wait_for_attachment()
        create_accounts(hosts)
        restart_server(hosts, hosts.data_nodes[0], BIN_DIRECTORY)
        yield hosts


def restart_server(hosts, node, bin_directory):
    node.kill()
    hosts.bin_directory = bin_directory
    hosts.run("start", node)


def wait_for_version(hosts, version):
    wait_until(
        lambda: hosts.execute("SELECT mpp.get_cluster_version()") == [(version,)],
        ignored_errors=(psycopg.Error,),
    )


@pytest.mark.parametrize("is_promoted", [False, True])
def test_standby_is_attached_to_a_previous_coordinator(hosts, previous_directory, is_promoted):
    hosts.bin_directory = previous_directory
    if is_promoted:
        hosts.promote()
    hosts.run("stop", hosts.standby)
    if not is_promoted:
        hosts.run("detach-standby", hosts.coordinator)
    hosts.bin_directory = BIN_DIRECTORY
    hosts.run("attach-standby", hosts.standby, "--timeout=60")
    hosts.wait_for_attachment()
    restart_server(hosts, hosts.coordinator, BIN_DIRECTORY)
    wait_for_version(hosts, 8)
    assert hosts.fetch_balance() == 0


def test_previous_standby_is_not_promoted_under_the_new_version(hosts, previous_directory):
    for node in (hosts.standby, hosts.coordinator):
        restart_server(hosts, node, BIN_DIRECTORY)
    wait_for_version(hosts, 8)
    restart_server(hosts, hosts.standby, previous_directory)
    hosts.wait_for_state("detached", hosts.standby)
    hosts.wait_for_state("attaching")
    assert "supports at most cluster version 6" in hosts.coordinator.read_log()
    assert hosts.run("promote", hosts.standby, "--timeout=5", check=False).returncode != 0
    hosts.execute("UPDATE accounts SET balance = 7")

    restart_server(hosts, hosts.standby, BIN_DIRECTORY)
    hosts.wait_for_attachment()
    hosts.coordinator.kill()
    hosts.promote()
    assert hosts.fetch_balance() == 7


def check_attachment_after_failure(hosts, command):
    hosts.execute("CREATE DATABASE warehouse")
    restart_server(hosts, hosts.standby, BIN_DIRECTORY)
    hosts.wait_for_attachment()
    hosts.coordinator.kill()
    hosts.promote()
    with hosts.connect() as connection:
        address = connection.info.dsn
    with psycopg.connect(address, dbname="warehouse", password=hosts.password) as connection:
        # Its lock blocks the replacement of this view.
        connection.execute("TABLE mpp.tables")
        node = hosts.coordinator if command == "start" else hosts.standby
        assert hosts.run(command, node, "--timeout=5", check=False).returncode != 0
        connection.commit()
        hosts.run("attach-standby", hosts.standby)
        query = "SELECT extversion FROM pg_extension WHERE extname = 'pg_mpp'"
        assert connection.execute(query).fetchall() == hosts.execute(query) != [("0.3.0",)]


def test_repeated_attachment_updates_the_remaining_databases(hosts):
    check_attachment_after_failure(hosts, "attach-standby")


def test_attachment_updates_the_databases_that_a_failed_start_has_left(hosts):
    check_attachment_after_failure(hosts, "start")


def test_database_that_is_created_during_the_update_is_updated(hosts):
    restart_server(hosts, hosts.standby, BIN_DIRECTORY)
    hosts.wait_for_attachment()
    hosts.coordinator.kill()
    hosts.promote()
    with hosts.connect(autocommit=False) as reader:
        # Its lock blocks the update of postgres, which precedes that of template1.
        reader.execute("TABLE mpp.tables")
        attachment = run_in_background(hosts.run, "attach-standby", hosts.standby)
        wait_until(lambda: hosts.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
        hosts.execute("CREATE DATABASE warehouse")
        address = reader.info.dsn
        reader.commit()
    attachment.result()
    query = "SELECT extversion FROM pg_extension WHERE extname = 'pg_mpp'"
    with psycopg.connect(address, dbname="warehouse", password=hosts.password) as connection:
        assert connection.execute(query).fetchall() == hosts.execute(query) != [("0.3.0",)]


def test_attachment_after_a_promotion_repairs_relpages(hosts):
    hosts.execute("CREATE TABLE events AS SELECT generate_series(1, 100000) AS id")
    hosts.execute("ANALYZE events")
    restart_server(hosts, hosts.standby, BIN_DIRECTORY)
    hosts.wait_for_attachment()
    hosts.coordinator.kill()
    hosts.promote()
    hosts.run("attach-standby", hosts.standby)
    query = """SELECT count(*) FROM events WHERE ctid <
        (SELECT format('(%s,0)', relpages)::tid FROM pg_class WHERE relname = 'events')"""
    with hosts.connect() as connection:
        assert connection.execute(query).fetchall() == [(100000,)]
