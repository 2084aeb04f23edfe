# A clone ignored a new modifier of a composite type's field

**Found by.** The follow-up of earlier tests' leads. Cases: `clone_ignores_attribute_modifier`.

**Symptom.** A `numeric(10,2)` of a restored table returned 1.2345.

**Cause.** The recorded layout of a type had no modifiers.

**Fix.** It has them, and a difference raises 55000.

**Test.** `tests/transactions/test_clone_sources.py`: `new_modifier_of_a_field_is_detected`.

**Cost.** A new field of `mpp.retired_storages`, under cluster version 7. Older records lack it.
