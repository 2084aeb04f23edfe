# One faulty replica failed or hung every backup

Found by the independent test of the operator's tools.

**Symptom.** A damaged file of a leader failed the backup although its follower was intact. A paused node hung
it, and a paused coordinator hung `resize` (`resize_with_paused_coordinator`).

**Cause.** The backup chose its sources once, and mppctl waited for replies without a limit.

**Fix.** The backup starts again without the node that failed. While mppctl waits for a reply, it pings the
server, and gives up after 20 s without an answer. A backup still does not start the repair of the file; a
read or the scrubber does.

**Test.** `test_damaged_replica_is_replaced_by_its_mirror`, `test_resize_ends_if_the_coordinator_is_paused`.
