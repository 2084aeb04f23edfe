# Users' event triggers made mppctl fail

- **Found by:** The independent review of the fix for `mppctl_search_path`, which had introduced it. No
  release has it.
- **Symptom:** `mppctl` failed in a database whose event trigger names an object without its schema.
- **Cause:** The trigger ran with the fixed `search_path` of mppctl's session.
- **Fix:** Those sessions fire no event trigger.
- **Test:** `test_commands_fire_no_event_trigger` in `tests/operations/test_mppctl_privileges.py`.
