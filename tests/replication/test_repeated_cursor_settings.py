"""A sorted cursor that continues on other nodes keeps the settings of its first fetch."""

from functools import partial

import psycopg
import pytest

# Only rows after the first ones depend on the setting. The result exceeds the held 64 MB.
CASES = {
    "extra_float_digits = -5": "SELECT id, (greatest(id - 150000, 0) / 7::float8)::text, note"
    " FROM items ORDER BY id",
    "IntervalStyle = iso_8601": "SELECT id, note FROM items"
    " WHERE id < 150000 OR (shipped_at - '2020-01-01')::text LIKE '%:%' ORDER BY id",
    "DateStyle = German": "SELECT id, shipped_at::date::text, note FROM items ORDER BY id",
    "TimeZone = 'Europe/Berlin'": "SELECT id, note FROM items"
    " WHERE to_char(shipped_at, 'J') <= '2458850' ORDER BY id",
}


def fetch_page(session):
    result = session.execute("FETCH 1000 FROM c").pgresult
    return [(result.get_value(row, 0), result.get_value(row, 1)) for row in range(result.ntuples)]


@pytest.mark.parametrize("fault", ["kill", "control"])
def test_cursor_has_the_rows_of_its_first_settings(start_cluster, fault):
    cluster = start_cluster(2, has_mirrors=True)
    cluster.execute("""
        CREATE TABLE items (id int PRIMARY KEY, shipped_at timestamptz, note text);
        INSERT INTO items SELECT n, '2020-01-01 00:00+00'::timestamptz + n * interval '0.5 s',
            repeat(md5(n::text), 16) FROM generate_series(1, 200000) n""")
    cursors = {}
    for setting, query in CASES.items():
        session = cluster.connect()
        session.execute(f"SET TimeZone = 'UTC'; BEGIN; DECLARE c NO SCROLL CURSOR FOR {query}")
        expected = [row for page in iter(partial(fetch_page, session), []) for row in page]
        session.execute(f"CLOSE c; DECLARE c NO SCROLL CURSOR FOR {query}")
        cursors[setting] = (session, fetch_page(session), expected)
        session.execute(f"SET LOCAL {setting}")
    if fault != "control":
        cluster.data_nodes[0].kill()
    failures = {}
    for setting, (session, rows, expected) in cursors.items():
        try:
            while page := fetch_page(session):
                rows += page
        except psycopg.Error as error:
            if error.sqlstate not in ("08006", "55000") or rows != expected[: len(rows)]:
                failures[setting] = f"{error.sqlstate}: {error}"
        else:
            if rows != expected:
                failures[setting] = f"{len(set(expected) - set(rows))} rows are missing or differ"
    assert not failures, str(failures)
