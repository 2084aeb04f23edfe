"""ATTACH PARTITION succeeds beside a locking cursor, whose rechecks keep PostgreSQL's results.

The controls have no concurrent update, or no second table access.
"""

import pytest

from harness.oracle import Oracle

# An additional column and the condition of the cursor.
QUERIES = {
    "plain": ("0", "true"),
    "initplan": ("0", "amount >= (SELECT min(amount) FROM part)"),
    "hashed": ("0", "id = 1 OR id - amount IN (SELECT max(id) FROM part GROUP BY id % 4)"),
    "correlated": ("(SELECT sum(id + amount) FROM part other WHERE other.id <= part.id)", "true"),
    # Only the rechecks after the attachment run these subqueries.
    "late": ("(SELECT n FROM (SELECT sum(id) AS n FROM part) s WHERE part.amount > 1)", "true"),
    "parent": ("(SELECT n FROM (SELECT sum(id) AS n FROM whole) s WHERE part.amount > 1)", "true"),
    # The sum must be 0, which is what PostgreSQL's second recheck takes for it.
    "nested": (
        "(SELECT CASE WHEN part.amount > 1 THEN (SELECT sum(amount) FROM part) END)",
        "true",
    ),
    "grouped": (
        """(SELECT sum(total) FROM (SELECT id, sum(amount + id) AS total FROM part GROUP BY id) s
            WHERE part.amount > 1 AND s.id <= part.id)""",
        "true",
    ),
}


@pytest.mark.parametrize("updated_rows", ["false", "id = 1", "id > 1", "id <> 4"])
@pytest.mark.parametrize("name", QUERIES)
def test_attachment_after_a_recheck(connect, connect_reference, oracle, name, updated_rows):
    column, condition = QUERIES[name]
    oracle.execute("""
        CREATE TABLE whole (id int, year int, amount int, UNIQUE (id, year))
            PARTITION BY LIST (year);
        CREATE TABLE earlier PARTITION OF whole FOR VALUES IN (0);
        INSERT INTO whole VALUES (100, 0, 0);
        CREATE TABLE part (LIKE whole);
        INSERT INTO part SELECT generate_series(1, 6), 1, 0""")
    oracle.execute(f"""BEGIN; DECLARE parts CURSOR FOR
        SELECT *, {column} FROM part WHERE {condition} ORDER BY id FOR UPDATE""")
    writer = Oracle(connect(), connect_reference())
    writer.execute(f"UPDATE part SET amount = least(id, 2) WHERE {updated_rows}")
    oracle.assert_same_result("FETCH parts")
    oracle.assert_same_result("ALTER TABLE whole ATTACH PARTITION part FOR VALUES IN (1)")
    oracle.execute("INSERT INTO part VALUES (0, 1, 50); DELETE FROM part WHERE id = 1")
    oracle.assert_same_result("FETCH parts")
    oracle.assert_same_result("UPDATE part SET amount = 9 WHERE CURRENT OF parts RETURNING *")
    oracle.assert_same_result("FETCH ALL parts", is_ordered=True)
    oracle.execute("COMMIT")
    oracle.assert_same_result("TABLE whole")
