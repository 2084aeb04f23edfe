# Nested enum comparisons took gigabytes

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** One filter on an enum of 300 labels took 820 MB on each node.
- **Cause:** The order of an enum value was a CASE with a copy of the operand for each label, so nesting
  multiplied the size.
- **Fix:** The kernel `map_constants` looks the value up in one table, and has the operand once.
- **Test:** `test_enum_comparison_memory` in `tests/queries/test_function_context.py`.
