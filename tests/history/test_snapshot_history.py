"""Snapshots and clones keep their rows through seeded faults and procedures, beside writers."""

import itertools
import random
import threading
from collections import Counter
from contextlib import contextmanager, suppress
from functools import partial

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import run_in_background
from harness.backups import restore_backup
from harness.cleanup import wait_for_cleanup
from harness.shards import list_segment_files, wait_for_balance
from history.failover_faults import FailoverInjector
from history.machine_faults import invert_middle_byte

SETTINGS = {"mpp.segment_file_min_rows": 16, "mpp.peer_timeout": "3s", "mpp.scrub_pause": "1s"}
# Each row version has its own `version`, so a lost deletion cannot cancel a lost insertion.
COLUMNS = "id integer, amount integer, version bigint"
TABLES = {
    "hashed": "mpp.distributed_by = 'id', mpp.order_by = 'amount'",
    "copied": "mpp.replicated",
}
# The storage of this table is replaced between the snapshots.
REPLACED_TABLE = "replaced"
REPLACEMENTS = (
    "TRUNCATE replaced; INSERT INTO replaced TABLE hashed",
    "VACUUM FULL replaced",
    "ALTER TABLE replaced ALTER amount TYPE integer USING amount + 1",
    "DROP TABLE replaced; SELECT mpp.clone_table('hashed', 'replaced')",
    "DROP TABLE replaced; SELECT mpp.clone_table('copied', 'replaced')",
)
ID_COUNT = 2000
FAULT_KINDS = ("kill leader", "destroy leader", "kill cluster", "replace coordinator")
# Lost connections, conflicts, shutdowns and damaged files; never "snapshot too old".
FAULT_SQLSTATES = ("08", "40", "57", "XX001")
REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ"
ADVANCE_FEED = f"""
    {REPEATABLE_READ};
    INSERT INTO feed_sums
    SELECT sum(sign * (data).version) FROM mpp.get_changes(NULL::hashed, 'feed');
    SELECT mpp.drop_snapshot('feed');
    SELECT mpp.create_snapshot('feed');
    COMMIT"""
FEED_DIFFERENCE = """
    SELECT (SELECT sum(version) FROM hashed) - (SELECT sum(total) FROM feed_sums) - coalesce(
        (SELECT sum(sign * (data).version) FROM mpp.get_changes(NULL::hashed, 'feed')), 0)"""


def draw_transaction(generator):
    statements = ["BEGIN"]
    for _ in range(generator.randint(1, 3)):
        table = generator.choice(list(TABLES))
        first_id = generator.randrange(ID_COUNT)
        last_id = first_id + generator.choice([0, 3, 200])
        rows = f"id BETWEEN {first_id} AND {last_id}"
        version = generator.getrandbits(48)
        write = generator.choice(
            [
                f"UPDATE {table} SET amount = amount + 1, version = {version} WHERE {rows}",
                f"UPDATE {table} SET id = {ID_COUNT} - id, version = {version} WHERE {rows}",
                f"DELETE FROM {table} WHERE {rows} AND id % 3 = 0",
                f"DELETE FROM {table} WHERE {rows}; INSERT INTO {table}"
                f" SELECT n, n % 50, {version} FROM generate_series({first_id}, {last_id}) AS n",
            ]
        )
        statements += ["SAVEPOINT s", write, generator.choice(["RELEASE s", "ROLLBACK TO s"])]
    return "; ".join([*statements, generator.choice(["COMMIT", "COMMIT", "ROLLBACK"])])


def fetch_rows(session, query):
    return Counter(session.execute(query).fetchall())


def fetch_changes(session, table, *names):
    """Returns the deleted and the inserted rows."""
    arguments = ", ".join(f"'{name}'" for name in names)
    query = f"SELECT (data).* FROM mpp.get_changes(NULL::{table}, {arguments}) WHERE sign = "
    return fetch_rows(session, f"{query} -1"), fetch_rows(session, f"{query} 1")


class SnapshotHistory:
    """`expected_rows` has each snapshot's rows by table, in the order of creation."""

    def __init__(self, connection_string, expected_rows=None):
        self.connect = partial(
            psycopg.connect, connection_string, autocommit=True, target_session_attrs="primary"
        )
        self.expected_rows = expected_rows or {}

    def execute(self, statement, node=None):
        with self.connect() as session:
            cursor = session.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def create_tables(self):
        for table, options in TABLES.items():
            self.execute(
                f"CREATE TABLE {table} ({COLUMNS}) WITH ({options});"
                f"INSERT INTO {table} SELECT n, n % 50, 0 FROM generate_series(1, {ID_COUNT}) AS n"
            )
        self.execute(f"SELECT mpp.clone_table('hashed', '{REPLACED_TABLE}')")
        self.execute("CREATE TABLE feed_sums AS SELECT 0::numeric AS total")
        self.execute("SELECT mpp.create_snapshot('feed')")

    def create_snapshot(self, name):
        with self.connect() as session:
            session.execute(REPEATABLE_READ)
            tables = [*TABLES, REPLACED_TABLE]
            rows = {table: fetch_rows(session, f"TABLE {table}") for table in tables}
            session.execute(f"SELECT mpp.create_snapshot('{name}'); COMMIT")
        self.expected_rows[name] = rows

    def drop_snapshot(self, name):
        self.execute(f"SELECT mpp.drop_snapshot('{name}')")
        del self.expected_rows[name]

    def check_snapshots(self):
        wait_for_balance(self)
        wait_for_cleanup(self)
        with self.connect() as session:
            session.execute(REPEATABLE_READ)
            names = [name for (name,) in session.execute("SELECT name FROM mpp.snapshots")]
            assert sorted(names) == sorted(["feed", *self.expected_rows])
            assert session.execute(FEED_DIFFERENCE).fetchone() == (0,)
            for table in TABLES:
                states = [([name], rows[table]) for name, rows in self.expected_rows.items()]
                states.append(([], fetch_rows(session, f"TABLE {table}")))
                for (first, old_rows), (last, new_rows) in itertools.combinations(states, 2):
                    expected_changes = (old_rows - new_rows, new_rows - old_rows)
                    assert fetch_changes(session, table, *first, *last) == expected_changes

        for name, rows in self.expected_rows.items():
            self.check_past_rows(name, rows)

    def check_past_rows(self, name, rows):
        with self.connect() as session:
            session.execute("BEGIN")
            session.execute(f"SELECT mpp.clone_table('{REPLACED_TABLE}', 'restored', '{name}')")
            assert fetch_rows(session, "TABLE restored") == rows[REPLACED_TABLE]
            session.execute("ROLLBACK")
            session.execute(f"SET mpp.read_as_of = '{name}'")
            for table in TABLES:
                assert fetch_rows(session, f"TABLE {table}") == rows[table]

    @contextmanager
    def run_client(self, draw_statement, interval):
        """Runs the results of `draw_statement` every `interval` seconds until the block ends."""
        stop = threading.Event()

        def run_statements():
            success_count = 0
            while not stop.wait(interval):
                try:
                    self.execute(draw_statement())
                    success_count += 1
                except psycopg.Error as error:
                    assert (error.sqlstate or "08").startswith(FAULT_SQLSTATES), error
            return success_count

        client = run_in_background(run_statements)
        try:
            yield
        finally:
            stop.set()
        assert client.result() > 0


def resize_with_splits(cluster, history):
    query = "SELECT count(DISTINCT shard) FROM mpp.shards WHERE state = 'synchronized'"
    old_shard_count = history.execute(query)
    cluster.resize(4)
    assert history.execute(query) > old_shard_count


def damage_segment_files(cluster, node):
    """Returns when a replica has been found damaged, and all damaged files have been replaced."""
    damaged_contents = {}

    def damage_new_files():
        for path in set(list_segment_files(node)) - set(damaged_contents):
            with suppress(FileNotFoundError), path.open("r+b") as file:
                invert_middle_byte(file.fileno())
                damaged_contents[path] = file.read()
        return any("because it is damaged" in server.read_log() for server in cluster.nodes)

    def is_damaged(path):
        with suppress(FileNotFoundError):
            return path.read_bytes() == damaged_contents[path]

    wait_until(damage_new_files)
    wait_until(lambda: not any(map(is_damaged, damaged_contents)))


def check_restored_backup(cluster, history, directory):
    run_mppctl("backup", "--dir", cluster.directory, "--to", directory / "backup")
    with restore_backup(directory / "backup", directory / "restored", "--nodes=3") as restored:
        SnapshotHistory(restored.get_connection_string(), history.expected_rows).check_snapshots()


@pytest.mark.parametrize("seed", [1])
def test_snapshot_plus_changes_equals_each_later_snapshot(start_cluster, tmp_path, seed):
    generator = random.Random(seed)
    cluster = start_cluster(2, SETTINGS, has_mirrors=True, max_node_count=4)
    injector = FailoverInjector(cluster, seed, max_pause=1)
    history = SnapshotHistory(injector.connection_string)
    history.create_tables()
    events = [
        *(partial(injector.inject_fault, kind) for kind in FAULT_KINDS),
        partial(resize_with_splits, cluster, history),
        lambda: damage_segment_files(cluster, generator.choice(cluster.data_nodes)),
        partial(check_restored_backup, cluster, history, tmp_path),
    ]
    generator.shuffle(events)
    with (
        history.run_client(partial(draw_transaction, random.Random(f"{seed} first")), 0.02),
        history.run_client(partial(draw_transaction, random.Random(f"{seed} second")), 0.02),
        history.run_client(lambda: ADVANCE_FEED, 0.05),
    ):
        for index, run_event in enumerate(events):
            history.create_snapshot(f"before_{index}")
            # The first snapshot passes through all events.
            if len(history.expected_rows) > 4:
                history.drop_snapshot(generator.choice(list(history.expected_rows)[1:]))
            history.execute(f"VACUUM {generator.choice(list(TABLES))}")
            history.execute(REPLACEMENTS[index % len(REPLACEMENTS)])
            replaced_rows = Counter(history.execute(f"TABLE {REPLACED_TABLE}"))
            run_event()
            history.check_snapshots()
            assert Counter(history.execute(f"TABLE {REPLACED_TABLE}")) == replaced_rows

    history.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")
    query = "SELECT sum(retained_bytes) FROM mpp.node_storage"
    wait_until(lambda: history.execute(query) == [(0,)])
