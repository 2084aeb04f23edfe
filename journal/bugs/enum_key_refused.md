# A view refused enum and bytea keys

- **Found by:** The independent test of view matching.
- **Symptom:** 0A000 "whose equal values can differ", although they cannot.
- **Cause:** The analysis refused every type without a native vector.
- **Fix:** It accepts the types whose bytes decide equality. The default distribution and order omit such keys.
- **Test:** `tests/derived/test_rewrite_properties.py`: `test_key_whose_bytes_decide_equality`.
- **Cost:** None.
- **Cases:** `enum_key_refused`.
