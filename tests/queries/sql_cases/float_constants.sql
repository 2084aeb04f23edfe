-- Expressions with the constants 0 and -0 are different, and those with NaN are equal.
CREATE TABLE levels (level_id int, level float8) WITH (mpp.distributed_by = 'level_id');
INSERT INTO levels VALUES (1, 2), (2, 'NaN');
SELECT level * '0'::float8, level * '-0'::float8 FROM levels WHERE level_id = 1;
SELECT level_id FROM levels WHERE level = 'NaN' AND level_id > 0 OR level = 'NaN' AND level_id < 0;
