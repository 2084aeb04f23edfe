# A set function with a ctid raises the errors of excluded rows beside another function (open)

**Found by** the independent test of the fixes for ctids

**Symptom.** A `STABLE` SQL set function that mentions a ctid computes rows and columns that its caller excludes, so
their errors appear, also on heap tables. That needs another user-defined function in `FROM`, or a wrapper. Release 0.3.0 inlines it.

**Cause.** [The guard of ctid conditions](ctid_ranges_miss_rows.md) lets PostgreSQL inline such a function only if it
has traced every call. It does not trace other functions.

**Fix.** None has been tried. The guard could trace every function that PostgreSQL inlines.

**Test.** `tests/queries/test_ctid_function_beside_user_function.py`, with expected failures.
