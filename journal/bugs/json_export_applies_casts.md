# An export in JSON lines of `hstore[]` or of an empty vector did not load back

- **Found by:** A review of the export's conversions, and then a round trip of 60 types and their arrays.
- **Symptom:** The load failed, or skipped the rows with `ON_ERROR ignore`.
- **Cause:** `to_json()` applies an element type's cast to `json`, whose result the input function does not read. An empty `int2vector` or `oidvector`
  has an empty text, which the test for a missing brace did not match.
- **Fix:** Elements with such a cast are written as their texts, as a value of that type already was outside an array. An empty text becomes a string.
- **Test:** `tests/load/test_type_round_trips.py`.
- **Cost:** A reader of `hstore[]` gets strings instead of objects. `to_json(column)` in the query gives the objects.
