"""A backup that succeeds has every shard, and an interrupted backup or restore can be repeated."""

import hashlib
import shutil
import signal
import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.commands import edit_manifest, get_mppctl_error, spawn_mppctl
from harness.hosts import Hosts
from harness.node import is_process_alive, send_signal, stop_processes
from harness.shards import flip_middle_bit, list_copy_counts, list_shards

BALANCE = make_balance_query()
RETENTION_LOCK = "SELECT pg_advisory_lock(x'6d7070'::integer)"
RETENTION_WAIT = "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
STORED_MAP_SIZE = "SELECT length(mpp.read_shard_map())"


@pytest.fixture
def backup(tmp_path):
    yield tmp_path / "backup"
    shutil.rmtree(tmp_path / "backup", ignore_errors=True)


@pytest.fixture
def restored(tmp_path):
    cluster = Cluster(tmp_path / "restored", 2)
    yield cluster
    run_mppctl("stop", "--dir", cluster.directory, "--immediate", check=False)
    cluster.close()
    shutil.rmtree(cluster.directory, ignore_errors=True)


def make_restore_command(backup, restored):
    return ("restore", "--from", backup, "--dir", restored.directory, "--port", restored.port)


def make_backup_command(cluster, backup):
    return ("backup", "--dir", cluster.directory, "--to", backup)


def store_next_map(coordinator):
    """Moves the dispatcher from its pause before one write of the map to that before the next."""
    coordinator.arm_fault("shard_map_after_flush", "pause")
    coordinator.disarm_fault("shard_map_before_flush")
    coordinator.wait_for_fault("shard_map_after_flush")
    coordinator.arm_fault("shard_map_before_flush", "pause")
    coordinator.disarm_fault("shard_map_after_flush")


def test_stored_but_unpublished_split_fails_the_backup(start_cluster, backup):
    cluster = start_cluster(1, max_node_count=2)
    standby = cluster.add_standby()
    create_accounts(cluster)
    cluster.set_node_count(2)
    coordinator, (node, new_node) = cluster.coordinator, cluster.data_nodes
    # Unlike the last round of a split, the rounds before it have no timeout.
    node.arm_fault("replica_after_round", "pause")
    with spawn_mppctl("resize", "--dir", cluster.directory, "--nodes=2"):
        node.wait_for_fault("replica_after_round")
    # After the copy of the replicated shard, the next change of the map's size is a split.
    wait_until(lambda: list_shards(cluster, new_node))
    unsplit_size = cluster.fetch_value(STORED_MAP_SIZE)
    holder = cluster.connect(node)
    holder.execute(RETENTION_LOCK)
    with spawn_mppctl(*make_backup_command(cluster, backup)) as command:
        wait_until(lambda: cluster.execute(RETENTION_WAIT, node))
        coordinator.arm_fault("shard_map_before_flush", "pause")
        node.disarm_all_faults()
        # The start or the retry of a job also stores a map, which the standby must confirm.
        while command.returncode is None:
            coordinator.wait_for_fault("shard_map_before_flush")
            with standby.pause():
                store_next_map(coordinator)
                if cluster.fetch_value(STORED_MAP_SIZE) > unsplit_size:
                    coordinator.disarm_all_faults()
                    holder.close()
                    error = command.communicate()[1]
    assert command.returncode == 1, error
    assert "the stored shard map is not yet in use" in error
    assert not (backup / "manifest.json").exists()


def test_missing_shards_are_found_in_a_consistent_manifest(start_cluster, backup, restored):
    cluster = start_cluster(2)
    create_accounts(cluster)
    run_mppctl(*make_backup_command(cluster, backup))
    # The first part gets the shards of the second.
    shutil.copy(backup / "data1/mpp_restored_records", backup / "data0")
    content = (backup / "data0/mpp_restored_records").read_bytes()
    with edit_manifest(backup) as manifest:
        summary = {"byte_count": len(content), "sha256": hashlib.sha256(content).hexdigest()}
        manifest["files"]["data0/mpp_restored_records"] = summary
    assert 'part "data0" lacks shard' in get_mppctl_error("verify-backup", "--from", backup)
    assert 'part "data0" lacks shard' in get_mppctl_error(*make_restore_command(backup, restored))
    with edit_manifest(backup) as manifest:
        manifest["directories"].remove("data0")
    assert 'no part "data0"' in get_mppctl_error("verify-backup", "--from", backup)


def test_tablespace_that_is_created_meanwhile_fails_the_backup(start_cluster, backup):
    cluster = start_cluster(1)
    node, session = cluster.data_nodes[0], cluster.connect()
    holder = cluster.connect(node)
    holder.execute(RETENTION_LOCK)
    with spawn_mppctl(*make_backup_command(cluster, backup)) as command:
        wait_until(lambda: cluster.execute(RETENTION_WAIT, node))
        session.execute("SET allow_in_place_tablespaces = on")
        session.execute("CREATE TABLESPACE fast LOCATION ''")
        session.execute("DROP TABLESPACE fast")
        holder.close()
        assert "cannot include a tablespace" in command.communicate()[1]


def test_damaged_replica_is_replaced_by_its_mirror(start_cluster, backup, restored):
    cluster = start_cluster(2, {"mpp.scrub_rate": 0}, has_mirrors=True)
    cluster.execute("CREATE TABLE ledger AS SELECT hashint4(generate_series(1, 300000)) AS amount")
    cluster.execute("VACUUM ledger")
    query = "SELECT count(*), sum(amount) FROM ledger"
    rows = cluster.execute(query)
    for path in cluster.data_nodes[0].data_directory.glob("mpp_segments/*.segment"):
        flip_middle_bit(path)
    run_mppctl(*make_backup_command(cluster, backup))
    run_mppctl(*make_restore_command(backup, restored))
    assert restored.execute(query) == rows
    assert list_copy_counts(restored) == [1] * 8


def test_each_node_may_have_a_damaged_file(start_cluster, backup, restored, tmp_path):
    settings = {"mpp.scrub_rate": 0, "mpp.segment_file_min_rows": 500}
    cluster = start_cluster(2, settings, has_mirrors=True)
    cluster.execute("CREATE TABLE ledger AS SELECT generate_series(1, 100000) AS amount")
    cluster.execute("VACUUM ledger")
    run_mppctl(*make_backup_command(cluster, tmp_path / "first"))
    for node in cluster.data_nodes:
        supplied_path = min((tmp_path / "first" / node.name / "mpp_segments").iterdir())
        flip_middle_bit(node.data_directory / "mpp_segments" / supplied_path.name)
    run_mppctl(*make_backup_command(cluster, backup))
    run_mppctl(*make_restore_command(backup, restored))
    assert restored.fetch_value("SELECT sum(amount) FROM ledger") == 5000050000


def test_part_does_not_fill_the_disk_of_its_node(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE ledger AS SELECT hashint4(generate_series(1, 300000))")
    cluster.settings["mpp.reserved_disk_space"] = "2000GB"
    cluster.restart()
    node = cluster.data_nodes[0]
    name = next(node.data_directory.glob("mpp_segments/*.segment")).name
    cluster.execute("COPY (SELECT) TO PROGRAM 'mkdir -p part/mpp_segments && cat'", node)
    with pytest.raises(psycopg.errors.DiskFull):
        cluster.execute(f"SELECT mpp.store_backup_file('part', '', 'mpp_segments/{name}')", node)


def test_killed_backup_leaves_no_copy_running(start_cluster, backup):
    cluster = start_cluster(1)
    # Lengthens the copy.
    cluster.execute("CREATE TABLE notes USING heap AS SELECT generate_series(1, 1000000)")
    with spawn_mppctl(*make_backup_command(cluster, backup)) as command:
        children_path = Path(f"/proc/{command.pid}/task/{command.pid}/children")
        wait_until((backup / "coordinator").exists)
        copy_pids = [int(pid) for pid in children_path.read_text().split()]
        stop_processes(copy_pids)
    try:
        wait_until(lambda: not any(map(is_process_alive, copy_pids)))
    except TimeoutError:
        send_signal(copy_pids, signal.SIGKILL)
        raise
    if not (backup / "manifest.json").exists():
        run_mppctl(*make_backup_command(cluster, backup))
    run_mppctl("verify-backup", "--from", backup)


@pytest.mark.parametrize("entry", ["data0.tmp", "coordinator", "logs"])
def test_killed_restore_is_repeated(start_cluster, backup, restored, entry):
    cluster = start_cluster(2)
    create_accounts(cluster)
    run_mppctl(*make_backup_command(cluster, backup))
    command = make_restore_command(backup, restored)
    with spawn_mppctl(*command) as process:
        wait_until(lambda: any((restored.directory / name).exists() for name in (entry, "logs")))
    if process.returncode != 0:
        run_mppctl(*command)
    assert restored.fetch_value(BALANCE) == 0
    assert "not empty" in get_mppctl_error(*command)


def test_continued_restore_needs_its_backup_and_applies_its_options(
    start_cluster, backup, restored
):
    cluster = start_cluster(1)
    create_accounts(cluster)
    first, second = backup / "first", backup / "second"
    run_mppctl(*make_backup_command(cluster, first))
    cluster.execute("UPDATE accounts SET balance = balance + 1")
    run_mppctl(*make_backup_command(cluster, second))
    command = make_restore_command(first, restored)
    assert "rejects the settings" in get_mppctl_error(*command, "--set=work_mem=invalid")
    assert "not empty" in get_mppctl_error(*make_restore_command(second, restored))
    assert "Continuing" in run_mppctl(*command, "--nodes=2", "--mirrors").stdout
    assert restored.fetch_value(BALANCE) == 0
    assert set(list_copy_counts(restored)) == {2}


def test_restore_uses_a_node_that_was_drained_in_the_backup(tmp_path, backup):
    with Hosts(tmp_path / "source") as source:
        source.start()
        create_accounts(source)
        source.set_data_nodes(2, drained_index=1)
        source.run("resize", source.coordinator)
        source.run("backup", source.coordinator, "--to", backup)
    with Hosts(tmp_path / "target", has_mirrors=True) as target:
        target.start("restore", "--from", backup)
        assert list_copy_counts(target) == [2] * 8
        assert target.fetch_balance() == 0


def test_leftover_node_of_the_original_does_not_stop_the_restored_cluster(tmp_path, backup):
    with Hosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.run("backup", hosts.coordinator, "--to", backup)
        hosts.set_data_nodes(2)
        leftover = hosts.data_nodes[1]
        hosts.run("start", leftover)
        hosts.run("resize", hosts.coordinator)
        # The node follows a later timeline than that of the backup.
        hosts.promote()
        hosts.execute("UPDATE accounts SET balance = 1")
        hosts.coordinator, hosts.standby = hosts.standby, hosts.coordinator
        hosts.set_data_nodes(1)
        for node in hosts.nodes:
            node.destroy()
        for node in (hosts.coordinator, hosts.standby, *hosts.data_nodes):
            shutil.rmtree(node.data_directory.parent)
        hosts.start("restore", "--from", backup)
        hosts.set_data_nodes(2)
        hosts.run("start", leftover)
        assert hosts.run("resize", hosts.coordinator, "--timeout=5", check=False).returncode != 0
        assert "has been promoted" not in hosts.coordinator.read_log()
        assert hosts.fetch_balance() == 0


def test_restored_subscriptions_are_disabled(start_cluster, backup, restored):
    publisher, cluster = start_cluster(1, {"wal_level": "logical"}), start_cluster(1)
    publisher.execute("CREATE TABLE events (id int PRIMARY KEY) USING heap")
    publisher.execute("INSERT INTO events VALUES (0); CREATE PUBLICATION feed FOR TABLE events")
    cluster.execute("CREATE TABLE events (id int PRIMARY KEY)")
    password = (publisher.directory / "password").read_text().strip()
    source = f"host=127.0.0.1 port={publisher.port} user=postgres password={password}"
    cluster.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed")
    wait_until(lambda: cluster.fetch_value("SELECT srsubstate = 'r' FROM pg_subscription_rel"))
    run_mppctl(*make_backup_command(cluster, backup))
    cluster.stop()
    run_mppctl(*make_restore_command(backup, restored), "--standby")
    assert restored.execute("SELECT subenabled FROM pg_subscription") == [(False,)]
    restored.execute("ALTER SUBSCRIPTION feed ENABLE")
    publisher.execute("INSERT INTO events VALUES (1)")
    wait_until(lambda: restored.fetch_value("SELECT count(*) FROM events") == 2)


def test_base_that_the_nodes_cannot_read_is_not_needed(start_cluster, backup):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE ledger AS SELECT hashint4(generate_series(1, 300000))")
    run_mppctl(*make_backup_command(cluster, backup))
    # Under root, the servers' user can reach this directory, but not the base.
    with tempfile.TemporaryDirectory() as name:
        run_mppctl(*make_backup_command(cluster, name), "--on-nodes", "--base", backup)
        run_mppctl("verify-backup", "--from", name)


def test_backup_reads_wrong_node(tmp_path, backup):
    with Hosts(tmp_path / "hosts") as hosts:
        hosts.start()
        create_accounts(hosts)
        first, second = (
            f'host = "{node.data_directory.parent.name}"\nport = {node.port}'
            for node in hosts.data_nodes
        )
        for old_text, new_text in ((first, "swapped"), (second, first), ("swapped", second)):
            hosts.edit_config(old_text, new_text)
        error = get_mppctl_error("backup", *hosts.get_layout(hosts.coordinator), "--to", backup)
        assert "in the running cluster" in error
        hosts.set_data_nodes(2)
        hosts.run("backup", hosts.coordinator, "--to", backup)
