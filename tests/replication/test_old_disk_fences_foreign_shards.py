"""recover-shard fences no shard of a down node for an old disk that never had that shard."""

from test_lost_shards import LATE_INSERT, ROW_COUNT, accept_data_loss, create_facts, run_command
from test_repeated_split_loses_rows import repeat_acceptance

from harness import wait_until
from harness.shards import list_shards

LOST_SHARDS = "SELECT shard, state FROM mpp.lost_shards"


def test_down_node_serves_its_shards_after_a_recovery_without_force(start_cluster):
    cluster = create_facts(start_cluster(5))
    # The command accepts the shards in ascending order, so those of `down_node` come first.
    down_node, restored_node = cluster.data_nodes[0], cluster.data_nodes[4]
    shard_ids = (list_shards(cluster, restored_node) | list_shards(cluster, down_node)) - {-1}
    old_disk = restored_node.copy_disk()
    cluster.execute(LATE_INSERT)
    down_node.kill()
    restored_node.restore_disk(old_disk)
    run_command(cluster, "start", "--node", restored_node.name, "--timeout=3")
    expected_rows = [(shard_id, "needs acceptance") for shard_id in sorted(shard_ids)]
    wait_until(lambda: sorted(cluster.execute(LOST_SHARDS)) == expected_rows)

    assert run_command(cluster, "recover-shard", "--accept-data-loss").returncode == 1
    run_command(cluster, "start", "--node", down_node.name, "--timeout=3")
    state_query = f"SELECT state FROM mpp.nodes WHERE name = '{down_node.name}'"
    wait_until(lambda: cluster.fetch_value(state_query) == "up")
    down_nodes_query = "SELECT 1 FROM mpp.lost_shards WHERE down_nodes IS NOT NULL"
    wait_until(lambda: not cluster.execute(down_nodes_query))
    # The disk of `down_node` is current, so none of its shards needs an acceptance.
    assert not cluster.execute(f"SELECT * FROM mpp.lost_shards WHERE node = '{down_node.name}'")
    if cluster.execute(LOST_SHARDS):
        accept_data_loss(cluster)
    assert cluster.fetch_value("SELECT sum(amount) FROM facts") == ROW_COUNT


def test_forced_recovery_still_uses_an_unread_disk_from_before_a_split(start_cluster):
    cluster = create_facts(start_cluster(1, max_node_count=5))
    restored_node = cluster.data_nodes[0]
    old_disk = restored_node.copy_disk()
    cluster.resize(5)
    down_node = cluster.data_nodes[4]
    shard_ids = (list_shards(cluster, restored_node) | list_shards(cluster, down_node)) - {-1}
    cluster.execute(LATE_INSERT)
    down_node.kill()
    restored_node.restore_disk(old_disk)
    run_command(cluster, "start", "--node", restored_node.name, "--timeout=3")
    expected_rows = [(shard_id, "needs acceptance") for shard_id in sorted(shard_ids)]
    wait_until(lambda: sorted(cluster.execute(LOST_SHARDS)) == expected_rows)
    # The shards are also lost while that node is still starting, and --force would give it up.
    query = f"SELECT state FROM mpp.nodes WHERE name = '{restored_node.name}'"
    wait_until(lambda: cluster.fetch_value(query) == "refused")
    repeat_acceptance(cluster, "--force")
    assert cluster.fetch_value("SELECT sum(amount) FROM facts") == ROW_COUNT


def test_first_query_of_a_session_names_a_lost_node_that_a_resize_has_added(start_cluster):
    cluster = start_cluster(2, max_node_count=3)
    cluster.resize(3)
    cluster.data_nodes[2].kill()

    def list_down_nodes():
        with cluster.connect() as session:
            return session.execute("SELECT DISTINCT down_nodes FROM mpp.lost_shards").fetchall()

    wait_until(lambda: list_down_nodes() == [("data2",)])
