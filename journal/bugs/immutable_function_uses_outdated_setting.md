# A cursor kept the old setting of an immutable function

- **Found by:** The independent test of SQL on the data nodes.
- **Symptom:** After `SET TIME ZONE`, later rows of `AT TIME ZONE 'IST'` had the old offset, without 55000.
- **Cause:** See [age_depends_on_zone](age_depends_on_zone.md).
- **Fix:** Those functions report their settings, unless a constant such as `'Europe/Paris'` rules the dependence out.
  So do an extension's output functions and its functions of a record.
- **Not covered:** A PL/pgSQL function that its author has declared immutable is taken at its word.
- **Test:** `tests/queries/test_immutable_functions.py`.
- **Cost:** Such a cursor can raise 55000 after a change of that setting.
- **Cases:** `immutable_function_uses_outdated_setting`.
