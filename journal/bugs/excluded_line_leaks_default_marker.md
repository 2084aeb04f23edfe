# COPY with REJECT_TABLE stores a default instead of a value

**Found by** the independent test of the fixes for loads and derived tables

**Symptom.** A line had the `DEFAULT` marker, and `WHERE` excluded it. The next line got the default of that column. No
release has this bug: the fix of [the filter's second evaluation](reject_table_evaluates_filter_twice.md) caused it.

**Cause.** `RowReader::read_row` read the next line without a return to `NextCopyFrom`, which clears the markers.

**Fix.** The loop clears them too.

**Test.** `tests/load/test_reject_table.py`, `test_default_marker_of_an_excluded_line_is_discarded`.
