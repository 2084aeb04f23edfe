# A function that read a view made a cursor refuse any changed setting

- **Found by:** The project's known issues.
- **Symptom:** 55000 or 0A000 after a change of an unrelated setting, if a filter passed a column to a stable function whose body
  named a view, or merely had an identifier such as `columns`, which names one in `information_schema`.
- **Cause:** Every view counted as reading all settings.
- **Fix:** The analysis examines the view's stored query as it does a function's, without locking the view.
- **Open:** [irrelevant_setting_is_refused](irrelevant_setting_is_refused.md).
- **Test:** `test_function_that_reads_a_view_ignores_another_setting` and `test_indirect_read_of_a_setting_is_detected` in
  `tests/queries/test_function_properties.py`.
- **Cost:** None.
