"""VACUUM leaves no adoption of its merges to the background."""

import psycopg
import pytest

from harness import wait_until
from harness.relay import relay_first_node
from harness.shards import list_segment_files, wait_for_balance

# Fewer segments than a background merge needs, each too large for a replica's own small merges.
BATCH_COUNT, BATCH_ROW_COUNT = 3, 100_000


def list_content_keys(node):
    return {path.name.partition(".")[0] for path in list_segment_files(node)}


@pytest.mark.parametrize("placement", ["mpp.distributed_by = 'id'", "mpp.replicated"])
def test_mirrors_have_the_merged_files_when_vacuum_returns(start_cluster, placement):
    cluster = start_cluster(2, has_mirrors=True)
    first_node, second_node = cluster.data_nodes
    wait_for_balance(cluster)
    cluster.execute(f"CREATE TABLE facts (id integer, note text) WITH ({placement})")
    for _ in range(BATCH_COUNT):
        cluster.execute(f"""INSERT INTO facts SELECT id, md5(id::text)
                            FROM generate_series(1, {BATCH_ROW_COUNT}) id""")
    loaded_keys = list_content_keys(first_node)
    cluster.execute("VACUUM facts")
    keys_at_return = [list_content_keys(node) for node in cluster.data_nodes]

    # The replaced files may be removed later.
    def get_final_keys():
        keys = list_content_keys(first_node)
        return keys.isdisjoint(loaded_keys) and keys == list_content_keys(second_node) and keys

    final_keys = wait_until(get_final_keys)
    assert all(final_keys <= keys for keys in keys_at_return)
    first_node.kill()
    assert cluster.fetch_value("SELECT count(*) FROM facts") == BATCH_COUNT * BATCH_ROW_COUNT


def test_vacuum_awaits_no_adoption_beside_a_cut_link(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    relays = relay_first_node(cluster)
    try:
        wait_for_balance(cluster)
        cluster.execute("CREATE TABLE facts AS SELECT 1 AS id")
        for node in cluster.data_nodes:
            node.arm_fault("vacuum_before_adoption", "error")
        with pytest.raises(psycopg.Error, match="vacuum_before_adoption"):
            cluster.execute("VACUUM facts")
        relays["data1"].reject_connections()
        query = "SELECT 1 FROM mpp.node_load WHERE avoidance_reason = 'partitioned'"
        wait_until(lambda: cluster.execute(query))
        cluster.execute("VACUUM facts")
    finally:
        for relay in relays.values():
            relay.close()
