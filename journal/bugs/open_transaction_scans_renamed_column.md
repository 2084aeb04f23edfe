# A change scan in an open transaction read a renamed column

**Found by.** The fix of `change_scan_reads_renamed_column`.

**Symptom.** A `READ COMMITTED` transaction was open, and had no lock on the table. Another one renamed a column, gave its name to a
second column, and committed. The next statement's `(data).name` read the former column if the statement took its first new lock
between resolving that field and planning, as for a subquery in `WHERE`.

**Cause.** The parser resolved the field from the outdated type cache. The later lock refreshed the cache, so the planner no longer had the
parsed name, and the rename preceded the statement's snapshot.

**Fix.** The lookup of a name in the schema `mpp` now accepts the invalidation messages, so `mpp.get_changes` has current fields, and
the statement succeeds. For all other ways to reach a field, the hook after parse analysis locks the table, and raises 40001 if the
session has received the rename of that column during the statement. A prepared statement therefore never keeps an outdated field.

**Rejected.** Parsing again needs the parse mode and the hooks of PL/pgSQL, which the hook does not get. The source text cannot tell which
of two exchanged names a field had.

**Test.** `tests/queries/test_change_scan_types.py`: `open_transaction_reads_no_renamed_column`, `field_that_precedes_every_refresh_of_the_caches`.

**Cost.** If a statement reads a change scan through a view or has `mpp` in its search path, and is the transaction's first to learn of a rename, it gets 40001
also when it selects the column by its new name.
