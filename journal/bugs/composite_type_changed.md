# A view kept its rows after a change of a type or a text search configuration

- **Found by:** The independent tests of view matching and of derived tables.
- **Symptom:** After `ADD ATTRIBUTE`, `DROP ATTRIBUTE` or `ALTER MAPPING`, a view returned the old counts.
- **Cause:** Immutable operations on composite values and on `regconfig` read the catalog, and no write follows its
  change.
- **Fix:** `find_dependence_reason` allows operands only of types whose meaning is fixed: built-in scalars, enums, and
  arrays and domains of those. A composite value may only be counted or have a field selected. Any other view stores no
  rows.
- **Test:** `tests/derived/test_view_dependence.py`: `test_dependent_definition_reads_the_table`,
  `test_independent_definition_stores_rows`.
- **Cost:** Such a view no longer speeds queries up.
- **Cases:** `composite_type_changed`, `view_after_new_attribute`, `text_search_configuration_changed`.
