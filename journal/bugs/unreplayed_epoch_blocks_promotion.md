# A query on the standby blocked its promotion after a restart of the dispatcher

Found by the independent test of the coordinator's state.

**Symptom.** `mppctl promote` did not get enough votes, although all data nodes were up. Release 0.3.0 did not have this.

**Cause.** A vote counts only once the standby has replayed the voter's epoch, but conflicting sessions were ended only after the election.

**Fix.** An election that needs the replay ends those sessions. If a vote waits for an epoch, it also ends `pg_wal_replay_pause()`.

**Test.** `tests/standby/test_unreplayed_epoch.py`.

**Cost.** Such sessions and pauses also end in an election that the standby then loses.
