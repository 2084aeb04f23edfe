# A tablespace kept a standby from being attached again

- **Found by:** The follow-up of leads about the operator's tools.
- **Symptom:** `attach-standby` stopped the server, and then failed with `directory ... exists but is not empty`.
  `start --standby` failed likewise after it had stored the standby, and so did each later `start`.
- **Cause:** `pg_basebackup` writes a tablespace to the coordinator's path for it, where the replaced server, or on
  one machine the coordinator itself, has its files.
- **Fix:** The copy goes to a subdirectory of each tablespace of the replaced server, and is renamed when it is
  complete. If it contains a probe file from that tablespace, the coordinator uses the same directory, and nothing is
  replaced. A standby on the coordinator's machine is refused before it is stored.
- **Limit:** `mppctl` removes no files of a tablespace that the server does not have yet. After an interrupted first
  copy, the operator must empty the directory that the error names.
- **Test:** `tests/standby/test_standby_tablespaces.py`.
