# The replacement of a damaged record table waited for a backup

**Found by.** A reading of the fix of `damaged_small_segment`, reproduced on real servers.

**Symptom.** The node served nothing for as long as a backup held its lock on `mpp_internal.records`.

**Cause.** The engine's main thread replaces the table with `TRUNCATE`, which waited for that lock.

**Fix.** The engine terminates the holders of the lock. With mirrors, the backup then uses other replicas;
otherwise it fails and can be repeated. Writing only to the intact table meanwhile was rejected, because a backup
could then read old records with a valid checksum.

A power loss during or right after the replacement was suspected too. It lost nothing in eight trials on a loop device,
with and without a checkpoint: the commit of a `TRUNCATE` is synchronous, and precedes the removal of the old files.

**Test.** `test_replacement_of_a_record_table_does_not_wait_for_a_backup` in `tests/storage/test_store_damage.py`.
