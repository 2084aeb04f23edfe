# A past GROUP BY relied on a newer primary key

**Found by.** The follow-up of earlier tests' leads. Cases: `past_group_by_uses_newer_key`.

**Symptom.** `SELECT amount ... GROUP BY id` took any row's amount: a total of 25 or 45 instead of 35.

**Cause.** The parser accepts columns that depend on a current key, which past rows may violate.

**Fix.** Each key in `Query::constraintDeps` must be in the snapshot, or the read raises 55000. This covers views and inlined functions.

**Test.** `tests/transactions/test_past_tables.py`: `past_groups_do_not_rely_on_a_later_key`.

**Cost.** A key that was renamed since the snapshot counts as new.
