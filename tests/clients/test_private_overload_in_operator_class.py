"""An operator class uses an overload in the private schema of the table's only writer."""

import pytest

from harness.oracle import capture_outcome


@pytest.mark.parametrize("case", ["trigger", "granted_schema", "loader_with_select", "heap"])
def test_loader_commits_no_duplicate(cluster, connection, case):
    schema = connection.execute("SELECT current_schema()").fetchone()[0]
    loader = f"loader_{schema}"
    placement = "USING heap" if case == "heap" else "WITH (mpp.replicated)"
    connection.execute(f"""
        CREATE ROLE {loader} LOGIN PASSWORD 'password'; CREATE SCHEMA AUTHORIZATION {loader};
        GRANT USAGE ON SCHEMA {schema} TO {loader};
        CREATE FUNCTION {loader}.lower(value varchar) RETURNS text IMMUTABLE
            RETURN pg_catalog.lower(btrim(value));
        CREATE FUNCTION compare_emails(a text, b text) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN bttextcmp(lower(a::varchar), lower(b::varchar)); END $$;
        CREATE FUNCTION is_same_email(a text, b text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN {schema}.compare_emails(a, b) = 0; END $$;
        CREATE FUNCTION is_less(text, text) RETURNS bool RETURN compare_emails($1, $2) < 0;
        CREATE OPERATOR <<< (LEFTARG = text, RIGHTARG = text, FUNCTION = is_less);
        CREATE OPERATOR === (
            LEFTARG = text, RIGHTARG = text, FUNCTION = is_same_email, COMMUTATOR = ===);
        CREATE OPERATOR CLASS email_ops FOR TYPE text USING btree
            AS OPERATOR 1 <<<, OPERATOR 3 ===, FUNCTION 1 compare_emails(text, text);
        CREATE TABLE users (email text) {placement};
        CREATE UNIQUE INDEX ON users (email email_ops) WHERE email IS NOT NULL;
        GRANT INSERT ON users TO {loader}""")
    if case == "granted_schema":
        connection.execute(f"GRANT USAGE ON SCHEMA {loader} TO PUBLIC")
    if case == "loader_with_select":
        connection.execute(f"GRANT SELECT ON users TO {loader}")
    options = f"-c search_path={loader},{schema}"
    session = cluster.connect(user=loader, password="password", options=options)
    assert session.execute("SELECT ' a' === 'a'::text").fetchone() == (True,)
    capture_outcome(session, "INSERT INTO users VALUES (' a')")
    assert capture_outcome(session, "INSERT INTO users VALUES ('a')").sqlstate in {"23505", "42501"}
