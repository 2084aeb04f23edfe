# An older CHECK with a size function differs from the same text

- **Found by:** The independent review of the fix for `size_function_outside_plans`, which introduced it.
- **Symptom:** ATTACH PARTITION refuses a table whose CHECK has the text of its parent's, if that was stored
  by release 0.2.0 or before the extension was installed.
- **Cause:** Only the newer one names the function in schema `mpp`.
- **Fix:** Before a statement that compares or merges the expressions of a parent and a child, the older
  CHECKs and defaults of those tables are stored with the extension's functions. The same goes for a CHECK
  that `LIKE` copies. Such a statement reads the constraints and defaults of those tables once more.
- **Rejected:** Undoing the first fix would leave such checks silently wrong. An update script would miss
  the databases that install the extension later.
- **Test:** `test_check_with_a_size_function_from_before_the_extension` in `tests/clients/test_information_leaks.py`.
