# Epoch seconds in JSON loaded as a date in the year 170000

**Found by** a lead of the independent test of file formats

**Symptom.** `{"day": 1700000101}` loaded as 1 January 170000. With `ON_ERROR ignore`, the lines whose last digits are
no date were skipped, and the others stored.

**Cause.** The number was parsed as the column's type, and PostgreSQL reads any run of digits as year, month and day.

**Fix.** As in Parquet, a number for a date or timestamp must have the form `YYYYMMDD`.

**Cost.** Other numeric forms of dates, such as `YYMMDD`, must be strings.

**Test.** `tests/load/test_json_lines.py`: `test_epoch_seconds_are_no_date`.
