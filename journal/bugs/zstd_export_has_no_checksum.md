# An exported zstd file had no checksum

**Found by** the independent test of file formats. Cases: `zstd_export_has_no_checksum`.

**Symptom.** About 70 of 100 flipped bits loaded as other values.

**Cause.** Arrow's codec omits the content checksum by default.

**Fix.** Each frame has one.

**Cost.** 4 bytes for each frame.

**Test.** `tests/load/test_input_files.py`: `test_damaged_export_is_refused`.
