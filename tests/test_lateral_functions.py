"""A LATERAL function over one table must not pull the query's other tables to the coordinator."""

import pytest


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
    assert oracle.assert_same_result(f"SELECT v, count(*), sum(s.id) FROM {source} GROUP BY 1")


def test_parameters_and_repeated_references(oracle):
    oracle.execute(
        "SET plan_cache_mode = force_generic_plan; PREPARE totals (text, int) AS WITH tagged AS"
        " (SELECT v, s.id FROM sales s, products p, unnest(tags || $1) v WHERE product_id = p.id"
        " AND p.id > $2) SELECT a.v, count(*) FROM tagged a JOIN tagged b USING (id) GROUP BY 1"
    )
    for arguments in ["'x', 5", "'y', 30"]:
        assert oracle.assert_same_result(f"EXECUTE totals ({arguments})")
