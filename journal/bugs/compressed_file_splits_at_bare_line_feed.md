# A bare line feed ended a row of a compressed file

**Found by** the independent test of file formats. Cases: `compressed_file_splits_at_bare_line_feed`.

**Symptom.** In a CR LF file that was compressed or matched by a glob, `do<LF>not ship` was stored as `do`. The plain
file is refused.

**Cause.** `FileInput::append_lines` rewrote the line ends before PostgreSQL could check them.

**Fix.** It refuses a line that has another end than the first, or an unquoted line feed.

**Test.** `tests/load/test_input_files.py`: `test_compression_changes_no_result`. It compares seeded random files with
their compressed form.
