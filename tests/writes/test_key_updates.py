"""FOR KEY SHARE and foreign keys conflict with the updates for which they do in PostgreSQL."""

import pytest

from harness.interleaving import run_interleaving
from harness.oracle import Oracle
from harness.shards import ROW_SHARD

TABLES = """
    CREATE TABLE t (id int PRIMARY KEY, code int, amount int, UNIQUE (id, code));
    CREATE TABLE child (id int REFERENCES t);
    INSERT INTO t VALUES (1, 1, 0)"""
UPDATE = "UPDATE t SET amount = amount + 1"
UPSERT = "INSERT INTO t VALUES (1, 1, 5) ON CONFLICT (id) DO UPDATE SET amount = 5"
OTHER_UPDATES = [
    UPDATE,
    f"{UPDATE}, code = code",
    f"{UPDATE}; TABLE t FOR UPDATE",
    f"TABLE t FOR NO KEY UPDATE; {UPDATE}",
    f"SAVEPOINT s; TABLE t FOR UPDATE; ROLLBACK TO s; {UPDATE}",
    f"SAVEPOINT s; {UPDATE}, code = 2; ROLLBACK TO s; {UPDATE}",
    UPSERT,
]
KEY_UPDATES = [
    f"{UPDATE}, code = 2; {UPDATE}, code = 1",
    f"TABLE t FOR UPDATE; {UPDATE}",
    f"{UPSERT}, code = 1",
]
ISOLATION_LEVELS = ["READ COMMITTED", "REPEATABLE READ"]


def assert_same_interleaving(connect, connect_reference, steps):
    assert run_interleaving(connect, TABLES, steps) == run_interleaving(
        connect_reference, TABLES, steps
    )


@pytest.mark.parametrize("level", ISOLATION_LEVELS)
@pytest.mark.parametrize("update", KEY_UPDATES)
def test_key_share_waits_for_a_key_update(connect, connect_reference, update, level):
    steps = [
        ("writer", f"BEGIN; {update}"),
        ("reader", f"BEGIN ISOLATION LEVEL {level}; SELECT"),
        ("reader", "TABLE t FOR KEY SHARE"),
        ("writer", "COMMIT"),
        ("reader", "COMMIT"),
    ]
    assert_same_interleaving(connect, connect_reference, steps)


@pytest.mark.parametrize("bulk_row_count", [-1, 0])
@pytest.mark.parametrize("update", OTHER_UPDATES + KEY_UPDATES)
def test_key_share_after_a_committed_update(connect, connect_reference, update, bulk_row_count):
    steps = [
        ("reader", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"),
        ("writer", f"BEGIN; SET mpp.bulk_modification_rows = {bulk_row_count}; {update}; COMMIT"),
        ("reader", "TABLE t FOR KEY SHARE"),
        ("reader", "COMMIT"),
    ]
    assert_same_interleaving(connect, connect_reference, steps)


@pytest.mark.parametrize("level", ISOLATION_LEVELS)
def test_foreign_key_accepts_an_intact_key(connect, level):
    writer, reader = connect(), connect()
    writer.execute(TABLES)
    # A heap does not count this update as a key update, because it is not the first.
    later_update = f"TABLE t FOR UPDATE; SAVEPOINT s; {UPDATE}"
    for update in [*OTHER_UPDATES, later_update]:
        reader.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT")
        writer.execute(f"{UPDATE}; BEGIN; {update}; COMMIT")
        reader.execute("INSERT INTO child VALUES (1); COMMIT")
    assert reader.execute("SELECT count(*) FROM child").fetchone() == (len(OTHER_UPDATES) + 1,)


@pytest.mark.parametrize("policy", ["NOWAIT", "SKIP LOCKED"])
def test_key_update_precedes_a_later_lock(connect, connect_reference, policy):
    steps = [
        ("reader", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"),
        ("writer", "UPDATE t SET code = 2"),
        ("writer", "BEGIN; TABLE t FOR UPDATE"),
        ("reader", f"TABLE t FOR KEY SHARE {policy}"),
        ("reader", "COMMIT"),
        ("writer", "COMMIT"),
    ]
    assert_same_interleaving(connect, connect_reference, steps)


@pytest.mark.parametrize("bulk_row_count", [-1, 0])
@pytest.mark.parametrize("level", ISOLATION_LEVELS)
def test_distribution_key_is_no_unique_key(
    connect, connect_reference, oracle, level, bulk_row_count
):
    oracle.execute("""
        CREATE TABLE t (id int) WITH (mpp.distributed_by = 'id');
        INSERT INTO t SELECT generate_series(1, 1000)""")
    ((old_id, new_id),) = oracle.mpp.execute(
        f"SELECT min(id), max(id) FROM t GROUP BY {ROW_SHARD} LIMIT 1"
    )
    oracle.execute(f"""BEGIN ISOLATION LEVEL {level};
        DECLARE locked_rows CURSOR FOR SELECT id FROM t WHERE id = {old_id} FOR KEY SHARE""")
    Oracle(connect(), connect_reference()).execute(f"""
        SET mpp.bulk_modification_rows = {bulk_row_count};
        UPDATE t SET id = {new_id} WHERE id = {old_id}""")
    assert oracle.assert_same_result("FETCH ALL locked_rows") == [(str(old_id),)]


def test_changed_key_conflicts_in_cluster_version_6(start_cluster):
    cluster = start_cluster(2, {"mpp.test_max_cluster_version": 6})
    cluster.execute(TABLES)
    reader = cluster.connect()
    reader.execute("BEGIN; DECLARE locked_rows CURSOR FOR TABLE t FOR KEY SHARE")
    cluster.execute("UPDATE t SET code = 2")
    assert reader.execute("FETCH ALL locked_rows").fetchall() == [(1, 2, 0)]


def test_key_share_follows_an_own_move_to_another_partition(connect, connect_reference, oracle):
    oracle.execute("""
        CREATE TABLE t (id int, code int, region int, UNIQUE (id, code, region))
            PARTITION BY LIST (region);
        CREATE TABLE t_0 PARTITION OF t FOR VALUES IN (0) WITH (mpp.distributed_by = 'id');
        CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1) WITH (mpp.distributed_by = 'id');
        INSERT INTO t VALUES (1, 1, 0)""")
    oracle.execute("BEGIN; DECLARE locked_rows CURSOR FOR TABLE t FOR KEY SHARE")
    Oracle(connect(), connect_reference()).execute("UPDATE t SET code = 2")
    oracle.execute("UPDATE t SET region = 1")
    assert oracle.assert_same_error("FETCH ALL locked_rows") == "40001"


@pytest.mark.parametrize("bulk_row_count", [-1, 0])
@pytest.mark.parametrize(
    "update",
    [
        f"{UPDATE} WHERE id = 1",
        f"{UPDATE}, weight = weight + 0 WHERE id = 1",
        f"{UPDATE}, weight = -weight WHERE id = 2",
        "INSERT INTO t SELECT id FROM t ON CONFLICT (id) DO UPDATE SET amount = 1",
        "INSERT INTO t SELECT id FROM t ON CONFLICT (id) DO UPDATE SET code = 'a'",
    ],
)
def test_float_and_generated_keys(connect, connect_reference, update, bulk_row_count):
    tables = """
        CREATE TABLE t (
            id int PRIMARY KEY, amount int, weight float8, code text,
            folded_code text GENERATED ALWAYS AS (lower(code)) STORED,
            UNIQUE (id, weight), UNIQUE (id, folded_code));
        INSERT INTO t VALUES (1, 0, 'NaN', 'A'), (2, 0, 0, 'A')"""
    steps = [
        ("reader", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"),
        ("writer", f"SET mpp.bulk_modification_rows = {bulk_row_count}; {update}"),
        ("reader", "TABLE t FOR KEY SHARE"),
        ("reader", "COMMIT"),
    ]
    actual, expected = (
        run_interleaving(open_connection, tables, steps)[0]
        for open_connection in (connect, connect_reference)
    )
    assert actual == expected
