"""What a role without privileges can learn about another role's tables, queries and secrets."""

from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness.cluster import run_mppctl

PASSWORD = "password"
HIDDEN_VALUE = "confidential"


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    cluster = start_module_cluster(2, {"mpp.copy_chunk_size": "1kB"})
    cluster.execute(
        f"""
        CREATE ROLE finance LOGIN PASSWORD '{PASSWORD}';
        CREATE ROLE analyst LOGIN PASSWORD '{PASSWORD}';
        GRANT CREATE ON SCHEMA public TO finance, analyst;
        SET ROLE finance;
        CREATE TABLE salaries (name text PRIMARY KEY, id int, amount int CHECK (amount > 0));
        INSERT INTO salaries SELECT '{HIDDEN_VALUE}' || n, n, n FROM generate_series(1, 40000) n;
        CREATE TABLE by_column (LIKE salaries INCLUDING ALL);
        CREATE TABLE by_row (LIKE salaries INCLUDING ALL);
        INSERT INTO by_column TABLE salaries;
        INSERT INTO by_row TABLE salaries UNION ALL VALUES ('7', 0, 7);
        GRANT SELECT (id), UPDATE (amount), INSERT ON by_column TO analyst;
        GRANT SELECT, INSERT, UPDATE, DELETE ON by_row TO analyst;
        ALTER TABLE by_row ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible_rows ON by_row USING (id + 0 = 0) WITH CHECK (true);
        CREATE VIEW by_view WITH (security_barrier) AS SELECT * FROM by_row WHERE id + 0 = 0;
        GRANT SELECT ON by_view TO analyst;
        CREATE FUNCTION public.get_private() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
        CREATE FUNCTION count_salaries() RETURNS bigint LANGUAGE sql SECURITY DEFINER
          AS 'SELECT count(*) FROM salaries';
        REVOKE EXECUTE ON FUNCTION get_private FROM PUBLIC;
        RESET ROLE;
        REVOKE EXECUTE ON FUNCTION md5(text), upper(text), sum(int), row_number() FROM PUBLIC;
        ANALYZE;
        SET ROLE analyst;
        CREATE TABLE own (name text, id int, amount int);
        INSERT INTO own VALUES ('7', 7, 7)
        """
    )
    return cluster


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    module_cluster.close_connections()


@pytest.fixture
def analyst(cluster):
    return cluster.connect(user="analyst", password=PASSWORD)


@pytest.mark.parametrize(
    "statement",
    [
        "TABLE salaries",
        "SELECT count(*) FROM salaries",
        "SELECT * FROM salaries WHERE name = 'x' FOR UPDATE",
        "SELECT * FROM own WHERE id IN (SELECT id FROM salaries)",
        "SELECT (SELECT max(amount) FROM salaries)",
        "WITH s AS MATERIALIZED (TABLE salaries) SELECT string_agg(name, '') FROM s",
        "WITH RECURSIVE r AS (SELECT id FROM salaries UNION TABLE r) SELECT * FROM r, own",
        "TABLE own UNION ALL TABLE salaries",
        "SELECT * FROM own, LATERAL (SELECT * FROM salaries s WHERE s.id = own.id LIMIT 1) s",
        "SELECT * FROM own WHERE false AND EXISTS (TABLE salaries) OR id = ANY (SELECT id FROM"
        " salaries)",
        "SELECT word FROM own, salaries s, string_to_table(s.name, ' ') word",
        "EXPLAIN TABLE salaries",
        "EXPLAIN ANALYZE TABLE salaries",
        "SELECT query_to_xml('TABLE salaries', true, true, '')",
        "COPY salaries TO STDOUT",
        "COPY salaries FROM STDIN",
        "CREATE TABLE stolen AS TABLE salaries",
        "CREATE MATERIALIZED VIEW stolen AS TABLE salaries",
        "INSERT INTO own TABLE salaries",
        "INSERT INTO salaries TABLE own",
        "UPDATE own SET name = s.name FROM salaries s WHERE s.id = own.id",
        "MERGE INTO own USING salaries s ON false WHEN NOT MATCHED THEN INSERT VALUES (s.name)",
        "CREATE TABLE stolen (name text REFERENCES salaries)",
        "ALTER TABLE salaries SET (mpp.replicated)",
        "SECURITY LABEL FOR mpp ON TABLE salaries IS 'replicated'",
        "SELECT name FROM by_column",
        "SELECT id FROM by_column ORDER BY amount",
        "SELECT t FROM by_column t",
        "COPY by_column (name) TO STDOUT",
        "COPY own FROM '{node_index}' (ON_NODES)",
        "COPY own FROM PROGRAM 'echo {node_index}' (ON_NODES)",
        "COPY own FROM 'PG_VERSION'",
        "SELECT get_private() FROM own",
        "SELECT md5(name) FROM own",
        "SELECT upper(name) FROM own",
        "SELECT sum(id) FROM own",
        "SELECT row_number() OVER () FROM own",
        "INSERT INTO own SELECT upper(name) FROM own",
        "TABLE mpp.transaction_status_hold",
        "SET mpp.priority = 5",
        "SET mpp.role_max_running_queries = 100",
        "SET mpp.role_memory_limit = '1GB'",
    ],
)
def test_statement_without_the_privilege_is_refused(analyst, statement):
    with pytest.raises(errors.InsufficientPrivilege):
        analyst.execute(statement)


def test_cached_plan_obeys_a_later_revoke(cluster, analyst):
    cluster.execute("GRANT SELECT ON salaries TO analyst")
    try:
        analyst.execute("PREPARE total AS SELECT count(*) FROM salaries")
        assert analyst.execute("EXECUTE total").fetchall() == [(40000,)]
    finally:
        cluster.execute("REVOKE SELECT ON salaries FROM analyst")
    with pytest.raises(errors.InsufficientPrivilege):
        analyst.execute("EXECUTE total")


@pytest.mark.parametrize("table", ["by_row", "by_view"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM {} WHERE name::int = 7",
        "SELECT id FROM {} WHERE 100 / (amount - 5) > 0",
        "SELECT t.id FROM {} t JOIN own ON t.name::int = own.id",
        "SELECT id FROM {} t WHERE EXISTS (SELECT FROM own WHERE own.id = t.name::int)",
        "SELECT min(id) FROM {} GROUP BY name::int HAVING name::int = 7",
        "SELECT t.id FROM own, {} t, generate_series(7, t.name::int)",
        "SELECT id FROM {} ORDER BY name::int LIMIT 1",
    ],
)
def test_expression_is_not_evaluated_on_hidden_rows(analyst, table, query):
    assert analyst.execute(query.format(table)).fetchall() == [(0,)]


def test_writes_and_copy_see_only_visible_rows(analyst):
    with analyst.transaction(force_rollback=True):
        with analyst.cursor().copy("COPY by_row TO STDOUT") as copy:
            assert list(copy.rows()) == [("7", "0", "7")]
        assert analyst.execute("CREATE TABLE copied AS TABLE by_row").rowcount == 1
        assert analyst.execute("UPDATE by_row SET amount = 8 WHERE name::int = 7").rowcount == 1
        point_update = f"UPDATE by_row SET amount = 1 WHERE name = '{HIDDEN_VALUE}1'"
        assert analyst.execute(point_update).rowcount == 0
        join_delete = "DELETE FROM by_row t USING own WHERE t.name::int = own.id"
        assert analyst.execute(join_delete).rowcount == 1


def test_hidden_row_is_not_locked(cluster, analyst):
    with analyst.transaction(force_rollback=True):
        key = f"name = '{HIDDEN_VALUE}1'"
        analyst.execute(f"UPDATE by_row SET amount = 1 WHERE {key}")
        analyst.execute(f"SELECT FROM by_row WHERE {key} FOR UPDATE")
        assert cluster.execute(f"SELECT id FROM by_row WHERE {key} FOR UPDATE NOWAIT") == [(1,)]


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE by_column SET amount = -1 WHERE id = 1",
        f"INSERT INTO by_column VALUES ('{HIDDEN_VALUE}1')",
        f"INSERT INTO by_column SELECT '{HIDDEN_VALUE}' || id FROM own",
        f"INSERT INTO by_row VALUES ('{HIDDEN_VALUE}1')",
    ],
)
def test_error_detail_omits_unreadable_columns(analyst, statement):
    with pytest.raises(psycopg.IntegrityError) as error:
        analyst.execute(statement)
    assert HIDDEN_VALUE not in str(error.value)


def test_statistics_and_node_figures_need_access_to_all_rows(analyst):
    for view in ["mpp.table_sizes", "mpp.compaction_backlog"]:
        tables = analyst.execute(f"SELECT DISTINCT table_name::text FROM {view}").fetchall()
        assert tables == [("own",)]
    assert analyst.execute("TABLE mpp.node_storage").fetchall() == []
    statistics = "SELECT tablename, attname FROM pg_stats WHERE tablename ~ '^(by_|salaries)'"
    assert analyst.execute(statistics).fetchall() == [("by_column", "id")]


def test_query_text_of_another_role_is_hidden(cluster):
    # Empties mpp.query_history, where the analyst's own statements contain HIDDEN_VALUE.
    cluster.restart()
    analyst = cluster.connect(user="analyst", password=PASSWORD)
    finance = cluster.connect(user="finance", password=PASSWORD)
    finance.execute(
        "BEGIN; DECLARE rows CURSOR FOR SELECT repeat(name, 100) FROM salaries;"
        f" FETCH rows /* {HIDDEN_VALUE} */"
    )
    assert HIDDEN_VALUE in str(cluster.execute("TABLE mpp.live_snapshots"))
    assert HIDDEN_VALUE in str(cluster.execute("TABLE mpp.query_history"))
    views = analyst.execute("SELECT viewname FROM pg_views WHERE schemaname = 'mpp'").fetchall()
    for (view,) in views:
        assert HIDDEN_VALUE not in str(analyst.execute(f"TABLE mpp.{view}").fetchall())


def test_only_reporting_functions_are_callable(analyst):
    functions = analyst.execute(
        "SELECT proname FROM pg_proc WHERE pronamespace = 'mpp'::regnamespace"
        " AND has_function_privilege(oid, 'EXECUTE') AND proname !~ '^get_|^pg_.*_size$'"
        " AND prokind <> 'a'"
    )
    # Each either changes nothing, or checks the caller's privileges on its argument.
    assert {name for (name,) in functions} == {
        "advance_view",
        "advise_views",
        "check_ctid_bound",
        "clone_table",
        "fold_view",
        "refuse_hidden_row",
        "scan_parquet",
    }


def test_approximate_aggregates_are_callable(analyst):
    query = "SELECT mpp.approx_count_distinct(n), mpp.approx_percentile(n, 0.5)"
    assert analyst.execute(f"{query} FROM generate_series(1, 3) AS n").fetchone() == (3, 2)


@pytest.mark.parametrize("function", ["advance_view", "fold_view"])
def test_maintenance_needs_ownership(cluster, function):
    session = cluster.connect()
    with session.transaction(force_rollback=True):
        session.execute("CREATE TABLE totals (amount int)")
        session.execute(
            "CREATE MATERIALIZED VIEW total WITH (mpp.incremental)"
            " AS SELECT sum(amount) FROM totals"
        )
        session.execute("GRANT ALL ON total, totals TO analyst; SET LOCAL ROLE analyst")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="must be owner"):
            session.execute(f"SELECT mpp.{function}('total')")


def test_role_cannot_log_in_on_a_data_node(cluster):
    for node in cluster.data_nodes:
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            cluster.connect(node, user="analyst", password=PASSWORD)


def test_secrets_are_in_no_log_command_line_or_setting(cluster):
    cluster.restart()
    texts = [run_mppctl("status", "--dir", cluster.directory).stdout]
    for node in cluster.nodes:
        texts += [node.read_log(), str(cluster.execute("TABLE pg_settings", node))]
        texts.append((node.data_directory / "postmaster.opts").read_text())
        texts += node.get_process_titles().values()
        texts.append(Path(f"/proc/{node.get_pid()}/cmdline").read_text(errors="replace"))
    for name in ["secret", "password"]:
        path = cluster.directory / name
        assert path.stat().st_mode & 0o077 == 0
        assert not any(path.read_text().strip() in text for text in texts)


@pytest.mark.parametrize("table", ["by_row", "by_view"])
@pytest.mark.parametrize("output_format", ["TEXT", "YAML"])
def test_explain_has_no_counters_of_hidden_rows(cluster, analyst, table, output_format):
    statement = f"EXPLAIN (ANALYZE, FORMAT {output_format}) TABLE {table}"
    assert "Row Groups Scanned" in str(cluster.execute(statement))
    plan = str(analyst.execute(statement).fetchall()).lower()
    assert "gather" in plan
    assert plan.count("actual time=") + plan.count("actual rows") == 1
    assert "row groups" not in plan
    assert "sent bytes" not in plan


def test_query_history_hides_statements_of_other_roles(cluster, analyst):
    finance = cluster.connect(user="finance", password=PASSWORD)
    # EXPLAIN ANALYZE waits for the reports of all nodes.
    statement = f"EXPLAIN ANALYZE SELECT id FROM salaries WHERE name > '{HIDDEN_VALUE}'"
    finance.execute(statement)
    query = f"""
        SELECT role::text, query, queue_ms >= 0, cpu_ms > 0, sent_bytes > 0, has_all_nodes
        FROM mpp.query_history WHERE pid = {finance.info.backend_pid}"""
    assert finance.execute(query).fetchall() == [("finance", statement, *[True] * 4)]
    hidden_row = ("finance", "<insufficient privilege>", *[None] * 4)
    assert analyst.execute(query).fetchall() == [hidden_row]


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT count(*) FROM by_row WHERE amount > 100",
        "SELECT count(*) FROM by_view WHERE amount > 100",
        "SELECT count_salaries()",
        "COPY by_row TO STDOUT",
        "CREATE TABLE copied AS TABLE by_row",
        "INSERT INTO own TABLE by_row",
        "UPDATE by_row SET amount = 8 WHERE amount > 100",
        "FETCH ALL hidden_rows",
    ],
)
def test_query_history_has_no_counters_of_hidden_rows(cluster, analyst, statement):
    query = """
        SELECT num_nonnulls(cpu_ms, sent_bytes, spilled_bytes, has_all_nodes, derived_tables)
        FROM mpp.query_history WHERE pid = %s AND query = %s"""
    parameters = (analyst.info.backend_pid, statement)
    with analyst.transaction(force_rollback=True):
        if statement.startswith("FETCH"):
            analyst.execute("DECLARE hidden_rows CURSOR FOR TABLE by_row")
        if statement.startswith("COPY"):
            with analyst.cursor().copy(statement) as copy:
                list(copy.rows())
        else:
            analyst.execute(statement)
    assert analyst.execute(query, parameters).fetchall() == [(0,)]
    assert cluster.connect().execute(query, parameters).fetchall() == [(5,)]
    analyst.execute("TABLE own")
    assert analyst.execute(query, (parameters[0], "TABLE own")).fetchall() == [(5,)]
