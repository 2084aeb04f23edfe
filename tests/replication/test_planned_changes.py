"""Planned stops and resizes complete under load, and fail no statement."""

import shutil
import threading
from contextlib import contextmanager

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.cluster import run_mppctl
from harness.commands import get_mppctl_error
from harness.hosts import Hosts
from harness.manual_hosts import ManualHosts
from harness.shards import list_copy_counts, list_shards, wait_for_balance, wait_for_removal

ROW_COUNT = 400000
CREATE_PARCELS = (
    "CREATE TABLE parcels AS"
    f" SELECT id, md5(id::text) AS label FROM generate_series(1, {ROW_COUNT}) id"
)
# Longer than the 4 s for which an automatic change holds back new writers.
TRANSACTION_SECONDS = 5


def open_cursor(cluster, query, row_count):
    session = cluster.connect(autocommit=False)
    session.execute(f"DECLARE export NO SCROLL CURSOR FOR {query}")
    session.execute(f"MOVE {row_count} IN export")
    return session


@contextmanager
def run_overlapping_writers(cluster):
    """Keeps at least one transaction open in every shard, unless new ones are held back.

    Yields the list of the transactions' errors.
    """
    is_finished, errors = threading.Event(), []
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")

    def write_batches(delay):
        is_finished.wait(delay)
        with cluster.connect() as session:
            while not is_finished.is_set():
                try:
                    with session.transaction():
                        session.execute("INSERT INTO scans SELECT generate_series(1, 1000)")
                        is_finished.wait(TRANSACTION_SECONDS)
                except psycopg.Error as error:
                    errors.append(error)
                # Transactions that were held back together would otherwise stay in step.
                is_finished.wait(delay / 2)

    writers = [run_in_background(write_batches, index * 0.7) for index in range(8)]
    try:
        wait_until(lambda: cluster.fetch_value("SELECT count(*) FROM scans"))
        yield errors
    finally:
        is_finished.set()
        for writer in writers:
            writer.result(120)


def test_stop_waits_for_a_read_that_cannot_be_repeated(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    cluster.execute(CREATE_PARCELS)
    node = cluster.data_nodes[1]
    reader = open_cursor(cluster, "SELECT *, gen_random_uuid() FROM parcels", 1000)
    reader.execute("SET mpp.session_memory_limit = '64kB'")
    reader.execute("DECLARE long NO SCROLL CURSOR FOR TABLE parcels; MOVE 10000 IN long")
    stop = run_in_background(cluster.stop, node)
    wait_for_removal(cluster, node)
    assert not cluster.fetch_value("SELECT mpp.announce_node_stop(1)")
    assert reader.execute("MOVE ALL IN export").rowcount == ROW_COUNT - 1000
    assert reader.execute("MOVE ALL IN long").rowcount == ROW_COUNT - 10000
    stop.result(60)
    assert node.get_pid() is None


def test_stop_fails_no_cursor_that_outlasts_its_timeout(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    cluster.execute(CREATE_PARCELS)
    reader = open_cursor(cluster, "SELECT *, gen_random_uuid() FROM parcels", 1000)
    result = run_mppctl("stop", "--dir", cluster.directory, "--node=data1", check=False)
    assert "no node was stopped, because a statement or cursor" in result.stderr
    assert reader.execute("MOVE ALL IN export").rowcount == ROW_COUNT - 1000
    cluster.stop(cluster.data_nodes[1])


def test_stop_of_a_host_fails_no_long_cursor(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.start()
        hosts.execute(CREATE_PARCELS)
        node = hosts.data_nodes[1]
        with hosts.connect(autocommit=False) as reader:
            reader.execute("SET mpp.session_memory_limit = '64kB'")
            reader.execute("DECLARE long NO SCROLL CURSOR FOR TABLE parcels")
            rows = reader.execute("FETCH 10000 IN long").fetchall()
            hosts.run("stop", node)
            rows += reader.execute("FETCH ALL IN long").fetchall()
        assert sorted(row[0] for row in rows) == list(range(1, ROW_COUNT + 1))


def test_stop_of_a_host_refuses_to_fail_a_transaction(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.start()
        hosts.execute(CREATE_PARCELS)
        node = hosts.data_nodes[1]
        command = ("stop", *hosts.get_layout(node))
        with open_cursor(hosts, "SELECT *, gen_random_uuid() FROM parcels", 1000) as session:
            assert "no node was stopped" in get_mppctl_error(*command)
            assert session.execute("MOVE ALL IN export").rowcount == ROW_COUNT - 1000
        wait_for_balance(hosts)
        with hosts.connect(autocommit=False) as session:
            session.execute("DELETE FROM parcels WHERE id <= 1000")
            assert "no node was stopped" in get_mppctl_error(*command)
        assert hosts.execute("SELECT count(*) FROM parcels") == [(ROW_COUNT - 1000,)]
        # The stop of the last replicas is a shutdown of the cluster.
        for node in hosts.data_nodes:
            hosts.run("stop", node)
            assert node.get_pid() is None


def test_stop_refuses_to_take_the_last_replica(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    cluster.execute(CREATE_PARCELS)
    stale, last = cluster.data_nodes[:2]
    stale.kill()
    wait_for_removal(cluster, stale)
    shards = list_shards(cluster, last)
    result = run_mppctl(
        "stop", "--dir", cluster.directory, "--node=data1", "--timeout=5", check=False
    )
    assert "no node was stopped" in result.stderr
    assert list_shards(cluster, last) == shards
    cluster.start(stale)
    cluster.stop(last)
    assert cluster.fetch_value("SELECT count(*) FROM parcels") == ROW_COUNT


def test_stop_waits_for_a_coordinator_that_accepts_sessions_slowly(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    cluster.execute("ALTER SYSTEM SET pre_auth_delay = '4s'")
    cluster.execute("SELECT pg_reload_conf()")
    wait_until(lambda: cluster.fetch_value("SHOW pre_auth_delay") == "4s")
    cluster.stop(cluster.data_nodes[1])
    assert "because the node is being stopped" in cluster.coordinator.read_log()


def test_shrinking_fails_no_cursor(start_cluster):
    cluster = start_cluster(3)
    cluster.execute(CREATE_PARCELS)
    repeatable = cluster.connect(autocommit=False)
    repeatable.execute("DECLARE export NO SCROLL CURSOR FOR SELECT id, label FROM parcels")
    rows = repeatable.execute("FETCH 10 FROM export").fetchall()
    unrepeatable = open_cursor(cluster, "TABLE parcels", 100000)
    arguments = ("resize", "--dir", cluster.directory, "--nodes=2", "--timeout=8")
    wait_until(lambda: "reads from it" in run_mppctl(*arguments, check=False).stderr)
    assert unrepeatable.execute("MOVE ALL IN export").rowcount == ROW_COUNT - 100000
    cluster.resize(2)
    rows += repeatable.execute("FETCH ALL FROM export").fetchall()
    assert sorted(row[0] for row in rows) == list(range(1, ROW_COUNT + 1))


def test_stop_under_overlapping_writers_fails_none(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    with run_overlapping_writers(cluster) as errors:
        result = run_mppctl("stop", "--dir", cluster.directory, "--node=data1")
    assert (errors, result.stderr) == ([], "")


def test_stop_beside_an_open_writer_delays_nobody_and_names_it(start_cluster):
    settings = {"mpp.slow_flush_latency": 0, "mpp.peer_timeout": "60s"}
    cluster = start_cluster(2, settings, has_mirrors=True)
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")
    insertion = "INSERT INTO scans SELECT generate_series(1, 1000)"
    idle, writer = cluster.connect(autocommit=False), cluster.connect()
    idle.execute(insertion)
    command = ("stop", "--dir", cluster.directory, "--node=data1")
    stop = run_in_background(lambda: run_mppctl(*command, "--timeout=8", check=False))
    wait_until(lambda: cluster.coordinator.read_log().count("is still open") >= 4)
    # The controller logs a failed attempt before it ends the attempt.
    writer.execute(insertion)
    cluster.coordinator.arm_fault("shard_lock_before_wait", "error")
    # A commit could also wait for the copies that follow the refused stop.
    with writer.transaction(force_rollback=True):
        writer.execute(insertion)
    cluster.coordinator.disarm_fault("shard_lock_before_wait")
    assert f"pid {idle.info.backend_pid}," in stop.result(60).stderr
    assert cluster.data_nodes[1].get_pid()
    run_mppctl(*command, "--force")
    with pytest.raises(psycopg.Error):
        idle.commit()
    assert cluster.fetch_value("SELECT count(*) FROM scans") == 1000


def test_copies_return_after_a_refused_stop_beside_the_open_writer(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")
    cluster.connect(autocommit=False).execute("INSERT INTO scans SELECT generate_series(1, 1000)")
    with pytest.raises(RuntimeError, match="no node was stopped"):
        run_mppctl("stop", "--dir", cluster.directory, "--node=data1", "--timeout=3")
    wait_until(lambda: set(list_copy_counts(cluster)) == {2})


def test_resize_under_overlapping_writers_completes(start_cluster):
    cluster = start_cluster(1, max_node_count=2)
    cluster.set_node_count(2)
    with run_overlapping_writers(cluster) as errors:
        result = run_mppctl(
            "resize", "--dir", cluster.directory, "--nodes=2", "--timeout=40", check=False
        )
    assert (errors, result.returncode) == ([], 0), result.stderr


def test_held_back_writer_passes_the_stop_if_it_blocks_an_earlier_one(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")
    insertion = "INSERT INTO scans SELECT generate_series(1, 1000)"
    earlier = cluster.connect(autocommit=False)
    earlier.execute(insertion)
    stop = run_in_background(run_mppctl, "stop", "--dir", cluster.directory, "--node=data1")
    wait_until(lambda: "is still open" in cluster.coordinator.read_log())
    later = run_in_background(cluster.execute, f"SELECT pg_advisory_xact_lock(1); {insertion}")
    wait_until(
        lambda: (
            later.done() or cluster.execute("SELECT 1 FROM pg_locks WHERE locktype = 'advisory'")
        )
    )
    earlier.execute("SELECT pg_advisory_xact_lock(1)")
    earlier.commit()
    later.result(60)
    assert stop.result(60).stderr == ""
    assert cluster.fetch_value("SELECT count(*) FROM scans") == 2000


def test_stop_waits_for_a_write_that_has_chosen_its_source_nodes(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    cluster.execute(f"{CREATE_PARCELS}; ANALYZE parcels")
    cluster.execute("CREATE TABLE copies (id int) WITH (mpp.replicated)")
    node = cluster.data_nodes[2]
    # The node has not opened its replicas yet, as for a statement in the admission queue.
    node.arm_fault("query_start", "pause")
    write = run_in_background(cluster.execute, "INSERT INTO copies SELECT id FROM parcels")
    node.wait_for_fault("query_start")
    stop = run_in_background(cluster.stop, node)
    wait_until(lambda: "is still open" in cluster.coordinator.read_log())
    node.disarm_fault("query_start")
    write.result(60)
    stop.result(60)
    assert cluster.fetch_value("SELECT count(*) FROM copies") == ROW_COUNT


def test_write_to_a_replicated_table_waits_for_the_failover_of_its_source(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    cluster.execute(f"{CREATE_PARCELS}; ANALYZE parcels")
    cluster.execute("CREATE TABLE copies (id int) WITH (mpp.replicated)")
    cluster.data_nodes[2].kill()
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
    cluster.execute("INSERT INTO copies SELECT id FROM parcels")
    assert cluster.fetch_value("SELECT count(*) FROM copies") == ROW_COUNT


def test_stop_refuses_the_last_copy_of_the_replicated_tables(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    survivor, full = cluster.data_nodes
    cluster.execute("CREATE TABLE depots (id int) WITH (mpp.replicated)")
    cluster.execute("ALTER SYSTEM SET mpp.reserved_disk_space = '2000GB'", full)
    cluster.stop(full)
    cluster.execute("INSERT INTO depots SELECT generate_series(1, 20000)")
    run_mppctl("start", "--dir", cluster.directory, "--timeout=3", check=False)
    # The other shards are empty, so their copies need no space.
    query = "SELECT shard FROM mpp.shards WHERE state <> 'synchronized'"
    wait_until(lambda: cluster.execute(query) == [(-1,)])
    arguments = ("stop", "--dir", cluster.directory, "--node", survivor.name, "--timeout=3")
    assert "no node was stopped" in run_mppctl(*arguments, check=False).stderr
    assert cluster.fetch_value("SELECT count(*) FROM depots") == 20000


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an open transaction's rows and locks exist only on its leaders, which so cannot change",
)
def test_returned_node_regains_its_leaderships_beside_an_open_writer(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    node = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")
    cluster.stop(node)
    writer = cluster.connect(autocommit=False)
    writer.execute("INSERT INTO scans SELECT generate_series(1, 1000)")
    cluster.start(node)
    result = run_mppctl("rebalance", "--dir", cluster.directory, "--timeout=3", check=False)
    writer.commit()
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("command", ["start", "restore"])
def test_configuration_can_return_to_the_list_that_a_resize_has_replaced(
    start_cluster, tmp_path, command
):
    cluster = start_cluster(2, max_node_count=3)
    cluster.execute("CREATE TABLE parcels AS SELECT generate_series(1, 100) AS id")
    query = "SELECT name, host, port FROM mpp.nodes ORDER BY name"
    original_nodes = cluster.execute(query)
    original_config = (cluster.directory / "cluster.toml").read_text()
    config_path = tmp_path / "edited.toml"
    layout = ("--dir", cluster.directory, "--config", config_path)
    cluster.resize(1)
    config_path.write_text(
        original_config.replace(f"= {cluster.port + 4}", f"= {cluster.port + 6}")
    )
    run_mppctl("resize", *layout)
    cluster.set_node_count(2)
    assert cluster.execute(query) != original_nodes
    source = ()
    if command == "restore":
        run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
        source = ("--from", tmp_path / "backup")
    cluster.stop()
    if command == "restore":
        shutil.rmtree(cluster.directory)
    config_path.write_text(original_config)
    run_mppctl(command, *layout, "--host=127.0.0.1", *source)
    cluster.restart()
    assert cluster.execute(query) == original_nodes
    assert cluster.fetch_value("SELECT count(*) FROM parcels") == 100


def test_promotion_reverts_node_address(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.set_data_nodes(2)
        hosts.start()
        hosts.execute("CREATE TABLE parcels AS SELECT generate_series(1, 100) AS id")
        query = "SELECT port FROM mpp.nodes WHERE name = 'data1'"
        ((old_port,),) = hosts.execute(query)
        for node in (hosts.coordinator, hosts.data_nodes[1]):
            hosts.run("stop", node)
        hosts.edit_config(f"port = {old_port - 1}", f"port = {old_port + 1}")
        hosts.start()
        hosts.coordinator.kill()
        hosts.promote()
        wait_until(lambda: hosts.execute("TABLE mpp.balance"))
        assert hosts.execute(query) == [(old_port + 2,)]
        assert hosts.execute("SELECT count(*) FROM parcels") == [(100,)]


def test_node_list_edited_back_on_the_standby_applies(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=4) as hosts:
        hosts.set_data_nodes(3)
        hosts.start()
        node = hosts.data_nodes[2]
        for server in (hosts.coordinator, hosts.standby, node):
            hosts.run("stop", server)
        hosts.edit_config(f"port = {node.port}", f"port = {node.port + 2}")
        hosts.start()
        hosts.coordinator.kill()
        hosts.run("stop", hosts.standby)
        hosts.edit_config(f"port = {node.port + 2}", f"port = {node.port}")
        hosts.run("start", hosts.standby)
        hosts.promote()
        wait_until(lambda: hosts.execute("TABLE mpp.balance"))
        assert hosts.execute("SELECT port FROM mpp.nodes WHERE name = 'data2'") == [
            (node.port + 1,)
        ]


def test_edit_on_the_standby_does_not_undo_a_later_one(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=4) as hosts:
        hosts.set_data_nodes(3)
        hosts.start()
        node = hosts.data_nodes[2]
        for server in (hosts.coordinator, hosts.standby, node):
            hosts.run("stop", server)
        hosts.edit_config(f"port = {node.port}", f"port = {node.port + 2}")
        hosts.start()
        for server in (hosts.coordinator, node):
            hosts.run("stop", server)
        hosts.edit_config(f"port = {node.port + 2}", f"port = {node.port}")
        hosts.run("start", node)
        hosts.run("start", hosts.coordinator)
        hosts.wait_for_attachment()
        hosts.execute("CREATE TABLE parcels (id int)")
        hosts.coordinator.kill()
        hosts.promote()
        wait_until(lambda: hosts.execute("TABLE mpp.balance"))
        query = "SELECT port FROM mpp.nodes WHERE name = 'data2'"
        assert hosts.execute(query) == [(node.port + 1,)]


def test_outdated_node_list_does_not_undo_a_resize(start_cluster):
    cluster = start_cluster(2)
    # As two resizes on another machine do that replace a node by one with another address.
    node_list = cluster.fetch_value("SHOW mpp.data_nodes").replace(
        "data1=127.0.0.1", "data1=localhost"
    )
    cluster.execute(f"SELECT mpp.set_data_nodes('{node_list}', '')")
    cluster.restart()
    assert cluster.fetch_value("SELECT host FROM mpp.nodes WHERE name = 'data1'") == "localhost"
