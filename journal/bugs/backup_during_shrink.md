# A backup with the edited configuration failed during a shrink

- **Found by:** The independent test of the operator's tools.
- **Symptom:** From the deletion of a `[[data]]` entry until the end of the resize, `mppctl backup --config` failed, and advised the option that it had been given.
- **Cause:** The file's nodes replaced the stored ones, although the leaving node still had replicas.
- **Fix:** The backup keeps the stored entries that the file lacks, with the code of `start`. The independent test of that fix showed that
  `start` drops the entries of other machines from the stored file. It now keeps that file as `former_cluster.toml`, which only a backup reads.
  A second such start keeps the file of the first.
- **Test:** `tests/operations/test_backup_during_shrink.py`.
- **Cost:** None.
