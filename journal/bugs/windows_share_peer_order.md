# Windows with equal keys ordered their peers differently

- **Found by:** The independent test of plans and operators.
- **Symptom:** An opening balance plus the amount differed from the closing balance in 24 of 60 rows.
- **Cause:** Each window sorted again, and sorts are not stable.
- **Fix:** Windows run in PostgreSQL's order. One that shows the order of its peers numbers them, and
  later ones sort by that number too. PostgreSQL's executor runs a function that needs both that order
  and the peer groups.
- **Test:** `tests/queries/sql_cases/windows_share_peer_order.sql`, and `tests/queries/test_implied_orders.py`.
