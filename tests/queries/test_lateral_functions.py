"""Set-returning functions run on the data nodes, or else with only the table that they read."""

import pytest

from harness.explain import explain, find_nodes, is_wholly_distributed


@pytest.fixture(autouse=True)
def create_tables(oracle):
    oracle.execute(
        """
        CREATE TABLE products (id int PRIMARY KEY, unused int, tags text[], details jsonb);
        ALTER TABLE products DROP COLUMN unused;
        INSERT INTO products SELECT n, (ARRAY['a' || n % 3, NULL, 'b'])[1:n % 4],
            CASE WHEN n % 5 = 0 THEN '7' ELSE jsonb_build_array(n, n % 2) END
            FROM generate_series(1, 40) n;
        CREATE TABLE sales AS SELECT n AS id, n % 50 AS product_id FROM generate_series(1, 2000) n;
        CREATE VIEW cheap_products AS SELECT * FROM products WHERE id < 20;
        CREATE FUNCTION list_tags(text[]) RETURNS SETOF text STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY SELECT unnest($1); END';
        ANALYZE products, sales
        """
    )


@pytest.mark.parametrize(
    "source",
    [
        "products p CROSS JOIN unnest(tags) v JOIN sales s ON product_id = p.id",
        "products p, sales s, unnest(tags) v WHERE product_id = p.id AND v > 'a1'",
        "sales s JOIN products p ON product_id = p.id LEFT JOIN unnest(tags) v ON true",
        "products p LEFT JOIN sales s ON product_id = p.id AND p.id > 9, unnest(tags) v",
        "sales s LEFT JOIN (products p CROSS JOIN unnest(tags) v) ON product_id = p.id",
        "sales s FULL JOIN (products p LEFT JOIN unnest(tags) v ON true) ON product_id = p.id",
        "sales s JOIN cheap_products p ON product_id = p.id"
        " JOIN unnest(tags) WITH ORDINALITY u (v, position) ON position <> s.id % 3",
        "sales s, products p, jsonb_array_elements_text(details) v"
        " WHERE product_id = p.id AND jsonb_typeof(details) = 'array'",
        "sales s, cheap_products p, jsonb_array_elements_text(details) v"
        " WHERE product_id = p.id AND jsonb_typeof(details) = 'array'",
        "sales s, products p, generate_series(1, p.id % 3) v WHERE product_id = p.id",
    ],
)
def test_other_tables_stay_in_the_engine(oracle, source):
    query = f"SELECT v, count(*), sum(s.id), min(p.id) FROM {source} GROUP BY 1"
    assert len(oracle.assert_same_result(query)) > 1
    assert is_wholly_distributed(explain(oracle.mpp, query))
    query = query.replace("unnest", "list_tags")
    assert len(oracle.assert_same_result(query)) > 1
    plan = [line for (line,) in oracle.mpp.execute(f"EXPLAIN {query}")]
    assert plan[0].startswith("Custom Scan (MppQuery)")
    assert not any("MppTableScan) on sales" in line for line in plan)


@pytest.mark.parametrize(
    "source",
    [
        "sales s LEFT JOIN products p ON product_id = p.id, unnest(tags || 'c'::text) v",
        "sales s JOIN products p ON product_id = p.id LEFT JOIN unnest(tags) v ON v = 'b'",
        "sales s JOIN products p ON product_id = p.id, unnest(tags) v, unnest(tags) w",
        "sales s JOIN products p ON product_id = p.id, generate_series(p.id, s.id % 9) v",
        "sales s, LATERAL (SELECT * FROM products WHERE id = product_id) p, unnest(tags) v",
        "products p, sales s JOIN unnest(p.tags) v ON length(v) = s.id",
    ],
)
def test_function_that_cannot_move_to_its_table(oracle, source):
    query = f"SELECT v, count(*), sum(s.id) FROM {source} GROUP BY 1"
    assert oracle.assert_same_result(query)
    assert is_wholly_distributed(explain(oracle.mpp, query))
    assert oracle.assert_same_result(query.replace("unnest", "list_tags"))


def test_functions_run_on_the_nodes(oracle, subtests):
    for query in [
        "SELECT id, unnest(tags), upper(unnest(tags)) FROM products",
        "SELECT unnest(tags), count(*) FROM products GROUP BY 1",
        "SELECT DISTINCT unnest(tags) FROM products",
        "SELECT id, unnest('{1.50,NULL}'::numeric[]) FROM products",
        "SELECT id, generate_series(1, id % 3) AS n FROM products ORDER BY n, id LIMIT 30",
        "SELECT id % 2, generate_series(1, max(id)) FROM products GROUP BY 1",
        "SELECT id, e.* FROM products, jsonb_each(jsonb_build_object('a', details, 'b', tags)) e",
        "SELECT id, e.* FROM products LEFT JOIN json_each_text(CASE WHEN id % 3 = 0"
        " THEN json_build_object('a', id, 'b', NULL) END) WITH ORDINALITY e ON true",
        "SELECT id, m FROM products, regexp_matches(tags::text, '(a)([12])', 'g') m",
        "SELECT id, (SELECT max(v) FROM unnest(tags) v) FROM products",
        "SELECT id FROM products WHERE NOT EXISTS (SELECT FROM unnest(tags) v WHERE v > 'a1')",
        # These results exceed what one call of an evaluator returns.
        "SELECT id, count(*), sum(v * n) FROM sales LEFT JOIN"
        " generate_series(1, CASE WHEN id % 900 = 0 THEN 300000 ELSE id % 200 END)"
        " WITH ORDINALITY s (v, n) ON true GROUP BY id",
    ]:
        with subtests.test(query):
            assert oracle.assert_same_result(query)
            plan = explain(oracle.mpp, query)
            assert is_wholly_distributed(plan)
            assert find_nodes(plan, "Unnest") or find_nodes(plan, "Outer Unnest")


def test_elements_keep_their_order(oracle):
    assert oracle.assert_same_result(
        "SELECT id, array_agg(v) FROM products, unnest(tags) v GROUP BY id"
    )
    assert oracle.assert_same_result(
        "SELECT id, unnest(tags) FROM (SELECT * FROM products ORDER BY id DESC) p", is_ordered=True
    )


def test_function_errors_reach_the_client(oracle):
    assert oracle.assert_same_error("SELECT v FROM products, jsonb_array_elements(details) v")


def test_parameters_and_repeated_references(oracle):
    oracle.execute(
        "SET plan_cache_mode = force_generic_plan; PREPARE totals (text, int) AS WITH tagged AS"
        " (SELECT v, s.id FROM sales s, products p, unnest(tags || $1) v WHERE product_id = p.id"
        " AND p.id > $2) SELECT a.v, count(*) FROM tagged a JOIN tagged b USING (id) GROUP BY 1"
    )
    for arguments in ["'x', 5", "'y', 30"]:
        assert oracle.assert_same_result(f"EXECUTE totals ({arguments})")
