"""A backup taken under load restores to one consistent state; a damaged one restores nothing."""

import hashlib
import json
import random
import shutil
import tempfile
import threading
from pathlib import Path

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.backups import restore_backup
from harness.hosts import Hosts
from harness.shards import list_segment_files, wait_for_balance, wait_for_removal

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
LEADING_NODE_COUNT = "SELECT count(DISTINCT node) FROM mpp.shards WHERE is_leader"
ROW_COUNT = 20000
# Every write of more than a few rows is a file, so that files come and go during a backup.
SETTINGS = {"mpp.segment_file_min_rows": 4}


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(2, SETTINGS)


@pytest.fixture
def cluster(module_cluster):
    create_accounts(module_cluster)
    return module_cluster


@pytest.fixture
def backup_root():
    """A directory that the servers can reach if they run as another user, unlike tmp_path."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o711)
        yield Path(name)


def back_up(cluster, directory, *arguments, check=True):
    return run_mppctl(
        "backup", "--dir", cluster.directory, "--to", directory, *arguments, check=check
    )


@pytest.mark.parametrize("has_mirrors", [False, True])
def test_backups_under_load_reconcile(start_cluster, tmp_path, has_mirrors):
    cluster = start_cluster(2, SETTINGS, has_mirrors=has_mirrors)
    create_accounts(cluster)
    cluster.execute(
        f"""
        CREATE TABLE wallets (id integer PRIMARY KEY, amount bigint);
        INSERT INTO wallets SELECT generate_series(1, 1000), 0;
        CREATE TABLE transfers (source integer, target integer, amount bigint);
        CREATE TABLE transfer_log (amount bigint) USING heap;
        CREATE TABLE prices (id integer, version integer) WITH (mpp.distributed_by = 'id');
        INSERT INTO prices SELECT generate_series(1, {ROW_COUNT}), 0;
        """
    )
    stop = threading.Event()
    transfers = []

    def run_transfers(seed):
        generator = random.Random(seed)
        connection = cluster.connect()
        while not stop.is_set():
            source, target = sorted(generator.sample(range(1, 1001), 2))
            amount = generator.randrange(1, 100)
            connection.execute(
                f"UPDATE wallets SET amount = amount - {amount} WHERE id = {source};"
                f"UPDATE wallets SET amount = amount + {amount} WHERE id = {target};"
                f"INSERT INTO transfers VALUES ({source}, {target}, {amount});"
                f"INSERT INTO transfer_log VALUES ({amount})"
            )
            transfers.append(amount)

    def run_bulk_updates():
        while not stop.is_set():
            cluster.execute("UPDATE prices SET version = version + 1")

    clients = [run_in_background(run_transfers, seed) for seed in range(3)]
    clients.append(run_in_background(run_bulk_updates))
    bounds = []
    try:
        wait_until(lambda: len(transfers) > 50)
        for index in range(2):
            first_count = len(transfers)
            assert "Paused commits for" in back_up(cluster, tmp_path / f"backup{index}").stderr
            bounds.append((first_count, len(transfers) + 3))
    finally:
        stop.set()
    for client in clients:
        client.result(timeout=60)

    for index, (min_count, max_count) in enumerate(bounds):
        with restore_backup(tmp_path / f"backup{index}", tmp_path / "restored") as restored:
            ((count, total),) = restored.execute("SELECT count(*), sum(amount) FROM transfers")
            assert min_count <= count <= max_count
            log_query = "SELECT count(*), sum(amount) FROM transfer_log"
            assert restored.execute(log_query) == [(count, total)]
            assert not restored.execute(
                "SELECT id FROM (SELECT id, amount FROM wallets"
                " UNION ALL SELECT source, amount FROM transfers"
                " UNION ALL SELECT target, -amount FROM transfers)"
                " GROUP BY id HAVING sum(amount) <> 0"
            )
            price_query = "SELECT count(DISTINCT id), count(*), count(DISTINCT version) FROM prices"
            assert restored.execute(price_query) == [(ROW_COUNT, ROW_COUNT, 1)]
            restored.execute(DEPOSIT)
            run_mppctl("stop", "--dir", restored.directory, "--immediate")
            run_mppctl("start", "--dir", restored.directory)
            assert restored.fetch_value(BALANCE) == 1
            assert restored.fetch_value("SHOW mpp.segment_file_min_rows") == "4"


def test_undecided_transaction_is_rolled_back(cluster, tmp_path):
    cluster.execute(DEPOSIT)
    cluster.coordinator.arm_fault("commit_after_votes", "pause")
    deposit = run_in_background(cluster.execute, DEPOSIT)
    cluster.coordinator.wait_for_fault("commit_after_votes")
    back_up(cluster, tmp_path / "backup")
    cluster.coordinator.disarm_fault("commit_after_votes")
    deposit.result()
    with restore_backup(
        tmp_path / "backup", tmp_path / "restored", "--mirrors", "--standby"
    ) as restored:
        assert restored.fetch_value(BALANCE) == 1
        wait_until(lambda: not restored.execute("SELECT * FROM mpp.prepared_transactions"))


def test_files_are_retained_only_during_a_backup(cluster):
    node = cluster.data_nodes[0]
    directory = node.data_directory / "mpp_segments"
    old_files = set(directory.iterdir())
    cluster.execute("CREATE TABLE dropped AS SELECT generate_series(1, 1000) AS id")
    storage_files = {path for path in directory.iterdir() if path not in old_files}
    with cluster.connect(node) as holder:
        holder.execute("SELECT pg_advisory_lock_shared(x'6d7070'::integer)")
        cluster.execute("DROP TABLE dropped")
        cluster.execute("VACUUM accounts")
        assert all(path.exists() for path in storage_files)
    wait_until(lambda: not all(path.exists() for path in storage_files))


def test_damaged_backups_and_occupied_targets_are_refused(cluster, tmp_path):
    backup = tmp_path / "backup"
    back_up(cluster, backup)
    assert "is intact" in run_mppctl("verify-backup", "--from", backup).stdout
    assert "not an empty directory" in back_up(cluster, backup, check=False).stderr
    nested = cluster.coordinator.data_directory / "backup"
    assert "inside the data directory" in back_up(cluster, nested, check=False).stderr
    result = run_mppctl("restore", "--from", backup, "--dir", cluster.directory, check=False)
    assert "which is not empty" in result.stderr
    assert cluster.fetch_value(BALANCE) == 0

    segment = max((backup / "data1" / "mpp_segments").iterdir(), key=lambda f: f.stat().st_size)
    manifest = backup / "manifest.json"
    for path, damage, message in [
        (segment, lambda data: bytes([data[0] ^ 1]) + data[1:], "checksum of file"),
        (segment, lambda data: data[:-1], "bytes, not"),
        (segment, None, "the backup is incomplete"),
        (manifest, lambda data: data.replace(b"data1/", b"data0/"), "checksum does not match"),
        (manifest, lambda data: data[:100], "is corrupt"),
        (manifest, None, "is not a complete backup"),
    ]:
        content = path.read_bytes()
        if damage:
            path.write_bytes(damage(content))
        else:
            path.unlink()
        assert message in run_mppctl("verify-backup", "--from", backup, check=False).stderr
        with (
            pytest.raises(RuntimeError, match=message),
            restore_backup(backup, tmp_path / "restored"),
        ):
            pass
        path.write_bytes(content)


def flip_middle_bit(content):
    index = len(content) // 2
    return content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]


def find_largest_segment(node_directory):
    return max(node_directory.glob("mpp_segments/*.segment"), key=lambda path: path.stat().st_size)


def test_damaged_or_missing_source_file_fails_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE amounts AS SELECT hashint4(generate_series(1, 100000))")
    path = find_largest_segment(cluster.data_nodes[0].data_directory)
    path.write_bytes(flip_middle_bit(path.read_bytes()))
    assert "checksum" in back_up(cluster, tmp_path / "damaged", check=False).stderr
    path.unlink()
    assert "is missing" in back_up(cluster, tmp_path / "missing", check=False).stderr
    assert not list(tmp_path.glob("*/manifest.json"))


@pytest.mark.parametrize("is_missing", [False, True])
def test_damage_that_the_manifest_confirms_is_refused(cluster, tmp_path, is_missing):
    backup = tmp_path / "backup"
    back_up(cluster, backup)
    path = find_largest_segment(backup / "data0")
    manifest = json.loads((backup / "manifest.json").read_text())
    files, name = manifest["content"]["files"], str(path.relative_to(backup))
    if is_missing:
        path.unlink()
        del files[name]
    else:
        path.write_bytes(flip_middle_bit(path.read_bytes()))
        files[name]["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
    content = json.dumps(manifest["content"], separators=(",", ":"), sort_keys=True)
    manifest["sha256"] = hashlib.sha256(content.encode()).hexdigest()
    (backup / "manifest.json").write_text(json.dumps(manifest))

    assert path.name in run_mppctl("verify-backup", "--from", backup, check=False).stderr
    with (
        pytest.raises(RuntimeError, match=path.name),
        restore_backup(backup, tmp_path / "restored"),
    ):
        pass


def list_inodes(backup):
    return {path.relative_to(backup): path.stat().st_ino for path in backup.rglob("*")}


def create_amounts(cluster, name):
    """Creates a table with segment files, and returns a query and its expected rows."""
    cluster.execute(f"CREATE TABLE {name} AS SELECT hashint4(generate_series(1, 300000)) amount")
    query = f"SELECT count(*), sum(amount) FROM {name}"
    return query, cluster.execute(query)


@pytest.mark.parametrize("mode", [(), ("--on-nodes",)], ids=["central", "on_nodes"])
def test_incremental_backup_links_intact_files_and_outlives_its_base(
    start_cluster, tmp_path, backup_root, mode
):
    cluster = start_cluster(2)
    first, second = backup_root / "first", backup_root / "second"
    checks = [create_amounts(cluster, "old_amounts")]
    back_up(cluster, first, *mode)
    checks.append(create_amounts(cluster, "new_amounts"))
    damaged_paths = [find_largest_segment(first / "data0"), first / "coordinator/base/1/1259"]
    for path in damaged_paths:
        path.write_bytes(flip_middle_bit(path.read_bytes()))
    back_up(cluster, second, "--base", first, *mode)
    shared_paths = dict(list_inodes(first).items() & list_inodes(second).items())
    assert {"coordinator", "data1"} <= {path.parts[0] for path in shared_paths}
    assert not {path.relative_to(first) for path in damaged_paths} & shared_paths.keys()
    # Unchanged catalogs and the unused ends of WAL files take no space.
    new_paths = [path for path in second.glob("coordinator/**/*") if path.stat().st_nlink == 1]
    assert sum(512 * path.stat().st_blocks for path in new_paths) < 8_000_000
    shutil.rmtree(first)
    with restore_backup(second, tmp_path / "restored") as restored:
        for query, expected in checks:
            assert restored.execute(query) == expected


@pytest.mark.parametrize("mode", [(), ("--on-nodes",)], ids=["central", "on_nodes"])
def test_incremental_backup_links_the_files_of_another_replica(start_cluster, backup_root, mode):
    cluster = start_cluster(2, {"autovacuum": "off"}, has_mirrors=True)
    leader, follower = cluster.data_nodes
    first, second = backup_root / "first", backup_root / "second"
    # The key 0 is in the first shard.
    cluster.execute("""CREATE TABLE notes WITH (mpp.distributed_by = 'depot') AS
        SELECT 0 AS depot, id, md5(id::text) AS note FROM generate_series(1, 20000) id""")
    back_up(cluster, first, *mode)
    cluster.stop(leader)
    wait_for_removal(cluster, leader)
    (path,) = list_segment_files(follower)
    path.write_bytes(flip_middle_bit(path.read_bytes()))
    back_up(cluster, second, "--base", first, *mode)
    assert find_largest_segment(second / "data1").samefile(find_largest_segment(first / "data0"))
    run_mppctl("verify-backup", "--from", second)


def test_interrupted_backup_is_resumed(start_cluster, tmp_path, backup_root):
    cluster = start_cluster(2)
    node, backup = cluster.data_nodes[0], backup_root / "backup"
    query, _ = create_amounts(cluster, "amounts")
    node.arm_fault("backup_after_segment", "pause")
    attempt = run_in_background(back_up, cluster, backup, "--on-nodes")
    node.wait_for_fault("backup_after_segment")
    assert "another backup" in back_up(cluster, backup, "--on-nodes", check=False).stderr
    node.kill()
    assert attempt.exception()
    node.disarm_all_faults()
    cluster.start()
    kept_file = find_largest_segment(backup / "data0")
    modified_at = kept_file.stat().st_mtime_ns
    cluster.execute("INSERT INTO amounts VALUES (7)")
    back_up(cluster, backup, "--on-nodes")
    assert kept_file.stat().st_mtime_ns == modified_at
    with restore_backup(backup, tmp_path / "restored") as restored:
        assert restored.execute(query) == cluster.execute(query)


@pytest.mark.parametrize("node_count", [1, 3])
def test_restore_onto_another_node_count(cluster, tmp_path, node_count):
    back_up(cluster, tmp_path / "backup")
    with restore_backup(
        tmp_path / "backup", tmp_path / "restored", "--nodes", node_count
    ) as restored:
        assert restored.fetch_value(LEADING_NODE_COUNT) == node_count
        restored.execute(DEPOSIT)
        assert restored.fetch_value(BALANCE) == 1


def test_interrupted_restore_is_repeated_and_starts_no_empty_cluster(cluster, tmp_path):
    backup, directory = tmp_path / "backup", tmp_path / "restored"
    back_up(cluster, backup)
    # A command that is killed while it copies leaves such a directory.
    shutil.copytree(backup / "data0", directory / "data0.restore")
    assert "was interrupted" in run_mppctl("start", "--dir", directory, check=False).stderr
    with restore_backup(backup, directory) as restored:
        assert restored.fetch_value(BALANCE) == 0


def test_restore_onto_a_node_that_lacks_its_listed_replicas(start_cluster, tmp_path):
    """A backup stores each shard once, but its map lists all replicas."""
    cluster = start_cluster(4, has_mirrors=True)
    create_accounts(cluster)
    cluster.execute("CREATE TABLE rates WITH (mpp.replicated) AS SELECT 7 AS rate")
    # Another node then leads the replicated shard, and the backup takes it from there.
    cluster.restart(cluster.data_nodes[0])
    back_up(cluster, tmp_path / "backup")
    with restore_backup(tmp_path / "backup", tmp_path / "restored", "--nodes=1") as restored:
        assert restored.execute("TABLE rates") == [(7,)]
        assert restored.fetch_value(BALANCE) == 0


def test_each_machine_restores_its_own_part_and_a_machine_is_added(tmp_path, backup_root):
    backup = backup_root / "backup"
    with Hosts(tmp_path / "source", has_mirrors=True) as source:
        source.start()
        query, expected = create_amounts(source, "amounts")
        source.run("backup", source.coordinator, "--to", backup, "--on-nodes")
    names = [path.name.partition(".")[0] for path in backup.glob("data*/mpp_segments/*")]
    assert len(names) == len(set(names)) > 0
    with Hosts(tmp_path / "target", has_mirrors=True, node_count=3) as target:
        directories = {}
        for name in ("data0", "data1"):
            directories[name] = tmp_path / f"machine_of_{name}"
            directories[name].mkdir()
            (backup / name).rename(directories[name] / name)
            run_mppctl("verify-backup", "--from", directories[name], "--part", name)
        assert "incomplete" in run_mppctl("verify-backup", "--from", backup, check=False).stderr
        runs = [
            run_in_background(
                target.run, "restore", node, "--from", directories.get(node.name, backup)
            )
            for node in target.nodes
        ]
        assert [run.exception() for run in runs] == [None] * len(runs)
        assert target.execute(query) == expected
        assert target.execute(LEADING_NODE_COUNT) == [(3,)]


def test_restore_onto_fewer_machines(tmp_path, backup_root):
    backup = backup_root / "backup"
    with Hosts(tmp_path / "source", has_mirrors=True, node_count=4) as source:
        source.start()
        query, expected = create_amounts(source, "amounts")
        source.run("backup", source.coordinator, "--to", backup, "--on-nodes")
    with Hosts(tmp_path / "target", has_mirrors=True) as target:
        first, second = target.data_nodes
        refusal = target.run("restore", first, "--from", backup, check=False)
        assert "drained = true" in refusal.stderr
        surplus_nodes = [target.add_drained_node(neighbor) for neighbor in (second, first)]
        target.start("restore", "--from", backup)
        assert target.execute(query) == expected
        assert not any(map(list_segment_files, surplus_nodes))
        for node in surplus_nodes:
            target.run("stop", node, "--node", node.name)
        target.set_data_nodes(2)
        target.run("resize", target.coordinator)
        target.run("stop", first)
        target.run("start", first)
        assert target.execute("SELECT count(*) FROM mpp.nodes") == [(2,)]
        wait_for_balance(target)
        second.kill()
        assert target.execute(query) == expected


def test_stalled_backup_does_not_block_commits(cluster):
    with cluster.connect() as pause, pytest.raises(psycopg.errors.IdleInTransactionSessionTimeout):
        pause.execute("BEGIN; SET LOCAL idle_in_transaction_session_timeout = '1s'")
        pause.execute("SELECT mpp.pause_commits()")
        # The commit returns only when the timeout has ended the pause.
        cluster.execute(DEPOSIT)
        pause.execute("SELECT 1")
    assert cluster.fetch_value(BALANCE) == 1


def test_backup_needs_all_nodes_and_a_superuser(cluster, tmp_path):
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.execute("SET ROLE pg_monitor; SELECT mpp.pause_commits()")
    cluster.stop(cluster.data_nodes[1])
    assert '"data1" is down' in back_up(cluster, tmp_path / "backup", check=False).stderr
    cluster.start()


def test_mirrored_hosts_after_both_failovers(tmp_path):
    with Hosts(tmp_path / "source", has_mirrors=True) as source:
        source.start()
        create_accounts(source)
        source.coordinator.kill()
        source.promote()
        assert "is stale" not in source.coordinator.read_log()
        source.data_nodes[0].kill()
        wait_until(lambda: source.execute(DEPOSIT) == [], ignored_errors=(psycopg.Error,))
        source.run("backup", source.coordinator, "--to", tmp_path / "backup")
    with Hosts(tmp_path / "target", has_mirrors=True) as target:
        target.start("restore", "--from", tmp_path / "backup")
        assert target.fetch_balance() == 1
        target.execute(DEPOSIT)
        target.coordinator.kill()
        target.promote()
        target.data_nodes[1].kill()
        assert target.fetch_balance() == 2


def test_repeated_backup_completes_the_manifests_of_its_parts(start_cluster, backup_root):
    cluster = start_cluster(1)
    node, backup = cluster.data_nodes[0], backup_root / "backup"
    create_amounts(cluster, "amounts")
    node.arm_fault("backup_after_segment", "pause")
    attempt = run_in_background(back_up, cluster, backup, "--on-nodes")
    node.wait_for_fault("backup_after_segment")
    # The last step fails, which leaves the files of a backup that is killed before it.
    part_manifest = backup / "data0/manifest.json"
    part_manifest.mkdir()
    node.disarm_all_faults()
    assert attempt.exception()
    manifest = (backup / "manifest.json").read_text()
    part_manifest.rmdir()
    back_up(cluster, backup, "--on-nodes")
    assert part_manifest.read_text() == (backup / "manifest.json").read_text() == manifest
    run_mppctl("verify-backup", "--from", backup)
    assert "not an empty directory" in back_up(cluster, backup, "--on-nodes", check=False).stderr
