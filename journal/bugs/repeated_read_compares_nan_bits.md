# A repeated read told NaNs apart by their bits

- **Found by:** A reading of the code; reproduced only in a unit test.
- **Symptom:** A cursor that continues on other nodes fails with 08006 if a returned `NaN` recurs with the other sign.
- **Cause:** The hash of a returned row covered the bits of each float. A grouping returns any one of its equal values.
- **Fix:** All NaNs have one hash, since they have one text. `0` and `-0` still differ.
- **Test:** `ReturnedRowsTest.NotANumberMatchesWithEitherSign`.
- **Cost:** None.
