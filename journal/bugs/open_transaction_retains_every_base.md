# Open transactions retained bases and filled the list of snapshots

**Found by.** The independent tests of derived tables and of overload. Cases: `open_transaction_retains_every_base`,
`long_reports_fill_snapshot_list`.

**Symptom.** A READ COMMITTED transaction kept 400,000 dead rows that it could not read. With 50 views, the 52nd long report made every
advance fail with 54000.

**Cause.** Each query pinned the base of each candidate until its transaction ended. A dropped base also stayed in the list of 1 MB while
any session saw it.

**Fix.** A base needs no pin, since its reader's snapshot retains it. Once dropped bases take a quarter of the list, the oldest move to the
dispatcher's memory. Running queries keep them, and later ones read the tables. Dropping every unpinned base at once was rejected: each
REPEATABLE READ report would lose its views at the next advance.

**Test.** `tests/transactions/test_snapshot_retention.py`: `finished_queries_retain_no_base`, `long_reports_do_not_fill_the_list`.

**Cost.** Under that pressure the oldest reports read no view. If the dispatcher restarts, a running query of an evicted base fails with
72000.
