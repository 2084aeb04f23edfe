"""An unrelated object in a shared schema does not change the keys of a table's existing rows."""

from harness.oracle import capture_outcome

OVERLOAD = "CREATE FUNCTION round(float8, int) RETURNS numeric RETURN round($1::numeric, $2)"


def test_loader_cannot_insert_a_duplicate(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("""
        CREATE ROLE loader LOGIN PASSWORD 'password'; CREATE ROLE analyst;
        GRANT CREATE ON SCHEMA public TO analyst, loader; CREATE EXTENSION citext;
        CREATE FUNCTION is_active(status citext) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN status = 'active'; END $$;
        CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE RETURN lower($1);
        CREATE FUNCTION make_key(email text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN fold_case(email); END $$;
        CREATE TABLE users (email text, status citext) WITH (mpp.replicated);
        CREATE TABLE logins (LIKE users) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON users (email) WHERE is_active(status);
        CREATE UNIQUE INDEX ON logins (make_key(email)); GRANT INSERT ON users, logins TO loader;
        INSERT INTO users VALUES ('a@x', 'Active'); INSERT INTO logins TABLE users""")
    loader = cluster.connect(user="loader", password="password")
    # Without public in the path, is_active() compares text, and omits only the existing row.
    for table in ["users", "logins"]:
        outcome = capture_outcome(loader, f"INSERT INTO {table} VALUES ('a@x', 'active')")
        assert outcome.sqlstate == "42501", table
    cluster.execute("""
        ALTER FUNCTION is_active SET search_path = public;
        ALTER FUNCTION make_key SET search_path = public""")
    for owner, definition in [
        ("analyst", "CREATE TABLE line (id int)"),
        ("analyst", OVERLOAD),
        ("analyst", "CREATE DOMAIN date AS text"),
        ("loader", "CREATE TABLE line (id int)"),
        ("loader", OVERLOAD),
        ("loader", "CREATE DOMAIN date AS text"),
    ]:
        cluster.execute(f"SET ROLE {owner}; {definition}")
        loader = cluster.connect(user="loader", password="password")
        for table in ["users", "logins"]:
            outcome = capture_outcome(loader, f"INSERT INTO {table} VALUES ('a@x', 'Active')")
            assert outcome.sqlstate == "23505", (owner, definition, table)
        cluster.execute("DROP TABLE IF EXISTS public.line; DROP DOMAIN IF EXISTS public.date")
        cluster.execute("DROP FUNCTION IF EXISTS public.round(float8, int)")
