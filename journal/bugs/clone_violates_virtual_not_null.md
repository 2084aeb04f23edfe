# A clone had a validated NOT NULL that its rows violated

**Found by.** The independent test of the fixes to clones. Cases: `clone_violates_virtual_not_null`.

**Symptom.** After `SET EXPRESSION` on a virtual `NOT NULL` column, a clone of an earlier snapshot had the constraint and NULL in the
column, without a warning.

**Cause.** The age of the constraint's catalog row decided whether it was validated. `SET EXPRESSION` updates only `pg_attrdef`.

**Fix.** A `NOT NULL` on a virtual column, and every `CHECK` of its table, is no older than the column's expression.

**Test.** `tests/transactions/test_clone_sources.py`: `not_null_is_validated_after_a_new_virtual_expression`.

**Cost.** Such a clone reads its rows. The record of a table that release 0.3.0 has dropped keeps the constraint's own age.
