"""Definitions as report authors and dbt models write them, and the queries that match them."""

import pytest
from psycopg import errors

SCHEMA = """
CREATE TABLE customers (id integer PRIMARY KEY, segment text NOT NULL, region_id integer,
    rate numeric(4, 2) NOT NULL);
CREATE TABLE regions (id integer PRIMARY KEY, name text) WITH (mpp.replicated);
CREATE TABLE shipments (id integer PRIMARY KEY, carrier integer, customer_id integer, day date,
    charge numeric(8, 2), fee numeric(8, 3), revenue numeric, weight float8, paid_at timestamptz);
INSERT INTO regions SELECT n, 'region ' || n FROM generate_series(1, 3) n;
INSERT INTO customers SELECT n, 's' || n % 3, nullif(n % 5, 0), n / 4.0
    FROM generate_series(1, 9) n;
INSERT INTO shipments SELECT n, n % 5, nullif(n % 13, 0), date '1994-11-01' + n % 150,
    nullif(n % 5, 0) * 1.25, nullif(n % 7, 0), round(nullif(n % 3, 0), n % 4)
    FROM generate_series(1, 600) n;
ANALYZE customers, regions, shipments
"""


@pytest.fixture
def shipments(views):
    views.execute(SCHEMA)
    return views


def test_refusal_names_the_expression_and_has_a_hint(shipments):
    star = "shipments s JOIN customers c USING (id)"
    for query, expected_text, expected_hint in [
        ("SELECT count(*), sum(weight) FROM shipments", "sum(shipments.weight)", "numeric"),
        (f"SELECT paid_at::date FROM {star} GROUP BY 1", "(s.paid_at)::date", "AT TIME ZONE"),
        (f"SELECT weight * id FROM {star} GROUP BY 1", "s.weight * (s.id)::double", "Cast"),
        (f"SELECT count(DISTINCT id) FROM {star}", "count(DISTINCT s.id)", "Group"),
        (f"SELECT stddev(rate) FROM {star}", "stddev(c.rate)", "sum, avg"),
        (f"SELECT count(s.ctid) FROM {star}", "s.ctid", "ordinary"),
        ("SELECT id + random() FROM shipments GROUP BY id", "random()", "queries"),
        ("SELECT count(*) FROM generate_series(1, 3) numbers", "numbers", "table"),
        ("SELECT day FROM shipments GROUP BY ROLLUP (1)", "grouping sets", "Group by all"),
    ]:
        with pytest.raises(errors.FeatureNotSupported) as error:
            shipments.create_view("refused", query)
        assert expected_text in error.value.diag.message_primary
        assert expected_hint in error.value.diag.message_hint
