"""Continuous archiving: a lost site is restored from the object store alone."""

import itertools
import os
import random
import shutil
import signal
import threading
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.backups import restore_backup
from harness.hosts import Hosts
from harness.object_store import get_store_environment

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
CLOCK = "SELECT to_char(clock_timestamp() AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS.US \"UTC\"')"


@pytest.fixture
def url(object_store, monkeypatch):
    for name, value in get_store_environment(object_store.endpoint).items():
        monkeypatch.setenv(name, value)
    return object_store.make_prefix()


def start_archive(cluster, url):
    """Turns archiving on while the cluster runs, with an interval of one second."""
    with (cluster.directory / "cluster.toml").open("a") as file:
        file.write(f'\n[archive]\nurl = "{url}"\ninterval_seconds = 1\n')
    run_mppctl("start", "--dir", cluster.directory)


def list_points(url):
    return run_mppctl("list-backups", "--from", url).stdout.splitlines()


def wait_for_point(url, min_time):
    return wait_until(lambda: [time for time in list_points(url) if time >= min_time], 180)[0]


def list_archiver_pids(directory):
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if f"\0archive\0--dir\0{directory}\0".encode() in path.read_bytes():
                pids.append(int(path.parent.name))
        except OSError:
            continue
    return sorted(pids)


def test_lost_site_reconciles(start_cluster, url, tmp_path):
    cluster = start_cluster(3, {"mpp.segment_file_min_rows": 4}, has_mirrors=True)
    cluster.execute(
        """CREATE TABLE wallets (id integer PRIMARY KEY, amount numeric(14,2));
        INSERT INTO wallets SELECT generate_series(1, 1000), 0;
        CREATE TABLE transfers (id integer, source integer, target integer, amount numeric(14,2));
        CREATE TABLE transfer_log (id integer) USING heap;
        CREATE TABLE prices AS SELECT generate_series(1, 20000) AS id, 0 AS version"""
    )
    start_archive(cluster, url)
    stop = threading.Event()
    # Each acknowledged id, with a time after its commit.
    commits = []

    def run_writes():
        generator = random.Random(1)
        connection = cluster.connect()
        for number in itertools.count():
            if stop.is_set():
                return
            source, target = generator.sample(range(1, 1001), 2)
            amount = generator.randrange(1, 9999) / 100
            try:
                connection.execute(
                    f"""UPDATE wallets SET amount = amount - {amount} WHERE id = {source};
                    UPDATE wallets SET amount = amount + {amount} WHERE id = {target};
                    INSERT INTO transfers VALUES ({number}, {source}, {target}, {amount});
                    INSERT INTO transfer_log VALUES ({number});
                    UPDATE prices SET version = version + 1 WHERE {number} % 10 = 0"""
                )
                commits.append((number, connection.execute(CLOCK).fetchone()[0]))
            except psycopg.Error:
                if connection.closed:
                    return

    writer = run_in_background(run_writes)
    try:
        wait_until(lambda: len(commits) > 20)
        wait_for_point(url, commits[-1][1])
        cluster.data_nodes[1].kill()
        commit_count = len(commits)
        wait_until(lambda: len(commits) > commit_count + 20, 120)
        wait_for_point(url, commits[-1][1])
        for pid in list_archiver_pids(cluster.directory):
            # The second process dies with the first.
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        cluster.kill()
    finally:
        stop.set()
    writer.result(120)
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory)

    last_time = list_points(url)[-1]
    with restore_backup(url, tmp_path / "restored", "--nodes", 2) as restored:
        ids = restored.execute("SELECT id FROM transfers ORDER BY id")
        assert ids == restored.execute("SELECT id FROM transfer_log ORDER BY id")
        assert {(number,) for number, time in commits if time <= last_time} <= set(ids)
        assert not restored.execute(
            """SELECT id FROM (SELECT id, amount FROM wallets
                UNION ALL SELECT source, amount FROM transfers
                UNION ALL SELECT target, -amount FROM transfers) changes
            GROUP BY id HAVING sum(amount) <> 0"""
        )
        version = sum(number % 10 == 0 for (number,) in ids)
        assert restored.execute("SELECT version, count(*) FROM prices GROUP BY 1") == [
            (version, 20000)
        ]


def test_unreachable_store_is_reported(start_cluster, url, store_proxy, monkeypatch):
    cluster = start_cluster(2)
    create_accounts(cluster)
    monkeypatch.setenv("AWS_ENDPOINT_URL", store_proxy.endpoint)
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "2")
    start_archive(cluster, url)

    def check_status():
        return run_mppctl("status", "--dir", cluster.directory, "--check", check=False)

    wait_until(lambda: check_status().returncode == 0, 180)
    assert "mpp_archive_lag_seconds" in run_mppctl("metrics", "--dir", cluster.directory).stdout
    store_proxy.choose_fault = lambda method, path: "throttle"
    wait_until(lambda: "attempt to archive has failed" in check_status().stderr, 180)
    cluster.execute(DEPOSIT)
    # Neither WAL nor segment files are retained for the archive meanwhile.
    wait_until(lambda: not cluster.execute("TABLE pg_replication_slots"))
    for node in cluster.data_nodes:
        query = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ShareLock'"
        wait_until(lambda node=node, query=query: not cluster.execute(query, node))
    # The first process replaces the second.
    pids = list_archiver_pids(cluster.directory)
    (child_pid,) = [pid for pid in pids if os.getsid(pid) != pid and os.getsid(pid) in pids]
    os.kill(child_pid, signal.SIGKILL)
    store_proxy.choose_fault = lambda method, path: None
    wait_for_point(url, cluster.fetch_value(CLOCK))
    cluster.stop()
    assert not list_archiver_pids(cluster.directory)


def test_archive_continues_after_resize_and_promotion(url, tmp_path):
    with Hosts(tmp_path / "source") as hosts:
        hosts.edit_config(
            "[settings]", f'[archive]\nurl = "{url}"\ninterval_seconds = 1\n[settings]'
        )
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(3)
        hosts.run("start", hosts.data_nodes[2])
        hosts.run("resize", hosts.coordinator)
        hosts.coordinator.kill()
        hosts.run("promote", hosts.standby)
        hosts.coordinator, hosts.standby = hosts.standby, hosts.coordinator
        hosts.execute(DEPOSIT)
        time = wait_for_point(url, hosts.execute(CLOCK)[0][0])
        for node in (hosts.coordinator, hosts.standby):
            hosts.run("stop", node, "--immediate")
    with Hosts(tmp_path / "restored", node_count=3) as hosts:
        hosts.edit_config("[settings]", f'[archive]\nurl = "{url}"\n[settings]')
        result = hosts.run("restore", hosts.coordinator, "--from", url, check=False)
        assert 'pass --target-time "' in result.stderr
        hosts.start("restore", "--from", url, "--target-time", time)
        assert hosts.execute(BALANCE) == [(1,)]
        ((start_time,),) = hosts.execute(
            CLOCK.replace("clock_timestamp", "pg_postmaster_start_time")
        )
        wait_until(
            lambda: (
                "another cluster"
                in hosts.run("status", hosts.coordinator, "--check", check=False).stderr
            )
        )
    assert list_points(url)[-1] < start_time
