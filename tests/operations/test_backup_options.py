"""A backup leaves the cluster as it is, and mppctl works with any valid path and --set."""

import shutil
import tempfile

import pytest

from harness import Cluster, run_mppctl, wait_until
from harness.commands import edit_manifest, get_mppctl_error, spawn_mppctl
from harness.node import Node


@pytest.fixture
def restored(tmp_path):
    cluster = Cluster(tmp_path / "restored:1", 1)
    directory = cluster.directory
    cluster.nodes.append(Node("standby", 0, directory / "standby", directory / "logs/standby.log"))
    yield cluster
    cluster.close()
    for path in (directory, tmp_path / "backup"):
        shutil.rmtree(path, ignore_errors=True)


def test_backup_stalls_writers(start_cluster, restored, tmp_path):
    """mpp.retry_shard_jobs() lets every pending job hold back writers as long as a resize may."""
    cluster = start_cluster(1, {"log_statement": "all"})
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    log = cluster.coordinator.read_log()
    assert "pause_commits" in log
    assert "retry_shard_jobs" not in log


def test_restore_ignores_set_option(start_cluster, restored, tmp_path):
    cluster = start_cluster(1)
    cluster.execute(
        f"CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={cluster.port}'"
        " PUBLICATION feed WITH (connect = false)"
    )
    backup = tmp_path / "backup"
    run_mppctl("backup", "--dir", cluster.directory, "--to", backup)
    with edit_manifest(backup) as manifest:
        manifest["settings"]["timezone"] = "Missing/Zone"
    layout = ("--dir", restored.directory, "--port", restored.port)
    run_mppctl("restore", "--from", backup, *layout, "--set=timezone=UTC")
    assert restored.execute("SELECT subenabled FROM pg_subscription") == [(False,)]


def test_repeated_restore_creates_empty_cluster(start_cluster, restored, tmp_path):
    cluster = start_cluster(1)
    backup = tmp_path / "backup"
    run_mppctl("backup", "--dir", cluster.directory, "--to", backup)
    command = ("restore", "--from", backup, "--dir", restored.directory, "--port", restored.port)
    assert "rejects the settings" in get_mppctl_error(*command, "--set=work_mem=invalid")
    for node in (restored.data_nodes[0], restored.coordinator):
        shutil.rmtree(node.data_directory)
        node.data_directory.mkdir()
        assert f'node "{node.name}" is missing or empty' in get_mppctl_error(*command)


def test_restore_is_repeated_after_an_interrupted_recovery(start_cluster, restored, tmp_path):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE notes AS SELECT 7 AS id")
    backup = tmp_path / "backup"
    run_mppctl("backup", "--dir", cluster.directory, "--to", backup)
    command = ("restore", "--from", backup, "--dir", restored.directory, "--port", restored.port)
    assert "rejects the settings" in get_mppctl_error(*command, "--set=work_mem=invalid")
    # The recovery lists this directory after it has renamed the label, and before the replay.
    directory = restored.coordinator.data_directory
    (directory / "base/1").chmod(0o300)
    assert "did not start" in get_mppctl_error(*command)
    assert (directory / "backup_label.old").exists()
    (directory / "base/1").chmod(0o700)
    run_mppctl(*command)
    assert restored.execute("TABLE notes") == [(7,)]


def test_in_place_tablespace_is_restored(start_cluster, restored, tmp_path):
    cluster = start_cluster(1)
    session = cluster.connect()
    session.execute("SET allow_in_place_tablespaces = on")
    session.execute("CREATE TABLESPACE fast LOCATION ''")
    session.execute("CREATE TABLE notes USING heap TABLESPACE fast AS SELECT 7 AS id")
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    layout = ("--dir", restored.directory, "--port", restored.port)
    run_mppctl("restore", "--from", tmp_path / "backup", *layout)
    assert restored.execute("TABLE notes") == [(7,)]


def test_resumed_backup_waits_for_the_backend_of_a_killed_one(start_cluster):
    cluster = start_cluster(1)
    node = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE ledger AS SELECT hashint4(generate_series(1, 300000))")
    with tempfile.TemporaryDirectory() as name:
        command = ("backup", "--dir", cluster.directory, "--to", name, "--on-nodes")
        node.arm_fault("backup_after_segment", "pause")
        with spawn_mppctl(*command):
            node.wait_for_fault("backup_after_segment")
        with spawn_mppctl(*command) as resumed:
            query = "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
            wait_until(lambda: cluster.execute(query, node))
            node.disarm_all_faults()
            assert resumed.wait() == 0
        run_mppctl("verify-backup", "--from", name)


def test_central_backup_is_resumed_on_the_nodes(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE ledger AS SELECT hashint4(generate_series(1, 300000))")
    with tempfile.TemporaryDirectory() as name:
        command = ("backup", "--dir", cluster.directory, "--to", name)
        run_mppctl(*command)
        shutil.move(f"{name}/manifest.json", f"{name}/unfinished_backup")
        run_mppctl(*command, "--on-nodes")
        run_mppctl("verify-backup", "--from", name)


def test_backup_avoids_a_node_that_accepts_no_session(start_cluster, restored, tmp_path):
    cluster = start_cluster(2, has_mirrors=True)
    node = cluster.data_nodes[0]
    rules_path = node.data_directory / "pg_hba.conf"
    rules = rules_path.read_text()
    session = cluster.connect(node)

    def apply_rules(text):
        load_time = session.execute("SELECT pg_conf_load_time()").fetchone()
        rules_path.write_text(text)
        session.execute("SELECT pg_reload_conf()")
        wait_until(lambda: session.execute("SELECT pg_conf_load_time()").fetchone() != load_time)

    apply_rules("host all all all reject\n")
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    apply_rules(rules)
    run_mppctl("verify-backup", "--from", tmp_path / "backup")


def test_standby_in_a_path_with_a_colon(restored):
    restored.start()
    restored.add_standby()
    wait_until(lambda: restored.fetch_value("SELECT state FROM mpp.standby") == "attached")
