"""The ctid of an existing row is a valid upper bound of a ctid comparison."""

import pytest

QUERIES = [
    "SELECT count(*) FROM events WHERE ctid < (SELECT ctid FROM events WHERE id = {})",
    """SELECT (SELECT count(*) FROM events b WHERE b.id = a.id AND b.ctid < a.ctid)
    FROM events a WHERE id = {}""",
]


@pytest.mark.parametrize("offset", [1, 2], ids=["first_of_block", "control"])
@pytest.mark.parametrize("query", QUERIES, ids=["initplan", "duplicate_search"])
def test_ctid_of_a_row_is_a_valid_exclusive_bound(connection, query, offset):
    connection.execute(
        "CREATE TABLE events WITH (mpp.replicated) AS SELECT generate_series(1, 40000) AS id"
    )
    rows = connection.execute("SELECT id, ctid FROM events ORDER BY ctid").fetchall()
    ids = [row_id for row_id, _ in rows]
    min_offset = min(int(ctid.strip(")").split(",")[1]) for _, ctid in rows)
    row_id = max(row_id for row_id, ctid in rows if ctid.endswith(f",{min_offset + offset - 1})"))
    expected = ids.index(row_id) if query == QUERIES[0] else 0
    assert connection.execute(query.format(row_id)).fetchone() == (expected,)
