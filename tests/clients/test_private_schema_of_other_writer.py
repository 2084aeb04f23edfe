"""All writers use an overload in a schema that the loader owns and has not granted."""

import pytest

from harness.oracle import capture_outcome


@pytest.mark.parametrize("schema", ["library", "loader"])
def test_loader_commits_no_duplicate(start_cluster, schema):
    cluster = start_cluster(1)
    options = f"-c search_path=public,{schema}"
    cluster.connect(options=options).execute(f"""
        CREATE ROLE loader LOGIN PASSWORD 'password';
        CREATE SCHEMA {schema} AUTHORIZATION loader;
        CREATE FUNCTION {schema}.lower(value varchar) RETURNS text IMMUTABLE
            RETURN pg_catalog.lower(btrim(value));
        CREATE FUNCTION make_key(input varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN lower(input); END $$;
        CREATE TABLE users (email varchar) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON users (make_key(email));
        GRANT INSERT ON users TO loader;
        INSERT INTO users VALUES (' a')""")
    loader = cluster.connect(user="loader", password="password", options=options)
    assert capture_outcome(loader, "INSERT INTO users VALUES ('a')").sqlstate in {"23505", "42501"}
