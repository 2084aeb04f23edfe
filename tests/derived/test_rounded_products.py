"""A matched sum of products equals PostgreSQL's, which rounds each product to 16,383 places."""

import pytest

from harness.derived_storage import list_read_derived_tables


@pytest.mark.parametrize("exponent", [3, 998, 16381, 16382, 16383])
def test_product_is_rounded_in_each_row(oracle, exponent):
    oracle.execute("""CREATE TABLE sales AS SELECT id % 3 AS store_id, 0.44::numeric(12, 2) AS price
        FROM generate_series(1, 100) id""")
    oracle.mpp.execute("""CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS
        SELECT store_id, sum(price) FROM sales GROUP BY 1; SET mpp.force_view_rewrite = on""")
    query = f"SELECT round(sum(price * 1e-{exponent}) * 1e{exponent}) FROM sales"
    oracle.assert_same_result(query)
    assert list_read_derived_tables(oracle.mpp, query) == ["totals"] * (exponent < 1000)
