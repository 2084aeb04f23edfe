"""A heap row's ctid is a valid operand in a statement that also reads a distributed ctid."""

import pytest

QUERIES = {
    "stored_equality": """DELETE FROM audit WHERE ctid IN
        (SELECT ctid FROM audit WHERE address = '(0,250)' LIMIT 10) RETURNING address""",
    "stored_ordering": """SELECT count(ctid) FROM audit
        WHERE address >= (SELECT max(address) FROM audit)""",
    "outer_heap_column": """SELECT (SELECT count(audit.ctid) FROM audit
        WHERE pages.ctid <= '(0,291)') FROM pages LIMIT 1""",
    "outer_heap_join": """SELECT sum((SELECT count(audit.ctid) FROM audit
        WHERE address < pages.ctid)) FROM pages""",
    "control_equality": "DELETE FROM audit WHERE address = '(0,250)' RETURNING address",
    "control_join": """SELECT sum((SELECT count(*) FROM audit
        WHERE address < pages.ctid)) FROM pages""",
}


IS_REFUSED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the check of offsets rejects a heap's ctid"
)


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(name, marks=() if name.startswith("control") else IS_REFUSED)
        for name in QUERIES
    ],
)
def test_heap_ctid_is_accepted(oracle, query):
    oracle.execute("""CREATE TABLE pages USING heap AS
            SELECT NULL::int AS id FROM generate_series(1, 291);
        CREATE TABLE audit AS SELECT ctid AS address FROM pages""")
    oracle.assert_same_result(QUERIES[query])
