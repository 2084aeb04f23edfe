-- A function with side effects in the select list also runs for the rows that OFFSET skips.
CREATE TABLE tickets (ticket_id int, queue_id int) WITH (mpp.distributed_by = 'ticket_id');
INSERT INTO tickets SELECT n, n % 3 FROM generate_series(1, 9) n;
CREATE SEQUENCE positions;
SELECT ticket_id, nextval('positions') FROM tickets ORDER BY ticket_id OFFSET 5 LIMIT 2;
SELECT queue_id, count(*), nextval('positions') FROM tickets GROUP BY 1 ORDER BY 1 OFFSET 2;
