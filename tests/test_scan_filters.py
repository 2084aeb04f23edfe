"""Filters that run on encoded data, or prune by bounds, keep the rows that PostgreSQL keeps."""

import itertools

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
