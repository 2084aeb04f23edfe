"""The snapshots of the coordinator and of its standby agree on the order of commits."""

import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.manual_hosts import ManualHosts

# A transaction's statements, its last one, and whether it waits for the previous heap commit.
TRANSACTIONS = {
    "update": ("UPDATE second SET value = 1", "COMMIT", True),
    "savepoint": ("SAVEPOINT s; INSERT INTO second VALUES (1)", "COMMIT", True),
    "partition": ("INSERT INTO parent VALUES (1)", "COMMIT", True),
    "prepared": (
        "INSERT INTO second VALUES (2); PREPARE TRANSACTION 'p'",
        "COMMIT PREPARED 'p'",
        True,
    ),
    "catalog": ("COMMENT ON TABLE second IS 'changed'", "COMMIT", False),
    "distributed": ("INSERT INTO distributed VALUES (1)", "COMMIT", False),
}


@pytest.fixture(scope="module")
def hosts(tmp_path_factory):
    settings = {"mpp.peer_timeout": "120s", "max_prepared_transactions": "2"}
    with ManualHosts(tmp_path_factory.mktemp("order") / "hosts", 1, settings) as hosts:
        hosts.start()
        hosts.execute("""
            CREATE TABLE first (value int) USING heap;
            CREATE TABLE second USING heap AS SELECT 0 AS value;
            CREATE TABLE parent (value int) PARTITION BY LIST (value);
            CREATE TABLE child PARTITION OF parent DEFAULT USING heap;
            CREATE TABLE distributed (value int)""")
        yield hosts


def wait_for_event(monitor, pid, events):
    query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid} AND wait_event ~ '{events}'"
    return wait_until(lambda: monitor.execute(query).fetchone())[0]


@pytest.mark.parametrize("case", TRANSACTIONS)
def test_heap_commit_has_no_record_until_the_previous_one_is_visible(hosts, case):
    statements, commit, is_ordered = TRANSACTIONS[case]
    with hosts.connect() as first, hosts.connect() as second, hosts.connect() as monitor:
        first.execute("BEGIN; INSERT INTO first VALUES (1)")
        second.execute(f"BEGIN; {statements}")
        first_pid, second_pid = first.info.backend_pid, second.info.backend_pid
        with hosts.standby.pause("walreceiver"):
            commits = [run_in_background(first.execute, "COMMIT")]
            wait_for_event(monitor, first_pid, "SyncRep")
            commits.append(run_in_background(second.execute, commit))
            is_waiting_for_first = (
                wait_for_event(monitor, second_pid, "^object|SyncRep") == "object"
            )
        assert [commit.exception() for commit in commits] == [None, None]
        assert is_waiting_for_first == is_ordered
