"""A packet loss that is shorter than mpp.peer_timeout fails no write and moves no data."""

import itertools
import time

import psycopg
import pytest

from harness import wait_until
from history.machines import get_host, start_machines
from history.network import Network

# The timeout leaves slack for an overloaded machine. SilenceTimerTest covers its boundary.
SETTINGS = {"mpp.peer_timeout": "60s", "mpp.slow_flush_latency": 0}
LINE_COUNT = 200_000


@pytest.fixture
def machines(tmp_path):
    try:
        network = Network(host_count=6)
    except OSError as error:
        pytest.skip(f"cannot create network namespaces: {error}")
    with start_machines(tmp_path / "machines", network, 1, SETTINGS) as machines:
        yield machines


def test_open_load_survives_a_link_that_is_reported_as_cut(machines):
    machines.execute("CREATE TABLE loads (id int) WITH (mpp.distributed_by = 'id')")
    links = list(itertools.permutations(map(get_host, machines.data_nodes[:2])))
    coordinator = machines.coordinators[0]
    with psycopg.connect(machines.get_connection_string()) as writer:
        writer.execute(f"INSERT INTO loads SELECT generate_series(0, {LINE_COUNT - 1})")
        program = f"sleep 1; seq {{node_index}} {{node_count}} {LINE_COUNT - 1}"
        with machines.network.drop_packets(links):
            writer.pgconn.send_query(f"COPY loads FROM PROGRAM '{program}' (ON_NODES)".encode())
            wait_until(lambda: ": partitioned" in coordinator.read_log())
            # The node is evicted after 2 s.
            time.sleep(3)
        assert writer.pgconn.get_result().command_tuples == LINE_COUNT
        assert writer.pgconn.get_result() is None
    totals = machines.execute("SELECT count(*), sum(id) FROM loads")
    assert totals == [(2 * LINE_COUNT, 2 * sum(range(LINE_COUNT)))]
    assert "removing the replica" not in coordinator.read_log()
