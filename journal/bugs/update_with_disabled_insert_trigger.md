# A bulk UPDATE skipped a foreign key whose insert trigger was disabled

- **Found by:** The search for shared causes.
- **Symptom:** 2,000 invalid references committed.
- **Cause:** The keys were listed by their insert triggers, but update triggers were always taken as
  covered.
- **Fix:** An update trigger is covered only if its constraint is in that list.
- **Test:** `tests/queries/sql_cases/update_with_disabled_insert_trigger.sql`.
