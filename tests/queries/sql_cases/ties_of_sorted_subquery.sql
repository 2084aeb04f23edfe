-- Rows that tie in an ORDER BY keep the order of a subquery that is sorted by the same keys first.
CREATE TABLE tickets (ticket_id int, queue_id int) WITH (mpp.distributed_by = 'ticket_id');
INSERT INTO tickets SELECT n, n % 2 FROM generate_series(1, 10) n;
CREATE VIEW sorted_tickets AS SELECT * FROM tickets ORDER BY queue_id, ticket_id DESC;
SELECT array_agg(ticket_id ORDER BY queue_id) FROM sorted_tickets;
SELECT ticket_id FROM sorted_tickets ORDER BY queue_id FETCH FIRST 2 ROWS WITH TIES;
