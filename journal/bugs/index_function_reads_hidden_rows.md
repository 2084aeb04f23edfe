# An index check passed existing rows to the caller's function

- **Found by:** The independent test of access guards.
- **Symptom:** A role with only INSERT received the indexed value of every row, through its own
  `lower()`.
- **Cause:** The check evaluates the index for existing rows, under the caller's `search_path`. The
  relation cache also keeps SQL functions inlined under that path.
- **Fix:** If the role cannot read all rows, the check reads the stored expressions and evaluates them
  with the restricted path of CREATE INDEX. It keeps the caller's role, so no code runs with more
  privileges. Cost: for such a role, an index function must qualify its names.
- **Test:** `test_index_function_reads_hidden_rows` in `tests/test_hidden_values.py`.
