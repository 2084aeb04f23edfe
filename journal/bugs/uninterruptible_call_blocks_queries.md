# One call that cannot be interrupted blocks other queries

- **Found by:** The independent review of the fixes to functions and cleanup.
- **Symptom:** After `translate()` of megabytes with a long alphabet was cancelled on all evaluators of
  a node, other queries that need one failed after 15 s. One search of megabytes with a pattern of
  hundreds of positions occupies an executor thread until it ends.
- **Cause:** PostgreSQL's `translate()` has no interrupt check, and RE2 has no way to suspend a search.
- **Fix:** Open. Ending an evaluator from a signal handler is unsafe, and killing it restarts the node.
- **Test:** The expected failure `test_uninterruptible_call_blocks_queries` in
  `tests/test_slow_expressions.py`.
