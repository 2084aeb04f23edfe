# A view stored the result of an immutable function that reads a setting

- **Found by:** The independent test of view matching. The code review found further functions.
- **Symptom:** With `age`, `quote_ident` or an output function in a key, another session got the stored group and a
  second one with a negative count.
- **Cause:** `analyze_function` reported no settings for any function that is declared immutable.
- **Fix:** `kImmutableReaders` lists those that read one. A view with such a call stores no rows, so that queries read
  the tables. It is not refused, because the definitions and dumps of 0.3.0 must keep working.
- **Also:** The independent test of that fix found that such a view of 0.3.0 kept its base. A worker now resets it once
  (`tests/operations/test_upgrade_dependent_views.py`).
- **Test:** `tests/derived/test_view_dependence.py`: `test_dependent_definition_reads_the_table`,
  `test_dump_of_a_dependent_definition_is_restored`.
- **Cost:** Such a view no longer speeds queries up. Each use of a view examines its expressions.
- **Cases:** `age_depends_on_zone`, `view_key_depends_on_setting`.
