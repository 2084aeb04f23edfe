# A cursor that moved to other nodes returned numeric rows twice

**Found by** the independent check of clients' histories

**Symptom.** After a planned stop or a lost node, a cursor returned thousands of rows again, and then failed with 08006.
Its `numeric` column had a `NaN` or a very long value. Release 0.3.0 only has the error, by its source; the duplicates
came with [the fix of long cursors](host_stop_fails_long_cursor.md).

**Cause.** A vector stores all its numerics as text if one needs that, and the batches differ between attempts. A value
therefore had two fingerprints.

**Fix.** A numeric in text is hashed as its digits and scale if it fits. A scan that computes floats holds its new rows
back again, since their last bits can depend on the node.

**Cost.** Parsing those values.

**Test.** `tests/replication/test_repeated_numeric_rows.py`.
