# A cursor that moved to other nodes failed with 53100

- **Found by:** The independent test of the fix for long cursors.
- **Symptom:** After a planned stop, a cursor whose scan computes a float or has a function that PostgreSQL evaluates failed if the rest of its result exceeded
  the coordinator's free disk. After a lost node, it also failed under `temp_file_limit`.
- **Cause:** A new row of the repetition could be a returned one with another value, so all new rows wait until each returned one has recurred. That can
  be most of the result.
- **Fix:** If the file of those rows fails, the scan runs to its end and keeps only a hash of each row. That result must have all returned rows. A further run
  then returns each new row as soon as it has matched one of those hashes, and fails with 08006 at a row that matches none. No row can so be returned twice.
- **Tests:** `tests/replication/test_stop_beside_large_cursor.py`, with a seeded comparison with PostgreSQL.
- **Cost:** Two more scans, and 16 bytes for each row of the result, only where the query failed before.
