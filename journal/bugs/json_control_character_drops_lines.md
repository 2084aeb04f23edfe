# A control character hid valid JSON lines

**Found by** the independent test of file formats. Cases: `json_control_character_drops_lines`.

**Symptom.** With `ON_ERROR ignore`, the 979 valid lines between two lines with a raw byte 0x01 were skipped as one row.

**Cause.** JSON lines were split as CSV with the quote 0x01, which only valid JSON lacks.

**Fix.** The quote and the delimiter are 0xFE and 0xFF. UTF-8 cannot contain them, so a file with one fails the encoding
check.

**Test.** `tests/load/test_json_lines.py`: `test_invalid_line_hides_no_other_line`.
