# An integer or `money` column refused a very large or small Parquet float

- **Found by:** A comparison of the loader with the manual.
- **Symptom:** A FLOAT from 10^7 on, or a DOUBLE from 10^16 on, was an error for `bigint`, and so was 0.00001 for `money`. `ON_ERROR ignore` skipped those rows.
- **Cause:** The shortest text of such a float has an exponent, which these input functions do not read.
- **Fix:** These columns get fixed notation. A whole number then has its exact digits: the FLOAT 123456792 would otherwise become 123456790. `numeric` keeps the shortest text.
- **Test:** `test_whole_floats_are_exact_in_integer_columns` and `test_float_with_an_exponent_is_rounded_to_the_scale` in `tests/load/test_parquet_types.py`.
- **Cost:** One enumerator of `TargetType`, under cluster version 7. Under version 6, a load that the nodes decode keeps the error.
