# A standby was elected after an older disk of its coordinator had detached it

- **Found by:** The independent test of replication, as a lead from reading.
- **Symptom:** The coordinator returned with a disk that lacked no commit, but had an earlier election record, and detached its standby with that. The standby then won the later record.
- **Cause:** The standby compared the epochs only of nodes that had restarted.
- **Fix:** It counts no vote of a node whose epoch it has not replayed.
- **Test:** `test_standby_is_not_elected_after_an_earlier_record_has_detached_it`.
- **Cost:** An election waits for the replay of the coordinator's last start.
