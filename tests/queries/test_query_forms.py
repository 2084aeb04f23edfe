"""Each form of SELECT gives PostgreSQL's result, and runs where docs/pushdown.md says."""

import functools
from collections import Counter

import pytest

from harness.explain import explain, find_nodes, is_wholly_distributed, iterate_nodes
from harness.oracle import capture_outcome

SCHEMA = """
    CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy');
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE TABLE orders (id int PRIMARY KEY, customer int, quantity int, price numeric(8, 2),
                         ratio float8, note text, day date, code char(4), tags int[], state mood,
                         doubled int GENERATED ALWAYS AS (quantity * 2) VIRTUAL);
    INSERT INTO orders
    SELECT n, nullif(n % 13, 12), nullif(n % 7, 6), n * 37 % 101 * 1.25, 1e9 + n % 17 / 4.0,
           (ARRAY['Air', 'sea', 'Éco', NULL, 'road 66'])[n % 5 + 1], date '2025-01-01' + n % 40,
           'c' || n % 3, ARRAY[n % 2, n % 3], (enum_range(NULL::mood))[n % 3 + 1]
    FROM generate_series(1, 300) n;
    CREATE TABLE customers (id int PRIMARY KEY, name varchar(20), region int, credit positive);
    INSERT INTO customers
    SELECT n, 'name ' || n % 9, nullif(n % 4, 3), n * 10 FROM generate_series(1, 16) n;
    CREATE TABLE regions (id int, label text) WITH (mpp.replicated);
    INSERT INTO regions VALUES (0, 'north'), (1, 'south'), (1, 'south'), (5, 'polar'), (NULL, NULL);
    CREATE TABLE notes (customer int PRIMARY KEY, body text) USING heap;
    INSERT INTO notes SELECT n, 'note ' || n FROM generate_series(1, 8) n;
    CREATE TABLE events (day int, amount int, dropped int) PARTITION BY RANGE (day);
    ALTER TABLE events DROP COLUMN dropped;
    CREATE TABLE early_events PARTITION OF events FOR VALUES FROM (0) TO (10);
    CREATE TABLE late_events (amount int, day int);
    ALTER TABLE events ATTACH PARTITION late_events FOR VALUES FROM (10) TO (20);
    INSERT INTO events SELECT n % 20, n FROM generate_series(1, 100) n;
    CREATE VIEW totals AS SELECT customer, sum(price) AS total FROM orders GROUP BY customer;
    CREATE FUNCTION triple(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN $1 * 3; END';
    CREATE FUNCTION negate(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -$1; END';
    CREATE FUNCTION count_orders(int) RETURNS bigint STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) FROM orders WHERE customer = $1); END';
    CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    ANALYZE orders, customers, regions, notes
"""

EXPRESSIONS = """
    SELECT * FROM orders;
    SELECT FROM orders;
    SELECT CASE quantity WHEN 1 THEN 'a' WHEN 2 THEN note END, nullif(quantity, 2) FROM orders;
    SELECT CASE note WHEN 'sea' THEN 1 ELSE 2 END, CASE state WHEN 'ok' THEN 1 END FROM orders;
    SELECT quantity IS DISTINCT FROM customer, note IS NOT DISTINCT FROM NULL FROM orders;
    SELECT (quantity > 2) IS TRUE, (quantity > 2) IS NOT FALSE, (quantity > 2) IS UNKNOWN,
           (quantity > 2) IS FALSE, (quantity > 2) IS NOT TRUE FROM orders;
    SELECT quantity IN (1, NULL), quantity NOT IN (1, NULL), quantity IN (id, 2),
           note LIKE ANY ('{A%,s%}'), quantity = ANY (tags), quantity > ALL ('{1,2}'),
           quantity = ANY ('{}'), quantity = ANY (NULL) FROM orders;
    SELECT greatest(quantity, customer), least(note, 'b'), greatest(state, 'ok') FROM orders;
    SELECT id FROM orders WHERE day < date '2025-01-01' + interval '9 days';
    SELECT id FROM orders WHERE day >= timestamp '2025-01-09 00:00:01';
    SELECT id::text, price::text, day::text, tags::text, state::text, ratio::text FROM orders;
    SELECT concat(note, code, quantity, tags), concat(note, 'x', code, id, price, day, state),
           note || id, lpad(note, 9),
           concat(VARIADIC ARRAY[note, note]) FROM orders;
    SELECT upper(note), upper(note COLLATE "C"), upper(note COLLATE "unicode"), note ILIKE 'é%',
           note COLLATE "C" ILIKE 'é%', note < 'b' COLLATE "unicode" FROM orders;
    SELECT count(*) FROM orders WHERE note = 'AIR' COLLATE any_case;
    SELECT count(*) FROM orders WHERE note COLLATE any_case IN ('AIR', 'SEA');
    SELECT to_char(day, 'FMMonth YY'), note ~ '[0-9]', to_jsonb(tags) -> 0, md5(note) FROM orders;
    SELECT (id, note) < (5, 'a'), ROW(id, note), ROW(quantity, note) IS NULL, tags[2] FROM orders;
    SELECT triple(quantity), count_orders(customer) FROM orders WHERE triple(id) < 20;
    SELECT credit + 1, name, name::char(8) = 'name 1' FROM customers WHERE credit > 30;
    SELECT CASE WHEN id < 0 THEN current_setting('TimeZone')::int ELSE 1 END FROM orders;
    SELECT count(*) FROM orders WHERE day < current_date + 100000 AND random() < 2;
    SELECT state < 'happy', state IN ('ok', 'sad'), nullif(state, 'ok'), note::bytea > 'a',
           state IS DISTINCT FROM 'ok' FROM orders
"""

JOINS = """
    SELECT * FROM orders o JOIN customers c ON c.id = o.customer;
    SELECT * FROM customers c FULL JOIN regions r USING (id);
    SELECT id FROM (SELECT id::bigint FROM customers) c FULL JOIN regions r USING (id);
    SELECT j.id, j.label FROM (customers c RIGHT JOIN regions r USING (id)) j;
    SELECT r.id, c.one, c.filled FROM regions r
        LEFT JOIN (SELECT region, 1 AS one, coalesce(name, '') AS filled FROM customers) c
        ON c.region = r.id;
    SELECT count(*) FROM orders o JOIN customers c ON o.quantity IS NOT DISTINCT FROM c.region;
    SELECT c.id, r.id FROM customers c LEFT JOIN regions r
        ON r.id = c.region AND c.id IN (SELECT customer FROM orders WHERE id < 5)
        AND EXISTS (SELECT FROM orders o WHERE o.quantity = r.id);
    SELECT * FROM customers c JOIN (VALUES (1, 'a'), (2, NULL), (1 + 2, 'c')) v (id, t) USING (id);
    SELECT count(*) FROM orders a JOIN orders b USING (state);
    SELECT a.quantity, count(*) FROM orders a
        LEFT JOIN orders b ON a.customer = b.id AND a.quantity = b.id GROUP BY a.quantity;
    SELECT day, sum(amount) FROM events WHERE day BETWEEN 8 AND 12 GROUP BY day;
    SELECT * FROM totals t JOIN customers c ON c.id = t.customer WHERE t.total > 1400;
    SELECT c.id, o.* FROM customers c, LATERAL (SELECT id, price + c.id FROM orders
        WHERE customer = c.id ORDER BY price DESC, id LIMIT 2 OFFSET 1) o;
    SELECT c.id, o.* FROM customers c LEFT JOIN LATERAL (SELECT id, c.region FROM orders
        WHERE customer = c.id AND id < 20) o ON true;
    SELECT c.id, o.* FROM customers c LEFT JOIN LATERAL (SELECT count(*), max(price) FROM orders
        WHERE customer = c.id) o ON c.id > 3;
    SELECT c.id, v.* FROM customers c, LATERAL (VALUES (c.id), (c.region), (7)) v;
    SELECT c.id, s.x FROM customers c, LATERAL (SELECT c.id * 2 AS x WHERE c.region > 0) s
"""

AGGREGATES = """
    SELECT id, count(*) OVER w, avg(price) OVER w, min(note) OVER w, stddev(quantity) OVER w,
           sum(id * interval '1 hour') OVER w, sum(quantity::real) OVER w, lag(id) OVER w
        FROM orders WINDOW w AS (PARTITION BY code ORDER BY id
                                 ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW);
    SELECT id, sum(id) OVER (ORDER BY day RANGE '2 days' PRECEDING EXCLUDE GROUP),
           max(price) OVER (ORDER BY quantity GROUPS 1 PRECEDING EXCLUDE TIES),
           sum(id) OVER (ORDER BY day GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING EXCLUDE TIES),
           sum(id) OVER (RANGE UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) FROM orders;
    SELECT avg(quantity), avg(price), avg(id::bigint), bool_or(quantity > 4), every(id > 0),
           variance(price), var_pop(quantity), stddev(quantity), stddev_pop(price) FROM orders;
    SELECT c.id, c.name, count(*) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY c.id;
    SELECT quantity + 1, sum(100 / quantity) FILTER (WHERE quantity > 0) FROM orders
        GROUP BY quantity + 1 HAVING avg(DISTINCT price) > 10;
    SELECT quantity, code, grouping(code, quantity), count(*) FROM orders
        GROUP BY DISTINCT ROLLUP (quantity, code), ROLLUP (code);
    SELECT quantity, grouping(quantity), count(*) FROM orders GROUP BY GROUPING SETS ((quantity));
    SELECT 1, count(*) FROM orders GROUP BY ();
    SELECT customer, percentile_cont(0.3) WITHIN GROUP (ORDER BY quantity),
           percentile_disc(0.5) WITHIN GROUP (ORDER BY note DESC) FILTER (WHERE id > 20),
           mode() WITHIN GROUP (ORDER BY quantity), count(*) FROM orders GROUP BY customer;
    SELECT percentile_cont(1) WITHIN GROUP (ORDER BY price),
           percentile_disc(0) WITHIN GROUP (ORDER BY day),
           percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY day) FROM orders;
    SELECT quantity, percentile_cont(ARRAY[0.9, 0, 0.35, 1]) WITHIN GROUP (ORDER BY price),
           percentile_cont(0.5) WITHIN GROUP (ORDER BY price DESC),
           percentile_cont(0.5) WITHIN GROUP (ORDER BY price) FILTER (WHERE id > 99),
           percentile_disc(ARRAY[0.25, 0.75]) WITHIN GROUP (ORDER BY note),
           percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY quantity) FROM orders GROUP BY 1;
    SELECT percentile_disc(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY state) FROM orders;
    SELECT percentile_disc(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY credit) FROM customers;
    SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FROM orders WHERE id < 0;
    SELECT mode() WITHIN GROUP (ORDER BY id) FROM orders WHERE id < 0;
    SELECT stddev(ratio) FROM orders WHERE id < 0;
    SELECT ratio, stddev(ratio), corr(ratio, id) FROM orders GROUP BY ratio;
    SELECT state, count(*), count(DISTINCT state) FROM orders GROUP BY state;
    SELECT state FROM orders GROUP BY state ORDER BY state LIMIT 2;
    SELECT DISTINCT state, rank() OVER (PARTITION BY state ORDER BY state) FROM orders ORDER BY 1;
    SELECT DISTINCT quantity, code FROM orders;
    SELECT DISTINCT ON (customer) customer, id FROM orders ORDER BY customer, price DESC, id;
    SELECT customer, rank() OVER (ORDER BY sum(price)), avg(sum(price)) OVER () FROM orders
        GROUP BY customer;
    SELECT id, sum(price) OVER (ORDER BY day RANGE '3 days' PRECEDING) FROM orders;
    SELECT id, sum(price) OVER (ORDER BY moment RANGE BETWEEN '1 day 2 hours' PRECEDING
                                                          AND '5 hours' FOLLOWING),
           count(*) OVER (ORDER BY moment::timestamptz DESC RANGE '30 hours' PRECEDING)
        FROM (SELECT *, CASE id % 50 WHEN 0 THEN 'infinity' WHEN 1 THEN '-infinity'
                        ELSE day + quantity * interval '1 hour' END AS moment FROM orders) s;
    SELECT DISTINCT ON (customer) id FROM (SELECT * FROM orders ORDER BY customer, id DESC) s;
    SELECT id, row_number() OVER (), lag(id) OVER () FROM (SELECT * FROM orders ORDER BY -id) s;
    SELECT quantity FROM orders ORDER BY quantity OFFSET 40 FETCH FIRST 9 ROWS WITH TIES;
    SELECT 1 / (id - 200) FROM orders ORDER BY id LIMIT 3
"""

LIST_AGGREGATES = """
    SELECT customer, json_agg(note ORDER BY id), jsonb_agg(price ORDER BY id DESC),
           json_agg(nullif(tags, '{0,0}') ORDER BY id), jsonb_agg(tags ORDER BY id),
           json_agg(json_build_object('day', day, 'ratio', ratio) ORDER BY id),
           json_agg(to_json(note) ORDER BY id), jsonb_agg(DISTINCT code), count(*)
        FROM orders GROUP BY 1;
    SELECT code, json_object_agg(id, note ORDER BY id), jsonb_object_agg(day, price ORDER BY id),
           json_object_agg(note, tags ORDER BY id) FILTER (WHERE note IS NOT NULL),
           json_agg(state ORDER BY id), jsonb_agg(id) FILTER (WHERE id < 0) FROM orders GROUP BY 1;
    SELECT json_agg(id), jsonb_object_agg(id, id) FROM orders WHERE id < 0;
    SELECT customer, string_agg(note, ',' ORDER BY id), count(*), count(DISTINCT code), sum(price)
        FROM orders GROUP BY 1;
    SELECT code, string_agg(note, nullif(quantity, 2)::text ORDER BY price DESC, id),
           string_agg(note::bytea, 'xy' ORDER BY id), string_agg('', '' ORDER BY id),
           string_agg(NULL::text, ','), string_agg('a', '-'), array_agg(NULL::int)
        FROM orders GROUP BY 1;
    SELECT customer, string_agg(DISTINCT note, ',') FILTER (WHERE id % 2 = 0),
           array_agg(DISTINCT quantity ORDER BY quantity DESC), array_agg(DISTINCT state),
           array_agg(DISTINCT note), array_agg(id ORDER BY state, quantity NULLS FIRST, id)
        FROM orders GROUP BY 1;
    SELECT array_agg(60 / quantity ORDER BY 60 / quantity) FILTER (WHERE quantity > 0),
           array_agg(id) FILTER (WHERE id < 0), array_agg(DISTINCT code) FROM orders;
    SELECT array_agg(id ORDER BY id), string_agg(note, '') FROM orders WHERE id < 0;
    SELECT customer, array_agg(price ORDER BY id), array_agg(price / 7 ORDER BY id),
           array_agg(ratio ORDER BY id), array_agg(ratio::real ORDER BY id),
           array_agg(-quantity::smallint ORDER BY id), array_agg(-id::bigint ORDER BY id),
           array_agg(quantity > 2 ORDER BY id), array_agg(day - 20000 ORDER BY id),
           array_agg(day + time '01:02' ORDER BY id), array_agg(note::varchar(4) ORDER BY id),
           array_agg(quantity * interval '-1 mon 2 s' ORDER BY id),
           array_agg(md5(note)::uuid ORDER BY id), array_agg(to_jsonb(note) ORDER BY id),
           array_agg(note::name ORDER BY id), array_agg(int8range(0, quantity) ORDER BY id),
           array_agg(note::"char" ORDER BY id) FROM orders GROUP BY 1;
    SELECT region, array_agg(credit ORDER BY id) FROM customers GROUP BY 1;
    SELECT array_agg(id ORDER BY id) = ARRAY[0, 1, 1, 5, NULL], cardinality(array_agg(label))
        FROM regions;
    SELECT c.id, array_agg(o.id ORDER BY o.id)
        FROM customers c LEFT JOIN orders o ON o.customer = c.id GROUP BY 1;
    SELECT id, (SELECT string_agg(note, ',' ORDER BY o.id) FROM orders o WHERE customer = c.id)
        FROM customers c;
    SELECT id, (SELECT array_agg(DISTINCT quantity) FROM orders WHERE id < c.id) FROM customers c;
    SELECT code, quantity, length(string_agg(note, ',')), cardinality(array_agg(id))
        FROM orders GROUP BY CUBE (code, quantity);
    SELECT code, array_agg(id ORDER BY id DESC), percentile_disc(0.5) WITHIN GROUP (ORDER BY id),
           mode() WITHIN GROUP (ORDER BY quantity) FROM orders GROUP BY 1
"""

GUARDED_SUBQUERIES = """
    SELECT id, CASE WHEN id < 0 THEN (SELECT sum(60 / quantity) FROM orders) END,
           coalesce(id, (SELECT count(*) FROM orders WHERE 60 / quantity > 2 AND id > 0)),
           CASE WHEN id > 99 THEN id IN (SELECT note::int FROM orders) END FROM customers;
    SELECT CASE WHEN NOT EXISTS (SELECT FROM orders WHERE quantity = 0)
        THEN (SELECT avg(price / quantity) FROM orders JOIN customers c ON c.id = customer) END;
    SELECT id, CASE WHEN id < 3 THEN (SELECT sum(600 / id) FROM orders) END,
           CASE WHEN id = 4 THEN (SELECT 600 / id FROM orders ORDER BY price, id LIMIT 1) END
        FROM customers;
    SELECT id, CASE WHEN region <> 0
        THEN (SELECT sum(quantity / c.region) FROM orders WHERE customer = c.id) END
        FROM customers c;
    SELECT id, CASE WHEN region = 0 THEN NULL
        ELSE (SELECT count(*) FROM orders WHERE quantity = 4 / c.region) END FROM customers c;
    SELECT id, CASE WHEN region <> 0
        THEN EXISTS (SELECT FROM orders WHERE quantity / c.region > c.id) END FROM customers c;
    SELECT id, CASE WHEN id > 1 THEN (SELECT sum(9 / (customer - 1)) FROM orders
                                      WHERE customer = c.id) END FROM customers c;
    SELECT id, CASE WHEN id < 0 THEN (SELECT 1 / min(quantity) FROM orders) END FROM customers;
    SELECT id, CASE WHEN current_setting('TimeZone') ~ '^[0-9]+$'
        THEN (SELECT sum(id * current_setting('TimeZone')::int) FROM orders) END
        FROM customers;
    SELECT id, CASE WHEN now() IS NOT NULL THEN id ELSE (SELECT sum(1 / quantity) FROM orders) END,
           coalesce(region, length(now()::date::text), (SELECT sum(1 / quantity) FROM orders))
        FROM customers
"""

SET_OPERATIONS = """
    SELECT id FROM customers UNION SELECT unnest(tags) FROM orders;
    SELECT quantity FROM orders UNION SELECT region FROM customers UNION ALL SELECT 1;
    SELECT quantity FROM orders UNION ALL SELECT price FROM orders UNION ALL SELECT NULL;
    SELECT quantity, code FROM orders INTERSECT SELECT region, 'c1'::char(4) FROM customers;
    SELECT quantity FROM orders INTERSECT ALL SELECT region FROM customers;
    SELECT quantity FROM orders EXCEPT SELECT region FROM customers;
    SELECT region FROM customers EXCEPT ALL SELECT id FROM regions ORDER BY 1 LIMIT 9;
    WITH a AS (SELECT * FROM totals), b AS (SELECT * FROM a WHERE total > 1400)
        SELECT * FROM a JOIN b USING (customer) WHERE a.total < (SELECT max(total) FROM b)
"""

SUBQUERIES = """
    SELECT code, quantity, array_agg(id ORDER BY id) FROM orders GROUP BY CUBE (code, quantity);
    SELECT json_agg(o ORDER BY id) FROM orders o WHERE id < 4;
    SELECT id, (SELECT count(*) FROM orders TABLESAMPLE BERNOULLI (100)) FROM customers;
    SELECT id, t.tableoid::regclass::text, t FROM customers t WHERE id < 4;
    SELECT count(o), count(o.*) FROM customers c LEFT JOIN orders o ON o.id = c.id - 10;
    SELECT to_jsonb(t) FROM (SELECT id, note FROM orders) t WHERE id < 5;
    WITH sorted AS (WITH few AS (SELECT id FROM orders WHERE id < 4 LIMIT 5)
        SELECT a.id FROM few a, few b ORDER BY 1 LIMIT 4) SELECT * FROM sorted a, sorted b, regions;
    SELECT id FROM customers c WHERE EXISTS (SELECT 1 / 0 FROM orders
        WHERE customer = c.id LIMIT 1);
    SELECT id FROM customers c WHERE NOT EXISTS (SELECT FROM orders WHERE customer > c.id);
    SELECT id, EXISTS (SELECT FROM orders WHERE customer = c.id), id > ALL (SELECT id FROM regions),
           region < ANY (SELECT id FROM regions r WHERE r.id < c.id),
           (id, region) IN (SELECT customer, quantity FROM orders) FROM customers c;
    SELECT id FROM customers c WHERE id < 3 OR region IN (SELECT quantity FROM orders o
                                                          WHERE o.id = c.id);
    SELECT id FROM customers c WHERE region <> ALL (SELECT quantity FROM orders
        WHERE id = c.id + 4);
    SELECT id FROM customers c WHERE id >= ALL (SELECT customer FROM orders WHERE id < c.id);
    SELECT id FROM orders o WHERE price > (SELECT avg(price) FROM orders
        WHERE customer = o.customer);
    SELECT id, (SELECT count(*) FROM orders WHERE customer < c.region) FROM customers c;
    SELECT id, (SELECT count(*) FROM orders WHERE customer = c.id HAVING count(*) < 24),
           (SELECT sum(quantity * c.id) FROM orders WHERE customer = c.id OR c.region IS NULL)
        FROM customers c;
    SELECT id, (SELECT max(total) FROM (SELECT sum(price) AS total FROM orders
        WHERE customer = c.id GROUP BY quantity) t) FROM customers c;
    SELECT id, (SELECT count(*) FROM (SELECT id FROM orders WHERE customer = c.id
        UNION SELECT id FROM regions WHERE id <> c.region) u) FROM customers c;
    SELECT id, (SELECT count(*) FROM regions r WHERE EXISTS (SELECT FROM orders o
        WHERE o.customer = c.id AND o.quantity = r.id AND o.id < 30)) FROM customers c;
    SELECT id, (SELECT count(o.id) FROM regions r LEFT JOIN orders o
        ON o.quantity = r.id AND o.customer = c.id) FROM customers c;
    SELECT id, (SELECT (SELECT count(*) FROM orders WHERE customer = c.id AND quantity = r.id)
        FROM regions r WHERE r.id = 5) FROM customers c;
    SELECT id, (SELECT 12 / quantity FROM orders WHERE id = c.id) FROM customers c WHERE id < 7;
    SELECT id, (SELECT sum(12 / quantity) FROM orders WHERE id = c.id) FROM customers c
        WHERE id < 7;
    SELECT id, CASE WHEN region <> 1 THEN (SELECT label FROM regions WHERE id = c.region) END,
           coalesce(id, (SELECT id FROM regions)) FROM customers c;
    SELECT region, (SELECT count(*) FROM regions WHERE id = c.region) FROM customers c
        GROUP BY region HAVING count(*) > (SELECT count(*) FROM orders WHERE id < c.region);
    SELECT id, (SELECT count(*) FROM regions WHERE id < o.tags[1]) FROM orders o;
    SELECT (SELECT id FROM regions) FROM orders WHERE id < 0;
    SELECT id FROM (SELECT id, (SELECT label FROM regions WHERE id = region) FROM customers) c;
    SELECT sum((SELECT count(*) FROM orders WHERE customer = c.id)) FROM customers c;
    SELECT (SELECT count(*) FROM orders), (SELECT id FROM orders WHERE id < 0);
    SELECT id FROM customers c WHERE EXISTS (SELECT FROM orders WHERE customer = c.id
        GROUP BY quantity HAVING count(*) > 3)
"""

# The PostgreSQL executor runs a part of these.
MIXED_QUERIES = """
    SELECT o.id, n.body FROM orders o JOIN notes n USING (customer) WHERE n.customer < 3;
    SELECT c.id, n.body FROM customers c LEFT JOIN notes n ON n.customer = c.id WHERE body IS NULL;
    SELECT id FROM (SELECT customer, body FROM notes) n JOIN customers ON id = customer;
    SELECT n, count(o.id)
        FROM generate_series(0, 9) n LEFT JOIN orders o ON quantity = n GROUP BY n;
    SELECT customer, (SELECT count(*) FROM orders o WHERE o.customer < n.customer) FROM notes n;
    WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5)
        SELECT n, count(*) FROM r JOIN orders ON quantity = n GROUP BY n;
    WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT c.id FROM r JOIN customers c ON c.id = n + 1)
        SELECT * FROM r;
    SELECT array_agg(tags ORDER BY id), array_agg(ROW(id, note) ORDER BY id) FROM orders;
    SELECT string_agg(n::text, ',') FROM generate_series(1, 9) n
        WHERE EXISTS (SELECT FROM orders WHERE id = 1);
    SELECT array_agg(id) FROM (SELECT id FROM orders ORDER BY price, id) s;
    SELECT ARRAY[price], count(*) FROM orders GROUP BY 1;
    SELECT tags, count(*) FROM orders GROUP BY ROLLUP (tags);
    SELECT unnest(tags), generate_series(1, quantity) FROM orders;
    SELECT id, unnest(tags) FROM orders ORDER BY id LIMIT 5;
    SELECT count(*) FROM orders GROUP BY note COLLATE any_case;
    SELECT id FROM orders ORDER BY note COLLATE any_case, id LIMIT 2;
    SELECT id, first_value(id) OVER (ORDER BY id ROWS 2 PRECEDING EXCLUDE CURRENT ROW) FROM orders;
    SELECT negate(id), rank() OVER (ORDER BY price) FROM orders ORDER BY price, id LIMIT 5;
    SELECT customer, negate(count(*)::int) FROM orders WHERE negate(id) > -50 AND id > 9
        GROUP BY customer;
    SELECT customer FROM orders GROUP BY customer HAVING negate(customer) < -3 AND count(*) > 1;
    SELECT ARRAY(SELECT ARRAY[id] FROM orders WHERE customer = c.id ORDER BY 1) FROM customers c;
    SELECT region, (SELECT max(c.id) FROM regions LIMIT 1) FROM customers c GROUP BY region;
    SELECT count(DISTINCT ctid) FROM regions;
    SELECT count(DISTINCT c.id) > 4 FROM orders o,
        LATERAL (SELECT id FROM customers WHERE o.code IS NOT NULL ORDER BY random() LIMIT 1) c;
    SELECT id FROM customers ORDER BY id LIMIT (SELECT count(*) FROM regions)
"""


def split_statements(text):
    return [" ".join(statement.split()) for statement in text.split(";\n")]


@pytest.fixture
def tables(oracle):
    oracle.execute(SCHEMA)
    return oracle


def assert_same_rows(oracle, query):
    """Ignores the column types, because the two schemas' own types have different OIDs."""
    actual, expected = (capture_outcome(side, query) for side in (oracle.mpp, oracle.reference))
    assert (actual.error, expected.error) == (None, None)
    assert Counter(actual.rows) == Counter(expected.rows)


@pytest.mark.parametrize(
    "queries",
    [
        EXPRESSIONS,
        JOINS,
        AGGREGATES,
        LIST_AGGREGATES,
        SET_OPERATIONS,
        SUBQUERIES,
        GUARDED_SUBQUERIES,
    ],
    ids=["expressions", "joins", "aggregates", "lists", "set_operations", "subqueries", "guards"],
)
def test_engine_runs_the_whole_query(tables, subtests, queries):
    for query in split_statements(queries):
        with subtests.test(query):
            assert_same_rows(tables, query)
            plan = explain(tables.mpp, query)
            assert is_wholly_distributed(plan), [
                n.get("Fallback Reason") for n in iterate_nodes(plan)
            ]


def test_postgres_executor_runs_the_rest(tables, subtests):
    for query in split_statements(MIXED_QUERIES):
        with subtests.test(query):
            assert_same_rows(tables, query)
            assert not is_wholly_distributed(explain(tables.mpp, query))


def test_results_without_pushdown(tables, subtests):
    tables.execute("SET mpp.enable_query_pushdown = off")
    for query in split_statements(";\n".join([EXPRESSIONS, JOINS, SUBQUERIES, MIXED_QUERIES])):
        with subtests.test(query):
            assert_same_rows(tables, query)


@pytest.mark.parametrize(
    ("query", "sqlstate"),
    [
        ("SELECT (SELECT label FROM regions WHERE id = c.region) FROM customers c", "21000"),
        ("SELECT id FROM customers WHERE id = (SELECT id FROM regions)", "21000"),
        ("SELECT CASE WHEN id > 9 THEN current_setting('TimeZone')::int END FROM orders", "22P02"),
        ("SELECT note::int FROM orders", "22P02"),
        ("SELECT quantity::positive FROM orders", "23514"),
        ("SELECT id FROM orders LIMIT -1", "2201W"),
        ("SELECT id FROM orders OFFSET -1", "2201X"),
        ("SELECT percentile_cont(2) WITHIN GROUP (ORDER BY id) FROM orders", "22003"),
    ],
)
def test_errors_have_the_postgres_sqlstate(tables, query, sqlstate):
    assert tables.assert_same_error(query) == sqlstate


@pytest.mark.parametrize("mode", ["force_custom_plan", "force_generic_plan"])
def test_case_guards_a_division_by_a_parameter(tables, mode):
    tables.execute(f"""
        SET plan_cache_mode = {mode};
        PREPARE divide(int) AS
        SELECT CASE WHEN $1 <> 0 THEN 100 / $1 + id / $1 END,
               CASE WHEN $1 = 0 THEN 0 ELSE (SELECT sum(id / $1) FROM orders) END FROM customers""")
    for divisor in (0, 3):
        tables.assert_same_result(f"EXECUTE divide({divisor})")


def test_large_lists_are_built_on_the_nodes(oracle):
    oracle.execute("""
        CREATE TABLE items AS
        SELECT id, id % 20000 AS category, repeat(md5(id::text), 5) AS label
        FROM generate_series(1, 100000) id;
        ANALYZE items""")
    query = "SELECT category, string_agg(label, ',' ORDER BY id DESC) FROM items GROUP BY 1"
    oracle.assert_same_result(query)
    plan = explain(oracle.mpp, query)
    operators = find_nodes(plan, "Window") + find_nodes(plan, "Aggregate")
    assert [node["Location"] for node in operators] == ["3 data nodes"] * 2

    oracle.mpp.execute("SET mpp.session_memory_limit = '1MB'")
    oracle.assert_same_result("SELECT md5(string_agg(label, ',' ORDER BY id)) FROM items")
    oracle.assert_same_result("SELECT length(string_agg(label, ',')) FROM items GROUP BY id % 3")
    # Lists without ORDER BY have the same order.
    query = "SELECT array_agg(id), array_agg(category) FROM items GROUP BY id % 500"
    for ids, categories in oracle.mpp.execute(query):
        assert [row_id % 20000 for row_id in ids] == categories


def test_percentiles_of_one_value_share_a_sort(tables):
    query = """
        SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY price),
               percentile_cont(ARRAY[0.9, 0.99]) WITHIN GROUP (ORDER BY price) FROM orders"""
    tables.assert_same_result(query)
    plan = "\n".join(line for (line,) in tables.mpp.execute(f"EXPLAIN {query}"))
    assert plan.count("->  Window") == 1


@pytest.mark.parametrize("fractions", ["{}", "{0.5,NULL}", "{{0.1},{0.9}}", "[0:1]={0,1}"])
def test_irregular_percentile_arrays_keep_their_shape(tables, fractions):
    percentiles = f"percentile_disc('{fractions}'::float8[]) WITHIN GROUP (ORDER BY id)"
    tables.assert_same_result(f"SELECT {percentiles}::text FROM orders")


def test_variance_keeps_all_decimals_of_the_squares(oracle):
    oracle.execute("CREATE TABLE tiny AS SELECT n * 1e-9000 AS x FROM generate_series(1, 9) n")
    assert oracle.assert_same_result("SELECT var_samp(x), stddev_pop(x), var_pop(x + 1) FROM tiny")


def test_json_object_aggregates_reject_a_null_key(tables):
    for function in ["json_object_agg", "jsonb_object_agg"]:
        assert tables.assert_same_error(f"SELECT {function}(note, id) FROM orders")


def test_float_moments_do_not_cancel(tables):
    functions = ["corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept", "regr_r2"]
    functions += ["regr_sxx", "regr_syy", "regr_sxy", "regr_avgx", "regr_avgy", "regr_count"]
    calls = ", ".join(f"{name}(ratio, quantity)" for name in functions)
    query = f"SELECT stddev(ratio), var_pop(ratio), {calls} FROM orders GROUP BY code ORDER BY code"
    assert is_wholly_distributed(explain(tables.mpp, query))
    actual = sum(tables.mpp.execute(query).fetchall(), ())
    expected = sum(tables.reference.execute(query).fetchall(), ())
    # PostgreSQL's own result has a relative error of about 1e-7 for values around 1e9.
    assert actual == pytest.approx(expected, rel=1e-4)


def test_fallback_keeps_joins_and_aggregates_on_the_nodes(tables):
    query = """SELECT name, negate(count(*)::int) FROM orders o JOIN customers c ON c.id = customer
               GROUP BY name"""
    plan = explain(tables.mpp, query, ", ANALYZE")
    (scan,) = find_nodes(plan, "Custom Scan")
    assert scan["Fallback Reason"] == "volatile function negate"
    assert scan["Actual Rows"] == 9
    assert find_nodes(scan["Distributed Plan"], "Hash Join")


def test_only_portable_functions_run_on_the_nodes(tables):
    def get_filter_location(condition):
        plan = explain(tables.mpp, f"SELECT id FROM orders WHERE {condition}")
        (location,) = (node["Location"] for node in iterate_nodes(plan) if "Filter" in node)
        return location

    for condition in [
        "state > 'ok'",
        "note ~ 'a'",
        "to_char(day, 'YY') = '25'",
        "day > now()",
        "note::date > day",
        "tags[1] = 1",
        "triple(id) = 3",
    ]:
        assert get_filter_location(condition) == "3 data nodes", condition
    for condition in [
        "to_jsonb(state) = '1'",
        "count_orders(id) = 3",
        "to_tsvector('english', note) @@ 'sea'",
        "id::regclass::text = ''",
        "current_setting(note, true) = ''",
        "note < 'b' COLLATE any_case",
    ]:
        assert get_filter_location(condition) == "coordinator", condition


def test_partitions_are_pruned_per_execution(tables):
    tables.execute("""
        SET plan_cache_mode = force_generic_plan;
        PREPARE total(int) AS SELECT sum(amount) FROM events WHERE day = $1""")
    for day, partition in [(3, "early_events"), (13, "late_events"), (99, "early_events")]:
        tables.assert_same_result(f"EXECUTE total({day})")
        scans = find_nodes(explain(tables.mpp, f"EXECUTE total({day})"), "Scan")
        assert [scan["Relation Name"] for scan in scans] == [partition]


def test_rule_action_refers_to_a_later_from_item(tables):
    tables.execute("""
        CREATE TABLE audit (id int, label text);
        CREATE RULE record_changes AS ON UPDATE TO regions
            DO ALSO INSERT INTO audit VALUES (old.id, old.label), (new.id, new.label);
        CREATE RULE show_changes AS ON UPDATE TO regions DO ALSO VALUES (old.id), (new.id)""")
    tables.assert_same_result("UPDATE regions SET id = id + 1")
    assert len(tables.assert_same_result("TABLE audit")) == 10


def test_large_queries_run_or_are_refused(tables):
    tables.assert_same_result("SELECT " + " + ".join(["quantity"] * 1500) + " FROM orders")
    tables.assert_same_result(" UNION ALL ".join(["SELECT id FROM regions"] * 500))
    tables.assert_same_result(f"SELECT id FROM orders WHERE id IN {tuple(range(0, 90000, 3))}")
    tables.assert_same_result("SELECT * FROM (" * 300 + "SELECT id FROM regions" + ") s" * 300)
    for template in ("nullif({}, 1)", "CASE {} WHEN 1 THEN 2 WHEN 2 THEN 1 END"):
        nested = functools.reduce(
            lambda inner, _, outer=template: outer.format(inner), range(60), "id"
        )
        tables.assert_same_result(f"SELECT {nested} FROM regions")
    doubling = ", ".join(
        f"t{n + 1} AS (SELECT max(a.id) AS id FROM t{n} a, t{n} b)" for n in range(30)
    )
    tables.assert_same_result(f"WITH t0 AS (SELECT id FROM regions), {doubling} SELECT * FROM t30")
