"""Loads, merges, adoption and replica copies on data nodes with eight threads."""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from harness.shards import list_copy_counts, wait_for_balance, wait_for_removal

SETTINGS = {"mpp.executor_threads": 8, "mpp.write_buffer": "2GB"}
# Each of the 8 shards gets enough rows for a parallel build.
ROW_COUNT = 200_000
TOTALS_QUERY = """SELECT count(*), count(DISTINCT id), sum(amount::bigint * id) FROM facts
    WHERE day = id * 7 % 1000 AND note = 'note ' || id % 5000"""


def list_content_keys(node):
    return {path.name.split(".")[0] for path in node.data_directory.glob("mpp_segments/*.segment")}


def test_both_replicas_keep_all_rows_and_concurrent_updates(start_cluster):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    first_node, second_node = cluster.data_nodes
    cluster.execute(
        "CREATE TABLE facts (id integer PRIMARY KEY, day integer, amount integer, note text)"
        " WITH (mpp.order_by = 'day')"
    )
    for first_id in range(1, 5):
        cluster.execute(
            "INSERT INTO facts SELECT id, id * 7 % 1000, 0, 'note ' || id % 5000"
            f" FROM generate_series({first_id}, {ROW_COUNT}, 4) id"
        )
    generator = random.Random(1)
    updated_ids = []
    with ThreadPoolExecutor() as executor, cluster.connect() as connection:
        vacuum = executor.submit(cluster.execute, "VACUUM facts")
        while not vacuum.done():
            updated_ids.append(generator.randint(1, ROW_COUNT))
            connection.execute(f"UPDATE facts SET amount = amount + 1 WHERE id = {updated_ids[-1]}")
        vacuum.result()
    cluster.execute("UPDATE facts SET amount = amount + 1")
    cluster.execute("VACUUM facts")
    expected = [(ROW_COUNT, ROW_COUNT, sum(updated_ids) + ROW_COUNT * (ROW_COUNT + 1) // 2)]
    assert cluster.execute(TOTALS_QUERY) == expected
    wait_until(lambda: list_content_keys(first_node) == list_content_keys(second_node))

    first_node.kill()
    shutil.rmtree(first_node.data_directory)
    wait_for_removal(cluster, first_node)
    assert cluster.execute(TOTALS_QUERY) == expected
    cluster.start()
    wait_until(lambda: set(list_copy_counts(cluster)) == {2})
    wait_for_balance(cluster)
    second_node.kill()
    assert cluster.execute(TOTALS_QUERY) == expected


def test_follower_adopts_again_after_its_late_vacuum(start_cluster):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    first_node, second_node = cluster.data_nodes
    cluster.execute("CREATE TABLE facts (id integer, note text) WITH (mpp.replicated)")
    insert = "INSERT INTO facts SELECT id, md5(id::text) FROM generate_series(1, {}) id"
    for _ in range(2):
        cluster.execute(insert.format(10_000))
    second_node.arm_fault("cleanup_before_removal", "pause")
    with ThreadPoolExecutor() as executor:
        vacuum = executor.submit(cluster.execute, "VACUUM facts")
        try:
            merged_keys = wait_until(lambda: list_content_keys(first_node))
            wait_until(lambda: merged_keys <= list_content_keys(second_node))
            cluster.execute(insert.format(20_000))
            # Its vote follows the outcome of the load, whose segment can then be merged.
            cluster.execute(insert.format(1))
        finally:
            second_node.disarm_all_faults()
        vacuum.result()
    wait_until(lambda: list_content_keys(first_node) == list_content_keys(second_node))
    first_node.kill()
    assert cluster.fetch_value("SELECT count(*) FROM facts") == 40_001
