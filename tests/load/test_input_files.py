"""Each byte of a glob or a compressed file belongs to one line of one fixed file."""

import gzip
import os
import random

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.oracle import capture_outcome


@pytest.mark.parametrize("pattern", ["*/data.csv", "*/parts/*.csv", "*/*.csv", "*/*/0.csv"])
def test_glob_fails_for_an_unsearchable_directory(connection, directory, pattern):
    connection.execute("CREATE TABLE t (day int)")
    for day in range(3):
        (directory / f"day={day}" / "parts").mkdir(parents=True)
        for name in ("data.csv", "parts/0.csv"):
            (directory / f"day={day}" / name).write_text(f"{day}\n")
    (directory / "_SUCCESS").touch()
    statement = f"COPY t FROM '{directory}/{pattern}'"
    assert connection.execute(statement).rowcount == 3
    for mode in (0o000, 0o444):
        (directory / "day=1").chmod(mode)
        try:
            with pytest.raises(psycopg.Error, match=r"day=1.*Permission denied"):
                connection.execute(statement)
        finally:
            (directory / "day=1").chmod(0o755)


def test_glob_fails_for_a_dangling_link(connection, directory):
    connection.execute("CREATE TABLE t (day int)")
    (directory / "0.csv").write_text("0\n")
    (directory / "1.csv").symlink_to(directory / "missing")
    with pytest.raises(psycopg.errors.UndefinedFile, match=r"1\.csv"):
        connection.execute(f"COPY t FROM '{directory}/*.csv'")


def test_glob_does_not_mix_two_exports(connect, directory):
    exporter, loader = connect(), connect()
    exporter.execute(
        """CREATE TABLE accounts AS SELECT id, repeat('x', 100) FROM generate_series(1, 90000) id;
        CREATE TABLE t (LIKE accounts);
        CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NEW; END';
        CREATE TRIGGER wait BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION wait_for_lock();
        SELECT pg_advisory_lock(1)"""
    )
    export = f"COPY accounts TO '{directory}/{{node_index}}.csv' (ON_NODES)"
    exporter.execute(export)
    load = run_in_background(loader.execute, f"COPY t FROM '{directory}/*.csv'")
    query = f"SELECT pg_backend_pid() = ANY (pg_blocking_pids({loader.info.backend_pid}))"
    wait_until(lambda: exporter.execute(query).fetchone()[0])
    exporter.execute(export)
    exporter.execute("SELECT pg_advisory_unlock(1)")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has changed"):
        load.result(120)


@pytest.mark.parametrize("format_name", ["csv", "text"])
def test_compression_changes_no_result(connection, directory, format_name):
    generator = random.Random(format_name)
    connection.execute("CREATE TABLE t (note text) USING heap")
    contents = [b"1\r\n2\n3\r\n", b"1\r\r\n2\r\r\n"]
    for _ in range(150):
        parts = [b"a", b"b", b'"', b"\n", b"\r", *[generator.choice([b"\r\n", b"\r", b"\n"])] * 6]
        contents.append(b"".join(generator.choices(parts, k=8)))
    for content in contents:
        (directory / "f").write_bytes(content)
        (directory / "f.gz").write_bytes(gzip.compress(content))
        results = []
        for name in ("f", "f.gz"):
            statement = f"COPY t FROM '{directory}/{name}' (FORMAT {format_name})"
            sqlstate = capture_outcome(connection, statement).sqlstate
            results.append((sqlstate, connection.execute("DELETE FROM t RETURNING *").fetchall()))
        assert results[0] == results[1], content


@pytest.mark.parametrize("chunk_size", ["16B", "256kB"])
def test_rejected_row_names_its_file(connection, directory, chunk_size):
    connection.execute(f"CREATE TABLE t (id int); SET mpp.copy_chunk_size = '{chunk_size}'")
    (directory / "A.csv").write_text('"net\namount"\n1\nx\n2\n')
    (directory / os.fsdecode("München.csv".encode("latin-1"))).write_text('"net\namount"\ny\n')
    connection.execute(
        f"COPY t FROM '{directory}/*' (FORMAT csv, HEADER, ON_ERROR ignore, REJECT_TABLE rejects)"
    )
    rows = connection.execute("SELECT file, line, content FROM rejects ORDER BY 3").fetchall()
    assert rows == [(f"{directory}/A.csv", 3, "x"), (f"{directory}/M\\xfcnchen.csv", 3, "y")]


@pytest.mark.parametrize("suffix", ["gz", "zst"])
def test_damaged_export_is_refused(connection, directory, suffix):
    connection.execute("CREATE TABLE t AS SELECT md5(i::text) FROM generate_series(1, 1000) i")
    path = directory / f"f.{suffix}"
    connection.execute(f"COPY t TO '{path}'; CREATE TABLE loaded (LIKE t)")
    content = path.read_bytes()
    for offset in random.Random(1).sample(range(len(content)), 30):
        (directory / f"damaged.{suffix}").write_bytes(
            content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        )
        capture_outcome(connection, f"COPY loaded FROM '{directory}/damaged.{suffix}'")
    assert connection.execute("TABLE loaded EXCEPT TABLE t").fetchall() == []
