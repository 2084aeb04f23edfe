"""An upgraded cluster keeps its protection against old disks, unless it had witnesses."""

import psycopg
import pytest
from test_upgrade import run_previous_mppctl, start_previous_release

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.cluster import Cluster
from harness.shards import wait_for_voters

pytestmark = pytest.mark.previous_release
RELEASE = "0.3.1"


@pytest.fixture
def cluster(tmp_path, request):
    cluster = Cluster(tmp_path / "cluster", request.param)
    yield cluster
    cluster.close()


@pytest.mark.parametrize(
    ("cluster", "has_witnesses", "voter_count"),
    [(1, False, 1), (2, False, 2), (9, False, 9), (9, True, 5)],
    indirect=["cluster"],
)
def test_voters_after_an_upgrade_of_one_server_at_a_time(cluster, has_witnesses, voter_count):
    start_previous_release(cluster, f"--set=mpp.enable_witnesses={has_witnesses}", release=RELEASE)
    create_accounts(cluster)
    if has_witnesses:
        wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.witnesses WHERE is_active"))
    for node in (*cluster.data_nodes, cluster.coordinator):
        node.kill()
        run_mppctl("start", "--dir", cluster.directory, "--node", node.name)
        cluster.execute("UPDATE accounts SET balance = balance + 1")
    wait_for_voters(cluster, cluster.data_nodes[:voter_count])
    cluster.kill()
    cluster.start()
    assert cluster.fetch_value(make_balance_query()) == len(cluster.nodes)


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_first_start_refuses_an_old_disk(cluster):
    start_previous_release(cluster, release=RELEASE)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    old_disk = cluster.coordinator.copy_disk()
    cluster.execute("INSERT INTO notes VALUES (1)")
    run_previous_mppctl(cluster, "stop", release=RELEASE)
    current_disk = cluster.coordinator.copy_disk("current_disk")
    cluster.coordinator.restore_disk(old_disk)
    run_mppctl("start", "--dir", cluster.directory, "--timeout=5", check=False)
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
        cluster.execute("TABLE notes")
    cluster.coordinator.restore_disk(current_disk)
    cluster.start()
    assert cluster.execute("TABLE notes") == [(1,)]
