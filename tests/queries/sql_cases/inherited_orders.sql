-- Orders and equal values that PostgreSQL's executor keeps although no outer ORDER BY states them.
CREATE TABLE terms (term_id int, price numeric, duration interval, tags int[]) WITH (mpp.distributed_by = 'term_id');
INSERT INTO terms VALUES (1, 1.0, '1 month', '{3,1,2}'), (2, 1.00, '30 days', '{9,8}'), (3, 1, '720 hours', '{}'), (4, 2.5, '1 day', NULL);
SELECT DISTINCT ON (price) term_id FROM (SELECT * FROM terms ORDER BY price, term_id DESC) sorted ORDER BY price;
SELECT term_id, tag, (SELECT count(*) FROM terms WHERE term_id < tag) FROM (SELECT * FROM terms ORDER BY term_id DESC) sorted, unnest(tags) tag;
SELECT bound, (SELECT max(term_id) FROM terms WHERE term_id < bound) FROM (VALUES (3), (9), (1)) bounds (bound);
SELECT 'all', count(*) FROM terms UNION ALL SELECT 'one', 1 UNION ALL (SELECT 'id', term_id FROM terms ORDER BY 2 DESC);
SELECT max(price ORDER BY term_id), max(price ORDER BY term_id DESC) FROM terms WHERE term_id < 3;
WITH sorted AS (SELECT (ARRAY[1e17, -1e17, 1, 1])[term_id]::float8 AS amount FROM terms ORDER BY term_id) SELECT sum(amount) FROM sorted;
SELECT price FROM terms WHERE term_id = 2 INTERSECT SELECT price FROM terms WHERE term_id = 1;
WITH counted AS (SELECT term_id, duration, count(*) OVER (PARTITION BY duration) FROM terms) SELECT * FROM counted WHERE extract(month FROM duration) = 1 UNION ALL SELECT * FROM counted WHERE term_id = 4 ORDER BY 1;
SELECT term_id FROM (SELECT term_id, row_number() OVER () FROM (SELECT * FROM terms ORDER BY term_id DESC) sorted LIMIT 3) numbered;
SELECT term_id FROM (SELECT term_id, lag(price) OVER () FROM (SELECT * FROM terms ORDER BY term_id % 2, term_id) sorted OFFSET 1) shifted;
