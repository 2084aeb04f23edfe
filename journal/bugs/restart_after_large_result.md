# A query failed with 54M02 instead of restarting

- **Found by:** A lead of the independent test of plans and operators.
- **Symptom:** A query with over 64 MB of result failed with "an exchange has more than max_row_count".
- **Cause:** Nodes without build rows skip a join's probe side, so they sent their rows before an
  underestimated broadcast there had failed. Only 64 MB were held back.
- **Fix:** A plan of that shape that can restart holds back its whole result, in a temporary file.
- **Test:** `test_query_restarts_after_some_nodes_have_sent_a_large_result` in
  `tests/queries/test_repeated_evaluation.py`.
