"""Loads and modifications of partitioned tables, and the choice of where a modification runs."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.explain import explain, find_nodes

FORCE_NODES = "SET mpp.bulk_modification_rows = 0"
CONTENT = "SELECT tableoid::regclass::text, * FROM p"
SETUP = """
    CREATE TABLE p (id int, day int, amount int CHECK (amount >= 0), PRIMARY KEY (id, day))
        PARTITION BY RANGE (day);
    CREATE TABLE p0 PARTITION OF p FOR VALUES FROM (0) TO (10);
    CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (10) TO (20) PARTITION BY LIST (day);
    CREATE TABLE p1a PARTITION OF p1 FOR VALUES IN (10, 13);
    CREATE TABLE p1b PARTITION OF p1 DEFAULT;
    CREATE TABLE p2 (
        dropped int, amount int CONSTRAINT p_amount_check CHECK (amount >= 0), day int NOT NULL,
        id int NOT NULL);
    ALTER TABLE p2 DROP dropped;
    ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (20) TO (30);
    CREATE TABLE s AS SELECT n AS id, n % 30 AS day FROM generate_series(1, 3000) n;
    INSERT INTO p SELECT id, day, id FROM s WHERE id <= 2000
"""
MERGE = "MERGE INTO p USING s ON s.id = p.id AND s.day = p.day"
UPSERT = "INSERT INTO p SELECT id, day, 1 FROM s ON CONFLICT"


def count_rows_changed_on_nodes(connection, statement):
    with connection.transaction(force_rollback=True):
        return explain(connection, statement, ", ANALYZE")["Rows Changed on Data Nodes"]


@pytest.mark.parametrize(
    "statement",
    [
        f"{MERGE} WHEN MATCHED AND s.id % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 2"
        " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.day, 3) RETURNING merge_action(), p.*",
        f"{MERGE} WHEN MATCHED THEN UPDATE SET day = (p.day + 4) % 30",
        f"{UPSERT} (id, day) DO UPDATE SET amount = p.amount + excluded.amount, id = excluded.id",
        f"{UPSERT} DO NOTHING",
        "UPDATE p SET day = 29 - day WHERE id % 2 = 0 RETURNING old.day, new.day",
        "UPDATE p SET amount = v.a FROM (VALUES (5, 1), (25, 2)) v (id, a) WHERE p.id = v.id",
        "DELETE FROM p USING s WHERE s.id = p.id + 1500",
        "INSERT INTO p SELECT -id, day, 0 FROM s RETURNING *",
    ],
)
def test_one_plan_modifies_all_partitions(oracle, statement):
    oracle.execute(SETUP)
    assert count_rows_changed_on_nodes(oracle.mpp, statement) > 0
    oracle.assert_same_result(statement)
    oracle.assert_same_result(CONTENT)


def test_errors_are_those_of_postgres(oracle):
    oracle.execute(SETUP)
    oracle.mpp.execute(FORCE_NODES)
    for statement in [
        f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.day + 1, 3)",
        f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (s.id - 1500, s.day, 3)",
        f"{MERGE} WHEN MATCHED THEN UPDATE SET amount = 25 - s.day",
        f"{UPSERT} (id, day) DO UPDATE SET day = 29 - p.day",
        "UPDATE p SET day = day + 1",
    ]:
        oracle.assert_same_error(statement)
    oracle.assert_same_result(CONTENT)


def make_bounds(generator, kind):
    values = sorted(generator.sample(range(20), 12))
    if kind == "LIST (b)":
        lists = [
            f"'{first}', '{second}'" for first, second in zip(values[:5], values[5:10], strict=True)
        ]
        return [f"IN ({items})" for items in [*lists, "NULL"]]
    if kind == "RANGE (a, b)":
        values = [f"{value}, {generator.choice(['MINVALUE', 'MAXVALUE', '4'])}" for value in values]
    pairs = [(values[index], values[index + 1]) for index in generator.sample(range(11), 8)]
    return [f"FROM ({low}) TO ({high})" for low, high in pairs]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("kind", ["RANGE (a)", "RANGE ((a / 2 + 5))", "RANGE (a, b)", "LIST (b)"])
def test_rows_are_routed_as_by_postgres(oracle, kind, seed):
    oracle.execute(
        f"""CREATE TABLE p (a int, b varchar(5)) PARTITION BY {kind};
        CREATE TABLE other PARTITION OF p DEFAULT;
        CREATE TABLE s AS SELECT nullif(n % 23, 21) AS a, nullif(n % 22, 21)::text AS b
            FROM generate_series(1, 600) n"""
    )
    for index, bound in enumerate(make_bounds(random.Random(seed), kind)):
        oracle.execute(f"CREATE TABLE p{index} PARTITION OF p FOR VALUES {bound}")
    oracle.mpp.execute(
        "ALTER TABLE p1 SET (mpp.replicated); ALTER TABLE p2 SET (mpp.distributed_by = 'b')"
    )
    assert find_nodes(explain(oracle.mpp, "INSERT INTO p TABLE s"), "Insert")
    oracle.assert_same_result("INSERT INTO p TABLE s")
    oracle.assert_same_result(CONTENT)


def test_unbounded_ranges_are_routed_as_by_postgres(oracle):
    oracle.execute(
        """CREATE TABLE p (at timestamp) PARTITION BY RANGE (at);
        CREATE TABLE p0 PARTITION OF p FOR VALUES FROM (MINVALUE) TO ('2000-01-02');
        CREATE TABLE p1 PARTITION OF p FOR VALUES FROM ('2000-01-03') TO (MAXVALUE);
        CREATE TABLE s AS SELECT unnest(
            '{-infinity, 2000-01-01, 2000-01-02, 2000-01-03, infinity, NULL}'::timestamp[]) AS at"""
    )
    oracle.assert_same_error("INSERT INTO p SELECT * FROM s WHERE at IS NULL")
    oracle.assert_same_error("INSERT INTO p SELECT * FROM s WHERE at = '2000-01-02'")
    oracle.assert_same_result("INSERT INTO p SELECT * FROM s WHERE at <> '2000-01-02'")
    oracle.assert_same_result(CONTENT)


def test_query_locks_only_the_partitions_that_it_reads(connect):
    reader, truncater = connect(), connect()
    reader.execute(SETUP)
    truncater.execute("BEGIN; TRUNCATE p2")
    reader.execute("SET lock_timeout = '20s'")
    assert reader.execute("SELECT max(day) FROM p WHERE day < 9").fetchone() == (8,)
    truncater.execute("ROLLBACK")


def test_load_locks_only_the_partitions_that_it_writes(connect):
    loader, truncater = connect(), connect()
    loader.execute(SETUP)
    truncater.execute("BEGIN; TRUNCATE p0")

    def copy_rows(day):
        with loader.cursor().copy("COPY p FROM STDIN") as copy:
            copy.write("".join(f"{-n}\t{day}\t1\n" for n in range(60_000)))

    loader.execute("BEGIN; SET LOCAL lock_timeout = '20s'")
    copy_rows(25)
    loader.execute("INSERT INTO p SELECT -id, 13, 0 FROM s")
    locks = """SELECT DISTINCT relation::regclass::text FROM pg_locks JOIN pg_partition_tree('p')
        ON relid = relation AND isleaf WHERE pid = pg_backend_pid() AND mode <> 'AccessShareLock'"""
    truncater.execute("ROLLBACK")
    assert sorted(loader.execute(locks)) == [("p1a",), ("p2",)]
    loader.execute("COMMIT")

    truncater.execute("BEGIN; TRUNCATE p0")
    is_waiting = f"SELECT cardinality(pg_blocking_pids({loader.info.backend_pid})) > 0"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(copy_rows, 5)
        wait_until(lambda: truncater.execute(is_waiting).fetchone()[0])
        truncater.execute("COMMIT")
        future.result(60)
    assert loader.execute("SELECT count(*) FROM p0").fetchone() == (60_000,)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET v = 1 WHERE id + 0 = id AND id * 1 = id AND id + 0 <= {}",
        "UPDATE t SET v = 1 FROM s WHERE s.id = t.id AND s.v + 0 = 0 AND s.id + 0 <= {}",
        "DELETE FROM t USING local s WHERE s.id = t.id AND s.v + 0 = 0 AND s.id + 0 <= {}",
        "INSERT INTO t SELECT * FROM s WHERE v + 0 = 0 AND id + 0 <= {}"
        " ON CONFLICT (id) DO UPDATE SET v = 1",
    ],
)
def test_actual_row_count_decides_where_a_modification_runs(oracle, statement):
    oracle.execute(
        """CREATE TABLE t (id int PRIMARY KEY, v int);
        INSERT INTO t SELECT n, 0 FROM generate_series(1, 8000) n;
        CREATE TABLE s AS TABLE t; CREATE TABLE local USING heap AS TABLE t; ANALYZE t, s, local"""
    )
    for row_count, node_row_count in [(20, 0), (6000, 6000)]:
        sized_statement = statement.format(row_count)
        assert "Minimum Rows for Data Nodes" in explain(oracle.mpp, sized_statement)
        assert count_rows_changed_on_nodes(oracle.mpp, sized_statement) == node_row_count
    for row_count in (20, 6000):
        oracle.assert_same_result(statement.format(row_count))
        oracle.assert_same_result("TABLE t")
