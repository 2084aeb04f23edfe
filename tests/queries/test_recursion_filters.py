"""The data nodes filter a table by the keys of each step of a recursive CTE."""

import pytest


@pytest.fixture
def loaded_oracle(oracle):
    oracle.execute("""
        SET mpp.recursion_filter_rows = 0;
        CREATE TABLE nodes AS
        SELECT id, nullif(id / 3, 0)::int8 AS parent_id, id::varchar AS name,
               (id * 7 % 60)::text AS next_name
        FROM generate_series(1, 6000) AS id;
        ANALYZE nodes""")
    return oracle


@pytest.mark.parametrize(
    "definition",
    [
        """SELECT id, ARRAY[id] FROM nodes WHERE id < 3 UNION ALL
           SELECT id, path || id FROM walk JOIN nodes ON parent_id = key""",
        """SELECT id::int8, 0 FROM nodes WHERE id > 5990 UNION ALL
           SELECT parent_id, path + 1 FROM walk LEFT JOIN nodes ON key = id AND id <> 18
           WHERE path < 8""",
        """SELECT '1', 0 UNION SELECT next_name, 0 FROM nodes, walk WHERE name = key""",
        """SELECT 1, 0 UNION ALL
           SELECT b.id, path + 1 FROM walk, nodes AS a, nodes AS b
           WHERE a.id = key AND b.parent_id = key""",
        """SELECT 1, 0 UNION ALL
           (SELECT * FROM (SELECT id, path FROM walk JOIN nodes ON parent_id = key) AS step)""",
        """SELECT key % 2000, 0 FROM generate_series(1, 120000) AS key UNION ALL
           SELECT id, 1 FROM walk JOIN nodes ON id = key - 0 AND id = key WHERE path = 0""",
    ],
)
def test_steps_are_filtered(loaded_oracle, definition):
    query = f"""WITH RECURSIVE walk (key, path) AS ({definition})
                SELECT *, count(*) FROM walk GROUP BY 1, 2"""
    plan = loaded_oracle.mpp.execute(f"EXPLAIN {query}".encode()).fetchall()
    assert any("Node Filter" in line and "ANY" in line for (line,) in plan)
    loaded_oracle.assert_same_result(query)


def test_other_forms(loaded_oracle):
    loaded_oracle.assert_same_result("""
        WITH RECURSIVE walk AS (SELECT name::text FROM nodes WHERE id = 1 UNION ALL
                                SELECT next_name FROM walk JOIN nodes USING (name))
        CYCLE name SET is_cycle USING path SELECT name, is_cycle, cardinality(path) FROM walk""")
    loaded_oracle.assert_same_result("""
        SELECT id, (WITH RECURSIVE walk AS (SELECT start.parent_id AS key UNION ALL
                                            SELECT parent_id FROM walk JOIN nodes ON id = key)
                    SELECT sum(key) FROM walk)
        FROM nodes AS start WHERE id > 5980""")
