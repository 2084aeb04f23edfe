"""Filters, joins and groupings on text, uuid and sparse keys that have large dictionaries."""

import pytest

QUERIES = [
    "SELECT count(*), count({key}), count(DISTINCT {key}) FROM facts",
    "SELECT count(*), sum(i) FROM facts WHERE {key}::text LIKE '%77%' OR {key} IS NULL",
    "SELECT i FROM facts WHERE {key} = (SELECT {key} FROM facts WHERE i = 7)",
    "SELECT i, {key} FROM facts WHERE i % 9000 < 2 AND {key} IS NOT NULL",
    "SELECT i % 3, count(DISTINCT {key}), max(i) FROM facts GROUP BY 1",
    "SELECT count(DISTINCT {key}), count(DISTINCT i / 2 * 0.25), count(*) FROM facts",
    """SELECT row_count, count(*), sum(first_row)
       FROM (SELECT count(*) AS row_count, min(i) AS first_row FROM facts GROUP BY {key}, i % 2) t
       GROUP BY 1""",
    """SELECT count(*), sum(a.i - b.i)
       FROM facts a JOIN facts b ON a.{key} = b.{key} WHERE b.i % 10 = 1""",
    """SELECT count(*), sum(i) FROM facts a
       WHERE i < 9000
         AND NOT EXISTS (SELECT FROM facts b WHERE b.{key} = a.{key} AND b.i > 200000)""",
]


def test_large_dictionaries(oracle):
    oracle.execute("""
        CREATE TABLE facts WITH (mpp.distributed_by = 'tenant') AS
        SELECT 1 AS tenant, i, 'https://example.com/' || left(md5(k::text), 12) AS url,
               md5(k::text)::uuid AS token, hashint8extended(k, 0) AS number
        FROM (SELECT i, CASE WHEN i % 50 <> 0 THEN i::bigint * 7919 % 72001 END AS k
              FROM generate_series(1, 240000) i) t""")
    for key in ["url", "token", "number"]:
        for query in QUERIES:
            oracle.assert_same_result(query.format(key=key))


@pytest.mark.parametrize("period", [10**9, 30_000])
def test_clustered_keys_are_grouped_by_dictionary_codes(oracle, period):
    """With the short period, keys recur in later segments although the estimate denies it."""
    oracle.execute("""
        CREATE TABLE visits (tenant int, i int, url text, number bigint, code char(14))
        WITH (mpp.distributed_by = 'tenant', autovacuum_enabled = off)""")
    for first_row in range(0, 600_000, 100_000):
        oracle.execute(f"""
            INSERT INTO visits
            SELECT 1, i, '/pages/' || k, hashint8extended(k, 0), k % 9000
            FROM (SELECT i, CASE WHEN i % 50 <> 0 THEN i / 4 % {period} END AS k
                  FROM generate_series({first_row}, {first_row + 99_999}) i) t""")
    for column in ["url", "number", "code"]:
        oracle.mpp.execute(
            "SELECT pg_restore_attribute_stats('schemaname', current_schema::text, 'relname',"
            " 'visits', 'attname', %s::text, 'inherited', false, 'n_distinct', -1::real)",
            [column],
        )
    for keys in ["url", "number", "url, number, i / 2 % 2", "code, number"]:
        oracle.assert_same_result(f"""
            SELECT row_count, count(*), sum(total), sum(hashtext(label))
            FROM (SELECT count(*) AS row_count, sum(i) AS total, max(url) || concat({keys}) AS label
                  FROM visits GROUP BY {keys}) t
            GROUP BY 1""")
    oracle.execute("CREATE TABLE copied AS SELECT url, code, i FROM visits WHERE i % 7 > 0")
    oracle.assert_same_result("SELECT count(url), sum(hashtext(concat(url, code, i))) FROM copied")
