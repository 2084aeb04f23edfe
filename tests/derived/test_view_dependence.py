"""A view's result does not depend on the settings or the catalog of the time of its build."""

import pytest

SCHEMA = """
    CREATE TYPE address AS (street text, city text);
    CREATE DOMAIN checked_address AS address;
    CREATE TEXT SEARCH CONFIGURATION notes (COPY = english);
    CREATE TABLE t (id integer, started_at timestamptz, ended_at timestamptz, note text,
        ratio float8, digest bytea, document jsonb, home address, work checked_address,
        stops address[]);
    INSERT INTO t SELECT n, '2024-02-10 12:00+00', timestamptz '2024-03-31 22:00+00' + n * interval
        '1 hour', 'damaged', 1 / 3.0, 'a', '"2024-03-31 22:00:00+00"', '(a,b)', '(a,c)', '{"(a,c)"}'
    FROM generate_series(1, 30) n"""
NEW_ATTRIBUTE = "ALTER TYPE address ADD ATTRIBUTE country text"
DROPPED_ATTRIBUTE = "ALTER TYPE address DROP ATTRIBUTE city"
UTC_KEYS = [
    "(ended_at AT TIME ZONE 'UTC')::date",
    "date_trunc('day', ended_at, 'utc')",
    "ended_at > timestamp '2024-03-31 20:00' AT TIME ZONE 'UTC'",
]


def create_counts(views, key):
    query = f"SELECT {key} AS key, count(*) FROM t GROUP BY 1"
    views.execute(SCHEMA)
    views.create_view("v", query)
    return query


@pytest.mark.parametrize(
    ("key", "change"),
    [
        ("extract(day FROM age(ended_at, started_at))::integer", "SET TimeZone = 'Asia/Tokyo'"),
        ("jsonb_path_query_first(document, '$.time_tz()')::text", "SET TimeZone = 'Asia/Tokyo'"),
        ("quote_ident(note)", "SET quote_all_identifiers = on"),
        ("textin(float8out(ratio))", "SET extra_float_digits = -5"),
        ("textin(byteaout(digest))", "SET bytea_output = escape"),
        ("home IS NOT NULL", NEW_ATTRIBUTE),
        ("work IS NOT NULL", NEW_ATTRIBUTE),
        ("home = work", DROPPED_ATTRIBUTE),
        ("home = ANY (stops)", DROPPED_ATTRIBUTE),
        ("array_position(stops, home)", DROPPED_ATTRIBUTE),
        (
            "to_tsvector('notes', note) @@ 'damag'::tsquery",
            "ALTER TEXT SEARCH CONFIGURATION notes ALTER MAPPING FOR asciiword WITH simple",
        ),
    ],
)
def test_dependent_definition_reads_the_table(views, key, change):
    query = create_counts(views, key)
    views.mpp.execute("REFRESH MATERIALIZED VIEW v; SELECT mpp.advance_view('v')")
    ((state, reason),) = views.mpp.execute("SELECT state, last_error FROM mpp.incremental_views")
    assert state == "invalid" and reason.startswith("its definition depends on")
    previous_rows = views.assert_same_result(query)
    views.execute(change)
    assert sorted(views.assert_same_result(query)) != sorted(previous_rows)
    views.check_query("TABLE v", [])


@pytest.mark.parametrize(
    "definition",
    [
        "SELECT (home).street, count(work), bool_or(stops IS NULL) FROM t GROUP BY 1",
        "SELECT count(*) FROM t WHERE document @? '$.type()'",
        "SELECT quote_ident(note), count(*) FROM t GROUP BY note",
        "SELECT (ended_at AT TIME ZONE 'Europe/Paris')::date, count(*) FROM t GROUP BY 1",
    ],
)
def test_independent_definition_stores_rows(views, definition):
    views.execute(SCHEMA)
    views.create_view("v", definition)
    views.execute(f"{NEW_ATTRIBUTE}; SET quote_all_identifiers = on; SET TimeZone = 'UTC+3'")
    views.assert_same_result("TABLE v")
    views.execute("RESET quote_all_identifiers")
    views.check_query("TABLE v", ["v"])


@pytest.mark.parametrize("key", UTC_KEYS)
def test_session_that_redefines_utc(views, key):
    # A prepared statement of PostgreSQL keeps the constants that it has folded in another zone.
    views.reference.prepare_threshold = None
    views.execute("SET TimeZone = 'UTC+3'")
    query = create_counts(views, key)
    for statement in ("SELECT", "SELECT mpp.advance_view('v')", "REFRESH MATERIALIZED VIEW v"):
        views.execute("SET TimeZone = 'UTC-8'; UPDATE t SET ended_at = ended_at - interval '5h'")
        views.mpp.execute(statement)
        views.check_query(query, [])
        views.check_query("SELECT count(*) FROM t WHERE ended_at >= '2024-03-31 16:00+00'", [])
        for zone in ("UTC", "UTC0", "Asia/Tokyo"):
            views.execute(f"SET TimeZone = '{zone}'")
            views.check_query(query, ["v"])


def test_session_that_redefines_a_full_zone_name(views):
    query = create_counts(views, "(ended_at AT TIME ZONE 'Asia/Tokyo')::date")
    views.execute("SET TimeZone = '<ASIA/TOKYO>3'")
    views.check_query(query, [])


def test_analysis_runs_no_constraint_of_a_domain(connection, connect):
    connection.execute("""
        CREATE FUNCTION get_limit() RETURNS integer IMMUTABLE LANGUAGE plpgsql
            AS $$BEGIN RAISE WARNING 'called'; RETURN 0; END$$;
        CREATE DOMAIN total AS bigint CHECK (VALUE >= get_limit());
        CREATE TABLE t AS SELECT 1 AS id;
        CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS SELECT sum(id)::total FROM t;
        INSERT INTO t VALUES (2)""")
    warnings = []
    for statement in ("TABLE t", "SELECT mpp.advance_view('v')", "REFRESH MATERIALIZED VIEW v"):
        session = connect()
        session.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        session.execute(statement)
    assert warnings == []
    assert connection.execute("TABLE v").fetchall() == [(3,)]


def test_dump_of_a_dependent_definition_is_restored(cluster, tmp_path):
    definition = "SELECT quote_ident(note), count(*) FROM t GROUP BY 1"
    cluster.execute("CREATE DATABASE dependent_view")
    with cluster.connect(dbname="dependent_view") as session:
        session.execute(
            f"{SCHEMA}; CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {definition}"
        )
        cluster.run_client("pg_dump", "-Fc", "-f", tmp_path / "dump", "dependent_view")
        session.execute("DROP TYPE address CASCADE; DROP TABLE t CASCADE")
        session.execute("DROP TEXT SEARCH CONFIGURATION notes")
        cluster.run_client("pg_restore", "-1", "-d", "dependent_view", tmp_path / "dump")
        session.execute("DELETE FROM t WHERE id = 1")
        assert session.execute("TABLE v").fetchall() == [("damaged", 29)]
    cluster.execute("DROP DATABASE dependent_view WITH (FORCE)")
