# A past read restored a revoked access

**Found by.** The independent test of access rules, and the follow-up of earlier tests' leads. Cases: `past_read_restores_revoked_access`,
`policy_with_query_to_xml_reads_past`.

**Symptom.** After its row in a table of permissions was deleted, a role set `mpp.read_as_of`, and read the protected rows through a view, a
`SECURITY DEFINER` function or a policy with `query_to_xml`.

**Cause.** Only policies were checked, and every built-in function was accepted.

**Fix.** A view with several sources, or with a function that may run a query, needs the reader's own privileges on its sources. A function
that runs as another role reads no past table. Policies are classified by `analyze_node()`. Requiring `SELECT` behind every view was
rejected: a view of one table decides by each row's own values, as an accepted policy does.

**Test.** `tests/transactions/test_past_access.py`: `deleted_permission_stays_revoked`, `view_that_restores_no_permission_can_be_read`,
`policy_with_a_builtin_query_is_refused`.

**Cost.** Such views and functions raise 42501 in a past read, even if they check no permission.
