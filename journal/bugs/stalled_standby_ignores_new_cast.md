# A stalled standby ignores a new cast between built-in types

- **Found by:** The review of the fix for `stalled_standby_uses_old_catalog`.
- **Symptom:** `SELECT 255::text` gives `255` on the standby, and `ff` on the coordinator, where a user has created that cast.
- **Cause:** A query without tables waits for the replay only if it names a user's object, and the old catalog has none here.
- **Fix:** A conversion without an entry in `pg_cast` waits too, also in `||` and `quote_literal`. Only the sessions of
  `mppctl` are exempt. The first fix also exempted the non-constant values of status queries, so `pid::text` stayed wrong.
- **Rejected:** Refusing such a `CREATE CAST` beside a standby would fail restores of dumps, and a standby cannot be removed.
  Letting its commit wait for the replay would block it for as long as a long query delays that.
- **Test:** `test_stalled_standby_ignores_no_new_cast` in `tests/standby/test_standby_reads.py`.
