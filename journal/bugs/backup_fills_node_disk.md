# A backup filled a data node's disk

- **Found by:** The independent test of the operator's tools (`backup_records_fill_node_disk`, `cut_backup_retains_files`).
- **Symptom:** `backup --on-nodes` used up the reserve with the node's records, and left them. After a cut link, the backup's idle session
  made the node retain all files for over two hours.
- **Cause:** Only segment files were checked against the free space. Only the client's side of a session sent keepalives.
- **Fix:** The records are checked too, and removed after a failure. The sessions of `mppctl` set the server's keepalives, and end 30 s after
  their client has vanished.
- **Tests:** `tests/storage/test_scarce_space.py`.
- **Cost:** One more scan of the record table for each part.
