# Alternations of letters matched the Kelvin sign

- **Found by:** The independent comparison of expressions with plain PostgreSQL.
- **Symptom:** `~* '^(k|m|s)$'` and `~ '[Kk]|[Ss]'` matched U+212A and U+017F.
- **Cause:** RE2 turns a set of one letter in both cases into a case-folded literal, and folds by
  Unicode's rules when it merges alternatives.
- **Fix:** Such a set also contains the zero byte, which no text has, so RE2 keeps it a set. Cost: RE2
  cannot search for a case-insensitive prefix as a literal; not measured.
- **Test:** `tests/queries/sql_cases/regex_alternation_case_folding.sql`.
