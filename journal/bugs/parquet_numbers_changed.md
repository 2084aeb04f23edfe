# Numbers from files changed in `money` and float columns

**Found by** the independent test of file formats. Cases: `parquet_decimal_rounds_into_money`,
`parquet_decimal_uses_monetary_locale`.

**Symptom.** With `lc_monetary = de_DE`, 12.34 was stored as 1234.00, from Parquet and from JSON. `money` and `real`
rounded decimals without an error.

**Cause.** Numbers were printed with a period, which `cash_in` skipped as a thousands separator. Only integers and
`numeric` had a scale.

**Fix.** A target has its locale's decimal point and scale. `append_exact_number` refuses every Parquet decimal or
integer that the target would round.

**Cost.** A field of `TargetColumn`, under cluster version 7. Before that version is active, the coordinator parses such
a load.

**Test.** `tests/load/test_parquet_types.py`: `test_money_in_another_locale`, `test_exact_numbers`,
`test_values_without_a_conversion`. `test_conversions_equal_those_of_postgres` loads only integers of up to 53 bits into
`float8`, since larger ones are now refused.
