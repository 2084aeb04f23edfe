# A file that the leader had removed counted as verified

**Found by.** The follow-up of leads from the independent test of the core.

**Symptom.** A full node without records removed its obsolete salvaged files, although the only replica had a damaged file.
That file had replaced another one during the verification.

**Cause.** The leader gave the same answer for an intact file as for one that it no longer had.

**Fix.** The answers differ. After the second, the node lists the leaders' files again, and verifies the new ones. If they
change in each of 8 passes, it keeps the salvaged files until the next attempt of the copy.

**Test.** `test_salvaged_file_stays_if_its_replacement_changes_during_the_verification` in `tests/storage/test_store_damage.py`.
