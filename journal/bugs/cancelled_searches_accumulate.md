# Cancelled regular expression searches accumulated on a node

**Found by.** A reading of the fix of `uninterruptible_call_blocks_queries`, reproduced on a real server.

**Symptom.** A client repeated a slow search after each timeout. After 16 attempts, a node with one executor thread had 17,
which competed for its processors and kept their rows in memory.

**Cause.** RE2 cannot stop a search. A long one gives up its slot in the pool, and a cancelled query no longer counts for admission.

**Fix.** A new long search waits, and can be cancelled, while two searches of cancelled queries per executor thread still run.
That delays the long searches of other sessions too. Limiting all long searches would have let one live query block them.

**Test.** `test_cancelled_searches_do_not_accumulate` in `tests/queries/test_slow_expressions.py`.
