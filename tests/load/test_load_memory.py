"""The memory of a load does not grow with its partitions, or with the rest of a malformed file."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.memory import get_peak_memory_mb, get_process_peak_memory_mb

SETTINGS = {"mpp.memory_limit": "128MB", "mpp.write_buffer": "16MB", "mpp.exchange_memory": "16MB"}


def test_unmatched_quote_memory(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.execute("CREATE TABLE items (id int, description text)")
    program = """: {node_index}; echo '2,12" pipe'; yes 3,box | head -c 150000000"""
    for options in ("FORMAT csv", "FORMAT csv, ON_NODES"):
        with pytest.raises(psycopg.errors.OutOfMemory, match="unterminated quoted field"):
            cluster.execute(f"COPY items FROM PROGRAM $${program}$$ ({options})")
    assert cluster.execute("TABLE items") == []


@pytest.mark.needs_release_build
def test_partitioned_load_memory(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.execute("CREATE TABLE events (day int, note text) PARTITION BY LIST (day)")
    cluster.execute(
        "".join(
            f"CREATE TABLE events{n} PARTITION OF events FOR VALUES IN ({n});" for n in range(500)
        )
    )
    cluster.execute(
        "CREATE TABLE source AS SELECT n, repeat(md5(n::text), 10) AS note"
        " FROM generate_series(1, 30000) n"
    )
    cluster.execute(
        "INSERT INTO events SELECT (n + g * 13) % 500, g || note"
        " FROM source, generate_series(1, 70) g"
    )
    assert cluster.fetch_value("SELECT count(*) FROM events") == 2_100_000
    assert get_peak_memory_mb(cluster.data_nodes[0]) < 400


def test_spilled_rows_are_checked_and_stored(start_cluster):
    cluster = start_cluster(2, {"mpp.write_buffer": "256kB"}, has_mirrors=True)
    connection = cluster.connect()
    connection.execute(
        """CREATE TABLE events (id int, day int, amount numeric, note text, PRIMARY KEY (id, day))
            PARTITION BY LIST (day);"""
        + "".join(f"CREATE TABLE e{n} PARTITION OF events FOR VALUES IN ({n});" for n in range(40))
        + """CREATE TABLE source AS SELECT n AS id, n % 40 AS day, round(n / 7.0, n % 5) AS amount,
            CASE WHEN n % 3 > 0 THEN repeat((n % 11)::text, n % 200) END AS note
            FROM generate_series(1, 150000) n"""
    )
    digest = "SELECT count(*), sum(hashtext((id, day, amount, note)::text)) FROM "
    expected = cluster.execute(digest + "source")
    with connection.transaction():
        with pytest.raises(psycopg.errors.UniqueViolation), connection.transaction():
            connection.execute(
                "INSERT INTO events TABLE source UNION ALL SELECT * FROM source WHERE id = 77"
            )
        connection.execute("INSERT INTO events TABLE source")
    assert cluster.execute(digest + "events") == expected
    for table in ("source", "events"):
        connection.execute(f"UPDATE {table} SET day = (day + id / 40) % 40, amount = amount + 1")
    assert cluster.execute(digest + "events") == cluster.execute(digest + "source")


@pytest.mark.parametrize("format_name", ["text", "csv"])
def test_line_may_exceed_the_limit_of_a_field(start_cluster, format_name):
    connection = start_cluster(1, SETTINGS).connect()
    connection.execute("CREATE TABLE files (first text, second text, third text)")
    field = "a" * 40_000_000
    line = ",".join([f'"{field}"' if format_name == "csv" else field] * 3)
    statement = f"COPY files FROM STDIN (FORMAT {format_name}, DELIMITER ',')"
    with connection.cursor().copy(statement) as copy:
        copy.write(line)
    assert connection.execute("SELECT length(third) FROM files").fetchall() == [(len(field),)]


@pytest.mark.needs_release_build
def test_sparse_json_lines_memory(start_cluster, directory):
    cluster = start_cluster(1, SETTINGS)
    cluster.execute(f"CREATE TABLE t ({', '.join(f'c{index} text' for index in range(1000))})")
    (directory / "f").write_text('{"c0":1}\n' * 30_000)
    cluster.execute(f"COPY t FROM '{directory}/f' (FORMAT jsonl)")
    assert cluster.fetch_value("SELECT count(c0) FROM t") == 30_000
    assert get_peak_memory_mb(cluster.data_nodes[0]) < 400


def test_dictionary_expansion_is_limited(start_cluster, directory):
    connection = start_cluster(1, SETTINGS).connect()
    connection.execute("CREATE TABLE t (v text); SET mpp.copy_chunk_size = 16")
    texts = pa.DictionaryArray.from_arrays(pa.array([0] * 4096, pa.int32()), ["x" * 200_000])
    for values in (texts, pa.ListArray.from_arrays([0, 4096], texts)):
        pq.write_table(pa.table({"v": values}), directory / "f")
        with pytest.raises(psycopg.errors.OutOfMemory, match="needs more than 67108864 bytes"):
            connection.execute(f"COPY t FROM '{directory}/f' (FORMAT parquet)")


@pytest.mark.needs_release_build
def test_deferred_row_groups_memory(start_cluster, directory):
    connection = start_cluster(3, SETTINGS).connect()
    connection.execute("CREATE TABLE t (note text, details jsonb); SET mpp.copy_chunk_size = 16")
    details = ["invalid" if index % 1000 == 0 else "{}" for index in range(100_000)]
    group = pa.table({"note": pa.repeat("n" * 1000, len(details)), "details": details})
    pq.write_table(pa.concat_tables([group] * 6), directory / "f", row_group_size=len(details))
    options = "FORMAT parquet, ON_ERROR ignore, REJECT_TABLE rejects"
    assert connection.execute(f"COPY t FROM '{directory}/f' ({options})").rowcount == 599_400
    lines = connection.execute("SELECT line FROM rejects ORDER BY 1").fetchall()
    assert lines == [(line,) for line in range(1, 600_000, 1000)]
    assert get_process_peak_memory_mb(connection.info.backend_pid) < 300
