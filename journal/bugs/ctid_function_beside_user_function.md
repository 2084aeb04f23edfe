# A set function with a ctid raised the errors of excluded rows beside another function

**Found by** the independent test of the fixes for ctids

**Symptom.** A `STABLE` SQL set function that mentions a ctid computed rows and columns that its caller excludes, so
their errors appeared, also on heap tables. That needed another user-defined function in `FROM`, or a wrapper. A condition such as
`to_jsonb(r) ->> 'id' = '1'` on the function's row raised 0A000. No release has these bugs.

**Cause.** [The guard of ctid conditions](ctid_ranges_miss_rows.md) let PostgreSQL inline such a function only if it
had traced every call, and refused every condition that it could not classify.

**Fix.** [The size now covers the ctids](ctid_tested_outside_statement.md). The remaining check of offsets is added after inlining,
and only to comparisons of tids.

**Test.** `tests/queries/test_ctid_function_beside_user_function.py`, and the form `json` in `tests/queries/test_ctids.py`.
