# A Parquet integer was rounded in a float column

- **Found by:** A review of public bug reports against this code.
- **Symptom:** 123456790 was stored in `real` as 123456792, while the exact 2^60 was refused.
- **Cause:** The check compared the float's shortest text, not its value.
- **Fix:** A whole number must equal the float exactly. Only a fraction may match by its shortest text.
- **Test:** `test_whole_number_is_exact_in_a_float_or_refused`
