"""A server that comes back with an old, empty or foreign disk is refused, and harms nothing."""

import shutil
import subprocess
from contextlib import contextmanager

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.node import FAULT_DIRECTORY_NAME

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def cluster(module_cluster):
    create_accounts(module_cluster)
    return module_cluster


def copy_disk(node, directory):
    """Copies the files as they would be after a crash at this moment."""
    with node.pause():
        subprocess.run(["cp", "-a", node.data_directory, directory], check=True)
    (directory / "postmaster.pid").unlink(missing_ok=True)
    return directory


@contextmanager
def replace_disk(cluster, node, directory=None):
    """Runs `node` on `directory` or an empty disk, with its own configuration files."""
    node.kill()
    original = node.data_directory.rename(node.data_directory.with_suffix(".original"))
    if directory:
        directory.rename(node.data_directory)
        subprocess.run(["cp", "-a", *original.glob("*.conf"), node.data_directory], check=True)
    try:
        run_mppctl("start", "--dir", cluster.directory, "--node", node.name, check=False)
        yield
    finally:
        node.kill()
        subprocess.run(["rm", "-rf", node.data_directory], check=True)
        original.rename(node.data_directory)
        cluster.start(node)
        cluster.wait_until_available()


def assert_refused(cluster, reason):
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state = 'refused'"))
    for statement in [BALANCE, DEPOSIT]:
        with pytest.raises(psycopg.OperationalError, match=reason):
            cluster.execute(statement)


def test_old_node_disk(cluster, tmp_path):
    node = cluster.data_nodes[0]
    old_disk = copy_disk(node, tmp_path / "old")
    cluster.execute(DEPOSIT)
    # The vote number must be durable with the commit, not only in the coordinator's memory.
    cluster.coordinator.kill()
    node.kill()
    cluster.start(cluster.coordinator)
    with replace_disk(cluster, node, old_disk):
        assert_refused(cluster, '"data0" is not available: its disk is an old copy')
    assert cluster.fetch_value(BALANCE) == 1


def test_old_node_disk_between_vote_and_decision(cluster, tmp_path):
    node = cluster.data_nodes[0]
    old_disk = copy_disk(node, tmp_path / "old")
    cluster.coordinator.arm_fault("commit_after_votes", "pause")
    deposit = run_in_background(cluster.execute, DEPOSIT)
    cluster.coordinator.wait_for_fault("commit_after_votes")
    with replace_disk(cluster, node, old_disk):
        assert_refused(cluster, "its disk is an old copy")
        cluster.coordinator.disarm_fault("commit_after_votes")
        deposit.result()
    assert cluster.fetch_value(BALANCE) == 1


def test_empty_node_disk(cluster):
    with replace_disk(cluster, cluster.data_nodes[1]):
        assert_refused(cluster, '"data1" is not available: its disk is empty')
    assert cluster.fetch_value(BALANCE) == 0


def test_disk_of_another_node(cluster, tmp_path):
    other_disk = copy_disk(cluster.data_nodes[0], tmp_path / "other")
    with replace_disk(cluster, cluster.data_nodes[1], other_disk):
        assert_refused(cluster, 'its disk belongs to data node "data0"')
    assert cluster.fetch_value(BALANCE) == 0


def test_start_ignores_the_refusal_of_the_previous_disk(start_cluster):
    cluster = start_cluster(2)
    create_accounts(cluster)
    node = cluster.data_nodes[1]
    node.kill()
    own_disk = node.copy_disk("own_disk")
    node.restore_disk(cluster.data_nodes[0].copy_disk())
    run_mppctl("start", "--dir", cluster.directory, "--node", node.name, check=False)
    assert_refused(cluster, "its disk belongs to")
    query = r"SELECT 1 FROM pg_stat_activity WHERE query ~ '^\s*SELECT name, state, last_error'"
    with cluster.coordinator.pause("pg_mpp dispatcher"):
        node.restore_disk(own_disk)
        start = run_in_background(cluster.start, node)
        wait_until(lambda: start.done() or cluster.execute(query))
    start.result()
    assert cluster.fetch_value(BALANCE) == 0


@pytest.mark.parametrize("is_restarted", [False, True], ids=["same_epoch", "later_epoch"])
def test_old_coordinator_disk(cluster, tmp_path, is_restarted):
    old_disk = copy_disk(cluster.coordinator, tmp_path / "old")
    if is_restarted:
        cluster.restart(cluster.coordinator)
    cluster.execute(DEPOSIT)
    with replace_disk(cluster, cluster.coordinator, old_disk):
        assert_refused(cluster, "the coordinator's disk is an old copy")
        # Using up transaction ids must not let the copy catch up. A read of the catalog can
        # write WAL for hint bits, after which a synchronous commit would be refused.
        cluster.connect(options="-c synchronous_commit=local").execute(
            "DO $$ BEGIN FOR i IN 1..999 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$"
        )
        cluster.stop(cluster.coordinator)
        run_mppctl("start", "--dir", cluster.directory, "--node", "coordinator", check=False)
        assert_refused(cluster, "the coordinator's disk is an old copy")
    assert cluster.fetch_value(BALANCE) == 1


def test_coordinator_disk_copied_during_the_last_commit(cluster, tmp_path):
    coordinator = cluster.coordinator
    coordinator.arm_fault("commit_before_decision", "pause")
    deposit = run_in_background(cluster.execute, DEPOSIT)
    coordinator.wait_for_fault("commit_before_decision")
    # The resolver must not advance the epoch's position after the copy.
    coordinator.arm_fault("resolver_before_round", "pause")
    coordinator.wait_for_fault("resolver_before_round")
    old_disk = copy_disk(coordinator, tmp_path / "old")
    coordinator.disarm_fault("commit_before_decision")
    deposit.result()
    wait_until(lambda: not cluster.execute("SELECT * FROM mpp.prepared_transactions"))
    coordinator.kill()
    coordinator.disarm_fault("resolver_before_round")
    shutil.rmtree(old_disk / FAULT_DIRECTORY_NAME)
    with replace_disk(cluster, coordinator, old_disk):
        assert_refused(cluster, "the node had seen a commit at byte")
    assert cluster.fetch_value(BALANCE) == 1


def test_empty_coordinator_disk(cluster):
    with replace_disk(cluster, cluster.coordinator):
        log_message = "the coordinator's disk was replaced by an empty one"
        wait_until(lambda: log_message in cluster.coordinator.read_log())
    assert cluster.fetch_value(BALANCE) == 0


def test_corrupt_cluster_file_on_the_coordinator(cluster):
    coordinator = cluster.coordinator
    # After a clean stop, no WAL record restores the page.
    cluster.stop(coordinator)
    path = coordinator.data_directory / "global" / "9876"
    content = path.read_bytes()
    path.write_bytes(content[:40] + bytes(range(1, 17)) + content[56:])
    try:
        arguments = ("--dir", cluster.directory, "--node", "coordinator", "--timeout", 3)
        assert run_mppctl("start", *arguments, check=False).returncode != 0
        wait_until(lambda: "global/9876" in coordinator.read_log())
        with pytest.raises(psycopg.OperationalError, match="is not available"):
            cluster.execute(BALANCE)
    finally:
        cluster.stop(coordinator)
        path.write_bytes(content)
        cluster.start(coordinator)
    assert cluster.fetch_value(BALANCE) == 0


def test_coordinator_disk_that_lacks_only_an_epoch(cluster, tmp_path):
    coordinator = cluster.coordinator
    cluster.stop(coordinator)
    old_disk = copy_disk(coordinator, tmp_path / "old")
    cluster.start(coordinator)
    with replace_disk(cluster, coordinator, old_disk):
        assert_refused(cluster, "it lacks the last epoch that the node has seen")
    assert cluster.fetch_value(BALANCE) == 0
