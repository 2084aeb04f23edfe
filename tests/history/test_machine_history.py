"""Checks a recorded history under pairs of faults, with each server in a network namespace.

With MPP_HISTORY_DURATION (seconds), the listed pairs are followed by random ones, which
MPP_HISTORY_SEED selects. The tests need the permission to create network namespaces.
"""

import itertools
import os
import re
import time
from collections import Counter

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from history.machine_faults import MachineFaultInjector
from history.machines import get_host, start_machines
from history.network import Network
from history.runs import check_recording, record_in_background, record_restored_state
from history.twin_tables import run_twin_workload

DURATION = float(os.environ.get("MPP_HISTORY_DURATION", "20"))
SEED = int(os.environ.get("MPP_HISTORY_SEED", "1"))
MAX_FAULT_DURATION = 8
SETTINGS = {
    "mpp.peer_timeout": "2s",
    "mpp.failover_delay": "500ms",
    "mpp.repair_delay": "3s",
    "mpp.detachment_delay": "1s",
    "mpp.promotion_delay": "3s",
    "mpp.segment_file_min_rows": 64,
}


@pytest.fixture
def machines(tmp_path, mirror_count):
    """One data node more than a row has copies, a spare machine, and a standby."""
    try:
        network = Network(host_count=5 + mirror_count)
    except OSError as error:
        pytest.skip(f"cannot create network namespaces: {error}")
    with start_machines(tmp_path / "machines", network, mirror_count, SETTINGS) as machines:
        yield machines
    for node in machines.nodes:
        assert not re.findall("PANIC|Segmentation fault|Aborted", node.read_log())


@pytest.mark.parametrize(
    ("mirror_count", "first_pairs"),
    [
        (1, ["split sites + kill node", "cut nodes + isolate coordinator"]),
        (1, ["resize + kill coordinator", "old disk + damage files"]),
        (1, ["backup + stop node", "promote + empty disk"]),
        (2, ["hang disk + cancel statements", "slow link + crash copy"]),
    ],
    ids=["partitions", "resize", "procedures", "three_copies"],
)
def test_pairs_of_faults_violate_no_guarantee(machines, first_pairs):
    injector = MachineFaultInjector(machines, f"{SEED} {first_pairs}", MAX_FAULT_DURATION)
    with record_in_background(machines, DURATION, SEED) as path:
        twin_workload = run_in_background(
            run_twin_workload, machines.get_connection_string(), path, DURATION, SEED
        )
        end_time = time.monotonic() + DURATION - 2
        pairs = first_pairs[::-1]
        while time.monotonic() < end_time:
            time.sleep(1)
            pairs = pairs or injector.draw_faults()
            print(time.strftime("%T"), pairs[-1])
            injector.inject_fault(pairs.pop())
    print(f"commits of the twin tables: {twin_workload.result(120)}")
    for backup in injector.backups:
        record_restored_state(backup, path, node_count=2)

    history, violations = check_recording(path, injector.damage_periods)
    assert violations == set()
    assert any(read.kind == "read committed" for read in history.reads)


@pytest.mark.parametrize("mirror_count", [1])
def test_clients_leave_a_coordinator_on_the_minority_site(machines):
    coordinator, standby = machines.coordinators
    first, *others = machines.data_nodes
    links = list(
        itertools.product(map(get_host, [coordinator, first]), map(get_host, [standby, *others]))
    )
    machines.execute("CREATE TABLE notes (id integer)")
    wait_until(lambda: machines.execute("SELECT state FROM mpp.standby") == [("attached",)])
    idle, writer = (psycopg.connect(machines.get_connection_string()) for _ in range(2))
    writer.execute("CREATE TABLE lost_notes (id integer) USING heap")
    with machines.network.drop_packets([*links, *(link[::-1] for link in links)]):
        commit = run_in_background(writer.commit)
        assert isinstance(commit.exception(60), psycopg.OperationalError)
        with pytest.raises(psycopg.errors.AdminShutdown):
            idle.execute("SELECT")
        assert machines.find_roles() == (standby, coordinator)
        wait_until(
            lambda: machines.execute("INSERT INTO notes SELECT generate_series(1, 100)") == [],
            ignored_errors=(psycopg.Error,),
        )
        # An operator can still inspect the server.
        parameters = {"host": get_host(coordinator), "target_session_attrs": "any"}
        with psycopg.connect(machines.get_connection_string(), **parameters) as connection:
            assert connection.execute("SELECT count(*) FROM mpp.nodes").fetchall() == [(3,)]
    assert machines.execute("SELECT count(*), to_regclass('lost_notes') FROM notes") == [
        (100, None)
    ]


@pytest.mark.parametrize("mirror_count", [1])
def test_coordinator_that_reaches_only_its_standby_is_replaced(machines):
    coordinator, standby = machines.coordinators
    machines.execute("CREATE TABLE notes AS SELECT generate_series(1, 100) id")
    wait_until(lambda: machines.execute("SELECT state FROM mpp.standby") == [("attached",)])
    links = [(get_host(coordinator), get_host(node)) for node in machines.data_nodes]
    with machines.network.drop_packets(links):
        wait_until(lambda: not coordinator.get_pid())
        assert machines.find_roles() == (standby, coordinator)
        query = "SELECT count(*) FROM notes"
        rows = wait_until(lambda: machines.execute(query), ignored_errors=(psycopg.Error,))
    assert rows == [(100,)]


@pytest.mark.parametrize("mirror_count", [2])
def test_cluster_continues_on_one_side_of_a_partition_among_the_data_nodes(machines):
    """Each side has two of the four nodes, and therefore a replica of every shard."""
    hosts = list(map(get_host, machines.data_nodes))
    links = [*itertools.product(hosts[:2], hosts[2:]), *itertools.product(hosts[2:], hosts[:2])]
    machines.execute(
        "CREATE TABLE pairs AS SELECT id, id AS next FROM generate_series(1, 99999) id"
    )
    query = "SELECT count(*) FROM pairs a JOIN pairs b ON a.id = b.next"
    with machines.network.drop_packets(links):
        update = "UPDATE pairs SET next = id + 1"
        wait_until(lambda: machines.execute(update) == [], ignored_errors=(psycopg.Error,))
        rows = wait_until(lambda: machines.execute(query), ignored_errors=(psycopg.Error,))
    assert rows == [(99998,)]


@pytest.mark.parametrize("selection", [["--node=data2"], []])
@pytest.mark.parametrize("mirror_count", [1])
def test_planned_stop_beside_a_cut_link_fails_no_write(machines, selection):
    hosts = list(map(get_host, machines.data_nodes))
    machines.execute("CREATE TABLE parcels (id int) WITH (mpp.distributed_by = 'id')")
    machines.execute("INSERT INTO parcels SELECT generate_series(1, 2000)")
    insertion = "SET statement_timeout = '10s'; INSERT INTO parcels SELECT id + 1 FROM parcels"

    def wait_for_insertion(timeout):
        wait_until(
            lambda: machines.execute(insertion) == [],
            timeout=timeout,
            ignored_errors=(psycopg.OperationalError,),
        )

    with machines.network.drop_packets(list(itertools.permutations(hosts[:2]))):
        wait_for_insertion(60)
        leaders = "SELECT count(DISTINCT node) FROM mpp.shards WHERE is_leader"
        wait_until(lambda: machines.execute(leaders) == [(2,)])
        machines.run_mppctl("stop", machines.data_nodes[2], *selection, check=False)
        wait_for_insertion(5)


@pytest.mark.parametrize("mirror_count", [1])
def test_write_without_connected_nodes_that_have_every_shard(machines):
    machines.execute("CREATE TABLE parcels (id int) WITH (mpp.distributed_by = 'id')")
    machines.execute("INSERT INTO parcels SELECT generate_series(1, 2000)")
    links = itertools.permutations(map(get_host, machines.data_nodes), 2)
    with machines.network.drop_packets(list(links)):
        # As with one cut link, a write fails if it starts before the cut is detected.
        wait_until(
            lambda: machines.execute("INSERT INTO parcels SELECT id + 1 FROM parcels") == [],
            ignored_errors=(psycopg.OperationalError,),
        )
        machines.execute(
            "DELETE FROM parcels WHERE id IN (SELECT id * 2 FROM parcels WHERE id <= 500)"
        )
        query = "SELECT count(*) FROM parcels a JOIN parcels b ON a.id = b.id + 2"
        row_counts = Counter([*range(1, 2001), *range(2, 2002)])
        for deleted_id in range(2, 1001, 2):
            del row_counts[deleted_id]
        expected_count = sum(count * row_counts[key - 2] for key, count in row_counts.items())
        assert machines.execute(query) == [(expected_count,)]


@pytest.mark.parametrize("mirror_count", [1])
def test_load_without_connected_nodes_that_have_every_shard(machines):
    machines.execute("CREATE TABLE parcels (id int) WITH (mpp.distributed_by = 'id')")
    links = itertools.permutations(map(get_host, machines.data_nodes), 2)
    with machines.network.drop_packets(list(links)):
        load = "COPY parcels FROM PROGRAM 'seq 900000'"
        wait_until(lambda: machines.execute(load) == [], ignored_errors=(psycopg.OperationalError,))
        machines.execute("ALTER TABLE parcels ADD PRIMARY KEY (id)")
        with pytest.raises(psycopg.errors.UniqueViolation):
            machines.execute(load)
        totals = machines.execute("SELECT count(*), sum(id) FROM parcels")
        assert totals == [(900000, sum(range(900001)))]
