# A JSON export cut rows at the end of a message

**Found by** the independent test of file formats. Cases: `json_export_splits_rows_in_messages`.

**Symptom.** `COPY TO STDOUT (FORMAT jsonl)` sent messages of 64 kB, which ended within lines and characters.

**Cause.** JSON lines shared the output path of Parquet.

**Fix.** Each line is one message.

**Test.** `tests/load/test_export_formats.py`: `test_each_json_line_is_one_message`.
