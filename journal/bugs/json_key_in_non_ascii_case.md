# A name in another case matched only in ASCII

**Found by** the independent test of file formats. Cases: `json_key_in_non_ascii_case`.

**Symptom.** The key `Имя` left the column `имя` NULL. Parquet refused such a file.

**Cause.** Both readers folded only ASCII letters.

**Fix.** Both use `is_equal_ignoring_case`, which applies Unicode's case folding through ICU.

**Test.** `tests/load/test_json_lines.py`: `test_key_in_another_case`. `tests/load/test_parquet_types.py`:
`test_name_in_another_case`.
