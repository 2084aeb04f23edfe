"""Contrib functions that read a table's pages see only its file on the coordinator."""

import psycopg
import pytest


def test_page_functions_report_no_corruption(start_cluster):
    connection = start_cluster(1).connect()
    connection.execute(
        """CREATE EXTENSION pg_prewarm; CREATE EXTENSION pg_visibility;
           CREATE TABLE facts AS SELECT md5(n::text) FROM generate_series(1, 20000) n;
           CREATE TABLE local_facts USING heap AS TABLE facts"""
    )
    for mode in ("buffer", "read"):
        assert connection.execute("SELECT pg_prewarm('facts', %s)", [mode]).fetchone() == (1,)
    assert connection.execute("SELECT count(*) FROM pg_visibility('facts')").fetchone() == (1,)
    query = "SELECT pg_prewarm('local_facts') * 8192 = pg_relation_size('local_facts')"
    assert connection.execute(query).fetchone() == (True,)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        connection.execute("SELECT pg_prewarm('facts', last_block => 5)")
    connection.execute("ANALYZE facts")
    query = "SELECT relpages > 1, reltuples FROM pg_class WHERE oid = 'facts'::regclass"
    assert connection.execute(query).fetchone() == (True, 20000)
