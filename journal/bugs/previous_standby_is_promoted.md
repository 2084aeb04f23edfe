# A standby of 0.3.0 was promoted under cluster version 7, and nothing served

- **Found by:** The independent test of rolling upgrades.
- **Symptom:** The standby was attached or restarted with the old `mppctl`. It won the next election, and then could not load the layout. The healthy coordinator had stopped itself.
- **Cause:** The coordinator compared the active version with the data nodes' releases, but not with its standby's. Release 0.3.0 checks it only after its promotion.
- **Fix:** The coordinator sends such a standby no election record, and logs why. The standby then discards its own, also in 0.3.0, and still confirms commits.
  A detachment would need an election, which is not automatic with fewer than three data nodes.
- **Test:** `test_previous_standby_is_not_promoted_under_the_new_version` in `tests/operations/test_upgrade_with_standby.py`.
- **Cost:** None. A standby that is started with 0.3.0 and never reaches its coordinator keeps its record. If it is promoted, it serves once it is started with the new release.
