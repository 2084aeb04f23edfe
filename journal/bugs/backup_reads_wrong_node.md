# A backup read a part from the wrong server

- **Found by:** The independent test of the operator's tools.
- **Symptom:** With two `[[data]]` entries exchanged, or with an entry that already named a node's copy on a new
  host, `backup` and `verify-backup` succeeded, but the backup could not be restored.
- **Cause:** The addresses came from the configuration, and the replica ids that were checked are equal on all nodes.
- **Fix:** Each node's index, host and engine port must equal those in `mpp.nodes`, and the server that answers
  must have that index.
- **Test:** `test_backup_reads_wrong_node` in `tests/operations/test_backup_completeness.py`.
