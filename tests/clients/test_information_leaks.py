"""Plans, errors, index checks and views show a role no value that it could not select."""

import psycopg
import pytest

from harness import wait_until

PASSWORD = "password"
SCHEMA = f"""
    CREATE ROLE owner LOGIN PASSWORD '{PASSWORD}';
    CREATE ROLE analyst LOGIN PASSWORD '{PASSWORD}';
    GRANT CREATE ON SCHEMA public TO owner;
    CREATE SCHEMA analyst AUTHORIZATION analyst;
    CREATE SCHEMA vault AUTHORIZATION owner;
    SET ROLE owner;
    CREATE TABLE accounts (id int PRIMARY KEY, email text, amount numeric(10, 2));
    INSERT INTO accounts SELECT n, 'HIDDEN-' || n, n FROM generate_series(1, 20000) n;
    CREATE TABLE blocked AS SELECT email FROM accounts WHERE id % 2 = 1;
    CREATE TABLE vault.keys AS SELECT 'HIDDEN-key' AS key;
    CREATE FUNCTION vault.get_key() RETURNS text LANGUAGE plpgsql SECURITY DEFINER STABLE
        AS $$ BEGIN RETURN (SELECT key FROM vault.keys); END $$;
    CREATE VIEW pseudonyms AS SELECT id, md5(vault.get_key() || email) FROM accounts;
    CREATE VIEW account_ids WITH (security_barrier) AS
        SELECT id FROM accounts WHERE email <> (SELECT key FROM vault.keys);
    CREATE VIEW block_counts WITH (security_barrier) AS
        SELECT id, (SELECT count(*) FROM blocked WHERE email = accounts.email) FROM accounts;
    CREATE VIEW first_amount WITH (security_barrier) AS
        SELECT id, amount FROM accounts WHERE id + 0 = 1;
    GRANT ALL ON pseudonyms, account_ids, block_counts, first_amount TO analyst;

    CREATE TABLE salaries (id int, amount numeric(10, 2)) PARTITION BY RANGE (id);
    CREATE TABLE other_salaries PARTITION OF salaries DEFAULT;
    INSERT INTO salaries SELECT n, CASE WHEN n <= 5000 THEN 5000 ELSE n % 3000 END
        FROM generate_series(1, 10000) n;
    ALTER TABLE salaries ENABLE ROW LEVEL SECURITY;
    CREATE POLICY new_rows ON salaries USING (id + 0 > 20000);
    GRANT SELECT, UPDATE ON salaries TO analyst;
    ANALYZE accounts, blocked, salaries, vault.keys"""


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute(SCHEMA)
    return cluster


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    module_cluster.close_connections()


@pytest.fixture
def analyst(cluster):
    return cluster.connect(user="analyst", password=PASSWORD)


@pytest.fixture
def owner(cluster):
    return cluster.connect(user="owner", password=PASSWORD)


def explain(connection, statement):
    return str(connection.execute(f"EXPLAIN {statement}").fetchall())


@pytest.mark.parametrize("pushdown", ["on", "off"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM block_counts WHERE id = 7",
        "SELECT * FROM account_ids WHERE id = 1 FOR UPDATE",
        "DELETE FROM account_ids WHERE id = 0",
    ],
)
def test_explain_prints_hidden_values(analyst, pushdown, query):
    analyst.execute(f"SET mpp.enable_query_pushdown = {pushdown}")
    assert "HIDDEN" not in explain(analyst, f"(ANALYZE, VERBOSE) {query}")


def test_explain_prints_function_result(cluster, analyst):
    assert "HIDDEN" in explain(cluster.connect(), "TABLE pseudonyms")
    assert "HIDDEN" not in explain(analyst, "TABLE pseudonyms")


def test_explain_prints_constants_of_the_statement(analyst):
    assert "4321" in explain(analyst, "SELECT * FROM first_amount WHERE id = 4321")


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM first_amount WHERE amount > 4999",
        "UPDATE first_amount SET amount = 0 WHERE amount > 4999",
        "SELECT FROM first_amount WHERE amount > 4999 FOR UPDATE",
    ],
)
def test_explain_counts_hidden_rows(analyst, statement):
    assert "Row Groups" not in explain(analyst, f"ANALYZE {statement}")


def test_partition_statistics_visible(analyst):
    query = "SELECT FROM salaries WHERE amount = {} FOR UPDATE"
    plan = explain(analyst, query.format(5001))
    assert explain(analyst, query.format(5000)).replace("5000", "5001") == plan.replace(
        "5000", "5001"
    )
    assert "Row Groups" not in explain(analyst, f"ANALYZE {query.format(5000)}")


@pytest.mark.parametrize(
    ("language", "body"),
    [("plpgsql", "BEGIN RETURN lower(email); END"), ("sql", "SELECT lower(email)")],
)
def test_index_function_reads_hidden_rows(owner, analyst, language, body):
    table = f"subscribers_{language}"
    owner.execute(f"""
        CREATE FUNCTION normalize_{language}(email text) RETURNS text LANGUAGE {language} IMMUTABLE
            AS '{body}';
        CREATE TABLE {table} (email text) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON {table} (normalize_{language}(email));
        INSERT INTO {table} SELECT 'HIDDEN-' || n FROM generate_series(1, 5) n;
        GRANT INSERT ON {table} TO analyst""")
    notices = []
    analyst.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    analyst.execute("""
        SET search_path = analyst, pg_catalog, public; BEGIN;
        CREATE FUNCTION analyst.lower(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE
            AS $$ BEGIN RAISE INFO '%', value; ASSERT value NOT LIKE 'HIDDEN%';
                RETURN pg_catalog.lower(value); END $$""")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="looks up names"):
        analyst.execute(f"INSERT INTO {table} VALUES ('new')")
    assert set(notices) <= {"new"}
    analyst.execute("ROLLBACK")


def test_duplicate_key_detail_role(owner, analyst):
    owner.execute("""
        CREATE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql SECURITY DEFINER
            AS $$ BEGIN RETURN (SELECT count(*) FROM vault.keys); END $$;
        CREATE TABLE filings (tax_id text, period int, amount int, UNIQUE (tax_id, period));
        INSERT INTO filings SELECT 'HIDDEN', n, 0 FROM generate_series(1, 10) n;
        GRANT SELECT (period, amount), UPDATE (period, amount) ON filings TO analyst;
        CREATE FUNCTION add_filing() RETURNS int LANGUAGE plpgsql SECURITY DEFINER
            AS $$ BEGIN INSERT INTO filings VALUES ('HIDDEN', 1, 0); RETURN 1; END $$""")
    with pytest.raises(psycopg.errors.UniqueViolation) as error:
        analyst.execute("UPDATE filings SET period = 99, amount = get_limit()")
    assert "HIDDEN" not in str(error.value)
    # As in PostgreSQL, the privileges of the inserting function apply.
    with pytest.raises(psycopg.errors.UniqueViolation, match="HIDDEN"):
        analyst.execute("UPDATE filings SET amount = add_filing() WHERE period = 5")
    assert analyst.execute("SELECT current_user").fetchone() == ("analyst",)


def test_shard_sizes_visible(cluster, analyst):
    wait_until(lambda: cluster.fetch_value("SELECT sum(byte_count) FROM mpp.shards") > 0)
    assert analyst.execute("SELECT DISTINCT byte_count FROM mpp.shards").fetchall() == [(None,)]


@pytest.mark.parametrize("name", ["pg_relation_size", "pg_table_size", "pg_total_relation_size"])
def test_size_functions_ignore_revoke(cluster, name):
    connection = cluster.connect(autocommit=False)
    connection.execute(f"REVOKE EXECUTE ON FUNCTION {name}(regclass) FROM PUBLIC; SET ROLE analyst")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(f"SELECT {name}('accounts')")


def test_size_functions_not_redirected(connection):
    connection.execute("""
        CREATE TABLE shipments AS SELECT md5(n::text) FROM generate_series(1, 100000) n;
        CREATE FUNCTION get_size(name regclass) RETURNS bigint LANGUAGE sql
            AS 'SELECT pg_table_size(name)';
        CREATE FUNCTION get_standard_size(name regclass) RETURNS bigint RETURN pg_table_size(name);
        CREATE FUNCTION get_nested_size(name regclass) RETURNS bigint RETURN get_size(name);
        CREATE PROCEDURE return_size(INOUT size bigint) LANGUAGE sql AS 'SELECT size';
        CREATE TABLE size_history (size bigint DEFAULT pg_table_size('shipments'));
        CREATE MATERIALIZED VIEW sizes AS SELECT pg_table_size('shipments');
        REFRESH MATERIALIZED VIEW sizes""")
    for statement in [
        "SELECT pg_table_size('shipments')",
        "SELECT get_size('shipments')",
        "SELECT get_standard_size('shipments')",
        "SELECT get_nested_size('shipments')",
        "CALL return_size(pg_table_size('shipments'))",
        "INSERT INTO size_history DEFAULT VALUES RETURNING size",
        "TABLE sizes",
    ]:
        assert connection.execute(statement).fetchone()[0] > 1_000_000, statement


@pytest.mark.parametrize("name", ["pg_relation_size", "pg_catalog.pg_table_size"])
def test_size_function_outside_plans(connection, name):
    size = f"{name}('shipments')"
    connection.execute(f"""
        CREATE TABLE shipments AS SELECT md5(n::text) FROM generate_series(1, 100000) n;
        PREPARE echo (bigint) AS SELECT $1 AS executed;
        CREATE TABLE sizes USING heap AS EXECUTE echo ({size});
        CREATE FUNCTION get_size(size bigint = {size}) RETURNS bigint RETURN size;
        CREATE DOMAIN table_size AS bigint DEFAULT {size};
        ALTER TABLE sizes ADD added bigint DEFAULT {size}, ADD typed table_size, ADD converted int;
        ALTER TABLE sizes ALTER converted TYPE bigint USING {size};
        CREATE TABLE history (id int, size bigint DEFAULT {size}, altered bigint,
                              CHECK ({size} > 1000000));
        ALTER TABLE history ALTER altered SET DEFAULT {size}""")
    with connection.cursor().copy(f"COPY history (id) FROM STDIN WHERE {size} > 1000000") as copy:
        copy.write_row([1])
    for statement in [
        f"EXECUTE echo (coalesce({size}, 0))",
        "SELECT get_size()",
        "TABLE sizes",
        "SELECT size, altered FROM history",
    ]:
        assert min(connection.execute(statement).fetchone()) > 1_000_000, statement


def test_check_with_a_size_function_from_before_the_extension(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE DATABASE legacy TEMPLATE template0")
    connection = cluster.connect(dbname="legacy")
    check = "CONSTRAINT quota CHECK (pg_table_size('pg_am') > id)"
    columns = f"(id int DEFAULT pg_relation_size('pg_am') / 8192, {check})"
    connection.execute(f"""
        SET default_table_access_method = heap;
        CREATE TABLE old_parent {columns} PARTITION BY LIST (id);
        CREATE TABLE old_table {columns};
        CREATE TABLE old_base {columns};
        CREATE TABLE old_child {columns} INHERITS (old_base)""")
    assert not connection.execute("SELECT FROM pg_extension WHERE extname = 'pg_mpp'").fetchall()
    connection.execute(f"""
        CREATE EXTENSION pg_mpp;
        CREATE TABLE new_parent {columns} PARTITION BY LIST (id);
        CREATE TABLE new_table {columns};
        CREATE TABLE unchecked (id int)""")
    for statement in [
        "ALTER TABLE old_parent ATTACH PARTITION new_table DEFAULT",
        "ALTER TABLE new_parent ATTACH PARTITION old_table DEFAULT",
        f"CREATE TABLE part PARTITION OF old_parent ({check}) DEFAULT",
        "CREATE TABLE part (LIKE old_parent INCLUDING ALL);"
        " ALTER TABLE old_parent ATTACH PARTITION part DEFAULT",
        "ALTER TABLE new_table INHERIT old_base; ALTER TABLE old_base ALTER id TYPE bigint",
        "CREATE TABLE child () INHERITS (old_table, new_table)",
        "CREATE TABLE child (LIKE old_table INCLUDING ALL) INHERITS (old_base)",
        f"ALTER TABLE old_base INHERIT unchecked; ALTER TABLE unchecked ADD {check}",
    ]:
        with connection.transaction(force_rollback=True):
            connection.execute(statement)
    connection.execute("ALTER TABLE old_parent ATTACH PARTITION old_table DEFAULT")
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("INSERT INTO old_parent VALUES (1000000)")
    connection.execute("DROP EXTENSION pg_mpp CASCADE; INSERT INTO old_parent VALUES (1000000)")


def test_users_size_function_is_not_redirected(connection):
    connection.execute("""
        CREATE FUNCTION public.pg_table_size(regclass) RETURNS bigint RETURN -1;
        SET search_path = public, pg_catalog;
        PREPARE echo (bigint) AS SELECT $1""")
    assert connection.execute("EXECUTE echo (pg_table_size('pg_class'))").fetchone() == (-1,)


def test_index_function_keeps_its_schemas(owner, analyst):
    owner.execute("""
        CREATE FUNCTION strip_domain(text) RETURNS text IMMUTABLE RETURN split_part($1, '@', 1);
        CREATE FUNCTION get_login(email text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN strip_domain(email); END';
        CREATE TABLE members (email text) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON members (get_login(email));
        INSERT INTO members VALUES ('a@b');
        GRANT INSERT ON members TO analyst""")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="SQL-standard body"):
        analyst.execute("INSERT INTO members VALUES ('c@b')")
    owner.execute("""CREATE OR REPLACE FUNCTION get_login(email text) RETURNS text IMMUTABLE
        RETURN strip_domain(email)""")
    analyst.execute("INSERT INTO members VALUES ('c@b')")
    with pytest.raises(psycopg.errors.UniqueViolation):
        analyst.execute("INSERT INTO members VALUES ('a@d')")


def test_index_function_gets_no_temporary_type(owner, analyst):
    owner.execute("""
        CREATE DOMAIN address AS text;
        CREATE FUNCTION fold_address(email text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN lower(email::address); END';
        CREATE TABLE readers (email text) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON readers (fold_address(email));
        INSERT INTO readers VALUES ('HIDDEN');
        GRANT INSERT ON readers TO analyst""")
    notices = []
    analyst.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    analyst.execute("""
        CREATE FUNCTION pg_temp.print_value(value text) RETURNS bool LANGUAGE plpgsql IMMUTABLE
            AS $$ BEGIN RAISE INFO '%', value; RETURN value <> 'HIDDEN'; END $$;
        CREATE DOMAIN pg_temp.address AS text CHECK (pg_temp.print_value(VALUE));
        SET search_path = pg_catalog""")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="SQL-standard body"):
        analyst.execute("INSERT INTO public.readers VALUES ('new')")
    owner.execute("""CREATE OR REPLACE FUNCTION fold_address(email text) RETURNS text IMMUTABLE
        RETURN lower(email::address)""")
    analyst.execute("RESET search_path; INSERT INTO readers VALUES ('new')")
    with pytest.raises(psycopg.errors.UniqueViolation):
        analyst.execute("INSERT INTO readers VALUES ('hidden')")
    assert notices == ["new"]
