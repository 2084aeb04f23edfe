"""A function that is declared immutable can read a setting, or have a volatile default value."""

import pytest
from psycopg import errors

IST = "timezone_abbreviations = 'India'"


@pytest.fixture
def events(oracle):
    oracle.execute(
        """CREATE TABLE events AS SELECT n AS id, n % 2 AS kind, 'IST' AS zone,
            timestamp '2020-01-01 23:00' AS day,
            timestamptz '2020-03-31 22:00+00' AS at, 1 / 3::float8 AS ratio,
            '"2020-03-31 22:00:00+00"'::jsonb AS document FROM generate_series(1, 3000) n;
        ANALYZE events"""
    )
    return oracle


def fetch_after_change(session, expression, change):
    session.execute(
        f"""BEGIN; DECLARE report NO SCROLL CURSOR FOR SELECT {expression} FROM events;
            FETCH report; SET LOCAL {change}"""
    )
    try:
        return session.execute("FETCH report").fetchall()
    except errors.ObjectNotInPrerequisiteState:
        return None
    finally:
        session.execute("ROLLBACK")


@pytest.mark.parametrize(
    ("expression", "change"),
    [
        ("day AT TIME ZONE zone", "TimeZone = 'Asia/Kolkata'"),
        ("day AT TIME ZONE 'IST'", IST),
        ("at AT TIME ZONE 'UTC'", "TimeZone = 'UTC+3'"),
        ("date_trunc('day', at, zone)", IST),
        ("date_add(date_add(at, '-1 day', zone), '1 month', zone)", "TimeZone = '<IST>9'"),
        ("extract(day FROM age(at, '2020-02-10 12:00+00'))", "TimeZone = 'Asia/Tokyo'"),
        ("jsonb_path_query_first(document, '$.time_tz()')", "TimeZone = 'Asia/Tokyo'"),
        ("quote_ident(lower(zone))", "quote_all_identifiers = on"),
        ("textin(float8out(ratio))", "extra_float_digits = -5"),
    ],
)
def test_cursor_returns_no_outdated_value(events, expression, change):
    expected_rows = fetch_after_change(events.reference, expression, change)
    assert expected_rows != fetch_after_change(events.reference, expression, "app.unused = 1")
    assert fetch_after_change(events.mpp, expression, change) in (expected_rows, None)


@pytest.mark.parametrize("condition", ["day AT TIME ZONE 'Europe/Paris' < at", "document @? '$'"])
def test_constant_argument_makes_a_filter_independent_of_the_zone(events, condition):
    events.execute(
        f"""BEGIN; DECLARE report CURSOR FOR SELECT zone FROM events WHERE {condition};
            FETCH report; SET LOCAL TimeZone = 'Asia/Tokyo'"""
    )
    assert events.assert_same_result("FETCH report")
    events.execute("COMMIT")


@pytest.mark.parametrize("call", ["make_label(kind)", "make_label(suffix => 'a', kind => kind)"])
def test_volatile_default_value_is_evaluated_for_each_row(events, call):
    events.execute(
        """CREATE SEQUENCE numbers;
        CREATE FUNCTION make_label(kind int, number bigint = nextval('numbers'), suffix text = '')
            RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN kind || ''-'' || number; END'"""
    )
    assert events.assert_same_result(f"SELECT count(DISTINCT {call}) FROM events") == [("3000",)]
    events.assert_same_result(f"SELECT count(*) FROM (SELECT DISTINCT {call} FROM events)")
