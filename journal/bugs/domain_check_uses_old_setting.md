# A domain constraint uses the old value of a setting

- **Found by:** The review of the settings guard.
- **Symptom:** `WHERE cost::affordable = 0` passes after the statement, or a `SET` between two fetches, has changed a
  setting that the domain's `CHECK` reads. PostgreSQL raises 23514.
- **Cause:** The analysis took only the effect of a domain's constraints, and not the settings that they read.
- **Fix:** It collects those settings for a cast, for a domain that a stable function's body names, and for the types of
  arguments and results. It includes the domains of elements and fields, which input functions and JSON functions check.
- **Test:** `test_domain_constraint_follows_a_changed_setting` in `tests/queries/test_setting_changes.py`.
