"""A statement waits for a node whose disk hangs only until other replicas have taken over."""

from harness import wait_until
from harness.accounts import run_in_background
from harness.shards import list_segment_files, list_shards, wait_for_balance

# The key 0 has the hash 0, so it is in the first shard, which the first node leads.
INSERTION = "INSERT INTO {} SELECT 0, generate_series(1, 20000)"


def test_writer_does_not_wait_for_a_replaced_leader(start_cluster):
    cluster = start_cluster(2, {"mpp.scrub_pause": "1s"}, has_mirrors=True)
    node = cluster.data_nodes[0]
    for table in ("parcels", "scans"):
        cluster.execute(
            f"CREATE TABLE {table} (depot int, id int) WITH (mpp.distributed_by = 'depot')"
        )
    cluster.execute(INSERTION.format("parcels"))
    (path,) = list_segment_files(node)
    node.arm_fault("segment_file_written", "pause")
    load = run_in_background(cluster.execute, INSERTION.format("scans"))
    node.wait_for_fault("segment_file_written")
    # Damage replaces the leader as a hanging flush does, but no timeout then disconnects the node.
    path.unlink()
    assert "has changed during the transaction" in str(load.exception(60))
    node.disarm_fault("segment_file_written")
    wait_for_balance(cluster)
    assert cluster.fetch_value("SELECT count(*) FROM scans") == 0


def test_hanging_disk_fails_a_writer_but_no_cursor(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    node = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")
    cluster.execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000000) AS id")
    reader = cluster.connect(autocommit=False)
    reader.execute("DECLARE export NO SCROLL CURSOR FOR SELECT id, random() FROM parcels")
    reader.execute("MOVE 50000 IN export")
    insertion = "INSERT INTO scans SELECT generate_series(1, {})"
    node.arm_fault("segment_file_written", "pause")
    load = run_in_background(cluster.execute, insertion.format(400000))
    node.wait_for_fault("segment_file_written")
    # This stops all later flushes of the node.
    node.arm_fault("vote_before_flush", "pause")
    run_in_background(cluster.execute, insertion.format(100))
    # The node is disconnected only later, which would raise 08006.
    assert "has changed during the transaction" in str(load.exception(60))
    node.disarm_all_faults()
    wait_for_balance(cluster)
    assert reader.execute("MOVE ALL IN export").rowcount == 950000
    assert cluster.fetch_value("SELECT count(*) FROM scans WHERE id > 100") == 0


def test_reads_continue_while_a_disk_hangs(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    node = cluster.data_nodes[0]
    cluster.execute("""
        CREATE TABLE parcels (id int PRIMARY KEY);
        INSERT INTO parcels SELECT generate_series(0, 99);
        CREATE TABLE depots WITH (mpp.replicated) AS TABLE parcels""")
    readers = [cluster.connect(), cluster.connect()]
    readers[0].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE parcels")

    def read_and_list_shards():
        shards = list_shards(cluster, node)
        for reader in readers:
            assert reader.execute("SELECT FROM parcels JOIN depots USING (id)").rowcount == 100
            assert reader.execute("SELECT FROM parcels WHERE id = 0").rowcount == 1
        return shards

    node.arm_fault("vote_before_flush", "pause")
    insertion = run_in_background(cluster.execute, "CREATE TABLE scans AS TABLE parcels")
    node.wait_for_fault("vote_before_flush")
    wait_until(lambda: not read_and_list_shards())
    node.disarm_all_faults()
    wait_until(lambda: len(read_and_list_shards()) == 9)
    insertion.exception()


def test_hanging_disk_is_removed_while_the_others_are_slow(start_cluster):
    cluster = start_cluster(2, {"fsync": "off"}, has_mirrors=True)
    hanging, slow = cluster.data_nodes
    slow.arm_fault("group_commit_start", "delay")
    hanging.arm_fault("group_commit_start", "pause")
    wait_until(lambda: not list_shards(cluster, hanging))
    # The disconnection follows much later, and has another reason.
    assert "because its disk hangs" in cluster.coordinator.read_log()
    hanging.disarm_all_faults()


def test_vacuum_does_not_wait_for_a_removed_node(start_cluster):
    cluster = start_cluster(2, {"autovacuum": "off"}, has_mirrors=True)
    node = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE scans AS SELECT generate_series(1, 100) AS id")
    # This stops all later flushes of the node.
    node.arm_fault("vote_before_flush", "pause")
    insertion = run_in_background(cluster.execute, "CREATE TABLE parcels AS TABLE scans")
    node.wait_for_fault("vote_before_flush")
    cluster.execute("VACUUM scans")
    node.disarm_all_faults()
    insertion.exception()


def test_request_does_not_wait_for_a_removed_node(start_cluster):
    settings = {"mpp.executor_threads": 1, "mpp.segment_file_min_rows": 128}
    cluster = start_cluster(2, settings, has_mirrors=True)
    node = cluster.data_nodes[0]
    cluster.execute("""
        CREATE TABLE scans (depot int, id int) WITH (mpp.distributed_by = 'depot');
        CREATE TABLE parcels AS SELECT generate_series(1, 400) AS id""")
    node.arm_fault("vote_before_flush", "pause")
    writers = [run_in_background(cluster.execute, "INSERT INTO scans VALUES (0, 0)")]
    node.wait_for_fault("vote_before_flush")
    # These occupy all threads that serve requests, unless the node has been removed already.
    node.arm_fault("segment_file_written", "pause")
    insertion = "INSERT INTO scans VALUES " + ", ".join(f"(0, {row})" for row in range(1000))
    writers += [run_in_background(cluster.execute, insertion) for _ in range(8)]
    query = "SELECT count(*) >= 9 FROM pg_stat_activity WHERE wait_event = 'MppDataNode'"
    wait_until(lambda: cluster.fetch_value(query) or any(writer.done() for writer in writers))
    error = run_in_background(cluster.execute, "SELECT * FROM parcels FOR UPDATE").exception()
    node.disarm_all_faults()
    # That is the error of the disconnection, which follows much later.
    assert "did not flush" not in str(error)
    for writer in writers:
        writer.exception()
