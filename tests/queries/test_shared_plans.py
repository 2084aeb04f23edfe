"""Plans that avoid repeated work and large sorts in one process: sharing, merging, rank filters."""

import pytest

from harness.explain import (
    explain,
    find_nodes,
    is_wholly_distributed,
    iterate_nodes,
    set_estimated_row_counts,
)

ROW_COUNT = 60_000
TOTALS = "WITH totals AS (SELECT customer, sum(amount) AS total FROM sales GROUP BY customer)"
NUMBERED = "WITH numbered AS (SELECT *, row_number() OVER (PARTITION BY id) AS n FROM sales)"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(3, {"mpp.memory_limit": "16MB"})


@pytest.fixture(autouse=True)
def create_tables(oracle):
    oracle.execute(
        f"""
        CREATE TABLE sales (id int PRIMARY KEY, customer int, amount numeric, note text);
        INSERT INTO sales SELECT n, nullif(n * 7 % 1000, 5), n * 31 % 997 / 4.0, md5(n::text)
            FROM generate_series(1, {ROW_COUNT}) n;
        CREATE TABLE customers (id int PRIMARY KEY, region int) WITH (mpp.replicated);
        INSERT INTO customers SELECT n, n % 50 FROM generate_series(0, 999) n;
        ANALYZE sales, customers
        """
    )


def count_scans(plan, table):
    return sum(scan["Relation Name"] == table for scan in find_nodes(plan, "Scan"))


def test_repeated_subplan_runs_once(oracle, subtests):
    for query in [
        f"{TOTALS} SELECT * FROM totals WHERE total > (SELECT avg(total) FROM totals)",
        f"{TOTALS} SELECT a.*, b.total FROM totals a JOIN totals b ON a.customer = b.customer + 1",
        f"{TOTALS}, ranks AS (SELECT rank() OVER (ORDER BY total) AS r, * FROM totals)"
        " SELECT a.customer, b.r FROM ranks a JOIN ranks b ON a.r = b.r + 1"
        " WHERE a.total < (SELECT max(total) FROM totals)",
        "WITH some_sales AS (SELECT id FROM sales LIMIT 5000)"
        " SELECT count(*) FROM some_sales a JOIN some_sales b USING (id)",
        f"{NUMBERED} SELECT count(*) FROM (TABLE numbered UNION ALL TABLE numbered LIMIT 3) s",
        f"{NUMBERED} SELECT count(*) FROM numbered a JOIN numbered b ON a.id = b.customer",
        "SELECT id, count(*) OVER (), sum(amount) FILTER (WHERE id % 2 = 0) OVER () FROM sales",
    ]:
        with subtests.test(query):
            assert oracle.assert_same_result(query)
            plan = explain(oracle.mpp, query)
            assert is_wholly_distributed(plan)
            assert count_scans(plan, "sales") == 1
            assert len(find_nodes(plan, "Shared Scan")) > 1


def test_grouping_sets_are_computed_from_their_supersets(oracle, subtests):
    set_estimated_row_counts(oracle.mpp, {"sales": 1e9})
    for sets in [
        "ROLLUP (customer, amount, id / 2)",
        "CUBE (customer, id / 2), amount",
        "GROUPING SETS ((id / 2, amount), (amount), (amount), (customer), (), ())",
    ]:
        for condition in ["id % 9 < 1", "id % 9 < 0"]:
            query = (
                "SELECT grouping(customer, amount, id / 2), customer, amount, id / 2, count(*),"
                f" avg(id), min(note) FROM sales WHERE {condition} GROUP BY {sets}"
            )
            with subtests.test(query):
                oracle.assert_same_result(query)
                assert find_nodes(explain(oracle.mpp, query), "Shared Scan")


def test_rank_filter_drops_rows_before_the_sort(oracle, subtests):
    for window, condition in [
        ("rank() OVER (PARTITION BY customer ORDER BY amount DESC)", "= 1"),
        ("rank() OVER (PARTITION BY customer ORDER BY amount / (id % 7 + 1), id)", "< 4"),
        ("row_number() OVER (PARTITION BY customer ORDER BY id DESC)", "<= 3"),
        ("row_number() OVER (PARTITION BY customer ORDER BY note)", "= 2"),
        ("rank() OVER (ORDER BY customer NULLS FIRST)", "<= 200"),
        ("rank() OVER (ORDER BY 1e50 * id DESC)", "<= 5"),
        ("rank() OVER (ORDER BY id * interval '1 day' DESC)", "<= 5"),
    ]:
        query = f"SELECT * FROM (SELECT *, {window} AS n FROM sales) s WHERE n {condition}"
        with subtests.test(query):
            assert oracle.assert_same_result(query)
            filters = find_nodes(explain(oracle.mpp, query, ", ANALYZE"), "Rank Filter")
            assert filters[-1]["Actual Rows"] < ROW_COUNT / 2


def test_rank_filter_passes_rows_on_when_its_memory_is_full(oracle):
    query = (
        "SELECT count(*), max(wide) FROM (SELECT repeat(note, 40) AS wide, rank() OVER"
        " (PARTITION BY customer ORDER BY id % 5 = 0) AS n FROM sales) s WHERE n = 1"
    )
    assert oracle.assert_same_result(query)
    assert find_nodes(explain(oracle.mpp, query), "Rank Filter")


def test_copies_that_can_be_filtered_stay_separate(oracle):
    for query in [
        f"{TOTALS} SELECT * FROM totals a, totals b WHERE a.customer = 3 AND b.customer = 4",
        f"{TOTALS} SELECT * FROM customers JOIN totals a ON a.customer = id"
        " JOIN totals b ON b.customer = id + 1 WHERE region = 3",
    ]:
        assert oracle.assert_same_result(query)
        assert count_scans(explain(oracle.mpp, query), "sales") == 2


def test_shared_rows_spill_and_feed_a_table(oracle):
    query = (
        "WITH wide AS (SELECT id, repeat(note, 40) AS text, row_number() OVER (PARTITION BY id)"
        " FROM sales) SELECT id, md5(text) FROM wide WHERE id > (SELECT count(text) / 2 FROM wide)"
    )
    shared_root = next(
        scan["Plans"][0]
        for scan in find_nodes(explain(oracle.mpp, query, ", ANALYZE"), "Shared Scan")
        if "Plans" in scan
    )
    assert shared_root["Spilled Bytes"] > 0
    oracle.execute(f"CREATE TABLE copied AS {query}")
    assert len(oracle.assert_same_result("TABLE copied")) == ROW_COUNT // 2


def test_error_in_a_shared_plan_ends_its_readers(oracle):
    query = (
        "WITH ratios AS (SELECT sum(1.0::float8 / customer) AS ratio FROM sales GROUP BY id)"
        " SELECT count(*) FROM ratios a JOIN ratios b USING (ratio)"
    )
    assert oracle.assert_same_error(query) == "22012"


def test_nodes_sort_and_the_coordinator_merges(oracle, subtests):
    set_estimated_row_counts(oracle.mpp, {"customers": 1e6})
    for query in [
        "SELECT note FROM sales ORDER BY customer DESC, amount, id",
        "SELECT id, note FROM sales ORDER BY id",
        "SELECT customer FROM sales ORDER BY 1 NULLS FIRST",
        "SELECT id FROM sales ORDER BY note OFFSET 50000 LIMIT 7",
        "SELECT id FROM sales WHERE id % 20000 < 1 ORDER BY id",
        "SELECT * FROM customers ORDER BY region, id DESC",
        "SELECT a.id FROM sales a JOIN sales b ON a.customer = b.id ORDER BY b.note, a.note",
        "SELECT id, ntile(10) OVER w, sum(amount) OVER (w ROWS 2 PRECEDING) FROM sales"
        " WINDOW w AS (ORDER BY amount, id) ORDER BY id",
    ]:
        with subtests.test(query):
            assert oracle.assert_same_result(query, is_ordered=True)
            assert any("Merge Key" in node for node in iterate_nodes(explain(oracle.mpp, query)))


@pytest.mark.parametrize("collation", ["unicode", "sv-x-icu", "C.utf8"])
def test_linguistic_sorts_run_on_the_nodes(oracle, subtests, collation):
    name = f"translate(left(nullif(note, md5('1')), 5), 'abc012', 'ÄaZ -A') COLLATE \"{collation}\""
    for query in [
        f"SELECT id FROM sales ORDER BY {name}, id",
        f"SELECT id FROM sales ORDER BY {name}::char(7) DESC, id LIMIT 50",
        f"SELECT id, rank() OVER (PARTITION BY id % 9 ORDER BY {name}) FROM sales ORDER BY id",
        f"SELECT array_agg(DISTINCT {name}) FROM sales GROUP BY customer ORDER BY customer",
    ]:
        with subtests.test(query):
            assert oracle.assert_same_result(query, is_ordered=True)
            assert is_wholly_distributed(explain(oracle.mpp, query))


def test_idle_cursor_over_a_merge_blocks_no_other_query(oracle, connect):
    query = "SELECT note FROM sales ORDER BY note"
    expected = oracle.reference.execute(query).fetchall()
    with connect(autocommit=False).cursor("sorted") as cursor:
        rows = cursor.execute(query).fetchmany(10)
        assert oracle.mpp.execute(query).fetchall() == expected
        assert rows + cursor.fetchall() == expected
