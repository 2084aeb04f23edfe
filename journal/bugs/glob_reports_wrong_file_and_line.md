# A rejected row was reported in the preceding file

**Found by** the independent test of file formats. Cases: `glob_reports_wrong_file_and_line`.

**Symptom.** After a header with a quoted line break, `REJECT_TABLE` named a wrong line, and at the start of a file the
wrong file.

**Cause.** PostgreSQL does not count a quoted line feed in its first line, but `FileInput` did.

**Fix.** `FileInput` counts the first line of the input as PostgreSQL does.

**Test.** `tests/load/test_input_files.py`: `test_rejected_row_names_its_file`.
