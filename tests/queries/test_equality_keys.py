"""Arrays and jsonb as keys: equal values with different bytes must meet in one group or join."""

import pytest

from harness.explain import explain, is_wholly_distributed

JSON_TEXTS = """
    1 1.0 1.00 -1 10000 0.0001 0 -0.0 1e300 1e-300 "1" true false null [] {} [1] [[1]] [1.000]
    [1,[2]] [[1],2] [[],[1]] [[1],[]] ["a","b"] ["ab",""] {"a":1,"bb":[2]} {"bb":[2.0],"a":1.0}
    {"a":"bb"} {"ab":"b"}
"""
LONG_LIST = ", ".join(f'"{"x" * n}", {n}.5' for n in range(40))
SHORT_JSON_VALUES = """
    1 1.0 1.00 -1 10000 0.0001 0 -0.0 1e300 1e-300 "1" true false null [] {} [1] [[1]]
    [1.000] [1,[2]] [[1],2] [[],[1]] [[1],[]] ["a","b"] ["ab",""] {"a":1,"bb":[2]}
    {"bb":[2.0],"a":1.0} {"a":"bb"} {"ab":"b"}"""
INTEGER_ARRAYS = "{} {1} {1,2} {2,1} {{1,2}} {{1},{2}} [0:1]={1,2} {NULL,1} {1,NULL} {0,1}"
TEXT_ARRAYS = '{} {a} {a,b} {ab,""} {NULL,b} {a,NULL} {""} {NULL} {abcde,b}'
VALUES = {
    "jsonb": [
        *SHORT_JSON_VALUES.split(),
        "1." + "0" * 100,
        f"[{LONG_LIST}, 1]",
        f"[{LONG_LIST}, 1.0]",
        f"[{LONG_LIST}, 2]",
    ],
    "smallint[]": INTEGER_ARRAYS.split(),
    "text[]": TEXT_ARRAYS.split(),
}


@pytest.mark.parametrize("sql_type", VALUES)
def test_keys_compare_as_in_postgresql(oracle, subtests, sql_type):
    rows = ", ".join(f"('{value}')" for value in VALUES[sql_type] * 2)
    oracle.execute(f"CREATE TABLE t (k {sql_type}, id serial); INSERT INTO t VALUES {rows}, (NULL)")
    if sql_type != "jsonb":
        # The assignment keeps the null bitmap.
        oracle.execute("UPDATE t SET k[1] = '1' WHERE k[1] IS NULL AND k[2] IS NOT NULL AND id < 9")
        oracle.execute("UPDATE t SET k[2] = '2' WHERE k[2] IS NULL AND k[1] = '1'")
    for query in [
        "SELECT array_agg(id ORDER BY id), k IS NULL FROM t GROUP BY k",
        "SELECT count(DISTINCT k), (SELECT count(k) FROM (SELECT DISTINCT k FROM t) d) FROM t",
        "SELECT a.id, b.id FROM t a LEFT JOIN t b USING (k)",
        "SELECT id, k IN (SELECT k FROM t WHERE id % 3 = 0 AND k IS NOT NULL) FROM t",
        "SELECT id, k, count(*) OVER (PARTITION BY k) FROM t",
        "SELECT t.id, n FROM t JOIN (SELECT k, count(*) AS n FROM t GROUP BY k) g USING (k)",
    ]:
        with subtests.test(query):
            assert oracle.assert_same_result(query)
            plan = explain(oracle.mpp, query)
            assert is_wholly_distributed(plan)
            assert "equality_key" in str(plan)
