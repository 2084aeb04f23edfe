# The upgrade moved a sequence back

**Found by.** The independent test of the operator's tools.

**Symptom.** After `setval(s, 1000, false)` on the sequence of an unlogged distributed table, the
upgrade from 0.2.0 made it continue after the column's largest value, 10.

**Cause.** The repair of reset sequences took every unused sequence for a reset one, and set it to
the column's maximum. No release had this bug.

**Fix.** It considers only the values between the sequence's next value and its end.

**Test.** `test_upgrade_moves_sequence_back`.
