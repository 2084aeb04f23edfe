# A trigger's NEW had no ctid

- **Found by:** The review of the fixes for writes.
- **Symptom:** In an AFTER trigger, `WHERE ctid = NEW.ctid` matched no row.
- **Cause:** The trigger reads a copy of the row's slot, which lacked the ctid and the table's OID.
- **Fix:** The copy has both.
- **Test:** `tests/writes/test_row_read_ahead.py`.
