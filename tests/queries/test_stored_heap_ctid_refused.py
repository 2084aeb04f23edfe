"""A heap row's ctid is a valid operand in a statement that also reads a distributed ctid."""

import pytest

from harness.oracle import capture_outcome

QUERIES = {
    "stored_equality": """DELETE FROM audit WHERE ctid IN
        (SELECT ctid FROM audit WHERE address = '(0,250)' LIMIT 10) RETURNING address""",
    "stored_ordering": """SELECT count(ctid) FROM audit
        WHERE address >= (SELECT max(address) FROM audit)""",
    "outer_heap_column": """SELECT (SELECT count(audit.ctid) FROM audit
        WHERE pages.ctid <= '(0,291)') FROM pages LIMIT 1""",
    "outer_heap_join": """SELECT sum((SELECT count(audit.ctid) FROM audit
        WHERE address < pages.ctid)) FROM pages""",
    "stored_list": """SELECT count(ctid) FROM audit
        WHERE address IN ('(0,250)', '(0,291)', NULL)""",
    "stored_in_subquery": """SELECT count(row_id) FROM
        (SELECT ctid AS row_id, address FROM audit LIMIT 1000) rows WHERE address = '(0,250)'""",
    "stored_row": "SELECT count(ctid) FROM audit WHERE (address, 1) > ('(0,250)', 0)",
    "stored_aggregates": "SELECT count(ctid), max(address) > min(address) FROM audit",
    "stored_join": """SELECT count(a.ctid) FROM audit a JOIN audit b
        ON a.address < b.address AND b.address = format('(0,%s)', 250)::tid""",
    "outer_heap_equality": """SELECT sum((SELECT count(audit.ctid) FROM audit
        WHERE pages.ctid = '(0,291)')) FROM pages""",
    "control_equality": "DELETE FROM audit WHERE address = '(0,250)' RETURNING address",
    "control_join": """SELECT sum((SELECT count(*) FROM audit
        WHERE address < pages.ctid)) FROM pages""",
}


@pytest.mark.parametrize("query", QUERIES)
def test_heap_ctid_is_accepted(oracle, query):
    oracle.execute("""CREATE TABLE pages USING heap AS
            SELECT NULL::int AS id FROM generate_series(1, 291);
        CREATE TABLE audit AS SELECT ctid AS address FROM pages""")
    oracle.assert_same_result(QUERIES[query])


@pytest.mark.parametrize(
    "condition",
    [
        "address <= '(0,291)'",
        "'(0,291)' >= address",
        "address = '(0,250)'",
        "address = ANY (ARRAY['(0,1)', NULL, '(0,291)']::tid[])",
        "address <= (SELECT '(0,291)'::tid)",
        "(SELECT address) <= '(0,291)'",
        "(SELECT address) <= (SELECT '(0,291)'::tid)",
        "(address, 1) <= ('(0,291)', 1)",
        "EXISTS (SELECT events.ctid FROM events WHERE address <= '(0,291)' LIMIT 1 OFFSET 0)",
    ],
)
def test_heap_offset_is_refused_for_a_stored_distributed_ctid(connection, condition):
    connection.execute("""CREATE TABLE events AS SELECT generate_series(1, 200) AS id;
        CREATE TABLE audit AS SELECT ctid AS address FROM events""")
    query = f"SELECT count(ctid) FROM audit WHERE {condition}"
    assert capture_outcome(connection, query).sqlstate == "0A000"


@pytest.mark.parametrize(
    "clause",
    [
        "JOIN offsets ON events.ctid = address WHERE address < '(1,0)'",
        "WHERE ctid IN (SELECT address FROM offsets WHERE address < '(1,0)')",
        "WHERE ctid = ANY (ARRAY(SELECT address FROM offsets WHERE address < '(1,0)'))",
    ],
)
def test_range_of_stored_heap_offsets_is_refused_as_ctids(connection, clause):
    connection.execute("""CREATE TABLE events AS SELECT generate_series(1, 200) AS id;
        CREATE TABLE offsets AS
            SELECT format('(0,%s)', n)::tid AS address FROM generate_series(1, 291) n""")
    assert capture_outcome(connection, f"SELECT FROM events {clause}").sqlstate == "0A000"
