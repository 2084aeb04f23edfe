"""A cursor reads the partitions that its table had, and does not keep them from being changed."""

import pytest

SWAP_NAMES = """ALTER TABLE {0} RENAME month TO swapped; ALTER TABLE {0} RENAME amount TO month;
                ALTER TABLE {0} RENAME swapped TO amount"""
DETACH_ALL = "".join(
    f"ALTER TABLE sales DETACH PARTITION {name};" for name in ["sales_1", "sales_2", "other_sales"]
)
CHANGES = [
    "CREATE TABLE sales_7 PARTITION OF sales FOR VALUES IN (7); INSERT INTO sales VALUES (7, 1)",
    "ALTER TABLE sales DETACH PARTITION sales_1",
    "ALTER TABLE sales DETACH PARTITION sales_2; ALTER TABLE sales_2 DETACH PARTITION sales_2_all;"
    " DROP TABLE sales_2",
    """CREATE TABLE staged AS SELECT * FROM sales WHERE month = 3;
       DELETE FROM sales WHERE month = 3;
       ALTER TABLE sales ATTACH PARTITION staged FOR VALUES IN (3)""",
    """ALTER TABLE sales DETACH PARTITION sales_1;
       CREATE TABLE staged PARTITION OF sales FOR VALUES IN (1)""",
    SWAP_NAMES.format("sales"),
    DETACH_ALL + SWAP_NAMES.format("sales_1"),
    DETACH_ALL + "ALTER TABLE sales DROP amount",
    DETACH_ALL + "DROP TABLE sales",
    "SAVEPOINT changed;" + DETACH_ALL + "ROLLBACK TO changed",
]


@pytest.fixture
def sales(oracle):
    oracle.execute(
        """
        CREATE TABLE sales (month int, amount int) PARTITION BY LIST (month);
        CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
        CREATE TABLE sales_2 PARTITION OF sales FOR VALUES IN (2) PARTITION BY LIST (amount);
        CREATE TABLE sales_2_all PARTITION OF sales_2 DEFAULT;
        CREATE TABLE other_sales PARTITION OF sales DEFAULT;
        INSERT INTO sales SELECT n % 4, n FROM generate_series(0, 39) n;
        """
    )
    return oracle


@pytest.mark.parametrize("change", CHANGES, ids=range(len(CHANGES)))
def test_cursor_keeps_its_partitions(sales, change):
    for query in [
        "SELECT * FROM sales ORDER BY amount",
        "SELECT amount FROM sales WHERE month = 3 ORDER BY 1",
        "SELECT a.amount FROM sales a JOIN sales b ON a.amount + 1 = b.amount"
        " WHERE a.month = 1 AND b.month = 2 ORDER BY 1",
    ]:
        for first_fetch in ["SELECT", "FETCH report"]:
            sales.execute(f"BEGIN; DECLARE report CURSOR FOR {query}; {first_fetch}; {change}")
            assert sales.assert_same_result("FETCH ALL report")
            sales.execute("ROLLBACK")


def test_repetition_of_a_cursor_does_not_lose_a_partition(sales):
    """The guarded division makes PostgreSQL's executor repeat the query."""
    declaration = """BEGIN; DECLARE report CURSOR FOR
        SELECT count(CASE WHEN amount <> 3 THEN share END)
        FROM (SELECT amount, 100 / (amount - 3) AS share FROM sales WHERE month IN (1, 3)) shares"""
    sales.execute(f"{declaration}; {CHANGES[3]}")
    assert sales.assert_same_result("FETCH ALL report") == [("19",)]
    sales.execute(f"ROLLBACK; {declaration}; {CHANGES[1]}")
    assert sales.assert_same_result("FETCH ALL report") == [("19",)]


def test_repetition_of_a_cursor_keeps_the_partitions_of_a_heap_table(sales):
    sales.execute(
        """CREATE TABLE months (month int) PARTITION BY LIST (month);
           CREATE TABLE months_1 PARTITION OF months FOR VALUES IN (1) USING heap;
           CREATE TABLE other_months PARTITION OF months DEFAULT USING heap;
           INSERT INTO months VALUES (1), (3);
           BEGIN;
           DECLARE report CURSOR FOR SELECT count(CASE WHEN amount <> 3 THEN share END)
               FROM (SELECT amount, 100 / (amount - 3) AS share FROM sales NATURAL JOIN months) s;
           ALTER TABLE months DETACH PARTITION months_1"""
    )
    assert sales.assert_same_result("FETCH ALL report") == [("19",)]


def test_loop_creates_a_partition(sales):
    sales.execute(
        """DO $$DECLARE next_month int; BEGIN
               FOR next_month IN SELECT max(month) + 1 FROM sales LOOP
                   EXECUTE format('CREATE TABLE sales_%s PARTITION OF sales FOR VALUES IN (%1$s)',
                                  next_month);
               END LOOP;
           END$$"""
    )
    sales.assert_same_result("TABLE sales_4")


def test_cursor_is_repeated_after_its_view_is_dropped(oracle):
    oracle.execute(
        """CREATE TABLE items AS SELECT generate_series(1, 5) AS id;
           CREATE VIEW sorted_items AS SELECT id FROM items ORDER BY id;
           BEGIN;
           DECLARE report NO SCROLL CURSOR FOR SELECT 1 / (5 - id) FROM sorted_items;
           DROP VIEW sorted_items"""
    )
    oracle.assert_same_result("FETCH report")


@pytest.mark.parametrize("first_fetch", ["SELECT", "FETCH report"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT amount FROM all_sales WHERE month = 2",
        "SELECT amount FROM (SELECT amount, month AS period FROM all_sales) WHERE period IN (2, 3)",
        "SELECT amount FROM (SELECT * FROM all_sales WHERE month < 3 ORDER BY 1) WHERE month > 1",
        "SELECT amount FROM (SELECT * FROM sales LEFT JOIN generate_series(1, 9) n ON n = amount)"
        " WHERE month = 2",
        pytest.param(
            "SELECT amount FROM sales WHERE month = current_setting('app.month')::int",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the first fetch evaluates the filter"
            ),
        ),
    ],
    ids=["view", "nested", "two_filters", "join", "stable"],
)
def test_partition_that_the_filter_of_a_view_excludes_can_be_dropped(sales, query, first_fetch):
    sales.execute("CREATE VIEW all_sales AS TABLE sales; SET app.month = 2")
    for command in ["DROP TABLE", "TRUNCATE"]:
        sales.execute(f"BEGIN; DECLARE report CURSOR FOR {query} ORDER BY 1; {first_fetch}")
        sales.assert_same_result(f"{command} sales_1")
        assert sales.assert_same_result("FETCH ALL report")
        assert sales.assert_same_error(f"{command} sales_2_all") == "55006"
        sales.execute("ROLLBACK")


@pytest.mark.parametrize(
    "view",
    [
        "SELECT month, amount FROM sales ORDER BY amount LIMIT 9",
        "SELECT month, amount FROM sales ORDER BY amount OFFSET 9",
        "SELECT DISTINCT ON (amount / 3) month, amount FROM sales ORDER BY amount / 3, amount",
        "SELECT month, rank() OVER (ORDER BY amount) FROM sales",
        "SELECT month, sum(amount) FROM sales GROUP BY ROLLUP (month)",
        "SELECT month, n FROM generate_series(1, 50) n LEFT JOIN sales ON amount = n",
        "SELECT month, n FROM (TABLE sales) s FULL JOIN generate_series(1, 50) n ON amount = n",
        "SELECT a.month, b.month AS amount FROM sales a JOIN sales b ON a.amount = b.amount + 1",
        "SELECT amount AS month, month AS amount FROM sales",
        "SELECT month + 1 AS month, amount FROM sales",
        "SELECT month, (SELECT count(*) FROM sales) FROM sales",
        "SELECT s.month, l.amount FROM sales s, LATERAL (SELECT s.month, amount FROM sales) l",
        "SELECT l.* FROM sales s, LATERAL (SELECT s.month, amount FROM sales) l",
        "SELECT month, amount FROM sales UNION ALL SELECT amount, month FROM sales",
    ],
)
def test_filter_of_a_view_prunes_no_partition_that_it_needs(sales, view):
    for condition in ["month = 2", "month IS NULL", "month IS NULL OR month = 1", "v IS NOT NULL"]:
        sales.assert_same_result(f"SELECT * FROM ({view}) v WHERE {condition}")
        sales.assert_same_result(
            f"""SELECT * FROM generate_series(0, 3) m
                LEFT JOIN (SELECT * FROM ({view}) w) v ON month = m WHERE {condition}"""
        )
