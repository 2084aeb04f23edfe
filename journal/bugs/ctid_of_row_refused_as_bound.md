# The ctid of a row was refused as a bound

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** `b.ctid < a.ctid` raised 0A000 for one row in 32,768. No release has this bug.

**Cause.** An exclusive bound with the offset 1 counted as the start of a block.

**Fix.** A comparison between the ctids of two rows needs no check. That guard has since [been replaced](ctid_tested_outside_statement.md).

**Test.** `tests/queries/test_ctid_row_bounds.py`.
