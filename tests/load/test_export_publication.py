"""The files of two exports with ON_NODES never exist together, and the previous ones are kept."""

import os
import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background


@pytest.fixture
def directory():
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        Path(name).chmod(0o777)
        yield Path(name)


@pytest.fixture
def exported(start_cluster, directory):
    """A cluster whose export has the amount 0 in all rows, and whose table now has 1."""
    cluster = start_cluster(2)
    cluster.execute("CREATE TABLE accounts AS SELECT generate_series(1, 100) AS id, 0 AS amount")
    cluster.execute("CREATE TABLE imported (amount int)")
    export_amounts(cluster, directory)
    cluster.execute("UPDATE accounts SET amount = 1")
    return cluster


def export_amounts(session, directory):
    session.execute(f"COPY accounts (amount) TO '{directory}/{{node_index}}' (ON_NODES)")


def import_amounts(session, directory):
    session.execute(f"COPY imported FROM '{directory}/{{node_index}}' (ON_NODES)")


def read_amounts(directory):
    return [int(line) for path in directory.glob("[01]") for line in path.read_text().split()]


def wait_for_object_lock(cluster):
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'object'"
    wait_until(lambda: cluster.fetch_value(query) == 1)


def test_file_that_cannot_be_replaced_keeps_the_previous_export(connection, directory):
    connection.execute("CREATE TABLE notes AS SELECT md5(n::text) FROM generate_series(1, 90000) n")
    for name in "01":
        (directory / name).write_text("previous")
        (directory / name).chmod(0o666)
    # The export cannot finish before this pipe is read.
    os.mkfifo(directory / "2")
    (directory / "2").chmod(0o666)
    with open(os.open(directory / "2", os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as pipe:
        statement = f"COPY notes TO '{directory}/{{node_index}}' (ON_NODES)"
        export = run_in_background(connection.execute, statement)
        wait_until(lambda: len(list(directory.glob(".pg_mpp_copy.*"))) == 2)
        (directory / "1").unlink()
        (directory / "1").mkdir()
        wait_until(lambda: pipe.read(1))
        os.set_blocking(pipe.fileno(), True)
        pipe.readall()
    assert isinstance(export.exception(), psycopg.errors.WrongObjectType)
    assert (directory / "0").read_text() == "previous"
    wait_until(lambda: sorted(os.listdir(directory)) == ["0", "1", "2"])


@pytest.mark.parametrize("step", ["withdraw", "commit", "publish", "close"])
def test_lost_node_leaves_no_files_of_two_exports(exported, directory, step):
    node = exported.data_nodes[1]
    node.arm_fault(f"export_{step}", "pause")
    export = run_in_background(export_amounts, exported, directory)
    node.wait_for_fault(f"export_{step}")
    wait_until(lambda: (directory / "0").exists() == (step in ("publish", "close")))
    node.kill()
    node.disarm_all_faults()
    assert isinstance(export.exception(), psycopg.Error)
    exported.start()
    if step in ("withdraw", "close"):
        wait_until(lambda: read_amounts(directory) == [int(step == "close")] * 100)
    else:
        assert len(set(read_amounts(directory))) <= 1
        with pytest.raises(psycopg.errors.UndefinedFile):
            import_amounts(exported, directory)
    if step == "publish":
        for path in directory.glob(".pg_mpp_previous.*/*"):
            path.replace(directory / path.name)
        assert read_amounts(directory) == [0] * 100
    export_amounts(exported, directory)
    assert not list(directory.glob(".pg_mpp_previous.*/*"))
    import_amounts(exported, directory)
    assert exported.execute("SELECT count(*), sum(amount) FROM imported") == [(100, 100)]


def test_import_waits_until_all_files_are_replaced(exported, directory):
    node = exported.data_nodes[1]
    node.arm_fault("export_publish", "pause")
    export = run_in_background(export_amounts, exported, directory)
    node.wait_for_fault("export_publish")
    load = run_in_background(import_amounts, exported, directory)
    wait_for_object_lock(exported)
    node.disarm_all_faults()
    assert (export.exception(), load.exception()) == (None, None)
    assert exported.execute("SELECT count(*), sum(amount) FROM imported") == [(100, 100)]
    assert sorted(os.listdir(directory)) == ["0", "1"]


def test_concurrent_exports_replace_the_files_in_one_order(exported, directory):
    node = exported.data_nodes[1]
    node.arm_fault("export_publish", "pause")
    first_export = run_in_background(export_amounts, exported, directory)
    node.wait_for_fault("export_publish")
    exported.execute("UPDATE accounts SET amount = 2")
    second_export = run_in_background(export_amounts, exported, directory)
    wait_for_object_lock(exported)
    node.disarm_all_faults()
    assert (first_export.exception(), second_export.exception()) == (None, None)
    assert read_amounts(directory) == [2] * 100


def test_file_name_is_locked_only_during_the_statement(exported, directory):
    session = exported.connect(autocommit=False)
    import_amounts(session, directory)
    export_amounts(session, directory)
    export_amounts(exported, directory)
    assert read_amounts(directory) == [1] * 100


def test_export_creates_the_target_of_a_symbolic_link(connection, directory):
    connection.execute("CREATE TABLE accounts AS SELECT generate_series(1, 100) AS id, 0 AS amount")
    (directory / "0").symlink_to("missing")
    export_amounts(connection, directory)
    assert (directory / "0").is_symlink()
    assert (directory / "missing").read_text().startswith("0\n")
