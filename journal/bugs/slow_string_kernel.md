# Slow string kernels blocked a node and ignored cancellation

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** Two cancelled LIKE statements on a value of 2 MB delayed another query by 20 s.
- **Cause:** LIKE, trimming and substring search can take quadratic time, and neither yielded nor tested
  for cancellation.
- **Fix:** `count_steps` does both for LIKE, trimming and regular expressions. `strpos`, `split_part`
  and `replace` search in linear time.
- **Test:** `test_slow_string_kernel` in `tests/queries/test_slow_expressions.py`.
