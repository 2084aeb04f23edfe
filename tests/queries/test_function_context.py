"""A data node evaluates only what needs nothing of the session's database that the node lacks."""

import psycopg
import pytest

from harness import Oracle

LOCALE_FILTERS = {
    "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'": [
        """document < '{"name": "c"}'""",
        """greatest(document, '{"name": "b"}') = document""",
        """ARRAY[document] < ARRAY['{"name": "c"}'::jsonb]""",
        """(document, id) < ('{"name": "c"}', 0)""",
        """document < ANY (ARRAY['{"name": "c"}'::jsonb])""",
    ],
    "LOCALE_PROVIDER libc LOCALE 'C' ENCODING 'UTF8'": [
        r"""document @? '$.name ? (@ like_regex "^\\w+$")'""",
        """document @@ '$.name like_regex "^é" flag "i"'""",
        "login = 'ÉCLAIR'",
        "similarity(login::text, 'ÉCLAIR') > 0.9",
    ],
}


def open_oracle(cluster, database_options=""):
    for name in ("distributed", "reference"):
        cluster.execute(f"CREATE DATABASE {name} TEMPLATE template0 {database_options}")
    return Oracle(
        cluster.connect(dbname="distributed"),
        cluster.connect(dbname="reference", options="-c default_table_access_method=heap"),
    )


@pytest.mark.parametrize("locale", LOCALE_FILTERS, ids=["icu", "libc"])
def test_database_locale(start_cluster, locale):
    oracle = open_oracle(start_cluster(2), locale)
    oracle.execute("CREATE EXTENSION citext; CREATE EXTENSION pg_trgm")
    oracle.execute('CREATE TABLE people (id int, document jsonb, login citext COLLATE "C")')
    oracle.execute("""
        INSERT INTO people SELECT id, jsonb_build_object('name', name), name
        FROM unnest('{apple,Banana,cherry,Zeta,Éclair,éclair}'::text[])
            WITH ORDINALITY names (name, id)""")
    assert oracle.mpp.execute("SELECT count(*) FROM mpp.tables").fetchone() == (1,)
    for condition in LOCALE_FILTERS[locale]:
        oracle.assert_same_result(f"SELECT id FROM people WHERE {condition}")


def test_user_operator_class_builtin_type(start_cluster):
    oracle = open_oracle(start_cluster(2))
    oracle.execute("CREATE TABLE events (latest json, history json[])")
    oracle.execute("""
        INSERT INTO events VALUES ('{"a":1}', ARRAY['2', '{"a": 1}']::json[]);
        CREATE FUNCTION compare_json(json, json) RETURNS int IMMUTABLE STRICT
            RETURN jsonb_cmp($1::jsonb, $2::jsonb);
        CREATE FUNCTION is_json_equal(json, json) RETURNS bool IMMUTABLE STRICT
            RETURN $1::jsonb = $2::jsonb;
        CREATE OPERATOR = (LEFTARG = json, RIGHTARG = json, FUNCTION = is_json_equal);
        CREATE OPERATOR CLASS json_ops DEFAULT FOR TYPE json USING btree
            AS OPERATOR 3 =, FUNCTION 1 compare_json(json, json)""")
    for value in ["array_position(history, latest)", "greatest(latest, '2')", "history = history"]:
        oracle.assert_same_result(f"SELECT {value} FROM events")


def test_pgcrypto_builtin_crypto_setting(start_cluster):
    oracle = open_oracle(start_cluster(2))
    oracle.execute("CREATE EXTENSION pgcrypto")
    oracle.execute("CREATE TABLE logins (password text); INSERT INTO logins VALUES ('a')")
    oracle.assert_same_result("SELECT crypt(password, 'ab') FROM logins")
    oracle.execute("SET pgcrypto.builtin_crypto_enabled = off")
    oracle.assert_same_error("SELECT crypt(password, 'ab') FROM logins")


@pytest.mark.parametrize(
    "unreached_value",
    [
        "report_call(60)",
        "add_to_call(id)",
        "(SELECT count(*) FROM locked)",
        "greatest(point(id, 1), point(1, id))::text",
    ],
)
def test_plpgsql_unreached_statement(connect, unreached_value):
    connection, lock_holder = connect(), connect(autocommit=False)
    connection.execute(f"""
        CREATE TABLE parcels AS SELECT generate_series(1, 2) AS id;
        CREATE TABLE locked () USING heap;
        CREATE FUNCTION report_call(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RAISE NOTICE 'called'; RETURN n; END $$;
        CREATE FUNCTION add_to_call(n int) RETURNS int IMMUTABLE RETURN n + report_call(1);
        CREATE FUNCTION get_weight(id int) RETURNS int STABLE LANGUAGE plpgsql
            AS $$ BEGIN IF id > 0 THEN RETURN 5; END IF; RETURN {unreached_value}; END $$""")
    lock_holder.execute("LOCK locked")
    notices = []
    connection.add_notice_handler(notices.append)
    connection.execute("SET statement_timeout = '60s'")
    assert connection.execute("SELECT sum(get_weight(id)) FROM parcels").fetchone() == (10,)
    assert not notices


def test_several_return_casts_follow_the_handlers(oracle):
    oracle.execute("""
        CREATE TABLE numbers AS SELECT generate_series(0, 4) AS n;
        CREATE FUNCTION choose(n int) RETURNS smallint IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN
            FOR step IN 1..2 LOOP
                IF n = 1 THEN RETURN 1.5; ELSIF n = 2 THEN RETURN '7'::text; END IF;
                IF n = 3 THEN RETURN n * 20000; END IF;
            END LOOP;
            RETURN 8 / n;
        EXCEPTION WHEN OTHERS THEN RETURN -1::bigint;
        END $$""")
    oracle.assert_same_result("SELECT n, choose(n) FROM numbers WHERE n <> 3")
    assert "evaluator[" in str(
        oracle.mpp.execute("EXPLAIN SELECT choose(n) FROM numbers").fetchall()
    )
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        oracle.mpp.execute("SELECT choose(n) FROM numbers")


def test_enum_comparison_memory(oracle):
    """The plan has each operand of an enum comparison once, and not once per label."""
    labels = ", ".join(f"'c{index:03}'" for index in range(100))
    oracle.execute(f"""
        CREATE TYPE country AS ENUM ({labels});
        CREATE TABLE routes AS
            SELECT (enum_range(NULL::country))[n] AS origin,
                   (enum_range(NULL::country))[n * 7 % 101] AS destination
            FROM generate_series(0, 100) n""")
    lesser = "(CASE WHEN origin < destination THEN origin ELSE destination END)"
    query = f"SELECT {lesser}::text FROM routes WHERE {lesser} > 'c005'"
    oracle.assert_same_result(query)
    assert len(str(oracle.mpp.execute(f"EXPLAIN {query}").fetchall())) < 5000
