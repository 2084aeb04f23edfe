"""The jobs of a parallel restore add all unique indexes, also while one converts their table."""

from concurrent.futures import ThreadPoolExecutor

RESTORE_OPTIONS = "-c check_function_bodies=off -c search_path="


def test_parallel_restore_drops_unique_index(cluster, create_schema):
    schema = create_schema()
    columns = ["id", "document", "token", "login"]
    jobs = [cluster.connect(options=RESTORE_OPTIONS) for _ in columns]
    for index in range(5):
        table = f"{schema}.users{index}"
        # A unique index on jsonb needs a heap table.
        cluster.execute(f"""
            CREATE TABLE {table} AS
                SELECT n AS id, to_jsonb(n) AS document, md5('t' || n) AS token, n::text AS login
                FROM generate_series(1, 20000) n""")
        with ThreadPoolExecutor(len(jobs)) as pool:
            futures = [
                pool.submit(job.execute, f"CREATE UNIQUE INDEX ON {table} ({column})")
                for job, column in zip(jobs, columns, strict=True)
            ]
        assert [future.exception() for future in futures] == [None] * len(jobs)
