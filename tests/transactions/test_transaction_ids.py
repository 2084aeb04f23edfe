"""An id that has reached a client or a file is never assigned again."""

import shutil
import subprocess
from contextlib import suppress

import psycopg

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.cleanup import wait_for_cleanup
from harness.manual_hosts import ManualHosts

IDS_PER_BLOCK = 819
IDS_PER_STATUS_FILE = 1 << 20


def stop_background_flushes(cluster):
    """Stops the resolver's ids, and leaves the WAL writer nothing to flush. Returns a session."""
    connection = cluster.connect()
    cluster.coordinator.arm_fault("resolver_before_round", "pause")
    cluster.coordinator.wait_for_fault("resolver_before_round")
    connection.execute("CHECKPOINT")
    return connection


def consume_block_of_ids(connection):
    loop = f"FOR i IN 1..{IDS_PER_BLOCK} LOOP PERFORM txid_current(); ROLLBACK; END LOOP"
    connection.execute(f"DO $$ BEGIN {loop}; END $$")


def restart_after_crash(cluster):
    cluster.coordinator.kill()
    cluster.coordinator.disarm_all_faults()
    cluster.start()


def test_id_that_a_client_has_seen_is_not_assigned_again(start_cluster):
    cluster = start_cluster(1)
    connection = stop_background_flushes(cluster)
    with cluster.coordinator.pause("walwriter"):
        consume_block_of_ids(connection)
        connection.execute("BEGIN")
        ((lost_id,),) = connection.execute("SELECT txid_current()").fetchall()
        restart_after_crash(cluster)
    assert cluster.fetch_value("SELECT txid_current()") > lost_id
    assert cluster.fetch_value(f"SELECT txid_status({lost_id})") == "aborted"


def test_id_that_a_cut_off_coordinator_has_shown_is_not_assigned_by_its_successor(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        hosts.standby.kill()
        shown_ids = []
        with hosts.connect() as connection, suppress(psycopg.OperationalError):
            for _ in range(2 * IDS_PER_BLOCK):
                connection.execute("BEGIN")
                shown_ids += connection.execute("SELECT txid_current()").fetchone()
                connection.execute("ROLLBACK")
        hosts.coordinator.kill()
        hosts.run("start", hosts.standby)
        hosts.promote()
        ((next_id,),) = hosts.execute("INSERT INTO notes VALUES (1) RETURNING txid_current()")
        assert all(shown_id < next_id for shown_id in shown_ids)
        committed = f"SELECT id FROM unnest('{{{str(shown_ids)[1:-1]}}}'::bigint[]) AS id"
        assert hosts.execute(f"{committed} WHERE txid_status(id) <> 'aborted'") == []


def test_id_in_the_file_of_a_table_is_not_assigned_again(start_cluster):
    cluster = start_cluster(1)
    connection = stop_background_flushes(cluster)
    with cluster.coordinator.pause("walwriter"):
        consume_block_of_ids(connection)
        connection.execute("BEGIN; CREATE TABLE lost (id int)")
        query = (
            f"SELECT backend_xid FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
        )
        lost_id = int(cluster.fetch_value(query))
        restart_after_crash(cluster)
    assert cluster.fetch_value("SELECT txid_current()") > lost_id


def test_drop_database_keeps_the_storage_that_an_orphaned_file_shares(start_cluster):
    """Release 0.2.0 could leave such a file in a crash."""
    cluster = start_cluster(1)
    create_accounts(cluster)
    cluster.execute("CREATE DATABASE other")
    oids = dict(cluster.execute("SELECT datname, oid FROM pg_database"))
    directory = cluster.coordinator.data_directory
    page = (directory / cluster.fetch_value("SELECT pg_relation_filepath('accounts')")).read_bytes()
    # The page ends with the database's oid and 4 bytes of padding.
    assert page[-8:-4] == oids["postgres"].to_bytes(4, "little")
    orphan = directory / f"base/{oids['other']}/999999"
    orphan.write_bytes(page[:-8] + oids["other"].to_bytes(4, "little") + page[-4:])
    shutil.chown(orphan, directory.stat().st_uid)
    cluster.execute("DROP DATABASE other")
    assert cluster.fetch_value(make_balance_query()) == 0


def restart_at_gxid(cluster, next_gxid, *start_arguments):
    """pg_resetwal stands in for billions of transactions."""
    bin_directory = cluster.fetch_value("SELECT setting FROM pg_config WHERE name = 'BINDIR'")
    cluster.stop()
    directory = cluster.coordinator.data_directory
    epoch, next_xid = divmod(next_gxid, 1 << 32)
    command = [f"{bin_directory}/pg_resetwal", f"-e{epoch}", f"-x{next_xid}", "."]
    subprocess.run(command, cwd=directory, user=directory.stat().st_uid, check=True)
    run_mppctl("start", "--dir", cluster.directory, "--timeout=60", *start_arguments)


def restart_before_wraparound(cluster, remaining_id_count, *start_arguments):
    restart_at_gxid(cluster, (1 << 31) - remaining_id_count, *start_arguments)


def vacuum_all_databases(cluster, statement="VACUUM"):
    for name in ("template0", "template1", "postgres"):
        with cluster.connect(dbname=name) as connection:
            connection.execute(statement)


def test_named_snapshot_outlives_its_transaction_status_and_a_wraparound(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    create_accounts(cluster)
    cluster.execute("""
        CREATE DOMAIN cents AS int CHECK (VALUE > 0);
        CREATE TABLE fees (id int PRIMARY KEY, amount cents); INSERT INTO fees VALUES (1, 5)""")

    def freeze_all_ids():
        vacuum_all_databases(cluster, "VACUUM FREEZE")
        return cluster.fetch_value("SELECT max(age(datfrozenxid)) < 100000 FROM pg_database")

    for index in range(3):
        cluster.execute(f"SELECT mpp.create_snapshot('{index}')")
        cluster.execute("UPDATE accounts SET balance = balance + 1")
        restart_at_gxid(cluster, (index + 1) * 1500 * IDS_PER_STATUS_FILE)
        wait_until(freeze_all_ids)
    assert not (cluster.coordinator.data_directory / "pg_xact/0000").exists()
    wait_for_cleanup(cluster)
    assert cluster.execute(
        "SELECT name, retained_bytes > 0,"
        " (SELECT min((data).balance) FROM mpp.get_changes(NULL::accounts, name))"
        " FROM mpp.snapshots ORDER BY name"
    ) == [(str(index), True, index) for index in range(3)]
    # The raw xmin of both constraints is now also that of a transaction after the last snapshot.
    session = cluster.connect()
    session.execute("SET mpp.read_as_of = '2'")
    assert session.execute("SELECT id, amount FROM fees GROUP BY id").fetchall() == [(1, 5)]
    session.execute("SET mpp.read_as_of = '0'")
    assert session.execute("TABLE fees").fetchall() == [(1, 5)]


def test_savepoint_gets_an_id_during_the_wraparound_warning(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    # The warning begins 40 million ids before the wraparound. While the data node is down, the hold
    # on pg_xact keeps autovacuum from ending it.
    restart_before_wraparound(cluster, 30 * IDS_PER_STATUS_FILE, "--node=coordinator", "--force")
    connection = stop_background_flushes(cluster)
    warnings = []
    connection.add_notice_handler(warnings.append)
    for _ in range(IDS_PER_BLOCK):
        connection.execute("BEGIN; SAVEPOINT s; INSERT INTO notes VALUES (1); ROLLBACK")
    assert warnings


def test_vacuum_ends_the_stop_limit_of_transaction_ids(start_cluster):
    cluster = start_cluster(2)
    cluster.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    create_accounts(cluster)
    # PostgreSQL assigns no id within 3 million ids of the wraparound.
    restart_before_wraparound(cluster, 2 * IDS_PER_STATUS_FILE)
    assert cluster.fetch_value(make_balance_query()) == 0

    def vacuum_and_deposit():
        vacuum_all_databases(cluster)
        return cluster.execute("UPDATE accounts SET balance = balance + 1") == []

    wait_until(vacuum_and_deposit, ignored_errors=(psycopg.errors.ProgramLimitExceeded,))
    assert cluster.fetch_value(make_balance_query()) == 1
