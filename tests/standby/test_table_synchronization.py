"""The initial synchronization of a subscribed table finishes after an outage or a promotion."""

from contextlib import suppress

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.subscriptions import block_event_inserts

SETTINGS = {
    "wal_level": "logical",
    "max_wal_senders": 10,
    "wal_retrieve_retry_interval": "100ms",
    "mpp.detachment_delay": 0,
    "mpp.promotion_delay": 0,
}
STATE_QUERY = "SELECT srsubstate FROM pg_subscription_rel"
SLOT_QUERY = "SELECT 1 FROM pg_replication_slots WHERE slot_name ~ '_sync_'"
MISSING_SLOT = "could not start WAL streaming: ERROR:  replication slot"


@pytest.mark.parametrize("fault", ["node_outage", "promotion", "none"])
def test_table_becomes_ready(start_cluster, fault):
    publisher = start_cluster(1, SETTINGS)
    publisher.execute("CREATE TABLE events USING heap AS SELECT 1 AS id")
    publisher.execute("CREATE PUBLICATION p FOR TABLE events")
    cluster = start_cluster(3, SETTINGS)
    standby = cluster.add_standby()
    wait_until(lambda: cluster.fetch_value("SELECT state FROM mpp.standby") == "attached")
    cluster.execute("CREATE TABLE events (id int)")
    lock_holder = block_event_inserts(cluster)
    source = publisher.get_connection_string(password=publisher.connect().info.password)
    cluster.execute(f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION p")
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE objid = 1 AND NOT granted"))

    # The pause stands for a long catch-up between the copy and the end of the synchronization.
    with cluster.coordinator.pause("logical replication apply worker"):
        lock_holder.close()
        waiting_worker = "SELECT 1 FROM pg_stat_activity WHERE wait_event ~ 'SyncStateChange'"
        wait_until(lambda: cluster.execute(waiting_worker))
        if fault == "node_outage":
            for node in cluster.data_nodes[1:]:
                node.kill()
            down_nodes = "SELECT count(*) FROM mpp.nodes WHERE state = 'down'"
            wait_until(lambda: cluster.fetch_value(down_nodes) == 2)
        elif fault == "promotion":
            standby.kill()
    # A correct worker may keep its slot until the fault ends.
    with suppress(TimeoutError):
        wait_until(lambda: not publisher.execute(SLOT_QUERY), timeout=15)

    primary = cluster.coordinator
    if fault == "node_outage":
        with suppress(TimeoutError):
            wait_until(lambda: "a commit needs half" in primary.read_log(), timeout=15)
        cluster.start()
    elif fault == "promotion":
        primary.kill()
        primary = standby
        run_mppctl(
            "start", "--dir", cluster.directory, "--node", standby.name, "--timeout", 5, check=False
        )
        run_mppctl("promote", "--dir", cluster.directory)
    publisher.execute("INSERT INTO events VALUES (2)")
    wait_until(
        lambda: (
            primary.read_log().count(MISSING_SLOT) >= 5
            or cluster.fetch_value(STATE_QUERY, primary) == "r"
        ),
        ignored_errors=(psycopg.OperationalError,),
    )
    assert cluster.fetch_value(STATE_QUERY, primary) == "r"
    wait_until(lambda: cluster.fetch_value("SELECT count(*) FROM events", primary) == 2)
