# A matched min or max ignored its collation

- **Found by:** The independent test of view matching.
- **Symptom:** `min` of a text key returned `Puma` instead of `adidas` once a view matched.
- **Cause:** `derive_aggregate` built its aggregate field by field, and omitted the collation.
- **Fix:** It copies the aggregate, and then replaces its expressions.
- **Test:** `tests/derived/test_rewrite_properties.py`: `test_extremes_keep_their_collation`.
- **Cost:** None.
- **Cases:** `matched_extreme_ignores_collation`.
