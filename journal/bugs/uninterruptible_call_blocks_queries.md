# One call that could not be interrupted blocked other queries

- **Found by:** The independent review of the fixes to functions and cleanup.
- **Symptom:** After `translate()` of megabytes with a long alphabet was cancelled on all evaluators of
  a node, other queries that need one failed after 15 s. One search of megabytes with a pattern of
  hundreds of positions occupied an executor thread until it ended.
- **Cause:** PostgreSQL's `translate()` has no interrupt check, and RE2 has no way to suspend a search.
- **Fix:** `translate()` runs on one part of the text at a time. A search that may be long gives up its
  slot in the executor pool. If it is cancelled, it still uses a processor until it ends. A session
  has no other thread, and ignored its timeout meanwhile (`coordinator_regex_ignores_cancel`), so it uses
  PostgreSQL's matcher for such a search.
- **Test:** `test_uninterruptible_call_blocks_queries` and `test_long_search_on_the_coordinator_can_be_cancelled` in `tests/queries/test_slow_expressions.py`.
