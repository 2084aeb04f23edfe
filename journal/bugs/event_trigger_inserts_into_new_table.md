# An event trigger's rows stayed on the wrong shards

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** Key lookups missed them, and the key got duplicates.
- **Cause:** A new table got its distribution after the trigger, without a rewrite.
- **Fix:** It is rewritten if it was written. Until then, a lookup by the new key asks all shards.
- **Test:** `tests/ddl/test_implicit_rewrites.py`.
