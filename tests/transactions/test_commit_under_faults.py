"""Concurrent transfers and readers, while processes are killed in a seeded random order."""

import itertools
import os
import random
import signal
import subprocess
import threading
from contextlib import suppress

import psycopg

from harness import wait_until
from harness.accounts import ACCOUNT_COUNT, create_accounts, run_in_background

FAULT_COUNT = int(os.environ.get("MPP_FAULT_COUNT", "6"))
SEED = int(os.environ.get("MPP_FAULT_SEED", "1"))
# One snapshot must show balances that are exactly those of the transfers in it.
AUDIT = """
    SELECT (SELECT count(*) FROM accounts),
           (SELECT count(*) FROM (
                SELECT FROM (SELECT id, balance FROM accounts
                             UNION ALL SELECT source, 1 FROM transfers
                             UNION ALL SELECT target, -1 FROM transfers) AS entries
                GROUP BY id HAVING sum(balance) <> 0) AS wrong),
           (SELECT array_agg(id) FROM transfers),
           (SELECT count(*) FROM local_transfers)
"""


class Workload:
    def __init__(self, cluster):
        self.cluster = cluster
        self.is_stopped = threading.Event()
        self.transfer_ids = itertools.count()
        self.acknowledged_ids = []
        self.audit_count = 0

    def repeat(self, action):
        """Calls `action(connection)` until the workload is stopped. Only outages are tolerated."""
        while not self.is_stopped.wait(0.05):
            with (
                suppress(psycopg.OperationalError),
                psycopg.connect(self.cluster.get_connection_string()) as connection,
            ):
                while not self.is_stopped.wait(0.005):
                    action(connection)

    def transfer(self, connection):
        transfer_id = next(self.transfer_ids)
        source, target = sorted(random.Random(transfer_id).sample(range(1, ACCOUNT_COUNT + 1), 2))
        connection.execute(f"UPDATE accounts SET balance = balance - 1 WHERE id = {source}")
        connection.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {target}")
        connection.execute(f"INSERT INTO transfers VALUES ({transfer_id}, {source}, {target})")
        connection.execute("INSERT INTO local_transfers DEFAULT VALUES")
        connection.commit()
        self.acknowledged_ids.append(transfer_id)

    def audit_accounts(self, connection):
        expected_ids = set(self.acknowledged_ids)
        account_count, wrong_count, ids, local_count = connection.execute(AUDIT).fetchone()
        connection.commit()
        assert (account_count, wrong_count) == (ACCOUNT_COUNT, 0)
        assert expected_ids <= set(ids or ())
        assert local_count == len(ids or ())
        self.audit_count += 1


def create_tables(cluster):
    create_accounts(cluster)
    cluster.execute(
        "CREATE TABLE transfers (id integer PRIMARY KEY, source integer, target integer);"
        "CREATE TABLE local_transfers () USING heap"
    )


def run_workload(cluster, faults):
    """Calls each function of `faults` once the workload has made progress since the last one."""
    workload = Workload(cluster)
    actions = 4 * [workload.transfer] + [workload.audit_accounts]
    clients = [run_in_background(workload.repeat, action) for action in actions]

    def wait_for_progress():
        commit_count, audit_count = len(workload.acknowledged_ids), workload.audit_count
        wait_until(
            lambda: (
                any(client.done() for client in clients)
                or (
                    len(workload.acknowledged_ids) > commit_count + 30
                    and workload.audit_count > audit_count
                )
            )
        )

    try:
        for inject_fault in faults:
            wait_for_progress()
            inject_fault()
        wait_for_progress()
    finally:
        workload.is_stopped.set()
    for client in clients:
        client.result()
    workload.audit_accounts(cluster.connect())
    wait_until(lambda: cluster.execute("TABLE mpp.prepared_transactions") == [])


def test_transfers_survive_random_kills(start_cluster):
    cluster = start_cluster(3, {"mpp.encrypt_loopback": "on"})
    create_tables(cluster)
    generator = random.Random(SEED)

    def kill_and_restart(*nodes):
        for node in nodes:
            node.kill()
        cluster.start()

    faults = [
        lambda: kill_and_restart(cluster.coordinator),
        lambda: kill_and_restart(generator.choice(cluster.data_nodes)),
        lambda: kill_and_restart(*generator.sample(cluster.nodes, 3)),
        lambda: cluster.coordinator.kill("pg_mpp dispatcher"),
        lambda: cluster.coordinator.kill("pg_mpp dispatcher", signal.SIGTERM),
        lambda: generator.choice(cluster.data_nodes).kill("pg_mpp engine", signal.SIGTERM),
    ]
    generator.shuffle(faults)
    run_workload(cluster, itertools.islice(itertools.cycle(faults), FAULT_COUNT))


def test_transfers_across_the_wraparound_of_32_bit_transaction_ids(start_cluster):
    cluster = start_cluster(2, {"autovacuum": "off"})
    coordinator = cluster.coordinator
    cluster.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    owner = coordinator.data_directory.stat()
    # The server's user may be unable to read the checkout, and then runs a copy.
    bin_directory = cluster.fetch_value("SELECT setting FROM pg_config WHERE name = 'BINDIR'")
    # PostgreSQL allows fewer than 2^31 ids between two freezes.
    for next_xid in [0x6000_0000, 0xC000_0000, 0xFFFF_FFE0]:
        for database in ["template0", "template1", "postgres"]:
            cluster.connect(dbname=database).execute("VACUUM FREEZE")
        cluster.stop(coordinator)
        status_file = coordinator.data_directory / "pg_xact" / f"{next_xid >> 20:04X}"
        status_file.write_bytes(bytes(1 << 18))
        os.chown(status_file, owner.st_uid, owner.st_gid)
        subprocess.run(
            [f"{bin_directory}/pg_resetwal", f"-x{next_xid}", "."],
            cwd=coordinator.data_directory,
            user=owner.st_uid,
            check=True,
        )
        cluster.start()
        wait_until(
            lambda: (
                cluster.execute("VACUUM FREEZE mpp.transaction_status_hold") == []
                and cluster.fetch_value(
                    "SELECT age(relfrozenxid) < 1000 FROM pg_class"
                    " WHERE oid = 'mpp.transaction_status_hold'::regclass"
                )
            )
        )
    create_tables(cluster)
    run_workload(cluster, [lambda: coordinator.kill("pg_mpp dispatcher")])
    assert cluster.fetch_value("SELECT txid_current()") > 1 << 32
