# JSON lines with mixed line ends were refused

**Found by** the independent test of file formats. Cases: `json_mixed_line_ends_refused`.

**Symptom.** A concatenation of a Windows and a Unix file failed with "unquoted carriage return found in data".

**Cause.** PostgreSQL's CSV reader, which splits the lines, demands the line end of the first line.

**Fix.** `LineEndConverter` turns CR LF and CR into LF where a JSON input is read.

**Test.** `tests/load/test_json_lines.py`: `test_mixed_line_ends`.
