"""Expressions on the data nodes use the settings and the time zone rules of the session."""

import tempfile
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness import Cluster
from harness.cluster import run_mppctl

SETTING_DEPENDENT_QUERY = r"""
    SELECT (literal::text[])[1] IS NULL, quote_ident(name), format('%I %L', name, path),
           quote_literal(path), path::bytea::text, (id / 3::float8)::text, time::text,
           time::date::text, (id * interval '1 day 1 hour')::text, to_json(time)::text,
           id::money::text, to_char(time, 'TMDay TZ'), literal::text[]::text
    FROM inputs"""
# These change what the oracle compares, or the place where the query runs.
EXCLUDED_SETTINGS = "^(debug_|log_|trace_|client_min|(default_)?transaction_|exit_on)"
ZONES = [
    *("America/Denver", "Europe/Dublin", "Australia/Lord_Howe", "Africa/Casablanca"),
    *("Pacific/Apia", "Asia/Kolkata", "America/Nuuk", "Asia/Gaza", "Antarctica/Troll"),
    *("<+03>-03", "AAA5BBB,M4.1.0,M9.5.6", "CET", "EST", "Japan", "utc"),
]


def test_no_boolean_or_enum_setting_is_ignored(oracle):
    oracle.execute(r"""
        CREATE TABLE inputs AS SELECT 1 AS id, '{NULL,x}' AS literal, 'abc' AS name,
                                      'a\\b' AS path, timestamptz '2020-03-04 05:06+00' AS time""")
    changes = oracle.reference.execute(
        """SELECT name, value FROM pg_settings, unnest(coalesce(enumvals, '{on,off}')) value
           WHERE context = 'user' AND vartype IN ('bool', 'enum') AND value <> setting
             AND name !~ %s""",
        [EXCLUDED_SETTINGS],
    ).fetchall()
    assert ("array_nulls", "off") in changes
    for name, value in changes:
        oracle.execute(f"SET {name} = '{value}'")
        oracle.assert_same_result(SETTING_DEPENDENT_QUERY)
        oracle.execute(f"RESET {name}")


@pytest.mark.parametrize("zone", ZONES)
def test_kernels_apply_the_rules_of_any_zone(oracle, zone):
    oracle.execute(f"""
        SET TimeZone = 'UTC';
        CREATE TABLE events AS
            SELECT local_time, local_time::timestamptz AS instant
            FROM unnest('{{1,1883,1944,2011,2037,2407,2500,3600,200000}}'::int[]) year,
                 generate_series(0, 8760) hour,
                 LATERAL (SELECT make_date(year, 1, 1) + hour * interval '1 hour' AS local_time);
        SET TimeZone = '{zone}'""")
    query = f"""
        SELECT extract(year FROM local_time), instant::timestamp - local_time,
               local_time::timestamptz - instant, (instant AT TIME ZONE '{zone}') - local_time,
               (local_time AT TIME ZONE '{zone}') - instant, instant::date - local_time::date,
               count(*), min(local_time), max(local_time)
        FROM events GROUP BY 1, 2, 3, 4, 5, 6"""
    oracle.assert_same_result(query)
    assert "evaluator[" not in str(oracle.mpp.execute(f"EXPLAIN VERBOSE {query}").fetchall())


@pytest.fixture
def private_runtime(monkeypatch):
    """A copy of the programs and time zones, which the account of the servers can read."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        runtime = Path(directory).resolve() / "runtime"
        run_mppctl("copy-runtime", runtime)
        monkeypatch.setattr("harness.cluster.BIN_DIRECTORY", runtime / "bin")
        yield runtime


def test_sessions_keep_their_rules_after_a_time_zone_update(tmp_path, private_runtime):
    cluster = Cluster(tmp_path / "cluster", 1)
    try:
        cluster.start()
        cluster.execute("CREATE TABLE events AS SELECT timestamptz '2030-07-01 12:00+00' AS time")
        native_query = "SELECT extract(hour FROM time)::int FROM events"
        evaluator_query = "SELECT to_char(time, 'FMHH24')::int FROM events"
        old_session = cluster.connect(options="-c TimeZone=America/Denver")
        assert old_session.execute(evaluator_query).fetchall() == [(6,)]
        for path in list(private_runtime.rglob("America/Denver")):
            assert path.parent.resolve().is_relative_to(private_runtime)
            # Writing in place would modify the target of a link.
            path.unlink()
            path.write_bytes(path.with_name("Phoenix").read_bytes())
        new_session = cluster.connect(options="-c TimeZone=America/Denver")
        assert new_session.execute(native_query).fetchall() == [(5,)]
        assert new_session.execute(evaluator_query).fetchall() == [(5,)]
        assert old_session.execute(native_query).fetchall() == [(6,)]
        # An evaluator that has not restarted still has the old rules.
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            assert old_session.execute(evaluator_query).fetchall() == [(6,)]
    finally:
        cluster.close()
