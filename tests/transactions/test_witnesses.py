"""In a large cluster, four witnesses store a commit's position, and every disk check meets one."""

import shutil
from functools import partial

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import run_in_background
from harness.shards import wait_for_removal, wait_for_witnesses

NODE_COUNT = 9
SETTINGS = {"mpp.peer_timeout": "3s", "mpp.enable_witnesses": "on"}
NOTE = "INSERT INTO notes VALUES (1)"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(NODE_COUNT, SETTINGS)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    wait_for_witnesses(cluster, cluster.data_nodes[:5])
    return cluster


def is_past_error(cluster, statement, message, node=None):
    try:
        cluster.execute(statement, node)
    except psycopg.OperationalError as error:
        return message not in str(error)
    return True


def start_nodes(cluster, nodes, *options):
    selection = [f"--node={node.name}" for node in nodes]
    run_mppctl("start", "--dir", cluster.directory, *selection, *options, check=False)
    # Crash recovery can outlast a short --timeout.
    for node in nodes:
        wait_until(partial(is_past_error, cluster, "SELECT 1", "connection failed", node))


def restore_disks_from_before_commit(cluster, servers, lost_nodes=()):
    """Gives `servers` disks that lack only one commit, before which `lost_nodes` are killed."""
    coordinator = cluster.coordinator
    with cluster.connect(autocommit=False) as connection:
        connection.execute(NOTE)
        # This commit makes the id of the open transaction durable.
        cluster.execute("CREATE SCHEMA later")
        # The dispatcher then neither informs other nodes nor replaces the witnesses.
        coordinator.arm_fault("resolver_before_round", "pause")
        coordinator.wait_for_fault("resolver_before_round")
        old_disks = [server.copy_disk(f"old_{server.name}") for server in servers]
        for node in lost_nodes:
            node.kill()
    cluster.kill()
    for server, old_disk in zip(servers, old_disks, strict=True):
        server.restore_disk(old_disk)


def wait_for_answers(cluster, answer_count):
    query = "SELECT 1 FROM mpp.nodes WHERE last_error ~ 'is empty|waits for most' OR state = 'up'"
    wait_until(lambda: len(cluster.execute(query)) == answer_count)


def test_default_settings_detect_a_rollback_of_the_coordinator_and_four_nodes(start_cluster):
    cluster = start_cluster(NODE_COUNT)
    coordinator, nodes = cluster.coordinator, cluster.data_nodes
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    # Afterwards, only nodes[4] has the commit's position.
    restore_disks_from_before_commit(cluster, [coordinator, *nodes[:4]], lost_nodes=nodes[5:])
    late_nodes = nodes[5:]
    start_nodes(cluster, [node for node in cluster.nodes if node not in late_nodes], "--timeout=3")
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy|have not confirmed"):
        cluster.execute("TABLE notes")
    start_nodes(cluster, late_nodes, "--timeout=3")
    wait_until(partial(is_past_error, cluster, "TABLE notes", "have not confirmed"))
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
        cluster.execute("TABLE notes")


def start_uninformed_majority(cluster):
    """Rolls back the coordinator and one of three nodes. Returns the stopped node that objects."""
    coordinator, nodes = cluster.coordinator, cluster.data_nodes
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    restore_disks_from_before_commit(cluster, [coordinator, nodes[0]], lost_nodes=[nodes[2]])
    start_nodes(cluster, [coordinator, nodes[0], nodes[2]], "--timeout=3")
    return nodes[1]


def wait_for_awaited_node(cluster, node):
    query = rf"SELECT count(*) FROM mpp.nodes WHERE last_error ~ 'waits for all.*: {node.name}\)'"
    wait_until(lambda: cluster.execute(query) == [(2,)])


def test_restarted_majority_waits_for_the_node_that_detects_a_joint_rollback(start_cluster):
    cluster = start_cluster(3, {"mpp.peer_timeout": "5min"})
    informed_node = start_uninformed_majority(cluster)
    wait_for_awaited_node(cluster, informed_node)
    result = run_in_background(cluster.execute, "TABLE notes")
    start_nodes(cluster, [informed_node], "--timeout=3")
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
        result.result()


def test_wait_for_objections_continues_when_the_majority_returns(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    informed_node = start_uninformed_majority(cluster)
    wait_for_awaited_node(cluster, informed_node)
    cluster.data_nodes[2].kill()
    expect_wait_for_node(cluster, informed_node)
    start_nodes(cluster, [cluster.data_nodes[2]], "--timeout=1")
    wait_for_awaited_node(cluster, informed_node)
    expect_wait_for_node(cluster, informed_node)
    expect_objection(cluster, informed_node)


def expect_wait_for_node(cluster, node):
    """Each attempt takes mpp.peer_timeout."""
    for _ in range(2):
        with pytest.raises(psycopg.OperationalError, match=f"nodes {node.name} have not") as error:
            cluster.execute("TABLE notes")
        assert "mppctl start --force" in error.value.diag.message_hint


def expect_objection(cluster, node):
    start_nodes(cluster, [node], "--timeout=1")
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE last_error ~ 'old copy'"))
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
        cluster.execute("TABLE notes")


def test_joint_rollback_is_detected_while_the_only_informed_node_stays_down(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    informed_node = start_uninformed_majority(cluster)
    wait_for_awaited_node(cluster, informed_node)
    expect_wait_for_node(cluster, informed_node)
    start = run_mppctl("start", "--dir", cluster.directory, "--node=coordinator")
    for output in (start.stderr, run_mppctl("status", "--dir", cluster.directory).stdout):
        assert f'run "mppctl start --force" (missing: {informed_node.name})' in output
    expect_objection(cluster, informed_node)


def test_joint_rollback_is_detected_by_a_node_that_the_old_disk_has_removed(start_cluster):
    cluster = start_cluster(3, SETTINGS | {"mpp.failover_delay": "100ms"}, has_mirrors=True)
    *other_nodes, returned_node = cluster.data_nodes
    servers = [cluster.coordinator, *other_nodes]
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    returned_node.kill()
    wait_for_removal(cluster, returned_node)
    with cluster.coordinator.pause():
        old_disks = [node.copy_disk(f"old_{node.name}") for node in other_nodes]
        old_disks.insert(0, cluster.coordinator.copy_disk())
    cluster.start()
    cluster.execute(NOTE)
    cluster.kill()
    for server, old_disk in zip(servers, old_disks, strict=True):
        server.restore_disk(old_disk)
    start_nodes(cluster, servers, "--timeout=3")
    wait_for_awaited_node(cluster, returned_node)
    expect_wait_for_node(cluster, returned_node)
    expect_objection(cluster, returned_node)


def test_restart_beside_a_lost_node_needs_force_until_that_is_drained(start_cluster):
    cluster = start_cluster(3, SETTINGS | {"mpp.failover_delay": "100ms"}, has_mirrors=True)
    *other_nodes, lost_node = cluster.data_nodes
    servers = [cluster.coordinator, *other_nodes]
    cluster.execute(f"CREATE TABLE notes (id int) USING heap; {NOTE}")
    lost_node.kill()
    wait_for_removal(cluster, lost_node)
    cluster.kill()
    start_nodes(cluster, servers, "--timeout=3")
    wait_for_awaited_node(cluster, lost_node)
    run_mppctl("start", "--dir", cluster.directory, "--node=coordinator", "--force")
    assert cluster.execute("TABLE notes") == [(1,)]

    path, entry = cluster.directory / "cluster.toml", f'name = "{lost_node.name}"'
    path.write_text(path.read_text().replace("'", '"').replace(entry, f"{entry}\ndrained = true"))
    run_mppctl("resize", "--dir", cluster.directory, "--config", path)
    cluster.kill()
    start_nodes(cluster, servers, "--timeout=3")
    wait_until(lambda: cluster.execute("TABLE notes"), ignored_errors=(psycopg.OperationalError,))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no remaining disk knows the commit")
def test_rollback_of_every_informed_disk_is_detected(cluster):
    coordinator, nodes = cluster.coordinator, cluster.data_nodes
    restore_disks_from_before_commit(cluster, [coordinator, *nodes[:5]], lost_nodes=nodes[5:])
    start_nodes(cluster, cluster.nodes)
    wait_until(partial(is_past_error, cluster, "TABLE notes", "have not confirmed"))
    assert not is_past_error(cluster, "TABLE notes", "disk is an old copy")


def test_only_informed_witness_is_awaited(cluster):
    coordinator, nodes = cluster.coordinator, cluster.data_nodes
    restore_disks_from_before_commit(cluster, [coordinator, *nodes[:3]], lost_nodes=nodes[4:5])
    start_nodes(cluster, [node for node in cluster.nodes if node != nodes[3]], "--timeout=3")
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE last_error ~ ': data3.$'"))
    expect_wait_for_node(cluster, nodes[3])
    expect_objection(cluster, nodes[3])


def test_disabled_witnesses_are_needed_for_one_more_start(cluster):
    coordinator, nodes = cluster.coordinator, cluster.data_nodes
    cluster.execute(NOTE)
    for node in (coordinator, *nodes[1:4]):
        node.kill()
    with nodes[0].pause():
        start_nodes(cluster, [coordinator], "--set=mpp.enable_witnesses=off", "--timeout=3")
        wait_for_answers(cluster, 5)
        with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
            cluster.execute("TABLE notes")
    wait_for_witnesses(cluster, [])
    assert cluster.execute("TABLE notes") == [(1,)]


def test_majority_with_one_witness_does_not_confirm_an_old_disk(cluster):
    coordinator, nodes = cluster.coordinator, cluster.data_nodes
    # Four nodes are fewer than half, so only the witnesses can acknowledge the commit.
    coordinator.arm_fault("resolver_before_round", "pause")
    coordinator.wait_for_fault("resolver_before_round")
    old_disk = coordinator.copy_disk()
    connection = cluster.connect()
    coordinator.arm_fault("commit_before_position", "pause")
    commit = run_in_background(connection.execute, NOTE)
    coordinator.wait_for_fault("commit_before_position")
    for node in nodes[4:]:
        node.kill()
    coordinator.disarm_fault("commit_before_position")
    commit.result()
    cluster.kill()
    coordinator.restore_disk(old_disk)
    coordinator.disarm_all_faults()
    start_nodes(cluster, [coordinator, *nodes[4:]])
    wait_for_answers(cluster, 5)
    with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
        cluster.execute("TABLE notes")
    assert cluster.execute("TABLE mpp.witnesses") == [(node.name, False) for node in nodes[:5]]

    # Nor does it after the witnesses have answered with empty disks.
    for node in nodes[:4]:
        shutil.rmtree(node.data_directory)
    start_nodes(cluster, nodes[:4], "--timeout=3")
    wait_for_answers(cluster, NODE_COUNT)
    with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
        cluster.execute("TABLE notes")
    start_nodes(cluster, [coordinator], "--force")
    wait_for_witnesses(cluster, nodes[4:])
    cluster.execute(NOTE)


def test_commit_without_its_witnesses_is_known_to_half_of_the_nodes(cluster):
    coordinator, nodes = cluster.coordinator, cluster.data_nodes
    restore_disks_from_before_commit(cluster, [coordinator], lost_nodes=nodes[:4])
    start_nodes(cluster, [coordinator, *nodes[:4], nodes[8]])
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
        cluster.execute("TABLE notes")


def test_lost_witnesses_are_replaced_and_no_longer_needed_for_a_start(cluster):
    coordinator, nodes = cluster.coordinator, cluster.data_nodes
    with nodes[0].pause(), nodes[1].pause():
        cluster.execute(NOTE)
    for node in nodes[:4]:
        node.kill()
    cluster.execute(NOTE)
    wait_for_witnesses(cluster, nodes[4:])
    coordinator.kill()
    start_nodes(cluster, [coordinator])
    assert cluster.execute("TABLE notes") == [(1,), (1,)]


def test_restored_and_shrunken_cluster_needs_no_former_witness(cluster, tmp_path):
    cluster.execute(NOTE)
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    cluster.stop(is_immediate=True)
    cluster.close_connections()
    shutil.rmtree(cluster.directory)
    layout = ("--dir", cluster.directory, "--port", cluster.port)
    run_mppctl("restore", "--from", tmp_path / "backup", *layout)
    wait_for_witnesses(cluster, cluster.data_nodes[:5])
    cluster.resize(1)
    cluster.kill()
    cluster.start()
    assert cluster.execute("TABLE notes") == [(1,)]
    assert cluster.execute("TABLE mpp.witnesses") == []


@pytest.mark.parametrize("survivor_name", ["coordinator", "standby"])
def test_restarted_server_wins_an_election_only_with_two_witnesses(start_cluster, survivor_name):
    delays = {"mpp.promotion_delay": 0, "mpp.detachment_delay": 0}
    cluster = start_cluster(NODE_COUNT, SETTINGS | delays)
    standby, nodes = cluster.add_standby(), cluster.data_nodes
    survivor = standby if survivor_name == "standby" else cluster.coordinator
    cluster.execute(f"CREATE TABLE notes (id int) USING heap; {NOTE}")
    wait_for_witnesses(cluster, nodes[:5])
    query = "SELECT voter_count FROM mpp.standby"
    wait_until(lambda: cluster.fetch_value(query, standby) == NODE_COUNT)
    for name in delays:
        cluster.execute(f"ALTER SYSTEM SET {name} = '50ms'", survivor)
    with cluster.coordinator.pause():
        standby.kill()
        for node in nodes[:4]:
            node.kill()
        cluster.coordinator.kill()
    log_offset = len(survivor.read_log())
    start_nodes(cluster, [survivor], "--timeout=3")
    wait_until(lambda: cluster.execute("SELECT 1", survivor), ignored_errors=(psycopg.Error,))
    # This takes mpp.peer_timeout, which is many times the delay of the election.
    with pytest.raises(psycopg.OperationalError):
        cluster.execute("TABLE notes", survivor)
    log = survivor.read_log()[log_offset:]
    assert "is being promoted" not in log
    assert "commits without a standby" not in log
    start_nodes(cluster, nodes[:1], "--timeout=3")
    wait_until(lambda: "commits without a standby" in survivor.read_log()[log_offset:])
    start_nodes(cluster, nodes[1:4], "--timeout=3")
    wait_until(lambda: cluster.execute(NOTE, survivor) == [], ignored_errors=(psycopg.Error,))
