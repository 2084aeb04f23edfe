"""Users' functions and extensions give PostgreSQL's results, and run on the nodes if they can."""

import psycopg
import pytest

ITEMS = """
    CREATE TABLE items AS
        SELECT nullif(id % 50 - 5, 7) AS number,
               CASE WHEN id % 3 = 0 THEN id::text WHEN id % 7 > 0 THEN 'Ab' || id END AS label
        FROM generate_series(1, 300) id;
    CREATE TABLE rates USING heap AS SELECT 3 AS rate;
    CREATE FUNCTION pad(body text, width int DEFAULT 6) RETURNS text LANGUAGE plpgsql IMMUTABLE
        STRICT AS $$ BEGIN body := lpad(body, width, '.'); RETURN body; END $$"""
# The rest of the definition of f(n int, s text), which returns text.
INLINED = [
    "LANGUAGE sql STRICT AS $$ SELECT CASE WHEN n < 10 THEN 'S' ELSE 'L' END $$",
    "LANGUAGE sql STRICT RETURN coalesce(nullif(s, '3'), 'three')",
    "LANGUAGE sql STRICT BEGIN ATOMIC SELECT CASE n WHEN 1 THEN 5 ELSE 7 END; END",
    "BEGIN IF n < 0 THEN RETURN 'A'; ELSIF n < 9 THEN RETURN s; END IF; RETURN 100 / n; END",
    "BEGIN IF n > 3 THEN IF s > 'A' THEN RETURN 1; END IF; RETURN 2; ELSE RETURN 3; END IF; END",
]
INTERPRETED = [
    "LANGUAGE sql STRICT AS $$ SELECT coalesce(pad(s), pad(width => n, body => 'x')) $$",
    "DECLARE r numeric(4, 1) := n / 3.0; t varchar(9); BEGIN SELECT s INTO t; RETURN r || t; END",
    "DECLARE t varchar(3); BEGIN t := s; RETURN t; END",
    "DECLARE t text NOT NULL := ''; BEGIN t := s; RETURN t; END",
    """DECLARE r text := ''; BEGIN <<top>> FOR i IN REVERSE coalesce(n, 0) .. 1 BY 2 LOOP
       DECLARE j int; BEGIN WHILE coalesce(j, 0) < i LOOP j := coalesce(j, 0) + 3;
       CONTINUE WHEN j = 6; CONTINUE top WHEN j = 12; EXIT top WHEN i = 5; r := r || j; END LOOP;
       END; i := 0; r := pad(r, length(r) + 1); END LOOP; RETURN r; END""",
    "BEGIN FOR i IN 2147483646 .. 2147483647 LOOP s := s || i; END LOOP; RETURN s; END",
    "BEGIN FOR i IN 1 .. n LOOP s := s || i; END LOOP; RETURN s; END",
    "BEGIN <<b>> BEGIN LOOP EXIT b WHEN n > 9; EXIT; END LOOP; s := 'low'; END; RETURN s; END",
    "DECLARE a int[]; BEGIN a[2] := n; a := a || 5; a[1] := a[2] + 1; RETURN a; END",
    "BEGIN CASE left(s, 1) WHEN 'A', '1' THEN n := -n; ELSE NULL; END CASE; RETURN n; END",
    "BEGIN CASE WHEN n < 40 THEN RETURN 'x'; END CASE; END",
    "BEGIN IF n < 40 THEN RETURN 'x'; END IF; END",
    """BEGIN n := n + 1; BEGIN RETURN s::int / n; EXCEPTION WHEN division_by_zero THEN
       RAISE 'zero'; END; EXCEPTION WHEN data_exception THEN RETURN n; WHEN others THEN
       RETURN 'other'; END""",
    "BEGIN IF n = 20 THEN RAISE '%%% and %', n, NULL; END IF; RETURN s; END",
]
ON_COORDINATOR = [
    "BEGIN RETURN n * (SELECT rate FROM rates); END",
    "BEGIN RETURN CASE WHEN n > 0 THEN f(n - 9, s || n) ELSE s END; END",
    "BEGIN RETURN s || current_user; END",
    "BEGIN RETURN s::int; EXCEPTION WHEN others THEN RETURN SQLERRM; END",
    "BEGIN FOR i IN 1 .. coalesce(n, 0) LOOP END LOOP; RETURN found::text; END",
    "BEGIN IF n > 1000 THEN RETURN missing(1 / 0); END IF; RETURN s; END",
    "BEGIN EXECUTE 'SELECT 1' INTO n; RETURN n; END",
]
EXTENSION_QUERIES = [
    "SELECT lower(name), count(*) FROM things GROUP BY name",
    "SELECT count(DISTINCT name), count(DISTINCT tags), count(DISTINCT path) FROM things",
    "SELECT lower(name) FROM (SELECT DISTINCT name FROM things ORDER BY name LIMIT 9) names",
    "SELECT DISTINCT path, id % 2 FROM things ORDER BY path DESC, 2 LIMIT 9",
    "SELECT count(*) FROM things a JOIN things b USING (name, tags, path)",
    "SELECT id FROM things WHERE name = 'éA3' OR name IN ('B1', 'b-2') OR name LIKE 'b_0'",
    "SELECT id, rank() OVER (PARTITION BY name ORDER BY path) FROM things",
    "SELECT id, rank() OVER (PARTITION BY tags ORDER BY name DESC) FROM things",
    "SELECT tags -> 'k', tags || hstore('n', name::text), akeys(tags), tags::text FROM things",
    "SELECT subpath(path, 0, 1), count(*) FROM things WHERE path ~ '*.c1.*' GROUP BY 1",
    "SELECT encode(digest(name::text, 'sha1'), 'hex'), path <@ 'a', nlevel(path) FROM things",
]


def get_plan(connection, query):
    return str(connection.execute(f"EXPLAIN VERBOSE {query}".encode()).fetchall())


@pytest.mark.parametrize("definition", INLINED + INTERPRETED + ON_COORDINATOR)
def test_function_matches_postgresql(oracle, definition):
    body = definition if "LANGUAGE" in definition else f"LANGUAGE plpgsql AS $${definition}$$"
    oracle.execute(f"{ITEMS}; CREATE FUNCTION f(n int, s text) RETURNS text IMMUTABLE {body}")
    query = "SELECT number, label, f(number, label) FROM items"
    oracle.assert_same_outcome(f"{query} WHERE number < 10 AND length(label) < 3")
    if error := oracle.assert_same_outcome(query).error:
        with pytest.raises(psycopg.Error) as actual:
            oracle.mpp.execute(query)
        assert actual.value.diag.message_primary == error.diag.message_primary
    plan = get_plan(oracle.mpp, query)
    assert "MppQuery" in plan
    assert ("coordinator[" in plan) == (definition in ON_COORDINATOR)
    assert ("evaluator[f(" in plan) == (definition in INTERPRETED)


def test_prepared_statement_sees_new_definitions_and_privileges(connection):
    (schema,) = connection.execute("SELECT current_schema").fetchone()
    connection.execute(
        f"""{ITEMS};
        CREATE FUNCTION f(s text) RETURNS text LANGUAGE plpgsql IMMUTABLE
            SET search_path = {schema} AS 'BEGIN RETURN pad(s); END';
        SET search_path = '';
        PREPARE longest AS SELECT max(length({schema}.f(label))) FROM {schema}.items""".encode()
    )
    assert "coordinator[" not in get_plan(connection, "EXECUTE longest")
    assert connection.execute("EXECUTE longest").fetchone() == (6,)
    connection.execute(f"""
        CREATE OR REPLACE FUNCTION {schema}.pad(body text, width int DEFAULT 6) RETURNS text
            LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN width; END';
        SET ROLE pg_read_all_data""")
    assert connection.execute("EXECUTE longest").fetchone() == (1,)
    connection.execute(f"""
        RESET ROLE; REVOKE ALL ON FUNCTION {schema}.pad FROM PUBLIC; SET ROLE pg_read_all_data""")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("EXECUTE longest")


def test_extensions_run_on_the_nodes(oracle):
    (schema,) = oracle.mpp.execute("SELECT current_schema").fetchone()
    for name in ("citext", "hstore", "ltree", "pgcrypto"):
        oracle.mpp.execute(f"CREATE EXTENSION {name}")
    oracle.execute(f"""
        SELECT set_config('search_path', current_schema || ', {schema}', false);
        CREATE TABLE things AS
            SELECT id, (('{{Éa,éA,b,B,b-}}'::text[])[id % 6] || id % 11)::citext AS name,
                   hstore('k', nullif(id % 4, 0)::text) || hstore('j' || id % 3, '') AS tags,
                   (('{{a,a-b,a.b,ab,A}}'::text[])[id % 7] || '.c' || id % 5)::ltree AS path
            FROM generate_series(1, 3000) id""")
    for query in EXTENSION_QUERIES:
        oracle.assert_same_result(query)
        plan = get_plan(oracle.mpp, query)
        assert "coordinator[" not in plan and "Fallback" not in plan, query
    oracle.assert_same_result("SELECT concat(path), to_json(tags), ARRAY[name] FROM things")
    oracle.execute("SET mpp.node_libraries = ''")
    for query in EXTENSION_QUERIES:
        oracle.assert_same_result(query)
