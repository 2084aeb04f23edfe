"""Generates statements that recheck the rows which another transaction has updated.

A statement changes or locks rows of `t`. Its result depends on neither its plan nor the order of
its rows, and its subqueries read only tables that the other transaction leaves alone.
"""

import random
from dataclasses import dataclass

ROW_COUNT = 12
COLUMNS = "id int, k int, v int, w int"
SUPPORT_OBJECTS = f"""
    CREATE TABLE entries (id int, k int, amount int);
    INSERT INTO entries SELECT n, n % 5, n * 7 % 11 FROM generate_series(1, {ROW_COUNT + 2}) n;
    CREATE TABLE local_entries USING heap AS TABLE entries;
    CREATE TABLE split_entries (LIKE entries) PARTITION BY RANGE (k);
    CREATE TABLE low_entries PARTITION OF split_entries FOR VALUES FROM (0) TO (2);
    CREATE TABLE high_entries PARTITION OF split_entries DEFAULT;
    INSERT INTO split_entries TABLE entries;
    CREATE TABLE large_entries AS TABLE entries;
    INSERT INTO large_entries SELECT n, n, 0 FROM generate_series(100, 5200) n;
    ANALYZE entries, local_entries, split_entries, large_entries;
    CREATE FUNCTION add_one() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.w = NEW.w + 1; RETURN NEW; END';
    CREATE FUNCTION pass_volatile(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
    CREATE FUNCTION evaluate(expression text, id int, k int, v int) RETURNS int STABLE
    LANGUAGE plpgsql AS $$
    DECLARE result int;
    BEGIN
        EXECUTE format('SELECT %s FROM (SELECT $1, $2, $3) t (id, k, v)', expression)
            INTO result USING id, k, v;
        RETURN result;
    END $$"""
SOURCE_TABLES = ["entries", "entries", "local_entries", "split_entries", "large_entries"]
TARGETS = {
    "plain": f"CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id))",
    "trigger": f"""CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id));
        CREATE TRIGGER add_one BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION add_one()""",
    "secured": f"""CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id));
        ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY readable ON t FOR SELECT USING (true);
        CREATE POLICY writable ON t USING (k <> (SELECT max(k) FROM entries e WHERE e.id > t.id))
            WITH CHECK (v < (SELECT count(*) * 1000 FROM entries e WHERE e.id > t.id % 10))""",
    "partitioned": f"""CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id)) PARTITION BY RANGE (id);
        CREATE TABLE t_low PARTITION OF t FOR VALUES FROM (0) TO (6);
        CREATE TABLE t_high PARTITION OF t DEFAULT""",
    "mixed": f"""CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id)) PARTITION BY RANGE (id);
        CREATE TABLE t_low PARTITION OF t FOR VALUES FROM (0) TO (6) USING heap;
        CREATE TABLE t_high PARTITION OF t DEFAULT""",
}
VIEW_AND_PRIVILEGES = """
    CREATE VIEW checked AS SELECT * FROM t
        WHERE v <= (SELECT count(*) FROM entries e WHERE e.k = t.k) WITH CHECK OPTION;
    DO $$ BEGIN
        EXECUTE format('GRANT USAGE ON SCHEMA %1$I TO PUBLIC;
            GRANT ALL ON ALL TABLES IN SCHEMA %1$I TO PUBLIC', current_schema);
    END $$"""
TARGET_ROWS = f"INSERT INTO t SELECT n, n % 4, 0, 0 FROM generate_series(1, {ROW_COUNT}) n"

# {e} is a source table, {x} a column of the target, and {n} a nested subquery. Only a row that the
# other transaction has updated has t.v > 0.
SUBQUERIES = [
    "SELECT sum(amount) FROM {e} e WHERE e.k = {x}",
    "SELECT amount FROM {e} e WHERE e.k >= {x} ORDER BY id LIMIT 1",
    "SELECT max(amount) FROM {e} e WHERE e.k = {x} AND e.amount <> {n}",
    "SELECT count(*) FROM {e} e WHERE e.k = {x} AND e.amount > (SELECT avg(amount) FROM entries)",
    "SELECT count(*) FROM {e} e WHERE e.k = (SELECT min(k) FROM {e} i WHERE i.id > {x})",
    "SELECT count(*) FROM {e} e JOIN entries i USING (k) WHERE e.id = {x} + 1",
    "SELECT sum(total) FROM entries e, LATERAL"
    " (SELECT sum(amount) AS total FROM {e} i WHERE i.k = e.k) s WHERE e.id <= {x}",
    "SELECT sum(total) FROM (SELECT k, sum(amount) AS total FROM {e} GROUP BY k) s WHERE k = {x}",
    "SELECT sum(n) FROM generate_series(1, {x}) n",
    "SELECT sum(n) FROM (VALUES ({x}), ({n})) s (n)",
    "SELECT count(*) FROM (SELECT k FROM {e} WHERE k < {x} UNION SELECT {x}) s",
    "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY amount) r FROM {e} WHERE k = {x}) s",
    "SELECT ({x} IN (SELECT amount FROM {e} WHERE id < 6))::int",
    "SELECT ({x} >= ALL (SELECT k FROM {e} WHERE id < 3))::int",
    "SELECT (EXISTS (SELECT FROM {e} e WHERE e.amount = {x} AND e.id < 8))::int",
    "SELECT cardinality(ARRAY(SELECT id FROM {e} e WHERE e.k = {x}))",
    "SELECT max(amount) FROM {e}",
    "SELECT CASE WHEN t.v > 0 THEN (SELECT max(amount) FROM {e}) ELSE {x} END",
    "SELECT CASE WHEN t.id % 3 = 0 THEN {x} WHEN t.v = 0 THEN -1 ELSE {n} END",
    "WITH c AS MATERIALIZED (SELECT amount FROM {e} e WHERE e.k = {x}) SELECT sum(amount) FROM c",
    "WITH c AS (SELECT amount FROM {e} e WHERE e.k = {x})"
    " SELECT (SELECT sum(amount) FROM c) + (SELECT count(*) FROM c)",
    "WITH c AS MATERIALIZED (SELECT * FROM {e} WHERE id < 20) SELECT CASE WHEN t.v > 0"
    " THEN (SELECT sum(amount) FROM c WHERE k <= {x}) ELSE (EXISTS (TABLE c))::int END",
    "WITH RECURSIVE c (n) AS (SELECT {x} UNION ALL SELECT n - 1 FROM c WHERE n > 0)"
    " SELECT sum(n) FROM c",
]
JOINS = [
    "{e} s",
    "(SELECT id, sum(amount)::int AS amount FROM {e} GROUP BY id) s",
    "(SELECT e.id, e.amount + i.k AS amount FROM {e} e JOIN entries i USING (id)) s",
    "(SELECT id, amount FROM {e} WHERE id < 5 UNION SELECT id, k FROM entries WHERE id > 6) s",
    "(SELECT n, n * 2 FROM generate_series(2, 14) n) s (id, amount)",
    "(SELECT e.id, l.amount FROM entries e, LATERAL"
    " (SELECT max(amount) AS amount FROM {e} i WHERE i.k = e.k) l) s",
    "shared s",
]
SHARED_CTE = "shared AS MATERIALIZED (SELECT id, amount FROM entries)"
# {a} and {b} are subqueries, {c} is a condition, and {s} is one of JOINS.
STATEMENTS = [
    "UPDATE t SET w = {a} + v WHERE {c} RETURNING *, old.v",
    "UPDATE t SET w = {a} WHERE {c} RETURNING id, {b}",
    "UPDATE t SET (v, w) = (SELECT {a}, {b}) WHERE {c}",
    "UPDATE t SET id = id + 100, w = {a} WHERE {c}",
    "UPDATE t SET w = pass_volatile({a}) WHERE {c}",
    "UPDATE t SET w = {a} + s.amount FROM {s} WHERE s.id = t.id AND {c} RETURNING t.*, s.amount",
    "UPDATE t SET w = pass_volatile(s.amount + t.v) FROM {s} WHERE s.id = t.id AND {c}",
    "UPDATE checked t SET w = {a} WHERE {c}",
    "DELETE FROM t WHERE {c} RETURNING *, {a}",
    "DELETE FROM t USING {s} WHERE s.id = t.id AND {c} RETURNING t.*, s.amount",
    "MERGE INTO t USING {s} ON s.id = t.id AND t.v < 2 WHEN MATCHED AND {c} THEN DELETE"
    " WHEN MATCHED THEN UPDATE SET w = {a} + s.amount"
    " WHEN NOT MATCHED AND s.id < 20 THEN INSERT VALUES (s.id + 200, 0, 0, s.amount)",
    "MERGE INTO t USING {s} ON s.id = t.id AND {c} WHEN MATCHED THEN UPDATE SET w = {a}"
    " RETURNING t.*, s.amount",
    "MERGE INTO t USING {s} ON s.id = t.id WHEN MATCHED AND {c} THEN UPDATE SET w = {a}"
    " WHEN NOT MATCHED BY SOURCE THEN UPDATE SET w = {b} RETURNING merge_action(), t.*",
    "INSERT INTO t SELECT id, 0, 0, amount FROM {s} WHERE id < 20"
    " ON CONFLICT (id) DO UPDATE SET w = excluded.w + {a} WHERE {c} RETURNING *",
    ", changed AS (UPDATE t SET w = {a} WHERE {c} RETURNING *) SELECT *, {b} FROM changed t",
    ", locked AS (SELECT id, {a} AS a FROM t WHERE {c} FOR UPDATE) SELECT * FROM locked",
    "SELECT *, {a} FROM t WHERE {c} FOR UPDATE",
    "SELECT *, {a} FROM t WHERE {c} ORDER BY id FOR SHARE",
    "SELECT *, {a} FROM t WHERE {c} ORDER BY id LIMIT 5 FOR UPDATE",
    "SELECT t.*, s.amount, {a} FROM t JOIN {s} USING (id) WHERE {c} FOR UPDATE OF t",
    "SELECT t.*, s.amount FROM t LEFT JOIN {s} USING (id) WHERE {c} FOR UPDATE OF t",
    "SELECT n, (SELECT {a} + n FROM t WHERE id = n AND {c} LIMIT 1 FOR UPDATE)"
    " FROM generate_series(1, 12) n",
    "SELECT n, (WITH own AS MATERIALIZED (SELECT id FROM entries WHERE id >= n)"
    " SELECT {a} + (SELECT sum(id) FROM own WHERE id > t.k) FROM t WHERE id = n AND {c}"
    " LIMIT 1 FOR UPDATE) FROM generate_series(1, 12) n",
    "SELECT * FROM generate_series(0, 3) n, LATERAL (SELECT id, {a} FROM t WHERE id % 4 = n"
    " AND (v = 0 OR id NOT IN (SELECT id + 1 FROM large_entries WHERE k = n)) FOR UPDATE) s",
]
SETTINGS = [
    "mpp.bulk_modification_rows = 0",
    "mpp.bulk_modification_rows = 0",
    "mpp.bulk_modification_rows = -1",
    "enable_hashjoin = off",
    "enable_mergejoin = off",
    "enable_nestloop = off",
    "enable_material = off",
]


@dataclass
class RecheckCase:
    settings: str
    concurrent_change: str
    statement: str
    # PostgreSQL's own recheck shares the state of a subquery with the statement, and so may get the
    # result of another row. In this equivalent statement, each subquery has its own executor.
    reference_statement: str


def make_schema(target: str) -> str:
    return f"{SUPPORT_OBJECTS}; {TARGETS[target]}; {VIEW_AND_PRIVILEGES}"


def generate_subquery(generator: random.Random, depth: int = 1) -> str:
    subquery = generator.choice(SUBQUERIES).format(
        e=generator.choice(SOURCE_TABLES),
        x=generator.choice(["t.id", "t.k", "t.k"]),
        n=generate_subquery(generator, depth - 1) if depth > 0 else "3",
    )
    return f"coalesce(({subquery})::int, 0)"


def generate_case(generator: random.Random) -> RecheckCase:
    subqueries = [generate_subquery(generator) for _ in range(3)]
    calls = [f"evaluate($${subquery}$$, t.id, t.k, t.v)" for subquery in subqueries]
    condition = generator.choice(
        ["true", "t.v < 2", "{} % 3 <> 1", "{} % 3 <> 1", "({} > 4 OR t.v = 0)", "t.id = 4"]
    )
    join = generator.choice(JOINS).format(e=generator.choice(SOURCE_TABLES))
    template = generator.choice(STATEMENTS)
    if template.startswith(",") or join == "shared s":
        template = f"WITH {SHARED_CTE} {template}"
    statement, reference_statement = (
        template.format(a=first, b=second, c=condition.format(third), s=join)
        for first, second, third in (subqueries, calls)
    )
    changed_ids = generator.sample(range(1, ROW_COUNT + 1), generator.choice([1, 3, 6, ROW_COUNT]))
    assignment = generator.choice(["w = 1", "v = 1", "v = 1 + id % 2", "v = 1, k = k + 1"])
    return RecheckCase(
        settings="; ".join(f"SET LOCAL {setting}" for setting in generator.sample(SETTINGS, 2)),
        concurrent_change=f"UPDATE t SET {assignment} WHERE id = ANY (ARRAY{changed_ids})",
        statement=statement,
        reference_statement=reference_statement,
    )
