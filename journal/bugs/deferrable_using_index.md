# A deferrable key was accepted and checked at once

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** `ADD UNIQUE USING INDEX ... DEFERRABLE` bypassed the refusal.
- **Cause:** Only new indexes were inspected.
- **Fix:** So are altered ones.
- **Test:** `tests/ddl/test_implicit_rewrites.py`.
