# A named snapshot replaced an automatic one

**Found by.** The follow-up of earlier tests' leads. Cases: `named_snapshot_shadows_automatic`.

**Symptom.** A role named a snapshot like an automatic one or like a timestamp, and the superuser's restore had 10 of 1,000 rows.

**Cause.** Named snapshots had precedence, and a `timestamptz` argument was passed on as text.

**Fix.** Automatic names are reserved and have precedence, and a `timestamptz` is never a name. With retention, only a superuser can name a
snapshot like a timestamp. An existing name of that form still works, but raises 42P09 if it is another ordinary role's and an automatic
snapshot matches too.

**Test.** `tests/transactions/test_past_access.py`: `named_snapshot_does_not_replace_an_automatic_one`.

**Cost.** Those names raise 42939.
