# mppctl took a missing answer for a safe one

- **Found by:** The independent tests of procedures and of leads (`stop_without_free_connection`, `stop_proceeds_after_failed_check`,
  `status_check_ignores_down_node`, `metrics_omit_up_for_refused_password`).
- **Symptom:** `stop --node` stopped a shard's last replica if the coordinator had no free connection, was paused, or failed the query.
  `status --check` passed beside a dead node whose shards had moved. `metrics` omitted `mpp_up` for a refused password.
- **Cause:** Every failure but a timeout counted as a stopped coordinator, and a missing result as no shards. The check listed only
  nodes with replicas. An exception skipped the gauge.
- **Fix:** Only a refused connection means a stopped coordinator. Every query of the guard, including that for mirrors, is
  repeated until the deadline, and then refuses the stop. A node that is not drained must be up. The gauge is always printed.
- **Tests:** `tests/operations/test_stop_guards.py`, `test_check_names_a_down_node_whose_shards_have_moved`.
- **Cost:** While the coordinator's machine is unreachable, `stop --node` needs `--immediate`, also without mirrors.
