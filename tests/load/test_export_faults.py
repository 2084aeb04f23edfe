"""A failed export with ON_NODES does not replace the previous one with a part of the rows."""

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each node's program publishes its part by itself"
)
def test_known_x21_export_mixes_versions(start_cluster, directory):
    cluster = start_cluster(2)
    cluster.execute("CREATE TABLE accounts AS SELECT generate_series(1, 100) AS id, 0 AS amount")
    path = f"{directory}/accounts.{{node_index}}"
    cluster.execute(f"COPY accounts (amount) TO '{path}' (ON_NODES)")
    cluster.execute("UPDATE accounts SET amount = 1")
    # The program of node 1 fails after that of node 0 has published its part.
    program = (
        f"cat > {path}.tmp; if test {{node_index}} = 0; then mv {path}.tmp {path};"
        f" else until grep -q 1 {directory}/accounts.0; do sleep 0.05; done; exit 1; fi"
    )
    with pytest.raises(psycopg.errors.ExternalRoutineException):
        cluster.execute(f"COPY accounts (amount) TO PROGRAM '{program}' (ON_NODES)")
    amounts = {
        line for index in (0, 1) for line in (directory / f"accounts.{index}").read_text().split()
    }
    assert len(amounts) == 1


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
