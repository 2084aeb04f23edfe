# A subquery that only a cursor's recheck reached had the partitions and the role of the fetch

- **Found by:** The independent test of [the recheck's own state](recheck_shares_statement_state.md). Release 0.3.0 has the bug.
- **Symptom:** A locking cursor had a correlated subquery that only the new version of a concurrently updated row reached. After the session's `DETACH PARTITION`, its total
  omitted that partition. After `SET ROLE`, it failed with 42501 if it also read a heap table.
- **Cause:** The recheck's copy of a scan runs by itself if the original has not started and has repetition filters. It is created at the fetch, and took the state of that moment.
- **Fix:** The copy has the role and the search path of its original. After an attachment or detachment it reads the original, whose saved plan has no such filters.
  It also keeps its source until it is restarted, so that it cannot continue with the batches of another run.
- **Test:** `tests/writes/test_recheck_starts_subquery_late.py`. The change of the source within a run has no test.
- **Cost:** None.
