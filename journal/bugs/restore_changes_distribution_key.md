# A restore changes a distribution key that came from a dropped unique key

- **Found by:** The independent test of backup, restore and upgrade.
- **Symptom:** A table distributed by `order_id` is restored with the key `order_id, line`.
- **Cause:** The restored primary key chose the columns again, although the labels had already named them.
- **Fix:** In a restore, a new key keeps the columns if all keys contain them. That also works for the dumps of earlier
  releases.
- **Test:** `tests/derived/test_dump_states.py`.
- **Cost:** None.
- **Cases:** `restore_changes_distribution_key`.
