# mpp.tables lists {NULL} as the placement of an incremental view

- **Found by:** The independent test of backup, restore and upgrade.
- **Symptom:** `distributed_by` and `order_by` are `{NULL}` for a view with those options.
- **Cause:** The view's own label, which lists column numbers, was read as that of a column.
- **Fix:** `mpp.tables` reads both forms.
- **Test:** `tests/derived/test_dump_states.py`.
- **Cost:** None.
- **Cases:** `view_placement_is_null`.
