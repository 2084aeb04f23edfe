# A matched sum of products skipped their rounding

- **Found by:** The independent test of views and copies.
- **Symptom:** Beside a view with `sum(price)`, `round(sum(price * 1e-16383) * 1e16383)` returned 40000. PostgreSQL returns 0.
- **Cause:** PostgreSQL rounds each product to 16,383 decimal places. The match multiplied the stored sum once instead.
- **Fix:** A factor is moved out of a sum only if the product has a known scale of at most 1,000.
- **Test:** `tests/derived/test_rounded_products.py`.
