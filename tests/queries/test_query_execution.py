"""Distributed plans keep PostgreSQL's rules for privileges, cached plans, cursors and rescans."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from harness import wait_until
from harness.explain import explain, find_nodes, is_wholly_distributed, iterate_nodes

MERGE_BRANCHES = "MERGE INTO accounts a USING branches b ON a.id = b.id"


@pytest.fixture
def accounts(oracle):
    oracle.execute("""
        CREATE TABLE accounts (id int PRIMARY KEY, owner text, branch int, balance int);
        INSERT INTO accounts
        SELECT n, CASE WHEN n % 2 = 0 THEN n::text ELSE 'secret' END, n % 10, n * 10
        FROM generate_series(1, 6000) n;
        CREATE TABLE branches (id int PRIMARY KEY, is_public bool);
        INSERT INTO branches SELECT n, n % 2 = 0 FROM generate_series(0, 9) n;
        ANALYZE accounts, branches""")
    return oracle


@pytest.fixture
def analyst(accounts, connection):
    """The name of a role that may use the test's schema."""
    schema = fetch_value(connection, "SELECT current_schema")
    role = f"{schema}_analyst"
    connection.execute(f"CREATE ROLE {role}; GRANT USAGE ON SCHEMA {schema} TO {role}")
    yield role
    connection.execute(f"ROLLBACK; RESET ROLE; DROP OWNED BY {role}; DROP ROLE {role}")


def fetch_value(connection, statement):
    return connection.execute(statement).fetchone()[0]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(balance) FROM accounts",
        "SELECT id FROM accounts WHERE false AND balance > 0",
        "SELECT id FROM branches WHERE EXISTS (SELECT FROM accounts WHERE balance > 0)",
        "SELECT array_agg(balance) FROM accounts JOIN branches USING (id)",
        "WITH a AS (SELECT balance FROM accounts LIMIT 1) SELECT * FROM a, a b, branches",
        "SELECT * FROM hidden_view",
        "SELECT id FROM branches JOIN hidden_heap USING (id)",
        "UPDATE branches SET is_public = true WHERE id IN (SELECT max(balance) FROM accounts)",
    ],
)
def test_privileges_are_checked(connection, analyst, query):
    connection.execute(f"""
        CREATE VIEW hidden_view AS SELECT id FROM branches;
        CREATE TABLE hidden_heap (id int) USING heap;
        GRANT SELECT (id) ON accounts TO {analyst};
        GRANT ALL ON branches TO {analyst}""")
    connection.execute(f"PREPARE cached AS {query}")
    connection.execute("EXECUTE cached")
    connection.execute(f"SET ROLE {analyst}")
    assert fetch_value(connection, "SELECT count(id) FROM accounts") == 6000
    for statement in (query, "EXECUTE cached", f"EXPLAIN {query}"):
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(statement)


def test_function_privileges_are_checked(connection, analyst):
    connection.execute(f"GRANT SELECT ON accounts TO {analyst}")
    for function, call in [("md5(text)", "md5(owner)"), ("max(int)", "max(id)")]:
        connection.execute(f"BEGIN; REVOKE EXECUTE ON FUNCTION {function} FROM PUBLIC")
        connection.execute(f"SET LOCAL ROLE {analyst}")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(f"SELECT {call} FROM accounts")
        connection.execute("ROLLBACK")


@pytest.mark.parametrize("pushdown", ["on", "off"])
@pytest.mark.parametrize("relation", ["accounts", "public_accounts"])
@pytest.mark.parametrize(
    "policy", ["branch % 2 = 0", "branch IN (SELECT id FROM branches WHERE is_public)"]
)
def test_hidden_rows_reach_no_expression(connection, analyst, pushdown, relation, policy):
    connection.execute(f"""
        SET mpp.enable_query_pushdown = {pushdown};
        CREATE VIEW public_accounts WITH (security_barrier) AS SELECT * FROM accounts
            WHERE {policy};
        CREATE POLICY visible ON accounts USING ({policy});
        ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
        GRANT SELECT ON accounts, branches, public_accounts TO {analyst};
        PREPARE count_rows AS SELECT count(*) FROM {relation}""")
    assert fetch_value(connection, "EXECUTE count_rows") == (
        6000 if relation == "accounts" else 3000
    )
    connection.execute(f"SET ROLE {analyst}")
    assert fetch_value(connection, "EXECUTE count_rows") == 3000
    # Both conditions raise an error for a hidden row.
    for condition in ("owner::int > 0", "1 / (1 - id % 2) = 1"):
        assert fetch_value(connection, f"SELECT count(*) FROM {relation} WHERE {condition}") == 3000
        join = f"SELECT count(*) FROM {relation} a JOIN branches b ON b.id = a.owner::int % 10"
        assert fetch_value(connection, join) == 3000


@pytest.mark.parametrize("relation", ["accounts", "public_accounts"])
@pytest.mark.parametrize(
    "statement",
    [
        "SELECT id FROM {} WHERE {} FOR UPDATE",
        "UPDATE {} SET balance = 0 WHERE {}",
        "DELETE FROM {} WHERE {}",
        "DELETE FROM {} a USING branches b WHERE a.branch = b.id AND {}",
        "MERGE INTO {} a USING branches b ON a.branch = b.id AND {} WHEN MATCHED THEN DELETE",
        "SELECT ARRAY(SELECT id) FROM {} WHERE {}",
    ],
)
def test_cheap_filter_does_not_precede_a_costly_policy(connection, analyst, relation, statement):
    policy = "md5(branch::text) <> '' AND md5(owner) <> md5('secret')"
    connection.execute(f"""
        CREATE VIEW public_accounts WITH (security_barrier) AS SELECT * FROM accounts
            WHERE {policy};
        CREATE POLICY visible ON accounts USING ({policy});
        ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION reveal(owner text) RETURNS bool IMMUTABLE COST 0.001 LANGUAGE plpgsql
            AS 'BEGIN RETURN owner::int > 0; END';
        GRANT ALL ON accounts, branches, public_accounts TO {analyst};
        SET ROLE {analyst}""")
    for condition in ("reveal(owner)", "owner::int > 0", "1 / (1 - branch % 2) = 1"):
        with connection.transaction(force_rollback=True):
            assert connection.execute(statement.format(relation, condition)).rowcount == 3000


def test_cached_plan_follows_schema_changes(accounts):
    accounts.execute("""
        SET plan_cache_mode = force_generic_plan;
        CREATE FUNCTION scale_up(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
        CREATE TABLE events (day int) PARTITION BY LIST (day);
        CREATE TABLE first_day PARTITION OF events FOR VALUES IN (1);
        INSERT INTO events VALUES (1);
        PREPARE total(int[], int) AS SELECT sum(scale_up(balance)) FROM
            (SELECT balance FROM accounts JOIN events ON day = branch
             WHERE branch = ANY ($1) ORDER BY id LIMIT $2) s""")
    for change in (
        "SELECT",
        "CREATE OR REPLACE FUNCTION scale_up(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 3'",
        "CREATE TABLE second_day PARTITION OF events DEFAULT; INSERT INTO events VALUES (2)",
        "CREATE TABLE third_day PARTITION OF events FOR VALUES IN (3) USING heap",
        "INSERT INTO events VALUES (3)",
        "ALTER TABLE accounts ALTER branch TYPE bigint",
    ):
        accounts.execute(change)
        for arguments in ("'{1,2,3}', 7", "'{}', 1", "NULL, 1", "'{2,NULL}', NULL"):
            accounts.assert_same_result(f"EXECUTE total({arguments})")


def test_cached_plan_locks_its_tables(accounts, connection, connect):
    connection.execute("PREPARE total AS SELECT sum(balance) FROM accounts; EXECUTE total")
    connection.execute("BEGIN; EXECUTE total")
    with pytest.raises(errors.LockNotAvailable):
        connect().execute("BEGIN; LOCK accounts NOWAIT")


def test_stable_functions_are_evaluated_per_execution(accounts, connection):
    connection.execute("""
        PREPARE below AS SELECT count(*) FROM accounts WHERE id <= current_setting('my.id')::int""")
    for count in range(8):
        connection.execute(f"SET my.id = {count}")
        assert fetch_value(connection, "EXECUTE below") == count


def test_parameters_of_functions(accounts):
    accounts.execute("""
        CREATE FUNCTION sum_branches() RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE total bigint := 0; branch_row record;
        BEGIN
            FOR branch_row IN SELECT id FROM branches ORDER BY id LOOP
                total := total + (SELECT sum(CASE WHEN branch > 0 THEN 90 / branch_row.id END)
                                  FROM accounts WHERE branch = branch_row.id + 0 * total);
            END LOOP;
            RETURN total;
        END $$;
        DELETE FROM branches WHERE id = 0;
        CREATE FUNCTION get_accounts(int) RETURNS SETOF accounts STABLE LANGUAGE sql
            AS 'SELECT * FROM accounts WHERE id < $1'""")
    accounts.assert_same_result("SELECT sum_branches()")
    accounts.assert_same_result("SELECT b.id, a.id FROM branches b, get_accounts(b.id) a")
    accounts.assert_same_result("SELECT count(*) FROM branches JOIN get_accounts(5) USING (id)")


@pytest.mark.parametrize("options", ["SCROLL CURSOR", "SCROLL CURSOR WITH HOLD"])
@pytest.mark.parametrize("pushdown", ["on", "off"])
def test_scroll_cursor(accounts, options, pushdown):
    accounts.execute(f"""
        SET mpp.enable_query_pushdown = {pushdown}; BEGIN;
        DECLARE rows {options} FOR SELECT id, balance FROM accounts ORDER BY balance DESC""")
    for direction in ("3", "PRIOR", "ABSOLUTE 5000", "BACKWARD 2", "LAST", "FIRST"):
        accounts.assert_same_result(f"FETCH {direction} FROM rows", is_ordered=True)
    accounts.execute("COMMIT")
    accounts.assert_same_outcome("FETCH 2 FROM rows", is_ordered=True)


def test_cursor_keeps_its_snapshot(accounts):
    accounts.execute("""
        BEGIN;
        DECLARE started CURSOR WITH HOLD FOR SELECT id FROM accounts ORDER BY id;
        DECLARE unstarted CURSOR FOR SELECT count(*) FROM accounts;
        FETCH 2 FROM started;
        DELETE FROM accounts WHERE id > 3;
        SAVEPOINT before_truncate""")
    assert accounts.assert_same_error("TRUNCATE accounts") == "55006"
    accounts.execute("ROLLBACK TO before_truncate")
    assert accounts.assert_same_result("FETCH unstarted") == [("6000",)]
    accounts.execute("COMMIT")
    assert len(accounts.assert_same_result("FETCH ALL FROM started", is_ordered=True)) == 5998


def test_rescans_of_a_small_table_reuse_its_rows(accounts, connection):
    query = """SELECT n, ARRAY(SELECT ARRAY[id] FROM branches WHERE id < n ORDER BY 1)
               FROM generate_series(1, 50) n"""
    accounts.assert_same_result(query)
    (gather,) = find_nodes(explain(connection, query, ", ANALYZE"), "Gather")
    assert gather["Actual Rows"] == 10


def test_rescans_of_a_large_table_push_the_parameter_down(accounts, connection):
    query = """SELECT n, ARRAY(SELECT ARRAY[balance] FROM accounts WHERE id = n)
               FROM generate_series(1, 50) n"""
    accounts.assert_same_result(query)
    (gather,) = find_nodes(explain(connection, query, ", ANALYZE"), "Gather")
    assert (gather["Actual Rows"], gather["Senders"]) == (50, 1)


def test_sources_of_writes_are_distributed(accounts, connection):
    source = "SELECT branch, sum(balance) AS total FROM accounts GROUP BY branch"
    accounts.execute(f"CREATE TABLE totals AS {source}")
    for statement in (
        f"INSERT INTO totals {source}",
        f"WITH t AS ({source}) INSERT INTO totals SELECT t.* FROM t JOIN branches ON id = branch",
        f"UPDATE branches SET is_public = total > 18000000 FROM ({source}) t WHERE branch = id",
        f"DELETE FROM branches WHERE id IN (SELECT branch FROM ({source}) t WHERE total > 1.8e7)",
    ):
        assert find_nodes(explain(connection, statement), "Partial Aggregate"), statement
        accounts.assert_same_result(statement)
    accounts.assert_same_result("TABLE totals")
    accounts.assert_same_result("TABLE branches")


@pytest.mark.parametrize(
    ("statement", "fetched_row_count"),
    [
        ("UPDATE accounts a SET balance = 0 FROM branches b WHERE a.id % 3000 = b.id % 5", 10),
        ("UPDATE accounts a SET balance = b.id FROM accounts b WHERE a.id * 100 = b.balance", 600),
        ("DELETE FROM accounts a USING generate_series(1, 7) n WHERE a.id = n", 7),
        ("DELETE FROM accounts WHERE id IN (SELECT id FROM branches WHERE is_public)", 4),
        ("DELETE FROM accounts WHERE balance > (SELECT max(balance) - 25 FROM accounts)", 3),
        (f"{MERGE_BRANCHES} WHEN MATCHED THEN UPDATE SET balance = 0", 9),
        (f"{MERGE_BRANCHES} WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (0)", 9),
        (f"{MERGE_BRANCHES} WHEN NOT MATCHED BY SOURCE THEN DELETE", 6000),
        ("MERGE INTO branches b USING accounts a ON a.id = b.id WHEN MATCHED THEN DELETE", 9),
        (
            "MERGE INTO branches b USING accounts a ON a.id = b.id "
            "WHEN NOT MATCHED THEN INSERT VALUES (a.id)",
            6000,
        ),
        ("SELECT * FROM accounts a JOIN branches b ON a.id % 3000 = b.id % 5 FOR UPDATE", 10),
        (
            "SELECT * FROM accounts a LEFT JOIN branches b USING (id) "
            "WHERE coalesce(is_public, false) FOR UPDATE OF a",
            4,
        ),
        (
            "SELECT * FROM branches b LEFT JOIN accounts a USING (id) "
            "WHERE balance IS NULL FOR UPDATE OF b",
            6000,
        ),
    ],
)
def test_joins_of_writes_fetch_only_matching_rows(
    accounts, connection, statement, fetched_row_count
):
    # Otherwise the data nodes apply the statement, and no row is fetched.
    connection.execute("SET mpp.bulk_modification_rows = -1")
    with connection.transaction(force_rollback=True):
        plan = explain(connection, statement, ", ANALYZE")
    scans = [n for n in find_nodes(plan, "Custom Scan") if n.get("Relation Name") == "accounts"]
    assert {scan["Distributed Plan"]["Actual Rows"] for scan in scans} == {fetched_row_count}
    accounts.assert_same_result(statement)
    accounts.assert_same_result("TABLE accounts")


@pytest.mark.parametrize(
    "statement",
    [
        f"{MERGE_BRANCHES} AND balance < 500 WHEN MATCHED THEN UPDATE SET balance = balance + 1 "
        "RETURNING a.*",
        "SELECT * FROM accounts JOIN branches USING (id) WHERE balance < 500 FOR UPDATE",
    ],
)
def test_reduced_scan_rechecks_concurrent_changes(accounts, connect, connect_reference, statement):
    def run_during_writes(open_session):
        writer, reader = open_session(autocommit=False), open_session()
        writer.execute("""
            UPDATE accounts SET balance = balance * 20 WHERE id < 5;
            DELETE FROM accounts WHERE id = 5""")
        is_blocked = f"SELECT pg_blocking_pids({reader.info.backend_pid}) <> '{{}}'"
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(reader.execute, statement)
            try:
                wait_until(lambda: fetch_value(writer, is_blocked))
            finally:
                writer.commit()
            return sorted(future.result(60).fetchall())

    expected = run_during_writes(connect_reference)
    assert [row[0] for row in expected] == [1, 2, 6, 7, 8, 9]
    assert run_during_writes(connect) == expected


def test_row_estimates_follow_a_load_without_analyze(connection, connect):
    def get_estimate(session, query):
        return find_nodes(explain(session, query), "Scan")[0]["Plan Rows"]

    connection.execute("CREATE TABLE items (id int) WITH (autovacuum_enabled = off)")
    with connection.transaction():
        connection.execute("INSERT INTO items SELECT generate_series(1, 30000)")
        assert get_estimate(connection, "TABLE items") == 30000
    connection.execute("SELECT pg_stat_force_next_flush()")
    connection.execute("SELECT pg_stat_reset_single_table_counters('items'::regclass)")
    assert get_estimate(connect(), "SELECT * FROM items a JOIN items b USING (id)") == 30000

    connection.execute("ANALYZE items")
    with connection.transaction():
        connection.execute("INSERT INTO items TABLE items")
        assert get_estimate(connection, "TABLE items") == 60000


def test_write_evaluates_an_arbitrary_subquery_once(accounts, connection):
    for source in ("ORDER BY random() LIMIT 9", "ORDER BY branch LIMIT 9"):
        statement = f"DELETE FROM accounts WHERE id IN (SELECT id FROM accounts {source})"
        assert connection.execute(statement).rowcount == 9


def test_explain_shows_slices_and_counters(accounts, connection):
    query = "SELECT owner, count(*) FROM accounts WHERE balance > 59000 GROUP BY owner"
    plan = explain(connection, query, ", ANALYZE, VERBOSE")
    assert is_wholly_distributed(plan)
    (scan,) = find_nodes(plan, "Scan")
    assert (scan["Relation Name"], scan["Location"]) == ("accounts", "3 data nodes")
    assert (scan["Filter"], scan["Actual Rows"]) == ("(accounts.balance > 59000)", 100)
    assert scan["Plan Rows"] == pytest.approx(100, rel=0.2)
    assert all(node["Sent Bytes"] > 0 for node in iterate_nodes(plan) if "Senders" in node)
    text = "\n".join(line for (line,) in connection.execute(f"EXPLAIN {query}"))
    assert "Gather from slice 1 on 3 data nodes to coordinator" in text


@pytest.mark.parametrize("options", ["VERBOSE", "ANALYZE, VERBOSE, FORMAT XML", "FORMAT YAML"])
def test_explain_of_mixed_plans(accounts, connection, options):
    for query in (
        "SELECT array_agg(owner ~ 'x') FROM accounts JOIN generate_series(1, 3) id USING (id)",
        "SELECT * FROM (SELECT * FROM accounts LIMIT 1) a, unnest(ARRAY[id]) LIMIT 1",
        "UPDATE accounts SET balance = 0 WHERE id = (SELECT max(id) FROM branches)",
    ):
        lines = connection.execute(f"EXPLAIN ({options}) {query}").fetchall()
        assert "Gather" in str(lines), query


def test_explain_of_a_generic_plan(accounts, connection):
    cursor = psycopg.ClientCursor(connection)
    cursor.execute("EXPLAIN (GENERIC_PLAN) SELECT * FROM accounts WHERE id = $1")
    assert "MppQuery" in cursor.fetchone()[0]
