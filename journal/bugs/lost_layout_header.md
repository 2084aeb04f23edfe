# A zeroed layout header was taken for release 0.1.0

Found by the independent test of the operator's tools.

**Symptom.** With block 0 of `global/9880` zeroed, `start` succeeded and `count(*)` lacked three quarters of
the rows.

**Cause.** A cluster file without a layout meant that an upgrade was due.

**Fix.** A header is flushed before the file grows, so a longer file without one is refused as corrupt.

**Test.** `test_zeroed_layout_header_is_not_taken_for_an_upgrade`.
