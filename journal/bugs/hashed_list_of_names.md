# A list of nine names ignored a nondeterministic collation

**Found by** the independent test of large plans. Cases: `hashed_list_of_names`.

**Symptom.** `name = ANY (list)` matched no row in another case if a parameter or stable function gave nine or more
elements.

**Cause.** The engine hashes each list that it has folded, and `hashname()` ignores the collation.

**Fix.** An expression that compares such names, or values that contain a name, searches its lists linearly.

**Test.** `tests/queries/test_hashed_equalities.py`: `test_list_of_names_obeys_its_collation`.
