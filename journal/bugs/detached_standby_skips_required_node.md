# A detached standby that has missed a resize is promoted by rolled-back voters (open)

- **Found by:** The independent test of the fixes for restarts and elections.
- **Symptom:** A paused standby was detached, a resize put a drained node into use, and an update committed. The coordinator was killed, and the standby's only voter returned with
  a disk from before the detachment. `mppctl promote` succeeded, and queries lacked the update, even while the other node ran and objected.
- **Cause (from the code):** A standby's disk counts as confirmed from its first catch-up until its postmaster ends, also across a detachment that it has missed. It then asks only the voters of its
  last record, and ignores the objection of a node that its map does not list. A restarted standby gets no votes.
- **Release 0.3.0** has the loss too, also after a plain growth. It stops the server if the formerly drained node objects; 0.3.1 does not, probably because
  it accepts objections only from nodes in use, so that a restored cluster can ignore the original's disks.
- **Fix:** None has been tried. The standby could lose its confirmation when a voter has restarted, and each node of its cluster could be allowed to reject its history.
- **Test:** `tests/standby/test_detached_standby_after_resize.py`, with expected failures.
