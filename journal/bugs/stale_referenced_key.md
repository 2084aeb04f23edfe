# A deleted row could still be referenced

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** A transaction deleted a row that it had referenced, after another had updated it, and
  committed a violation.
- **Cause:** The cache of locked keys named the old version, whose status did not change.
- **Fix:** A deletion or key change clears the table's cached keys.
- **Test:** `tests/writes/test_row_read_ahead.py`.
