"""A row lock has PostgreSQL's outcome after any chain of concurrent changes of the row."""

import random

import pytest

from harness.cleanup import wait_for_cleanup
from harness.oracle import Oracle, capture_outcome

ROW_COUNT = 40
LOCK_MODES = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]
COLUMNS = "id int, code int, region int, amount int"
DEFINITIONS = {
    "hashed": f"CREATE TABLE items ({COLUMNS}, PRIMARY KEY (id), UNIQUE (id, code))",
    "replicated": (
        f"CREATE TABLE items ({COLUMNS}, PRIMARY KEY (id), UNIQUE (code))"
        " WITH (mpp.replicated = true)"
    ),
    "keyless": f"CREATE TABLE items ({COLUMNS}) WITH (mpp.distributed_by = 'id')",
    "partitioned": (
        f"CREATE TABLE items ({COLUMNS}, PRIMARY KEY (id, region), UNIQUE (id, code, region))"
        " PARTITION BY LIST (region);"
        "CREATE TABLE east PARTITION OF items FOR VALUES IN (0) WITH (mpp.distributed_by = 'id');"
        "CREATE TABLE west PARTITION OF items FOR VALUES IN (1) WITH (mpp.distributed_by = 'id')"
    ),
}
# Each statement with its weight.
CHANGES = {
    "UPDATE items SET amount = amount + 1 {row}": 6,
    "UPDATE items SET code = -code, amount = amount + 1 {row}": 5,
    "UPDATE items SET code = code, amount = amount + 1 {row}": 1,
    "UPDATE items SET region = 1 - region {row}": 1,
    "DELETE FROM items {row}": 1,
}


def choose_change(generator, item_id):
    (template,) = generator.choices(list(CHANGES), list(CHANGES.values()))
    return template.format(row=f"WHERE id = {item_id}")


def generate_transaction(generator, item_id):
    """Returns the statements of one transaction on the row, without BEGIN and its end."""
    statements = []
    for _ in range(generator.choice([1, 1, 2, 3])):
        statement = choose_change(generator, item_id)
        if generator.random() < 0.25:
            statement = f"SELECT FROM items WHERE id = {item_id} FOR {generator.choice(LOCK_MODES)}"
        if generator.random() < 0.2:
            statement = f"SAVEPOINT step; {statement}; ROLLBACK TO step; RELEASE step"
        statements.append(statement)
    return "; ".join(statements)


class History:
    """Declares a locking cursor for each row and reader, with concurrent changes in between."""

    def __init__(self, connect, connect_reference, definition, seed):
        self.generator = random.Random(seed)
        self.writer, self.holder, *self.readers = (
            Oracle(connect(), connect_reference()) for _ in range(4)
        )
        self.item_ids = range(1, ROW_COUNT + 1)
        self.held_ids = self.generator.sample(self.item_ids, ROW_COUNT // 3)
        self.statements = {item_id: [] for item_id in self.item_ids}
        self.writer.execute(DEFINITIONS[definition])
        self.writer.execute(
            f"INSERT INTO items SELECT i, i, 0, 0 FROM generate_series(1, {ROW_COUNT}) AS i"
        )

    def execute(self, session, item_id, statement):
        self.statements[item_id].append(statement)
        session.execute(statement)

    def change_rows(self, round_count):
        for item_id in self.item_ids:
            for _ in range(self.generator.randint(0, round_count)):
                self.writer.mpp.execute(
                    f"SET mpp.bulk_modification_rows = {self.generator.choice([-1, -1, 0])}"
                )
                statements = generate_transaction(self.generator, item_id)
                ending = self.generator.choice(["COMMIT"] * 7 + ["ROLLBACK"])
                self.execute(self.writer, item_id, f"BEGIN; {statements}; {ending}")

    def declare_cursors(self):
        for reader, level in zip(self.readers, ["READ COMMITTED", "REPEATABLE READ"], strict=True):
            reader.execute(f"BEGIN ISOLATION LEVEL {level}")
            # A heap waits for the later versions of a row even with NOWAIT or SKIP LOCKED.
            reader.reference.execute("SET lock_timeout = '50ms'")
            for item_id in self.item_ids:
                mode = self.generator.choice(LOCK_MODES + ["KEY SHARE"] * 3)
                policies = ["NOWAIT", "SKIP LOCKED"] + [""] * 4 * (item_id not in self.held_ids)
                self.execute(
                    reader,
                    item_id,
                    f"DECLARE c{item_id} CURSOR FOR SELECT * FROM items WHERE id = {item_id}"
                    f" FOR {mode} {self.generator.choice(policies)}",
                )

    def compare_cursors(self):
        self.holder.execute("BEGIN")
        for item_id in self.held_ids:
            mode = self.generator.choice(LOCK_MODES)
            self.execute(self.holder, item_id, f"SELECT FROM items WHERE id = {item_id} FOR {mode}")
        for reader in self.readers:
            for item_id in self.item_ids:
                reader.execute("SAVEPOINT attempt")
                may_write = reader is self.readers[0] and item_id not in self.held_ids
                if may_write and self.generator.random() < 0.3:
                    self.execute(reader, item_id, choose_change(self.generator, item_id))
                self.compare_fetch(reader, item_id)
                reader.execute("ROLLBACK TO attempt; RELEASE attempt")

    def compare_fetch(self, reader, item_id):
        expected, actual = (
            capture_outcome(connection, f"FETCH ALL FROM c{item_id}")
            for connection in (reader.reference, reader.mpp)
        )
        if "lock timeout" in str(expected.error):
            return
        assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), "\n".join(
            [f"reader {self.readers.index(reader)}", *self.statements[item_id]]
        )


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("definition", DEFINITIONS)
def test_locks_after_random_changes(cluster, connect, connect_reference, definition, seed):
    history = History(connect, connect_reference, definition, f"{definition} {seed}")
    history.change_rows(1)
    history.declare_cursors()
    history.change_rows(3)
    if seed % 2 == 1:
        wait_for_cleanup(cluster)
    history.compare_cursors()


def restart_node(cluster):
    cluster.restart(cluster.data_nodes[0])


def copy_shards(cluster):
    cluster.resize(1)


def split_shards(cluster):
    cluster.resize(3)


@pytest.mark.parametrize(
    ("node_count", "fault"),
    [
        (1, restart_node),
        (3, copy_shards),
        (1, split_shards),
    ],
)
def test_locks_after_a_change_of_the_replicas(start_cluster, node_count, fault):
    cluster = start_cluster(node_count)
    cluster.execute("CREATE SCHEMA reference")
    options = "-c search_path=reference -c default_table_access_method=heap"
    history = History(cluster.connect, lambda: cluster.connect(options=options), "partitioned", 0)
    history.declare_cursors()
    history.change_rows(3)
    wait_for_cleanup(cluster)
    # A vote makes the cleanup durable.
    cluster.execute("INSERT INTO marker SELECT generate_series(1, 100)")
    fault(cluster)
    history.compare_cursors()


@pytest.mark.parametrize("has_cleanup", [False, True])
def test_split_takes_only_deleted_rows_for_deleted(start_cluster, has_cleanup):
    """A row whose distribution key has changed may be in another shard, and then gives 40001."""
    generator = random.Random(has_cleanup)
    cluster = start_cluster(1)
    reader, writer = cluster.connect(), cluster.connect()
    item_ids = range(1, 301)
    writer.execute(f"""
        CREATE TABLE items (id int, depot int, amount int) WITH (mpp.distributed_by = 'depot');
        INSERT INTO items SELECT n, n, 0 FROM generate_series(1, {len(item_ids)}) n""")
    reader.execute("BEGIN")
    for item_id in item_ids:
        reader.execute(
            f"DECLARE c{item_id} CURSOR FOR SELECT * FROM items WHERE id = {item_id} FOR UPDATE"
        )
    moved_ids = set()
    for node_count in (2, 5):
        for _ in range(3):
            ids = generator.sample(item_ids, 170)
            writer.execute(f"SET mpp.bulk_modification_rows = {generator.choice([-1, 0])}")
            writer.execute(f"""
                UPDATE items SET depot = depot + 1000 WHERE id = ANY (ARRAY{ids[:50]});
                UPDATE items SET amount = amount + 1 WHERE id = ANY (ARRAY{ids[40:150]});
                DELETE FROM items WHERE id = ANY (ARRAY{ids[145:]})""")
            moved_ids.update(ids[:50])
        if has_cleanup:
            wait_for_cleanup(cluster)
        cluster.resize(node_count)
    rows = writer.execute("SELECT id::text, depot::text, amount::text FROM items").fetchall()
    for item_id in item_ids:
        reader.execute("SAVEPOINT attempt")
        outcome = capture_outcome(reader, f"FETCH ALL FROM c{item_id}")
        reader.execute("ROLLBACK TO attempt; RELEASE attempt")
        if outcome.sqlstate != "40001" or item_id not in moved_ids:
            expected_rows = [row for row in rows if row[0] == str(item_id)]
            assert (outcome.sqlstate, outcome.rows) == (None, expected_rows)
