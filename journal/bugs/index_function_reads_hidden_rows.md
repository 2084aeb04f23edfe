# An index check passed existing rows to the caller's function

- **Found by:** The independent test of access guards.
- **Symptom:** A role with only INSERT received the indexed value of every row, through its own
  `lower()`.
- **Cause:** The check evaluates the index for existing rows, under the caller's `search_path`. The
  relation cache also keeps SQL functions inlined under that path.
- **Fix:** If the role cannot read all rows, the check reads the stored expressions, and drops from the
  path each schema in which the role could shadow a function, operator or type. It keeps the caller's
  role, so no code runs with more privileges. A first version used the path of CREATE INDEX; its review
  showed that existing and new rows then got different keys, which admitted duplicates.
- **Test:** `test_index_function_reads_hidden_rows` and `test_index_function_keeps_its_schemas` in
  `tests/clients/test_information_leaks.py`.
