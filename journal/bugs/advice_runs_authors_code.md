# The view advisor runs the code of a statement's author

- **Found by:** The independent test of access rules.
- **Symptom:** `mpp.advise_views()` calls a function of a partition key or an index as the caller. It runs the constraint of
  a domain as a role that the author has left, and fails with any 40001 that this raises.
- **Cause:** Only the analysis of a statement ran as its author, and it ran whatever code the statement's types had by then.
- **Fix:** All advice is computed in a `RestrictedRoleScope` that refuses user code, and a step that would run any is
  omitted. Rows are counted as the table's owner.
- **Test:** `test_advice_runs_no_code_of_an_author` in `tests/derived/test_user_code.py`.
- **Cost:** No advice for a statement with an array constant of a domain whose constraint calls a user's function, or whose
  table's partition key calls one with constant arguments.
- **Cases:** `advice_runs_partition_key_as_caller`, `advice_counts_rows_as_caller`, `advice_uses_revoked_membership`,
  `advice_fails_for_authors_domain`.
