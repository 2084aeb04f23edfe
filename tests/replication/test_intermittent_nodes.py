"""A node that pauses again and again loses its replicas, but only after they have been copied."""

import time

from harness import wait_until
from harness.shards import list_copy_counts, list_shards


def test_node_that_pauses_repeatedly_is_evicted(start_cluster):
    settings = {"mpp.peer_timeout": "60s", "mpp.repair_delay": "5s", "fsync": "off"}
    cluster = start_cluster(3, settings, has_mirrors=True)
    cluster.execute("CREATE TABLE scans AS SELECT generate_series(1, 1000) AS id")
    node = cluster.data_nodes[1]

    def pause_and_list_shards():
        with node.pause():
            time.sleep(2.5)
        time.sleep(1)
        assert min(list_copy_counts(cluster)) >= 2
        return [shard for shard in list_shards(cluster, node) if shard >= 0]

    wait_until(lambda: not pause_and_list_shards(), timeout=120)
    with node.pause():
        cluster.execute("SET statement_timeout = '30s'; INSERT INTO scans VALUES (1), (2), (3)")
    assert cluster.fetch_value("SELECT count(*) FROM scans") == 1003
