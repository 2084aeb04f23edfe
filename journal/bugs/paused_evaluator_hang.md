# A query waited for ever for a paused evaluator

- **Found by:** The independent history check.
- **Symptom:** While a node's evaluator processes were paused, a query neither ended nor moved.
- **Cause:** The request had no timeout, and the engine kept answering probes.
- **Fix:** A request fails with 58030 once the evaluator's processor time has not advanced for 15 s, and
  so does a wait for an evaluator while none works. With
  replicas, the session then repeats the query without that node.
- **Test:** `test_paused_evaluator_hang` in `tests/queries/test_slow_expressions.py`.
