"""No copy or recovery loses more than the operator has accepted."""

import psycopg
import pytest
from test_lost_shards import (
    LATE_INSERT,
    ROW_COUNT,
    TOTALS,
    accept_data_loss,
    create_facts,
    lose_disk,
    run_command,
    stop_and_remove,
)

from harness import wait_until
from harness.accounts import run_in_background
from harness.shards import list_segment_files, wait_for_balance

SETTINGS = {"mpp.repair_delay": "1h", "mpp.scrub_rate": 0, "mpp.segment_file_min_rows": 1000}
VERSION_6 = {"mpp.test_max_cluster_version": 6}
PLANS = "SELECT DISTINCT state, source FROM mpp.lost_shards"


def rewrite_files(cluster):
    """Gives the listed replicas new files without consecutive row ids, and without a commit."""
    cluster.execute("VACUUM facts")


def create_sorted_facts(cluster):
    cluster.execute(
        "CREATE TABLE facts (id int PRIMARY KEY, amount int, day int) WITH (mpp.order_by = 'day')"
    )
    for first_id in (1, 2):
        ids = f"generate_series({first_id}, {ROW_COUNT}, 2)"
        cluster.execute(f"INSERT INTO facts SELECT n, 1, n % 365 FROM {ids} n")
    return cluster


def remove_files(node):
    for path in [*list_segment_files(node), *node.data_directory.rglob("*.rowids")]:
        path.unlink(missing_ok=True)


def check_totals_after_restart(cluster):
    wait_for_balance(cluster)
    # A restart empties the cache of segments.
    cluster.restart()
    assert cluster.execute(TOTALS) == [(ROW_COUNT, ROW_COUNT)]


def test_current_replica_takes_over_from_a_damaged_one(start_cluster):
    cluster = create_sorted_facts(start_cluster(2, SETTINGS, has_mirrors=True))
    damaged, intact = cluster.data_nodes
    stop_and_remove(cluster, intact)
    rewrite_files(cluster)
    assert list(damaged.data_directory.rglob("*.rowids"))
    remove_files(damaged)
    cluster.start(intact)
    check_totals_after_restart(cluster)


@pytest.fixture
def damaged_survivor(start_cluster):
    """Returns a cluster whose second node has lost its files, and whose first one is down."""
    cluster = create_sorted_facts(start_cluster(3, SETTINGS, has_mirrors=True))
    intact, damaged, _ = cluster.data_nodes
    rewrite_files(cluster)
    stop_and_remove(cluster, damaged)
    remove_files(damaged)
    intact.kill()
    run_command(cluster, "start", "--node", damaged.name, "--timeout=1")
    expected_plan = ("needs acceptance", "damaged current replica")
    wait_until(lambda: cluster.execute(PLANS) == [expected_plan])
    return cluster


def test_damaged_replica_waits_for_the_intact_one(damaged_survivor):
    cluster = damaged_survivor
    assert (
        "rows of its damaged files may be missing" in run_command(cluster, "recover-shard").stdout
    )
    cluster.start(cluster.data_nodes[0])
    check_totals_after_restart(cluster)


def test_accepted_damage_serves_other_tables_and_is_still_repaired(damaged_survivor):
    cluster = damaged_survivor
    accept_data_loss(cluster)
    with pytest.raises(psycopg.errors.IoError):
        cluster.execute(TOTALS)
    cluster.start(cluster.data_nodes[0])
    check_totals_after_restart(cluster)


def test_damage_of_a_stale_replica_needs_its_own_acceptance(start_cluster):
    cluster = create_facts(start_cluster(2, SETTINGS, has_mirrors=True))
    stale, lost = cluster.data_nodes
    stop_and_remove(cluster, stale)
    cluster.execute(LATE_INSERT)
    remove_files(stale)
    lose_disk(lost)
    run_command(cluster, "start", "--timeout=1")
    wait_until(lambda: cluster.execute(PLANS) == [("needs acceptance", "stale replica")])
    result = run_command(cluster, "recover-shard", "--accept-data-loss")
    assert result.returncode == 1
    assert "rows of its damaged files may be missing" in result.stdout
    accept_data_loss(cluster)
    cluster.execute("TRUNCATE facts")
    assert cluster.execute(TOTALS) == [(0, None)]


def return_with_old_disk(cluster, node, disk):
    cluster.execute(LATE_INSERT)
    node.restore_disk(disk)
    assert run_command(cluster, "start").returncode == 1


def test_disk_from_before_two_splits_supplies_all_its_rows(start_cluster):
    cluster = create_facts(start_cluster(2, max_node_count=5))
    cluster.execute("CREATE TABLE notes AS SELECT generate_series(1, 20000) AS id")
    node = cluster.data_nodes[1]
    old_disk = node.copy_disk()
    cluster.resize(3)
    cluster.resize(5)
    return_with_old_disk(cluster, node, old_disk)
    accept_data_loss(cluster)
    cluster.start()
    assert cluster.fetch_value("SELECT sum(amount) FROM facts") == ROW_COUNT
    assert cluster.execute("SELECT count(*), count(DISTINCT id) FROM notes") == [(20000, 20000)]


def test_shard_that_an_old_disk_lacks_needs_its_own_acceptance(start_cluster):
    cluster = create_facts(start_cluster(2))
    node = cluster.data_nodes[0]
    old_disk = node.copy_disk()
    cluster.resize(1)
    return_with_old_disk(cluster, node, old_disk)
    result = run_command(cluster, "recover-shard", "--accept-data-loss")
    assert result.returncode == 1
    assert "all its rows would be lost" in result.stdout
    assert cluster.execute(PLANS) == [("needs acceptance", "none")]
    accept_data_loss(cluster)
    assert 0 < cluster.fetch_value("SELECT count(*) FROM facts") < ROW_COUNT


def test_advice_omits_a_chosen_node_that_lacks_the_remaining_shards(start_cluster):
    cluster = create_facts(start_cluster(2))
    node = cluster.data_nodes[0]
    old_disk = node.copy_disk()
    cluster.resize(1)
    return_with_old_disk(cluster, node, old_disk)
    result = run_command(cluster, "recover-shard", "--accept-data-loss", f"--from={node.name}")
    assert f"with --accept-data-loss and without --from {node.name}" in result.stderr
    accept_data_loss(cluster)


def test_unusable_choice_changes_nothing(start_cluster):
    cluster = create_facts(start_cluster(3, SETTINGS, has_mirrors=True))
    stale, current, _ = cluster.data_nodes
    stop_and_remove(cluster, stale)
    cluster.execute(LATE_INSERT)
    current.kill()
    run_command(cluster, "start", "--node", stale.name, "--timeout=1")
    wait_until(lambda: cluster.execute(PLANS) == [("needs acceptance", "stale replica")])
    for names in (["data1"], ["data1", "data0"], ["dta0"]):
        arguments = [f"--from={name}" for name in names]
        result = run_command(cluster, "recover-shard", "--accept-data-loss", *arguments)
        assert result.returncode == 1
        assert f'"{names[0]}"' in result.stderr
    cluster.start(current)
    assert cluster.execute(TOTALS) == [(ROW_COUNT + 1000, ROW_COUNT)]


def test_recovery_omits_a_transaction_without_a_status(start_cluster):
    cluster = create_facts(start_cluster(2))
    node = cluster.data_nodes[0]
    cluster.coordinator.arm_fault("commit_after_votes", "pause")
    insert = run_in_background(cluster.execute, "UPDATE facts SET amount = 0 WHERE id <= 100")
    cluster.coordinator.wait_for_fault("commit_after_votes")
    gxid = cluster.fetch_value(
        "SELECT backend_xid::text FROM pg_stat_activity WHERE query LIKE 'UPDATE facts%'"
    )
    cluster.stop(node, is_immediate=True)
    old_disk = node.copy_disk()
    cluster.start(node)
    cluster.coordinator.disarm_fault("commit_after_votes")
    insert.result()
    cluster.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")

    def are_databases_frozen():
        for name in ("template0", "template1", "postgres"):
            with cluster.connect(dbname=name) as session:
                session.execute("VACUUM FREEZE")
        query = f"SELECT bool_and(age(datfrozenxid) < age('{gxid}'::xid)) FROM pg_database"
        return cluster.fetch_value(query)

    wait_until(are_databases_frozen)
    # Unless it can remove a whole file of pg_xact, PostgreSQL applies the new limit at its start.
    cluster.restart()
    assert cluster.fetch_value(f"SELECT pg_xact_status('{gxid}') IS NULL")
    return_with_old_disk(cluster, node, old_disk)
    accept_data_loss(cluster)
    assert cluster.fetch_value("SELECT count(*) FROM facts WHERE id > 0") == ROW_COUNT


def resize_and_upgrade(cluster, node_count=3):
    """Splits the shards under VERSION_6, which records no split, and activates the next version."""
    cluster.resize(node_count)
    cluster.stop()
    cluster.settings["mpp.test_max_cluster_version"] = 7
    cluster.start()
    wait_until(lambda: cluster.fetch_value("SELECT mpp.get_cluster_version()") == 7)


def test_database_without_connections_delays_the_recovery_after_a_split(start_cluster):
    cluster = create_facts(start_cluster(2, VERSION_6, max_node_count=3))
    # An interrupted DROP DATABASE leaves such an invalid database, whose tables do not matter.
    cluster.execute("CREATE DATABASE abandoned ALLOW_CONNECTIONS false")
    cluster.execute("UPDATE pg_database SET datconnlimit = -2 WHERE datname = 'abandoned'")
    cluster.execute("CREATE DATABASE archive ALLOW_CONNECTIONS false")
    node = cluster.data_nodes[0]
    old_disk = node.copy_disk()
    resize_and_upgrade(cluster)
    return_with_old_disk(cluster, node, old_disk)
    result = run_command(cluster, "recover-shard", "--accept-data-loss")
    assert result.returncode != 0
    assert 'database "archive" allows no connections' in result.stderr
    cluster.execute("ALTER DATABASE archive ALLOW_CONNECTIONS true")
    accept_data_loss(cluster)
    assert cluster.fetch_value("SELECT sum(amount) FROM facts") == ROW_COUNT
