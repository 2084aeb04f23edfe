# The view scheduler runs a role's function as the superuser

- **Found by:** The independent test of access rules.
- **Symptom:** A role adds a partition with an expression key to a table that has a copy. Within a second, the scheduler
  calls the key's function as the superuser. So does each reader of `mpp.incremental_views`.
- **Cause:** `find_unusable_reason` ran outside the owner's scope, and `RelationGetPartitionKey` simplifies the key's
  expressions.
- **Fix:** Each entry point enters a `RestrictedRoleScope`. The owner's role alone is not enough: a superuser's view may have
  another role's source, which that role can change at any time. The scope therefore also refuses every user-defined
  function, through `object_access_hook`, and a copy reads the key's columns from the catalog. `SwitchToUntrustedUser` was
  not used, because it fails for a reader that cannot assume the owner's role.
- **Test:** `tests/derived/test_user_code.py`.
- **Cost:** A level of settings for each copy or view that a query considers; not measured.
- **Cases:** `scheduler_runs_partition_key_as_superuser`.
