# Files of two tables had one content key

- **Found by:** The independent tests of clones, of the upgrade and of leads (`dropped_clone_unlinks_source_files`,
  `shared_files_stay_at_risk`, `split_exchanges_parts_of_two_tables`).
- **Symptom:** After a resize and a restart, dropping a clone unlinked its source's files in every replica. With other
  distribution columns, one table got the other's parts.
- **Cause:** The key of a segment without a file is the hash of its bytes, and a split derived its parts' keys from that
  alone. A copy stored each key once. After a restart each record opened the file, and the first to close it unlinked it.
- **Fix:** A part's key includes the storage id. Stored keys stay equal, so nothing trusts a key across tables any longer:
  `SegmentFiles` releases a file after its last opening, a copy stages and reuses segments by table and compares the checksums
  in the names, as does the reuse of a salvaged file, and the exporter names a second file with an equal key by its file name.
  That needs no new field, so a node of 0.3.0 fetches the right file too.
- **A source of 0.3.0** sends the first file with the key for both tables, and the receiver refuses it by the checksum in the name. That stalled a
  resize during a rolling upgrade once. A copy now prefers a source with the later release (`CopyPrefersTheSourceWithTheLaterRelease`; the stall itself
  was not repeated). If all replicas are on 0.3.0, no request can name the second file, and the copy is retried until one is upgraded.
- **Not repaired:** Parts that a move has already exchanged. The table must be reloaded.
- **Tests:** `content_key_test.cc`, and `test_tables_that_share_files_are_independent` for a cluster and a backup of 0.3.0.
- **Cost:** During a rolling upgrade, the replicas of the two releases give their parts different keys, so a follower
  fetches the leader's parts once.
