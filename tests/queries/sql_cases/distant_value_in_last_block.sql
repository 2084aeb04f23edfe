-- The last block of 64 values has two rows, which are 126 years apart.
CREATE TABLE events (at timestamp PRIMARY KEY) WITH (mpp.replicated);
INSERT INTO events
SELECT CASE WHEN n < 130 THEN timestamp '2026-03-01' + n * interval '1.000001 s' ELSE '1900-01-01' END
FROM generate_series(1, 130) n;
SELECT count(*) FROM events WHERE at < '2000-01-01';
SELECT count(*) FROM events WHERE at >= '2026-01-01';
INSERT INTO events VALUES ('1900-01-01');
DELETE FROM events WHERE at >= '2026-01-01';
TABLE events;
