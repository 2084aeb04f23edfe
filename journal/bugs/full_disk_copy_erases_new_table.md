# A copy to a full disk could erase a new table from a current replica

- **Found by:** A reading of the code in the independent test of replication; reproduced on three nodes in one process, not on real servers.
- **Symptom:** After the failed copy, the target's old replica was still complete, but had no rows of a table that it had committed. A recovery
  from it, which needs no acceptance while it is current, would have lost them.
- **Cause:** A copy that runs out of space frees the tables that the source's manifest lacks. The manifest of an early round also lacks a table
  whose first transaction is still prepared on the source.
- **Fix:** The target requests a manifest for which the source first settles its prepared transactions, and frees nothing without it.
- **Test:** `ReplicaServiceTest.CopyToAFullDiskKeepsATableWhoseFirstCommitTheSourceHasNotSettled`.
- **Cost:** One more manifest for each copy that fails on a full disk.
