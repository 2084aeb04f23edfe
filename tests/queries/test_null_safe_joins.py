"""The null-safe equality that BI tools write with OR is a hash key."""

import pytest


@pytest.mark.parametrize(
    "condition",
    [
        "a.k = b.k OR a.k IS NULL AND b.k IS NULL",
        "(b.k IS NULL AND a.k IS NULL) OR b.k = a.k",
        "a.k = b.k AND a.k IS NOT NULL AND b.k IS NOT NULL OR a.k IS NULL AND b.k IS NULL",
        "a.k = b.k OR a.k IS NULL AND b.k IS NULL AND a.id < b.id",
        "(a.k = b.k OR a.k IS NULL AND b.k IS NULL) AND (a.t = b.t OR a.t IS NULL AND b.t IS NULL)",
        "a.n = b.n OR a.n IS NULL AND b.n IS NULL",
    ],
)
def test_join_has_hash_keys(oracle, condition):
    oracle.execute("""
        CREATE TABLE a AS SELECT id, nullif(id % 20, 3) AS k, nullif(repeat('x', id % 4), 'x') AS t,
            nullif(id % 9, 1) * 0.50 AS n FROM generate_series(1, 300) AS id;
        CREATE TABLE b AS SELECT id, k::int8 * 2 AS k, t::varchar, n * 2 AS n FROM a WHERE id < 99;
        ANALYZE a, b""")
    for query in [
        f"SELECT a.id, b.id FROM a JOIN b ON {condition}",
        f"SELECT a.id, b.id FROM a LEFT JOIN b ON {condition}",
        f"SELECT a.id, b.id FROM a, b WHERE {condition}",
        f"SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE {condition})",
    ]:
        oracle.assert_same_result(query)
        assert "Nested Loop" not in str(oracle.mpp.execute(f"EXPLAIN {query}").fetchall())
    oracle.assert_same_result(f"SELECT a.id, b.id, {condition} FROM a, b WHERE NOT ({condition})")
