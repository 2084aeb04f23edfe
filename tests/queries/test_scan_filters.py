"""Filters that run on encoded data, or prune by bounds, keep the rows that PostgreSQL keeps."""

import itertools
import re

import pytest

OPERATORS = ["=", "<>", "<", "<=", ">", ">="]
CONSTANTS = {
    "day": [
        "date '1999-12-30'",
        "timestamp '1999-12-30 00:00:00'",
        "timestamp '1999-12-30 00:00:01'",
        "timestamp '2000-01-03 12:00:00'",
        "timestamp 'infinity'",
    ],
    "moment": ["date '2000-01-02'", "date 'infinity'", "date '400000-01-01'"],
    "small": ["3", "3000000000", "2.5", "-9223372036854775808"],
    "amount": ["-1.25", "-1.255", "2", "1e30", "'NaN'"],
    "ratio": ["'-0'", "'NaN'", "0.1", "real '0.1'"],
    "code": ["'ab3'", "'ab3  '", "'ab'"],
    "label": ["'shipment 12'", "'shipment'", "''"],
    "token": ["md5('7')::uuid"],
    "is_set": ["true"],
}


def test_comparisons_with_constants(oracle):
    oracle.execute("""
        CREATE TABLE facts AS
        SELECT CASE i WHEN 1 THEN 'infinity' WHEN 2 THEN '-infinity' WHEN 3 THEN NULL
                    WHEN 4 THEN '300000-01-01' ELSE date '1999-12-25' + i / 100 END AS day,
               CASE i WHEN 5 THEN 'infinity'
                    ELSE timestamp '1999-12-30' + i * interval '6 min' END AS moment,
               nullif(i % 7, 6)::smallint AS small,
               ((i % 40 - 20) / 4.0)::numeric(8, 2) AS amount,
               CASE i WHEN 6 THEN 'NaN' WHEN 7 THEN '-0' ELSE (i % 30 / 10.0)::real END AS ratio,
               ('ab' || nullif(i % 900, 5))::char(8) AS code,
               'shipment ' || i AS label,
               md5(i::text)::uuid AS token,
               nullif(i % 3, 2) = 0 AS is_set
        FROM generate_series(1, 2000) i""")
    for column, constants in CONSTANTS.items():
        for operator, constant in itertools.product(OPERATORS, constants):
            condition = f"{column} {operator} {constant}"
            oracle.assert_same_result(
                f"SELECT (SELECT count(*) FROM facts WHERE {condition}),"
                f" (SELECT count(*) FROM facts WHERE {column} IS NULL OR NOT {condition})"
            )


def test_sparse_rows_of_consecutive_row_groups_are_all_returned(oracle):
    oracle.execute("CREATE TABLE readings (id int, sensor int, level bigint, note int)")
    oracle.execute(
        "INSERT INTO readings SELECT i, i * 7919::bigint % 1009, hashint4(i), nullif(i % 3, 0)"
        " FROM generate_series(1, 400000) i"
    )
    oracle.assert_same_result("SELECT id, level, note FROM readings WHERE sensor = 5")
    oracle.assert_same_result(
        "SELECT id, level FROM readings WHERE sensor < 3 AND id / 30000 % 2 = 0"
    )
    oracle.assert_same_result(
        "SELECT level FROM readings WHERE sensor = 5 ORDER BY level DESC LIMIT 7"
    )


@pytest.mark.parametrize("is_enabled", [True, False])
def test_a_dimension_is_scanned_again_only_without_the_join_cache(start_cluster, is_enabled):
    cluster = start_cluster(node_count=1, settings={"mpp.enable_join_cache": str(is_enabled)})
    connection = cluster.connect()
    connection.execute("CREATE TABLE colors WITH (mpp.replicated) AS SELECT 1 AS id")
    connection.execute("CREATE TABLE items AS SELECT i % 2 AS id FROM generate_series(1, 9999) i")
    connection.execute("ANALYZE colors, items")
    query = "SELECT count(*) FROM items JOIN colors USING (id)"
    assert connection.execute(query).fetchall() == [(5000,)]
    plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {query}"))
    scanned_group_count = re.findall(r"Scan on colors.*?Row Groups Scanned: (\d+)", plan, re.DOTALL)
    assert scanned_group_count == ["0" if is_enabled else "1"]


@pytest.mark.parametrize("key_type", ["integer", "text", "numeric"])
def test_join_filter_of_an_append_applies_to_branches_without_a_scan(oracle, key_type):
    oracle.execute(f"""
        CREATE TABLE facts (key {key_type}, value integer) WITH (mpp.distributed_by = 'key');
        CREATE TABLE keys (key {key_type} PRIMARY KEY, label integer) WITH (mpp.replicated);
        INSERT INTO facts SELECT nullif(n % 500, 3), n FROM generate_series(1, 30000) n;
        INSERT INTO keys SELECT n, n * 2 FROM generate_series(0, 499, 7) n;
        ANALYZE facts, keys""")
    branches = f"""(
        SELECT key, value FROM facts
        UNION ALL SELECT nullif(value % 900, 7)::{key_type}, 1 FROM facts WHERE value < 2000
        UNION ALL SELECT 14::{key_type}, value FROM facts WHERE value < 10
        UNION ALL SELECT value::{key_type}, count(*) FROM facts WHERE value < 50 GROUP BY value
        UNION ALL VALUES (21::{key_type}, 1), (22::{key_type}, 1), (NULL, 1)) branches"""
    for result in ("count(*)", "sum(value)", "sum(value * label), max(key)"):
        oracle.assert_same_result(f"SELECT {result} FROM {branches} JOIN keys USING (key)")
    oracle.assert_same_result(
        f"SELECT sum(value) FROM {branches} WHERE key IN (SELECT key FROM keys)"
    )
