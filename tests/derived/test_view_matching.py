"""Queries that name only tables read views, and give the same text as PostgreSQL."""

import pytest

from harness.explain import explain, find_nodes, iterate_nodes

SCHEMA = """
CREATE TABLE stores (id integer PRIMARY KEY, name text, region text, rate numeric(6, 3),
    weight numeric, tags jsonb) WITH (mpp.distributed_by = 'id');
CREATE TABLE sales (id bigint PRIMARY KEY, store_id bigint, kind text, day date, sold_at timestamp,
    paid_at timestamptz, price numeric(8, 2) NOT NULL, cost numeric(8, 3) NOT NULL,
    fee numeric(8, 2), units integer) WITH (mpp.distributed_by = 'id', mpp.order_by = 'day');
INSERT INTO stores SELECT n, 'store ' || n, 'region ' || n % 3, nullif(n, 2) * 0.125,
    round(1, n % 4), jsonb_build_array(n) FROM generate_series(1, 9) n;
UPDATE stores SET rate = 'NaN' WHERE id IN (4, 8);
INSERT INTO sales SELECT n, nullif(n % 11, 0), 'kind ' || nullif(n % 4, 0),
    DATE '2019-11-20' + nullif(n % 500, 7), TIMESTAMP '2020-01-01' + n * INTERVAL '5 hours',
    TIMESTAMPTZ '2020-01-01 00:00+00' + n * INTERVAL '173 minutes', n % 17 + 0.25, n % 7,
    nullif(n % 3, 0), nullif(n % 11 % 5, 0) FROM generate_series(1, 3000) n;
UPDATE sales SET price = 'NaN' WHERE id IN (5, 6);
ANALYZE stores, sales
"""
# Empties the groups of store 8, of kind 3 and of the last days, and removes one of two NaNs.
CHANGES = """
DELETE FROM sales WHERE store_id = 8 OR kind = 'kind 3' OR id = 5 OR day > '2021-02-20';
UPDATE sales SET fee = NULL WHERE store_id = 3;
UPDATE sales SET store_id = 9, day = day + 40, price = price + 1 WHERE id % 50 = 0;
INSERT INTO sales VALUES (5001, 1, 'new', 'infinity', 'infinity', '-infinity', 1, 2, 'NaN', 4),
    (5002, 12, NULL, '2020-02-29', NULL, NULL, 1, 2, NULL, NULL)
"""
STAR = "sales s JOIN stores t ON t.id = s.store_id"


def create_view(oracle, name, definition, options=""):
    oracle.mpp.execute(
        f"CREATE MATERIALIZED VIEW {name} WITH (mpp.incremental{options}) AS {definition}".encode()
    )


def get_property(connection, query, name="Derived Tables"):
    nodes = iterate_nodes(explain(connection, query))
    return next((node[name] for node in nodes if name in node), "")


def check_queries(oracle, matched, rejected=(), changes=CHANGES):
    """`rejected` maps a query to a part of its reason. All run before and after `changes`."""
    for statement in ("SELECT", changes):
        oracle.execute(statement)
        for query in matched:
            oracle.assert_same_result(query)
            reasons = get_property(oracle.mpp, query, "Rejected Derived Tables")
            assert get_property(oracle.mpp, query), (query, reasons)
        for query, reason in dict(rejected).items():
            oracle.assert_same_result(query)
            assert reason in str(get_property(oracle.mpp, query, "Rejected Derived Tables")), query


@pytest.fixture
def sales(oracle):
    oracle.execute(SCHEMA)
    oracle.execute("SET TIME ZONE 'UTC'")
    oracle.mpp.execute("SET mpp.force_view_rewrite = on")
    return oracle


@pytest.fixture
def daily_sales(sales):
    create_view(
        sales,
        "daily",
        "SELECT day, store_id, kind, sum(price) p, sum(cost) c, sum(fee) f, avg(units) u,"
        " count(*) FILTER (WHERE units > 2) n, sum(price * cost) FILTER (WHERE units > 2) m"
        " FROM sales GROUP BY 1, 2, 3",
    )
    return sales


def test_aggregates(daily_sales):
    aggregates = [
        "count(*), count(1), count(s.id), count(fee), count(kind), count(rate)",
        "sum(price), sum(fee), sum(units), avg(units), avg(fee)",
        "sum(price * rate), sum(rate * fee), avg(fee * rate), sum(units * rate * 2.50)",
        "sum(price - cost), sum((price + cost) * rate), sum(cost + 1)",
        "sum(rate), sum(store_id), avg(t.id), sum(1)",
        "count(*) FILTER (WHERE 2 < units), sum(cost * price) FILTER (WHERE units > 2 AND rate>0)",
        "sum(fee) FILTER (WHERE kind = 'kind 3'), count(*) FILTER (WHERE name = 'store 8')",
        "sum(CASE WHEN kind = 'kind 3' THEN cost WHEN t.id = 3 THEN fee ELSE 0 END)",
        "count(CASE WHEN rate > 0.5 THEN fee END), sum(CASE WHEN t.id = 8 THEN 1 ELSE 0 END)",
        "sum(coalesce(fee, 0)), avg(coalesce(units, 1)), sum(coalesce(fee * rate, 0.5))",
        "min(day), max(kind), max(name) FILTER (WHERE t.id < 9), sum(fee), bool_or(t.id = 8)",
        "count(DISTINCT kind), sum(price)",
        "count(DISTINCT day), sum(DISTINCT t.id), count(*) FILTER (WHERE units > 2), sum(fee)",
    ]
    shapes = [
        "SELECT {} FROM {}",
        "SELECT {} FROM {} WHERE store_id = 8",
        "SELECT region, store_id = 3, {} FROM {} GROUP BY 1, 2",
        "SELECT kind, t.id, {} FROM {} WHERE day < '2020-06-01' GROUP BY ROLLUP (1, 2)",
    ]
    inexact_aggregates = [
        "sum(price * weight)",
        "sum(price + fee)",
        "sum(price * cost)",
        "sum(units * t.id)",
        "sum(cost / 3)",
        "sum(store_id::float8)",
        "max(price)",
        "count(*) FILTER (WHERE units > 3)",
    ]
    check_queries(
        daily_sales,
        [shape.format(targets, STAR) for targets in aggregates for shape in shapes],
        {f"SELECT {target} FROM {STAR}": "aggregate" for target in inexact_aggregates},
    )


def test_query_shapes(daily_sales):
    matched = [
        "SELECT DISTINCT kind FROM sales",
        "SELECT upper(kind), sum(fee) FROM sales GROUP BY 1 HAVING count(*) < 700",
        "SELECT kind, count(*) FROM sales WHERE store_id = 8 GROUP BY GROUPING SETS (1, (), ())",
        f"SELECT t.id, name, tags, count(*) FROM {STAR} GROUP BY t.id",
        "SELECT region, sum(price * rate) FROM sales LEFT JOIN stores t ON t.id = store_id"
        " GROUP BY 1",
        "SELECT count(*) FROM sales WHERE store_id IN (SELECT id FROM stores WHERE rate > 0.5)",
        "SELECT count(*) FROM sales WHERE store_id NOT IN (SELECT id FROM stores WHERE id < 5)",
        "SELECT count(*) FROM sales WHERE NOT EXISTS (SELECT FROM stores WHERE id = store_id)",
        "SELECT count(*), sum(fee) FROM sales JOIN stores t ON t.id < store_id",
        "SELECT k, sum(x) FROM (SELECT kind || '!' k, fee x FROM sales) d GROUP BY 1",
        "WITH totals AS (SELECT store_id, sum(cost) c FROM sales GROUP BY 1)"
        " SELECT * FROM totals WHERE c > (SELECT avg(c) FROM totals)",
        "SELECT kind, rank() OVER (ORDER BY sum(cost)) FROM sales GROUP BY 1",
        "SELECT store_id, count(*) FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    ]
    rejected = {
        "SELECT count(*) FROM sales WHERE units = 1": "not a key",
        "SELECT units, count(*) FROM sales GROUP BY 1": "groups by",
        "SELECT count(*) FROM sales JOIN stores t ON t.id = units": "not a key",
        "SELECT count(*) FROM stores t LEFT JOIN sales ON t.id = store_id": "no aggregation",
        "SELECT count(*) FROM sales WHERE random() < 2": "no aggregation",
    }
    check_queries(daily_sales, matched, rejected)


def test_an_emptied_group_supplies_neither_a_key_nor_an_error(daily_sales):
    daily_sales.execute("DELETE FROM sales WHERE store_id IS DISTINCT FROM 6")
    queries = [
        f"SELECT weight, count(*) FROM {STAR} GROUP BY 1",
        f"SELECT min(weight), max(weight) FROM {STAR}",
        "SELECT 10 / (store_id - 5), count(*) FROM sales GROUP BY 1",
    ]
    check_queries(daily_sales, queries, changes="SELECT")


def test_the_filter_of_a_view_must_be_implied(sales):
    definition = "SELECT store_id, kind, sum(fee) FROM sales WHERE {} GROUP BY 1, 2"
    create_view(
        sales,
        "filtered",
        definition.format("units > 1 AND store_id >= 3 AND kind IN ('kind 1', 'kind 2')"),
    )
    matched = [
        "kind IN ('kind 2', 'kind 1') AND 1 < units AND store_id >= 3",
        "units > 1 AND units > 0 AND units IS NOT NULL AND store_id > 3 AND kind = 'kind 1'",
        "units > 1 AND (store_id = 3 OR store_id > 6) AND kind = 'kind 2'",
    ]
    rejected = {
        "units >= 1 AND store_id >= 3 AND kind = 'kind 1'": "imply",
        "units > 1 AND store_id IN (2, 3) AND kind = 'kind 1'": "imply",
        "units > 1 AND store_id >= 3 AND kind <> 'kind 3'": "imply",
        "units > 2 AND store_id >= 3 AND kind = 'kind 1'": "not a key",
    }
    check_queries(
        sales,
        [definition.format(condition) for condition in matched],
        {definition.format(condition): reason for condition, reason in rejected.items()},
    )


@pytest.mark.parametrize(
    ("column", "key"),
    [
        ("day", "date_trunc('month', day::timestamp)::date"),
        ("sold_at", "date_trunc('month', sold_at)"),
        ("sold_at", "sold_at::date"),
        ("paid_at", "(paid_at AT TIME ZONE 'America/New_York')::date"),
    ],
)
def test_date_grains(sales, column, key):
    create_view(sales, "periods", f"SELECT {key}, store_id, sum(price) FROM sales GROUP BY 1, 2")
    if column == "paid_at":
        sales.execute("SET TIME ZONE 'America/New_York'")
    keys = [
        "date_trunc('quarter', {})",
        "date_trunc('MONTH', {})::date",
        "extract(month FROM {})",
        "date_part('year', {})",
        "{} IS NULL",
    ]
    ranges = [
        "{0} >= '2020-02-01' AND {0} < '2020-05-01'",
        "{0} > '2020-01-17 13:00' AND {0} <= '2020-06-30 02:00'",
        "{0} <= '2020-03-20 05:00'",
        "{0} >= '2020-03-20 05:00'",
        "extract(year FROM {0}) = 2020",
    ]
    matched = [
        *(f"SELECT {key.format(column)}, sum(price) FROM sales GROUP BY 1" for key in keys),
        *(
            f"SELECT region, extract(quarter FROM {column}), count(*), sum(price * rate)"
            f" FROM {STAR} WHERE {condition.format(column)} GROUP BY 1, 2"
            for condition in ranges
        ),
        *(f"SELECT sum(price) FROM sales WHERE {condition.format(column)}" for condition in ranges),
    ]
    short_range = f"{column} BETWEEN '2020-03-02 01:00' AND '2020-03-02 23:00'"
    rejected = {
        f"SELECT extract(epoch FROM {column}), count(*) FROM sales GROUP BY 1": "groups by",
        f"SELECT count(*) FROM sales WHERE {short_range}": "not a key",
    }
    check_queries(sales, matched, rejected)


def test_other_time_zones_and_weeks_do_not_match(sales):
    create_view(sales, "days", "SELECT (paid_at AT TIME ZONE 'UTC')::date FROM sales GROUP BY 1")
    create_view(sales, "weeks", "SELECT date_trunc('week', sold_at) FROM sales GROUP BY 1")
    create_view(sales, "years", "SELECT extract(year FROM day) FROM sales GROUP BY 1")
    sales.execute("SET TIME ZONE 'Asia/Kolkata'")
    matched = [
        "SELECT count(*) FROM sales WHERE paid_at >= '2020-02-01' AND paid_at < '2020-05-01'",
        "SELECT count(*) FROM sales WHERE sold_at >= '2020-02-01' AND sold_at < '2020-05-01'",
        "SELECT extract(isoyear FROM sold_at), count(*) FROM sales GROUP BY 1",
        "SELECT count(*) FROM sales WHERE extract(year FROM day) >= 2020",
    ]
    keys = ["paid_at::date", "date_trunc('month', sold_at)", "extract(year FROM sold_at)"]
    rejected = {f"SELECT {key}, count(*) FROM sales GROUP BY 1": "groups by" for key in keys}
    check_queries(sales, matched, rejected)
    assert not any(get_property(sales.mpp, query) for query in rejected)


def test_a_finer_view_supplies_partial_periods(sales):
    for name, key in [("daily", "day"), ("monthly", "date_trunc('month', day::timestamp)")]:
        create_view(sales, name, f"SELECT {key}, sum(price) FROM sales GROUP BY 1")
    query = "SELECT avg(price) FROM sales WHERE day BETWEEN '2020-01-10' AND '2020-11-05'"
    check_queries(sales, [query])


@pytest.mark.parametrize("is_replicated", [False, True])
def test_views_with_joins(sales, is_replicated):
    sales.mpp.execute(f"ALTER TABLE stores SET (mpp.replicated = {is_replicated})")
    create_view(
        sales, "regional", f"SELECT region, store_id, sum(price * rate) FROM {STAR} GROUP BY 1, 2"
    )
    matched = [
        f"SELECT region, sum(rate * price) FROM {STAR} GROUP BY 1",
        f"SELECT region, count(*) FROM {STAR} WHERE store_id = 1 GROUP BY 1",
        "SELECT t.id, count(*) FROM stores t, sales WHERE store_id = t.id AND t.id > 2 GROUP BY 1",
        f"SELECT t.id, name, count(*) FROM {STAR} WHERE region <> 'region 1' GROUP BY 1, 2",
        f"SELECT u.name, count(*) FROM stores u JOIN ({STAR}) ON u.region = t.region GROUP BY 1",
    ]
    rejected = {
        "SELECT count(*) FROM sales JOIN stores t ON t.id = units": "join conditions",
        "SELECT count(*) FROM sales LEFT JOIN stores t ON t.id = store_id": "no aggregation",
    }
    changes = f"{CHANGES}; UPDATE stores SET region = 'new', name = 'new', rate = 2 WHERE id = 4"
    check_queries(sales, matched, changes="UPDATE stores SET region = 'moved' WHERE id = 1")
    check_queries(sales, matched, rejected, changes)


@pytest.mark.parametrize("partition_count", [3, 10])
def test_partitioned_source(oracle, partition_count):
    oracle.execute("CREATE TABLE parts (k integer, a integer, b integer) PARTITION BY LIST (k)")
    oracle.execute("CREATE TABLE part_0 (k integer, b integer, a integer)")
    oracle.execute("ALTER TABLE parts ATTACH PARTITION part_0 FOR VALUES IN (0)")
    for key in range(1, partition_count):
        oracle.execute(f"CREATE TABLE part_{key} PARTITION OF parts FOR VALUES IN ({key})")
    oracle.execute("INSERT INTO parts SELECT n % 3, n % 5, n FROM generate_series(1, 100) n")
    create_view(oracle, "totals", "SELECT k, a, sum(b) FROM parts GROUP BY 1, 2")
    oracle.mpp.execute("SET mpp.force_view_rewrite = on")
    matched = [
        f"SELECT a, sum(b) FROM parts WHERE {condition} GROUP BY 1"
        for condition in ("true", "k = 0", "k < 2 AND a > 1")
    ]
    check_queries(oracle, matched, changes="UPDATE parts SET k = 0 WHERE b % 4 = 0")
    for source in (
        "part_1",
        "(SELECT * FROM parts WHERE k = 1 UNION ALL SELECT * FROM parts WHERE k = 1) u",
        "(SELECT * FROM parts WHERE k = 1 UNION ALL SELECT * FROM parts WHERE k = 2) u",
    ):
        oracle.assert_same_result(f"SELECT a, sum(b) FROM {source} GROUP BY 1")


def test_no_view_is_read_below_a_barrier(daily_sales):
    daily_sales.execute(
        "CREATE VIEW guarded WITH (security_barrier) AS SELECT * FROM sales WHERE store_id = 1"
    )
    query = "SELECT kind, count(*) FROM guarded GROUP BY 1"
    daily_sales.assert_same_result(query)
    assert not get_property(daily_sales.mpp, query)


def test_the_cheapest_view_is_chosen(oracle):
    oracle.mpp.execute(
        "CREATE TABLE facts AS SELECT n id, n % 5000 a, n % 5 b FROM generate_series(1, 200000) n;"
        "ANALYZE facts"
    )
    for name, keys in [("by_id", "id, a, b"), ("by_b", "b"), ("by_a", "a, b")]:
        create_view(oracle, name, f"SELECT {keys}, count(*) FROM facts GROUP BY {keys}")
    for key, expected_view in [("b", "by_b"), ("a", "by_a"), ("id", "")]:
        query = f"SELECT {key}, count(*) FROM facts GROUP BY 1"
        assert get_property(oracle.mpp, query) == expected_view
        assert "by_id (another plan" in str(
            get_property(oracle.mpp, query, "Rejected Derived Tables")
        )


def test_few_other_rows_adopt_the_distribution_of_a_large_view(sales):
    definition = "SELECT store_id, day, sum(price) FROM sales GROUP BY 1, 2"
    create_view(sales, "by_store", definition, ", mpp.distributed_by = 'store_id'")
    ((storage_name,),) = sales.mpp.execute("SELECT 'storage_' || 'by_store'::regclass::oid")
    sales.mpp.execute(
        "UPDATE pg_class SET reltuples = 1e8 WHERE relname = %s",
        [storage_name],
    )
    query = "SELECT store_id, sum(price) FROM sales GROUP BY 1"
    check_queries(sales, [query])
    with sales.mpp.transaction(force_rollback=True):
        sales.mpp.execute("DELETE FROM sales WHERE id = 1")
        plan = explain(sales.mpp, query)
    assert find_nodes(plan, "Change Scan")
    assert not find_nodes(plan, "Partial Aggregate")


@pytest.mark.parametrize(("view_row_count", "is_used"), [(1e7, True), (6e7, False)])
def test_a_large_view_must_halve_the_cost(sales, view_row_count, is_used):
    create_view(sales, "by_store", "SELECT store_id, day, sum(units) FROM sales GROUP BY 1, 2")
    ((storage_name,),) = sales.mpp.execute("SELECT 'storage_' || 'by_store'::regclass::oid")
    with sales.mpp.transaction(force_rollback=True):
        sales.mpp.execute("SET LOCAL mpp.force_view_rewrite = off")
        sales.mpp.execute("UPDATE pg_class SET reltuples = 1e8 WHERE oid = 'sales'::regclass")
        sales.mpp.execute(
            "UPDATE pg_class SET reltuples = %s WHERE relname = %s", [view_row_count, storage_name]
        )
        query = "SELECT store_id, sum(units) FROM sales GROUP BY 1"
        assert bool(get_property(sales.mpp, query)) == is_used
