"""An update from release 0.2.0 ends within --timeout, and leaves the standby usable."""

import psycopg
import pytest
from test_upgrade import get_previous_bin_directory

from harness import BIN_DIRECTORY, wait_until
from harness.accounts import run_in_background
from harness.commands import get_mppctl_error, spawn_mppctl
from harness.hosts import Hosts

pytestmark = pytest.mark.previous_release


@pytest.fixture
def hosts(tmp_path):
    with Hosts(tmp_path / "hosts", settings={"max_prepared_transactions": "2"}) as hosts:
        hosts.bin_directory = get_previous_bin_directory("0.2.0")
        hosts.start()
        hosts.wait_for_attachment()
        yield hosts


def stop_previous_release(hosts):
    for node in (hosts.coordinator, hosts.standby, *hosts.data_nodes):
        hosts.run("stop", node)
    hosts.bin_directory = BIN_DIRECTORY


def test_start_names_a_server_that_runs_another_release(hosts):
    hosts.bin_directory = BIN_DIRECTORY
    for node in (hosts.coordinator, hosts.data_nodes[0]):
        pid = node.get_pid()
        error = get_mppctl_error("start", *hosts.get_layout(node))
        assert f'node "{node.name}" runs another release' in error
        assert node.get_pid() == pid
    query = "SELECT extversion FROM pg_extension WHERE extname = 'pg_mpp'"
    assert hosts.execute(query) == [("0.2.0",)]


def test_prepared_transaction_ends_the_update_with_an_error(hosts):
    hosts.execute("CREATE UNLOGGED TABLE events (id serial)")
    hosts.execute("BEGIN; SELECT nextval('events_id_seq'); PREPARE TRANSACTION 'pending'")
    stop_previous_release(hosts)
    for node in (*hosts.data_nodes, hosts.standby):
        hosts.run("start", node)
    command = ("start", *hosts.get_layout(hosts.coordinator), "--timeout=3")
    wait_until(lambda: "may hold locks (pending)" in get_mppctl_error(*command))
    hosts.execute("COMMIT PREPARED 'pending'")
    hosts.start()


def test_update_does_not_wait_for_a_standby_that_is_down(hosts):
    stop_previous_release(hosts)
    with spawn_mppctl("start", *hosts.get_layout(hosts.coordinator), "--timeout=5") as start:
        assert start.wait(90) == 1
    hosts.start()


def test_update_waits_for_a_standby_that_starts_late(hosts):
    stop_previous_release(hosts)
    start = run_in_background(hosts.run, "start", hosts.coordinator)
    # The command's own first statement has failed by the time that two of these have.
    for _ in range(2):
        session = wait_until(hosts.connect, ignored_errors=(psycopg.OperationalError,))
        with session, pytest.raises(psycopg.OperationalError, match="did not confirm"):
            session.execute("SELECT 1 FROM pg_database")
    for node in (hosts.standby, *hosts.data_nodes):
        hosts.run("start", node)
    start.result()


def test_update_waits_for_data_nodes_that_start_late(hosts):
    stop_previous_release(hosts)
    hosts.run("start", hosts.standby)
    start = run_in_background(hosts.run, "start", hosts.coordinator, "--timeout=200")
    # The command's own first statement has failed by the time that two of these have.
    for _ in range(2):
        session = wait_until(hosts.connect, ignored_errors=(psycopg.OperationalError,))
        with session, pytest.raises(psycopg.OperationalError, match="confirm"):
            session.execute("CREATE SCHEMA early")
    for node in hosts.data_nodes:
        hosts.run("start", node)
    start.result()
    query = "SELECT installed_version = default_version FROM pg_available_extensions"
    assert hosts.execute(f"{query} WHERE name = 'pg_mpp'") == [(True,)]


def test_update_leaves_the_users_grants_to_pg_dump(hosts):
    hosts.execute(
        """CREATE ROLE analyst; CREATE ROLE auditor; DROP EXTENSION pg_mpp;
           ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst;
           CREATE EXTENSION pg_mpp; GRANT SELECT ON mpp.nodes TO auditor"""
    )
    stop_previous_release(hosts)
    hosts.start()
    query = "SELECT initprivs::text FROM pg_init_privs WHERE objoid = 'mpp.nodes'::regclass"
    assert "auditor" not in hosts.execute(query)[0][0]


def test_update_keeps_grants_on_writable_views_in_the_dump(hosts):
    hosts.execute(
        """CREATE ROLE analyst; CREATE ROLE auditor; DROP EXTENSION pg_mpp;
           ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO analyst; CREATE EXTENSION pg_mpp;
           GRANT SELECT ON ALL TABLES IN SCHEMA mpp TO auditor;
           REVOKE SELECT ON mpp.nodes FROM PUBLIC"""
    )
    stop_previous_release(hosts)
    hosts.start()
    query = """SELECT bool_or(grantee = 0), bool_or(grantee = 'auditor'::regrole)
               FROM pg_init_privs, aclexplode(initprivs) WHERE objoid = '{}'::regclass"""
    assert hosts.execute(query.format("mpp.nodes")) == [(True, False)]
    assert hosts.execute(query.format("mpp.transaction_status_hold")) == [(False, False)]
    assert hosts.execute("SELECT has_table_privilege('analyst', 'mpp.nodes', 'UPDATE')") == [
        (False,)
    ]
    hosts.execute("REVOKE ALL ON ALL TABLES IN SCHEMA mpp FROM auditor; DROP ROLE auditor")


def test_update_advances_a_sequence_that_a_crash_has_reset(hosts):
    hosts.execute(
        "CREATE UNLOGGED TABLE events (id serial); CREATE UNLOGGED TABLE idle (id serial)"
    )
    hosts.execute("INSERT INTO events SELECT FROM generate_series(1, 5)")
    hosts.coordinator.kill()
    stop_previous_release(hosts)
    hosts.start()
    for table, next_id in (("events", 6), ("idle", 1)):
        assert hosts.execute(f"INSERT INTO {table} DEFAULT VALUES RETURNING id") == [(next_id,)]


def test_standby_is_attached_after_the_update_and_a_promotion(hosts):
    stop_previous_release(hosts)
    hosts.start()
    hosts.coordinator.kill()
    hosts.promote()
    hosts.run("attach-standby", hosts.standby, "--timeout=60")
    hosts.wait_for_attachment()


def test_upgrade_moves_sequence_back(hosts):
    next_values = {"increasing": 1000, "decreasing": -1000, "started": 500}
    for table, options in (("increasing", ""), ("decreasing", "(INCREMENT -1)")):
        hosts.execute(
            f"""CREATE UNLOGGED TABLE {table} (id int GENERATED ALWAYS AS IDENTITY {options});
                INSERT INTO {table} SELECT FROM generate_series(1, 5);
                SELECT setval('{table}_id_seq', {next_values[table]}, false)"""
        )
    hosts.execute(
        """CREATE UNLOGGED TABLE started (id int GENERATED BY DEFAULT AS IDENTITY (START 500));
           INSERT INTO started VALUES (2)"""
    )
    stop_previous_release(hosts)
    hosts.start()
    for table, next_id in next_values.items():
        assert hosts.execute(f"INSERT INTO {table} DEFAULT VALUES RETURNING id") == [(next_id,)]


def test_start_names_a_coordinator_that_was_replaced_before_the_update(hosts):
    replaced = hosts.coordinator
    replaced.kill()
    hosts.promote()
    stop_previous_release(hosts)
    with spawn_mppctl("start", *hosts.get_layout(replaced), "--timeout=200") as start:
        # Without data nodes, the command is waiting for the disk check by the time that this fails.
        session = wait_until(
            lambda: hosts.connect(replaced), ignored_errors=(psycopg.OperationalError,)
        )
        with session, pytest.raises(psycopg.OperationalError, match="confirm"):
            session.execute("CREATE SCHEMA early")
        hosts.run("start", hosts.coordinator, "--timeout=10", check=False)
        assert "replaced by its promoted standby" in start.communicate()[1]
