"""UPDATE, DELETE, MERGE and upserts that the data nodes apply, compared with heap tables."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.explain import explain, find_nodes, set_estimated_row_counts

SEED_COUNT = int(os.environ.get("MPP_MODIFICATION_SEEDS", "6"))
FORCE_NODES = "SET mpp.bulk_modification_rows = 0"
HASH = "mpp.distributed_by = 'id'"
PLACEMENTS = [HASH, "mpp.replicated", "mpp.distributed_by = 'id', mpp.order_by = 'amount'"]
SOURCE_PLACEMENTS = [HASH, "mpp.distributed_by = 'kind'", "mpp.replicated"]
SETUP = """
    CREATE TABLE t (
        id int PRIMARY KEY, dropped int, kind int NOT NULL DEFAULT 7,
        amount numeric(10, 2) CHECK (amount < 100000), label varchar(12),
        ratio int GENERATED ALWAYS AS (1000 / coalesce(kind + 1, 0)) STORED
    ) WITH ({});
    ALTER TABLE t DROP dropped;
    CREATE TABLE s (id int, kind int, amount numeric, label text) WITH ({});
    INSERT INTO t (id, kind, amount, label)
        SELECT n, n % 10, n / 4.0, nullif('t' || n % 13, 't0') FROM generate_series(1, 600) n;
    INSERT INTO s SELECT n, n % 7, n / 8.0, 's' || n FROM generate_series(300, 900, 2) n;
    INSERT INTO s VALUES (NULL, 1, 1, 'no key');
    CREATE TABLE local USING heap AS SELECT n AS id FROM generate_series(1, 800, 5) n;
    CREATE VIEW even AS SELECT label, id, amount FROM t WHERE id % 2 = 0
"""
UPSERT = "INSERT INTO t (id, kind, amount) SELECT id, kind, amount FROM s WHERE id > 0 ON CONFLICT"
MERGE = "MERGE INTO t USING s ON t.id = s.id"

STATEMENTS = [
    "UPDATE t SET amount = amount * 1.005, label = upper(label) WHERE kind < 5",
    "UPDATE t SET kind = DEFAULT, label = NULL RETURNING old.*, new.*, 1 AS one",
    "UPDATE t SET id = -id WHERE kind = 3 RETURNING old.id, id",
    "UPDATE t SET id = id, amount = 0 WHERE id = 5",
    "UPDATE t SET amount = s.amount, label = s.label FROM s WHERE s.id = t.id RETURNING *",
    "UPDATE t SET amount = amount + 1 FROM (SELECT kind FROM s) k WHERE k.kind = t.kind",
    "UPDATE t SET amount = (SELECT sum(amount) FROM s WHERE s.kind = t.kind) WHERE id < 99",
    "UPDATE t SET label = 'local' FROM local WHERE local.id = t.id",
    "UPDATE t SET amount = u.amount FROM t u WHERE u.id = t.id + 1",
    "UPDATE t SET label = to_char(amount, '990D9') || jsonb_build_array(kind)",
    "UPDATE even SET amount = 1 RETURNING *",
    "WITH c AS (SELECT kind, count(*) AS n FROM s GROUP BY 1) UPDATE t SET amount ="
    " (SELECT max(n) FROM c) + c.n FROM c WHERE c.kind = t.kind"
    " RETURNING (SELECT min(n) + t.amount FROM c)",
    "DELETE FROM t",
    "DELETE FROM t WHERE false RETURNING id",
    "DELETE FROM t USING s WHERE s.kind = t.kind AND s.id < 305 RETURNING t.*, new.id",
    "DELETE FROM t WHERE id NOT IN (SELECT id FROM s WHERE id > 0)",
    "DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY amount DESC LIMIT 50)",
    "DELETE FROM s WHERE EXISTS (SELECT FROM t WHERE t.id = s.id) RETURNING label",
    "UPDATE s SET id = id + 1, kind = kind + 1",
    f"{MERGE} WHEN MATCHED AND s.kind = 0 THEN DELETE WHEN MATCHED AND s.kind = 1 THEN DO NOTHING"
    " WHEN MATCHED THEN UPDATE SET amount = t.amount / s.kind, id = s.id"
    " WHEN NOT MATCHED AND s.id > 0 THEN INSERT (id, label) VALUES (s.id, s.label)"
    " RETURNING merge_action(), s.label, t.*, old.amount, new.amount",
    f"{MERGE} WHEN NOT MATCHED BY SOURCE AND 10 / t.id < 2 THEN DELETE"
    " WHEN NOT MATCHED BY SOURCE THEN UPDATE SET id = -t.id"
    " WHEN NOT MATCHED AND s.id > 0 THEN INSERT (id) VALUES (s.id)",
    f"{MERGE} WHEN NOT MATCHED BY SOURCE THEN UPDATE SET kind = 0 WHEN MATCHED THEN DELETE",
    f"{MERGE} WHEN MATCHED THEN DO NOTHING",
    "MERGE INTO t USING local JOIN s USING (id) ON t.id = s.id + 1"
    " WHEN MATCHED THEN UPDATE SET label = s.label",
    "MERGE INTO even USING local ON even.id = local.id WHEN NOT MATCHED BY SOURCE THEN DELETE",
    f"{UPSERT} DO NOTHING RETURNING *",
    "INSERT INTO t (id) SELECT 597 + kind FROM s ON CONFLICT DO NOTHING RETURNING id",
    f"{UPSERT} (id) DO UPDATE SET amount = t.amount + excluded.amount, kind = excluded.ratio"
    " WHERE excluded.kind > 2 RETURNING old.amount, new.*, id + 1",
    f"{UPSERT} ON CONSTRAINT t_pkey DO UPDATE SET id = -t.id",
    "WITH c AS (TABLE local) INSERT INTO t (id) SELECT id FROM c ON CONFLICT (id) DO UPDATE"
    " SET amount = (SELECT count(*) FROM c)",
    "INSERT INTO t (id, kind) SELECT id + 1000, kind FROM s WHERE id > 0",
    "INSERT INTO s SELECT id, ratio FROM t RETURNING *, old.id",
]

ERRORS = [
    "UPDATE t SET amount = 100000 WHERE id = 77",
    "UPDATE t SET kind = nullif(kind, 3)",
    "UPDATE t SET kind = -1",
    "UPDATE t SET label = repeat(label, 5)",
    "UPDATE t SET id = 1 WHERE id = 2",
    "MERGE INTO t USING s ON t.id = s.kind WHEN MATCHED THEN DELETE",
    f"{MERGE} WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)",
    f"{MERGE} WHEN MATCHED THEN UPDATE SET kind = 1 WHEN NOT MATCHED AND s.id = 900 THEN"
    " INSERT (id) VALUES (300)",
    "INSERT INTO t (id) SELECT kind + 1 FROM s ON CONFLICT (id) DO UPDATE SET kind = 1",
    "INSERT INTO t (id) SELECT kind + 1000 FROM s ON CONFLICT (id) DO UPDATE SET kind = 1",
    "INSERT INTO t (id, amount) SELECT 1000, id * 112 FROM s ON CONFLICT DO NOTHING",
    "INSERT INTO t (id, amount) SELECT id, 100000 FROM s WHERE id = 300 ON CONFLICT DO NOTHING",
]


def create_tables(oracle, placement=HASH, source_placement=HASH):
    oracle.execute(SETUP.format(placement, source_placement))
    oracle.mpp.execute(FORCE_NODES)


def analyze_modification(connection, statement):
    root = explain(connection, statement, ", ANALYZE")
    assert root.get("Custom Plan Provider") == "MppModify", root.get("Runs on Coordinator")
    return root


@pytest.mark.parametrize(
    ("placement", "source_placement", "row_count"),
    [
        (HASH, HASH, 1e7),
        (HASH, "mpp.distributed_by = 'kind'", 100),
        ("mpp.replicated", "mpp.order_by = 'label'", 1e7),
    ],
)
def test_statements_match_heap(oracle, placement, source_placement, row_count):
    create_tables(oracle, placement, source_placement)
    set_estimated_row_counts(oracle.mpp, {"t": row_count, "s": row_count})
    for statement in STATEMENTS:
        explain(oracle.mpp, statement, ", VERBOSE")
        with oracle.mpp.transaction(force_rollback=True):
            root = analyze_modification(oracle.mpp, statement)
        assert "Repeated on Coordinator" not in root, statement
        assert root["Rows Deferred to Coordinator"] == 0, statement
        oracle.execute("BEGIN")
        oracle.assert_same_result(statement)
        oracle.assert_same_result("TABLE t")
        # The join finds a row only on the node of its key.
        oracle.assert_same_result("SELECT * FROM s LEFT JOIN t USING (id)")
        oracle.execute("ROLLBACK")


@pytest.mark.parametrize("placement", [HASH, "mpp.replicated"])
def test_errors_match_heap_and_change_nothing(oracle, placement):
    create_tables(oracle, placement)
    for statement in ERRORS:
        assert explain(oracle.mpp, statement)["Custom Plan Provider"] == "MppModify"
        oracle.assert_same_error(statement)
    oracle.assert_same_result("TABLE t")


def test_first_proposal_for_a_key_wins(oracle):
    create_tables(oracle)
    oracle.assert_same_result(
        "INSERT INTO t (id, label) SELECT kind + 1000, label FROM s ORDER BY label DESC"
        " ON CONFLICT DO NOTHING"
    )
    oracle.assert_same_result("TABLE t")


def test_random_value_is_computed_once(connection):
    connection.execute(f"{SETUP.format(HASH, HASH)}; {FORCE_NODES}")
    statement = "UPDATE t SET kind = random(0, 500), id = id + 1000 * random(1, 9) RETURNING *"
    returned_rows = connection.execute(statement).fetchall()
    assert sorted(returned_rows) == sorted(connection.execute("TABLE t"))
    assert all(ratio == 1000 // (kind + 1) for _, kind, _, _, ratio in returned_rows)


def test_update_by_a_colocated_join_moves_no_row(connection):
    connection.execute(SETUP.format(HASH, HASH))
    set_estimated_row_counts(connection, {"t": 1e7, "s": 1e7})
    root = analyze_modification(connection, "UPDATE t SET amount = 1 FROM s WHERE s.id = t.id")
    assert root["Rows Changed on Data Nodes"] == 151
    assert not find_nodes(root, "Repartition")
    assert [gather["Actual Rows"] for gather in find_nodes(root, "Gather")] == [0]


@pytest.mark.parametrize(
    ("setup", "statement", "reason"),
    [
        ("RESET mpp.bulk_modification_rows", "DELETE FROM t WHERE id = 1", "few rows"),
        ("CREATE TABLE c (id int REFERENCES t DEFERRABLE)", "DELETE FROM t", "triggers"),
        ("CREATE SEQUENCE q", "UPDATE t SET kind = nextval('q')", "volatile function nextval"),
        ("SELECT", "DELETE FROM t RETURNING ctid", "a system column"),
        ("SELECT", "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING RETURNING id", "has an order"),
    ],
)
def test_explain_names_the_reason_for_the_coordinator(connection, setup, statement, reason):
    connection.execute(f"{SETUP.format(HASH, HASH)}; {FORCE_NODES}; {setup}")
    assert reason in explain(connection, statement)["Runs on Coordinator"]


def test_prepared_statements_functions_and_privileges(oracle):
    create_tables(oracle)
    oracle.execute(
        """
        SET plan_cache_mode = force_generic_plan;
        PREPARE raise(int) AS UPDATE t SET amount = amount + $1 WHERE kind < $1 RETURNING id;
        CREATE FUNCTION purge(bound int) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE row_count bigint;
        BEGIN
          DELETE FROM t WHERE id < bound;
          GET DIAGNOSTICS row_count = ROW_COUNT;
          BEGIN
            UPDATE t SET kind = 1;
            UPDATE t SET amount = id * 200;
          EXCEPTION WHEN check_violation THEN NULL;
          END;
          RETURN row_count;
        END $$
        """
    )
    for statement in [
        "EXECUTE raise(3)",
        "EXECUTE raise(5)",
        "SELECT purge(id) FROM local LIMIT 9",
    ]:
        oracle.assert_same_result(statement)
    oracle.assert_same_result("TABLE t")
    oracle.execute("SET ROLE pg_read_all_data")
    assert oracle.assert_same_error("UPDATE t SET kind = 1") == "42501"


def test_row_security_and_column_privileges_match_heap(oracle):
    create_tables(oracle)
    oracle.execute(
        """
        DO $$ BEGIN
          EXECUTE format('GRANT USAGE ON SCHEMA %I TO pg_monitor', current_schema());
        END $$;
        GRANT SELECT (id, kind, amount), UPDATE (kind, amount), DELETE ON t TO pg_monitor;
        GRANT SELECT ON s TO pg_monitor;
        ALTER TABLE s ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON s USING (kind > 3);
        SET ROLE pg_monitor
        """
    )
    for statement in ["UPDATE t SET label = 'x'", "UPDATE t SET amount = 1 RETURNING label"]:
        assert oracle.assert_same_error(statement) == "42501"
    update = "UPDATE t SET amount = 0 FROM s WHERE s.id = t.id"
    assert explain(oracle.mpp, update)["Custom Plan Provider"] == "MppModify"
    oracle.assert_same_result(update)
    oracle.execute(
        "RESET ROLE; ALTER TABLE t ENABLE ROW LEVEL SECURITY;"
        " CREATE POLICY visible ON t USING (kind > 2); SET ROLE pg_monitor"
    )
    assert oracle.assert_same_error("UPDATE t SET kind = kind - 1") == "42501"
    # The division would fail for a row that the policy hides.
    delete = "DELETE FROM t WHERE 10 / kind > 1 RETURNING id"
    assert explain(oracle.mpp, delete)["Custom Plan Provider"] == "MppModify"
    oracle.assert_same_result(delete)
    oracle.execute("RESET ROLE")
    oracle.assert_same_result("TABLE t")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET amount = amount + 1",
        "UPDATE t SET amount = t.amount + 1 FROM s WHERE s.id = t.id",
        f"{MERGE} WHEN MATCHED THEN UPDATE SET amount = t.amount + 1",
        f"{UPSERT} (id) DO UPDATE SET amount = t.amount + 1",
    ],
)
def test_only_contended_rows_reach_the_coordinator(connect, statement):
    bulk, point = connect(), connect()
    bulk.execute(f"{SETUP.format(HASH, HASH)}; {FORCE_NODES}")
    set_estimated_row_counts(bulk, {"t": 1e6, "s": 1e6})
    point.execute("BEGIN; UPDATE t SET amount = 1000 WHERE id IN (400, 402)")
    is_waiting = f"SELECT cardinality(pg_blocking_pids({bulk.info.backend_pid})) > 0"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(analyze_modification, bulk, statement)
        wait_until(lambda: future.done() or point.execute(is_waiting).fetchone()[0])
        point.execute("COMMIT")
        root = future.result(60)
    assert root["Rows Deferred to Coordinator"] == 2
    assert all(gather["Actual Rows"] <= 2 for gather in find_nodes(root, "Gather"))
    amounts = bulk.execute("SELECT amount FROM t WHERE id IN (400, 402, 404) ORDER BY id")
    assert amounts.fetchall() == [(1001,), (1001,), (102,)]


def test_cursor_cannot_change_a_row_that_the_nodes_have_updated(connection):
    connection.execute(f"{SETUP.format(HASH, HASH)}; {FORCE_NODES}")
    connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t FOR UPDATE; FETCH c")
    connection.execute("UPDATE t SET amount = 1")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="same row"):
        connection.execute("UPDATE t SET amount = 2 WHERE CURRENT OF c")


def test_attempt_yields_to_a_transaction_that_needs_its_rows(connect):
    """PostgreSQL locks in ctid order, so it blocks at the first row without holding the last."""
    bulk, point = connect(), connect()
    bulk.execute(f"{SETUP.format(HASH, HASH)}; {FORCE_NODES}")
    ids = [row[0] for row in bulk.execute("SELECT id FROM t ORDER BY ctid")]
    update = "UPDATE t SET amount = 1000 WHERE id = {}"
    point.execute(f"SET deadlock_timeout = '1ms'; BEGIN; {update.format(ids[0])}")
    is_waiting = f"SELECT cardinality(pg_blocking_pids({bulk.info.backend_pid})) > 0"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(analyze_modification, bulk, "UPDATE t SET amount = amount + 1")
        wait_until(lambda: future.done() or point.execute(is_waiting).fetchone()[0])
        point.execute(f"{update.format(ids[-1])}; COMMIT")
        assert future.result(60)["Rows Deferred to Coordinator"] == 2
    assert bulk.execute("SELECT count(*) FROM t WHERE amount = 1001").fetchone() == (2,)
    assert bulk.execute("SELECT count(*) FROM t WHERE amount = id / 4.0 + 1").fetchone() == (598,)


def test_crash_of_a_node_loses_the_whole_statement(start_cluster):
    cluster = start_cluster()
    cluster.execute(SETUP.format(HASH, HASH))
    expected = sorted(cluster.execute("TABLE t"))
    cluster.coordinator.arm_fault("modification_after_plan", "pause")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(cluster.execute, f"{FORCE_NODES}; UPDATE t SET id = -id")
        cluster.coordinator.wait_for_fault("modification_after_plan")
        cluster.data_nodes[1].kill()
        cluster.start()
        cluster.coordinator.disarm_fault("modification_after_plan")
        with pytest.raises(psycopg.Error):
            future.result(60)
    assert sorted(cluster.execute("TABLE t")) == expected
    cluster.execute(f"{FORCE_NODES}; UPDATE t SET id = -id")
    cluster.kill()
    cluster.start()
    assert sorted((-id, *rest) for id, *rest in cluster.execute("TABLE t")) == expected


def draw_statement(generator):
    """Returns a statement whose outcome does not depend on the order of the rows."""
    choose = generator.choice

    def draw_condition(*tables):
        table, number = choose(tables), generator.randrange(1, 9)
        return choose(
            [
                f"{table}.id % 9 < {number}",
                f"{table}.kind <> {number}",
                f"{table}.label LIKE '%{number}%'",
                f"{table}.id IN (SELECT id + {number} FROM local)",
                f"{table}.amount > (SELECT avg(amount) FROM s x WHERE x.kind = {table}.kind)",
            ]
        )

    def draw_assignments(*tables):
        table = choose(tables)
        assignments = [
            f"kind = ({table}.id & 7) + 1",
            f"amount = {choose([f'{table}.amount / 3 + t.kind', 'NULL', 't.amount * 40'])}",
            f"label = right({table}.label || t.kind, 5)",
            # No other row has this key, and none gets it.
            "id = t.id + 1024",
        ]
        return ", ".join(generator.sample(assignments, generator.randint(1, 3)))

    source = choose(
        [
            f"(SELECT * FROM s WHERE id > 0 AND {draw_condition('s')})",
            f"(SELECT id - {generator.randrange(299)} AS id, kind, amount, label FROM s"
            " WHERE id > 0)",
            "(SELECT id % 97 AS id, max(kind) AS kind, sum(amount) AS amount, min(label) AS label"
            " FROM s WHERE id > 0 GROUP BY 1)",
            "(SELECT id, 1 AS kind, 0.5 AS amount, 'local' AS label FROM local)",
        ]
    )
    actions = [
        f"MATCHED AND {draw_condition('t', 'u')} THEN {choose(['DELETE', 'DO NOTHING'])}",
        f"MATCHED THEN UPDATE SET {draw_assignments('t', 'u')}",
        f"NOT MATCHED BY SOURCE AND {draw_condition('t')} THEN UPDATE SET {draw_assignments('t')}",
        f"NOT MATCHED AND {draw_condition('u')} THEN INSERT (id, label) VALUES (u.id, u.label)",
    ]
    merge_actions = [action for action in actions if generator.random() < 0.7] or actions
    insert = f"INSERT INTO t (id, kind, amount, label) SELECT * FROM {source} u ON CONFLICT (id) DO"
    join = "u.id = t.id"
    statement = choose(
        [
            f"UPDATE t SET {draw_assignments('t')} WHERE {draw_condition('t')}",
            f"UPDATE t SET {draw_assignments('t', 'u')} FROM {source} u WHERE {join}",
            f"DELETE FROM t USING {source} u WHERE {join} AND {draw_condition('t', 'u')}",
            f"MERGE INTO t USING {source} u ON {join} WHEN {' WHEN '.join(merge_actions)}",
            f"{insert} NOTHING",
            f"{insert} UPDATE SET {draw_assignments('t', 'excluded')} WHERE {draw_condition('t')}",
        ]
    )
    return statement + choose(["", " RETURNING t.*", " RETURNING old.id, new.ratio"])


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_modifications_match_heap(oracle, seed):
    generator = random.Random(seed)
    create_tables(oracle, generator.choice(PLACEMENTS), generator.choice(SOURCE_PLACEMENTS))
    set_estimated_row_counts(oracle.mpp, {name: 10 ** generator.randint(2, 8) for name in "ts"})
    for _ in range(5):
        oracle.execute("BEGIN")
        for _ in range(6):
            oracle.execute("SAVEPOINT s")
            outcome = oracle.assert_same_outcome(draw_statement(generator))
            if outcome.error or generator.random() < 0.2:
                oracle.execute("ROLLBACK TO s")
            oracle.assert_same_result("TABLE t")
            oracle.assert_same_result("DELETE FROM t WHERE id >= 1024")
        oracle.execute(generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
    oracle.assert_same_result("SELECT * FROM s LEFT JOIN t USING (id)")


PARTITIONED_SETUP = f"""
    CREATE TABLE p (id int, day int NOT NULL, amount int CHECK (amount >= 0), UNIQUE (id, day))
        PARTITION BY RANGE (day) WITH ({HASH});
    CREATE TABLE p0 PARTITION OF p FOR VALUES FROM (0) TO (10);
    CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (10) TO (20) PARTITION BY LIST (day);
    CREATE TABLE p1a PARTITION OF p1 FOR VALUES IN (10, 11);
    CREATE TABLE p1b PARTITION OF p1 DEFAULT;
    CREATE TABLE p2 PARTITION OF p (CHECK (amount < 5000)) FOR VALUES FROM (20) TO (30);
    CREATE TABLE s AS SELECT n AS id, n % 30 AS day FROM generate_series(1, 900) n;
    INSERT INTO p SELECT id, day, id FROM s
"""


def test_partitions_are_written_on_the_nodes(oracle):
    oracle.execute(f"{PARTITIONED_SETUP}; SET plan_cache_mode = force_generic_plan")
    oracle.execute("PREPARE raise(int) AS UPDATE p SET amount = amount + 1 WHERE day >= $1")
    oracle.mpp.execute(FORCE_NODES)
    insert = "INSERT INTO p SELECT id + 1000, day, 1 FROM s"
    assert find_nodes(explain(oracle.mpp, insert), "Insert")
    oracle.assert_same_result(insert)
    for statement in [
        "UPDATE p SET amount = p.amount + s.day FROM s WHERE s.id = p.id RETURNING p.*",
        "DELETE FROM p WHERE day BETWEEN 8 AND 11 AND id % 4 = 0",
        "MERGE INTO p USING s ON s.id = p.id WHEN NOT MATCHED BY SOURCE AND p.day > 3 THEN DELETE",
        "UPDATE p2 SET day = 25",
        "INSERT INTO p0 SELECT id, 1, 0 FROM s ON CONFLICT DO NOTHING",
        "EXECUTE raise(15)",
        "EXECUTE raise(99)",
    ]:
        assert explain(oracle.mpp, statement)["Custom Plan Provider"] == "MppModify", statement
        oracle.assert_same_result(statement)
    oracle.assert_same_result("UPDATE p SET day = (day + 7) % 30 WHERE id > 1000")
    for statement in [
        "INSERT INTO p SELECT -id, day + 1, 0 FROM s",
        "INSERT INTO p1 SELECT -id, day, 0 FROM s",
        "INSERT INTO p0 SELECT -id, day, 0 FROM s",
        "INSERT INTO p SELECT -id, day, id * 10 FROM s",
        "INSERT INTO p SELECT id, day, 0 FROM s",
        "UPDATE p2 SET day = 5",
    ]:
        oracle.assert_same_error(statement)
    oracle.assert_same_result("SELECT tableoid::regclass::text, * FROM p")


def test_copy_into_partitions_names_the_line_without_a_partition(connection):
    connection.execute(f"{PARTITIONED_SETUP}; TRUNCATE p")

    def copy_rows(extra_line):
        with connection.cursor().copy("COPY p FROM STDIN") as copy:
            copy.write("".join(f"{n}\t{n % 30}\t1\n" for n in range(150_000)) + extra_line)

    with pytest.raises(psycopg.errors.CheckViolation, match="no partition(.|\n)*line 150001"):
        copy_rows("1\t30\t1\n")
    copy_rows("")
    counts = connection.execute("SELECT count(*) FROM p GROUP BY tableoid ORDER BY tableoid")
    assert counts.fetchall() == [(50_000,), (10_000,), (40_000,), (50_000,)]


@pytest.mark.parametrize("has_deadlock", [False, True])
def test_contended_rows_in_partitions(connect, has_deadlock):
    bulk, point = connect(), connect()
    bulk.execute(f"{PARTITIONED_SETUP}; {FORCE_NODES}")
    ids = [row[0] for row in bulk.execute("SELECT id FROM p1b ORDER BY ctid")]
    update = "UPDATE p1b SET amount = amount + 1000 WHERE id = {}"
    point.execute(f"SET deadlock_timeout = '60s'; BEGIN; {update.format(ids[0])}")
    is_waiting = f"SELECT cardinality(pg_blocking_pids({bulk.info.backend_pid})) > 0"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(bulk.execute, "UPDATE p SET amount = amount + 1 RETURNING *")
        wait_until(lambda: future.done() or point.execute(is_waiting).fetchone()[0])
        if has_deadlock:
            point.execute(update.format(ids[-1]))
        point.execute("COMMIT")
        returned_rows = future.result(60).fetchall()
    changed_ids = [ids[0], ids[-1]] if has_deadlock else [ids[0]]
    expected = [(n, n % 30, n + 1 + 1000 * (n in changed_ids)) for n in range(1, 901)]
    assert sorted(returned_rows) == sorted(bulk.execute("TABLE p")) == expected


def test_update_of_a_partition_key_locks_for_deletion(connect):
    """With the weaker lock of other updates, the coordinator would lock each moved row again."""
    writer, reader = connect(), connect()
    writer.execute("""
        CREATE TABLE plays (id int, day int) PARTITION BY RANGE (day);
        CREATE TABLE early PARTITION OF plays FOR VALUES FROM (0) TO (10);
        CREATE TABLE late PARTITION OF plays DEFAULT;
        INSERT INTO plays SELECT n, n % 10 FROM generate_series(1, 1000) n""")
    with writer.transaction():
        writer.execute("SET mpp.bulk_modification_rows = -1; UPDATE plays SET day = day + 5")
        assert reader.execute("SELECT id FROM plays FOR KEY SHARE SKIP LOCKED").fetchall() == []
    assert writer.execute("SELECT count(*), min(day) FROM late").fetchone() == (500, 10)


def test_rewrite_keeps_rows_that_violate_an_unvalidated_constraint(oracle):
    create_tables(oracle)
    oracle.execute("ALTER TABLE s ADD CHECK (kind > 3) NOT VALID; ALTER TABLE s ADD UNIQUE (id)")
    oracle.execute("CREATE TABLE no_columns AS SELECT FROM s")
    oracle.mpp.execute("VACUUM FULL s, no_columns")
    oracle.assert_same_result("TABLE s")
    oracle.assert_same_result("SELECT count(*) FROM no_columns")


def test_upsert_compares_keys_in_the_collation_of_the_index(oracle):
    oracle.execute(
        f"""
        CREATE COLLATION ignore_case (
            provider = icu, locale = 'und-u-ks-level2', deterministic = false
        );
        CREATE TABLE t (id int, name text COLLATE ignore_case) WITH ({HASH});
        CREATE UNIQUE INDEX ON t (id, name COLLATE "C");
        INSERT INTO t SELECT n, 'a' FROM generate_series(1, 200) n
        """
    )
    oracle.mpp.execute(FORCE_NODES)
    upsert = "INSERT INTO t SELECT id, chr(65 + id % 2 * 32) FROM t ON CONFLICT DO NOTHING"
    assert explain(oracle.mpp, upsert)["Custom Plan Provider"] == "MppModify"
    oracle.assert_same_result(upsert)
    oracle.assert_same_result("TABLE t")
