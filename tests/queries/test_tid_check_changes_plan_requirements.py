"""The check of a tid comparison keeps it usable as a FULL JOIN key and as an arbiter predicate."""

import pytest

STATEMENTS = {
    "full_join": "SELECT count({}) FROM audit FULL JOIN notes ON address = address_text::tid",
    "arbiter": """INSERT INTO progress SELECT id, {} FROM audit
        ON CONFLICT (id) WHERE address > '(0,0)' DO NOTHING""",
}


@pytest.mark.parametrize("column", ["audit.ctid", pytest.param("audit.address", id="control")])
@pytest.mark.parametrize("statement", STATEMENTS)
def test_statement_that_reads_a_ctid_is_planned(oracle, statement, column):
    oracle.execute("""
        CREATE TABLE events AS SELECT generate_series(1, 200) AS id;
        CREATE TABLE audit AS SELECT id, ctid AS address FROM events;
        CREATE TABLE notes AS SELECT ctid::text AS address_text FROM events WHERE id % 2 = 0;
        CREATE TABLE progress (id int, address tid) USING heap;
        CREATE UNIQUE INDEX ON progress (id) WHERE address > '(0,0)'""")
    oracle.assert_same_result(STATEMENTS[statement].format(column))
