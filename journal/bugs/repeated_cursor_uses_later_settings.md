# A sorted cursor that was repeated used the later settings of its session

**Found by** the independent test of the fixes for repeated reads

**Symptom.** A session changed `IntervalStyle`, `extra_float_digits` or `DateStyle` after the first fetch of a large
sorted cursor, and a data node was killed. The rest of the result lacked rows or had other values, or failed with XX000.

**Cause.** Each attempt sent the current settings to the data nodes.

**Fix.** Every attempt gets those of the first one.

**Cost.** None.

**Test.** `tests/replication/test_repeated_cursor_settings.py`.
