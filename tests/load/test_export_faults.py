"""A failed export with ON_NODES does not replace the previous one with a part of the rows."""

import os
import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.node import is_process_alive


@pytest.fixture
def directory():
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o777)
        yield Path(name)


@pytest.mark.parametrize("is_planned", [False, True])
def test_export_program_sees_end(start_cluster, directory, is_planned):
    """Also covers export_program_gets_partial_input."""
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE items AS SELECT md5(n::text) FROM generate_series(1, 300000) n")
    program = (
        f": {{node_index}}; cd {directory}; echo $$ > pid.tmp; mv pid.tmp pid;"
        " until test -e resume; do sleep 0.05; done; cat > /dev/null && touch complete"
    )
    export = run_in_background(cluster.execute, f"COPY items TO PROGRAM '{program}' (ON_NODES)")
    wait_until((directory / "pid").exists)
    if is_planned:
        cluster.stop(cluster.data_nodes[0], is_immediate=True)
    else:
        cluster.data_nodes[0].kill("pg_mpp engine")
    assert isinstance(export.exception(), psycopg.Error)
    (directory / "resume").touch()
    wait_until(lambda: not is_process_alive(int((directory / "pid").read_text())))
    assert not (directory / "complete").exists()


def test_known_x21_export_mixes_versions(connection, directory):
    connection.execute("CREATE TABLE accounts AS SELECT generate_series(1, 100) AS id, 0 AS amount")
    path = f"{directory}/accounts.{{node_index}}"
    program = f"cat > {path}.tmp && test {{node_index}} != %d && mv {path}.tmp {path}"
    export = f"COPY accounts (amount) TO PROGRAM '{program}' (ON_NODES)"
    connection.execute(export % -1)
    connection.execute("UPDATE accounts SET amount = 1")
    # The program of node 0 must not start either, although its own output does not exist.
    (directory / "accounts.0").unlink()
    expected_files = {path: path.read_text() for path in directory.iterdir()}
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="already exists"):
        connection.execute(export % 1)
    assert {path: path.read_text() for path in directory.iterdir()} == expected_files


def test_export_id_gives_each_export_its_own_names(connection, directory):
    connection.execute("CREATE TABLE items AS SELECT generate_series(1, 100) AS id")
    program = f"cd {directory}; cat > {{export_id}}.{{node_index}}; test {{node_index}} != %d"
    export = f"COPY items TO PROGRAM '{program}' (ON_NODES)"
    connection.execute(export % -1)
    connection.execute("UPDATE items SET id = 0")
    with pytest.raises(psycopg.errors.ExternalRoutineException):
        connection.execute(export % 1)
    (export_id,) = connection.execute("SELECT mpp.get_last_export_id()").fetchone()
    connection.execute(f"COPY items FROM '{directory}/{export_id}.{{node_index}}' (ON_NODES)")
    assert connection.execute("SELECT count(*), sum(id) FROM items").fetchone() == (200, 5050)


def test_program_without_export_id_must_create_a_local_file(connection, directory):
    connection.execute("CREATE TABLE items AS SELECT 1 AS id")

    def export_items(program):
        connection.execute(f"COPY items TO PROGRAM $program${program}$program$ (ON_NODES)")

    for program in (
        "cat > relative.{node_index}",
        "cat > same # {node_index}",
        "echo scheme://bucket/{node_index}",
        f"sh -c 'cat > {directory}/{{node_index}}'",
        f"cat > {directory}/$USER.{{node_index}}",
        f"echo {{node_index}} > {directory}/log.{{node_index}}",
    ):
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="needs {export_id}"):
            export_items(f"cd {directory}; touch started; {program}")
    assert list(directory.iterdir()) == []
    path = f"{directory}/{{node_index}}"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has not created"):
        export_items(f"cat > /dev/null; : {path}")
    compression = f'dd of="{path}" && gzip -f {path}'
    export_items(compression)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=r"\.gz.* already exists"):
        export_items(compression)


def test_export_waits_for_fifo_reader(connection, directory):
    connection.execute("CREATE TABLE items AS SELECT generate_series(1, 100) AS id")
    fifo_path = directory / "1"
    os.mkfifo(fifo_path)
    fifo_path.chmod(0o666)
    statement = f"COPY items TO '{directory}/{{node_index}}' (ON_NODES)"

    def start_export():
        export = run_in_background(connection.execute, statement)
        # The other two nodes create their temporary files when node 1 opens the FIFO.
        wait_until(lambda: export.done() or len(list(directory.iterdir())) == 3)
        assert not export.done(), export.exception()
        return export

    export = start_export()
    connection.cancel()
    assert isinstance(export.exception(), psycopg.errors.QueryCanceled)
    wait_until(lambda: list(directory.iterdir()) == [fifo_path])
    export = start_export()
    rows = fifo_path.read_text()
    assert export.result().rowcount == 100
    rows += (directory / "0").read_text() + (directory / "2").read_text()
    assert sorted(map(int, rows.split())) == list(range(1, 101))


def test_program_has_no_unknown_child(connection):
    connection.execute("CREATE TABLE children (pid int)")
    program = "read -r pids < /proc/$$/task/$$/children; echo ${pids:-0} # {node_index}"
    connection.execute(f"COPY children FROM PROGRAM '{program}' (ON_NODES)")
    assert connection.execute("SELECT DISTINCT pid FROM children").fetchall() == [(0,)]


def test_export_needs_no_readable_directory(connection, directory):
    connection.execute("CREATE TABLE items AS SELECT 1 AS id")
    directory.chmod(0o333)
    try:
        connection.execute(f"COPY items TO '{directory}/{{node_index}}' (ON_NODES)")
    finally:
        directory.chmod(0o777)
    assert "".join(path.read_text() for path in directory.iterdir()) == "1\n"
