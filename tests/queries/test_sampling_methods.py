"""Sampling methods that choose blocks work on distributed tables."""


def test_contrib_sampling_refused(start_cluster):
    connection = start_cluster(2).connect()
    connection.execute("""
        CREATE EXTENSION tsm_system_rows; CREATE EXTENSION tsm_system_time;
        CREATE TABLE facts AS SELECT n AS id, md5(n::text) FROM generate_series(1, 50000) n;
        CREATE TABLE no_facts (id int); SET work_mem = '64kB'""")
    query = "SELECT count(*), count(DISTINCT id), bool_and(md5 = md5(id::text)) FROM facts"
    for sample, row_count in [("system_rows(1000)", 1000), ("system_time(1e6)", 50000)]:
        rows = connection.execute(f"{query} TABLESAMPLE {sample}").fetchall()
        assert rows == [(row_count, row_count, True)]
    assert connection.execute("SELECT FROM no_facts TABLESAMPLE system_rows(5)").rowcount == 0
    samples = {
        connection.execute("SELECT min(id) FROM facts TABLESAMPLE system_rows(5)").fetchone()
        for _ in range(10)
    }
    assert len(samples) > 1
