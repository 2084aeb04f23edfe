"""A query ends if it needs only the first rows of an unbounded recursive CTE."""

import pytest

NUMBERS = """WITH RECURSIVE numbers (n) AS
    (SELECT min(id) FROM items UNION ALL SELECT n + 1 FROM numbers JOIN items ON id = 1)"""


@pytest.mark.parametrize(
    "query",
    [
        "{} SELECT count(*) FROM items WHERE EXISTS (SELECT FROM numbers WHERE n = 5)",
        "SELECT EXISTS ({} SELECT FROM numbers JOIN items ON id = n)",
        "{} SELECT count(*) FROM items WHERE EXISTS (SELECT FROM numbers WHERE n > id)",
        "{} SELECT id, id > ALL (SELECT n FROM numbers) FROM items",
        "SELECT * FROM ({} SELECT n FROM numbers, items WHERE id = 1) joined LIMIT 3",
        """DO $$DECLARE item record; BEGIN
               FOR item IN {} SELECT n, (SELECT max(id) FROM items WHERE id = n) FROM numbers
               LOOP EXIT; END LOOP;
           END$$""",
        """WITH RECURSIVE paths (n) AS
               (SELECT 1 UNION ALL SELECT n + 1 FROM paths JOIN items ON id <= 50)
           SELECT count(*) FROM items WHERE EXISTS (SELECT FROM paths WHERE n > id % 2)""",
    ],
    ids=["exists", "join", "correlated", "all", "limit", "loop", "exponential"],
)
def test_partial_read_of_an_unbounded_recursion_ends(oracle, query):
    oracle.execute(
        """CREATE TABLE items AS SELECT generate_series(1, 100) AS id;
           ANALYZE items;
           SET statement_timeout = '60s'"""
    )
    oracle.assert_same_result(query.format(NUMBERS))


def test_long_recursion_has_all_rows(oracle):
    oracle.execute("CREATE TABLE items AS SELECT generate_series(1, 200000, 1000) AS id")
    query = """WITH RECURSIVE numbers (n) AS
                   (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 150000)
               SELECT id FROM items WHERE id IN (TABLE numbers)"""
    for statement in [query, f"INSERT INTO items {query}", "TABLE items"]:
        oracle.assert_same_result(statement)
