# A subtransaction in a parallel plan crashed the coordinator

- **Found by:** The independent review of the query fixes, which had made it much easier to reach.
- **Symptom:** A function that read a distributed table in the parallel plan of a writing statement
  failed with 25000, and the next ROLLBACK crashed the server.
- **Cause:** The commit of a subtransaction starts a new command, which parallel mode forbids.
  `run_in_subtransaction()` did not roll back after a failed commit.
- **Fix:** It does. In parallel mode it ends with a rollback that keeps the locks.
- **Test:** `test_leader_reads_in_the_parallel_plan_of_a_writing_statement` in
  `tests/queries/test_parallel_plans.py`.
