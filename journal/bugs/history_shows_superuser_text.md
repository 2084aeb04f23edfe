# The query history showed a superuser's message to another role

**Found by.** The independent test of access rules. Cases: `history_shows_superuser_text`.

**Symptom.** After `SET SESSION AUTHORIZATION`, that role read the whole message, with a password.

**Cause.** An entry was visible to the session user at its first dispatch.

**Fix.** It is visible to the role that has logged in, as in `pg_stat_activity`.

**Test.** `tests/transactions/test_past_access.py`: `query_history_hides_the_text_of_a_superusers_session`.

**Cost.** A role does not see the statements that a pooler runs for it in that way.
