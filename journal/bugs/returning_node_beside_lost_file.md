# A returning node could not supply a file beside a lost one

- **Found by:** The independent test of replicas.
- **Symptom:** A damaged file stayed so for `mpp.repair_delay`, although a running node had it, and `mppctl start` timed out.
- **Cause:** The shard had its number of replicas, so the copy to that node was a move, which fails on a file that no node has.
- **Fix:** If all damage of the source is known to be unrepairable, a target with an old replica keeps the damaged files too. It then has fewer of
  them, and repairs the others.
- **Test:** `test_returning_node_supplies_a_file_beside_a_lost_one`, which was an expected failure.
- **Cost:** The shard can have an additional replica until the table with the lost file is dropped.
