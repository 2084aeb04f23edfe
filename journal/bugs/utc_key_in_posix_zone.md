# A key AT TIME ZONE 'UTC' was wrong in the zone 'UTC+3'

- **Found by:** The independent test of view matching.
- **Symptom:** Sums by the documented key were shifted by the session's offset. An advance in such a session stored
  wrong keys for all others.
- **Cause:** `'UTC'` is an abbreviation, which PostgreSQL 18 looks up first in the session's zone. The definition is
  bound in each session.
- **Fix:** Maintenance runs in the zone UTC. A reader resolves each zone name of the definition, and reads the tables if
  its settings redefine one.
- **Test:** `tests/derived/test_view_dependence.py`: `test_session_that_redefines_utc`,
  `test_session_that_redefines_a_full_zone_name`.
- **Cost:** Such a session does not read those views.
- **Cases:** `utc_key_in_posix_zone`, `view_key_depends_on_setting`.
