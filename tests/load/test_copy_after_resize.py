"""COPY with ON_NODES covers every node index of the current layout."""

import os
import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.hosts import Hosts

ROW_COUNT = 90000
PROGRAM = f'(echo id; seq {ROW_COUNT} | awk "NR % {{node_count}} == {{node_index}}")'
CREATE = "CREATE TABLE facts (id int, number serial)"
LOAD = f"COPY facts (id) FROM PROGRAM '{PROGRAM}' (HEADER, ON_NODES)"
TOTALS = "SELECT count(*), count(DISTINCT id), count(DISTINCT number) FROM facts"


def test_new_session_loads_every_row_after_a_resize(start_cluster):
    cluster = start_cluster(2, max_node_count=3)
    cluster.execute(CREATE)
    for node_count in (3, 1):
        cluster.execute("TRUNCATE facts")
        cluster.resize(node_count)
        cluster.execute(LOAD)
        assert cluster.execute(TOTALS) == [(ROW_COUNT,) * 3]


def test_another_node_stands_in_for_a_drained_one(tmp_path):
    with Hosts(tmp_path / "hosts", node_count=3) as hosts, tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o777)
        hosts.start()
        hosts.execute(f"{CREATE}; {LOAD}")
        files = f"'{name}/facts.{{node_index}}' (HEADER, ON_NODES)"
        hosts.execute(f"COPY facts TO {files}")
        hosts.set_data_nodes(3, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        hosts.run("stop", hosts.data_nodes[1])
        wait_until(lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
        reload = f"TRUNCATE facts; COPY facts FROM {files}"
        for statement in (reload, f"TRUNCATE facts; {LOAD}", f"COPY facts TO {files}; {reload}"):
            hosts.execute(statement)
            assert hosts.execute(TOTALS) == [(ROW_COUNT,) * 3]


def assert_refused(cluster, statement, message):
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=message):
        cluster.execute(statement)


def test_export_after_shrink(start_cluster):
    cluster = start_cluster(3)
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o777)
        shared_files = f"'{name}/facts.{{node_index}}' (ON_NODES)"
        # A relative path stands for each node's own disk.
        local_files = "'facts.{node_index}' (ON_NODES)"
        cluster.execute(f"{CREATE}; {LOAD}")
        cluster.execute(f"COPY facts TO {shared_files}; COPY facts TO {local_files}")
        cluster.resize(2)
        assert_refused(cluster, f"COPY facts FROM {local_files}", "one of 3 exported files")
        for direction in ("FROM", "TO"):
            assert_refused(cluster, f"COPY facts {direction} {shared_files}", r'facts\.2" exists')
        Path(name, "facts.2").unlink()
        assert_refused(cluster, f"COPY facts FROM {shared_files}", "one of 3 exported files")
        for files in (shared_files, local_files):
            cluster.execute(f"COPY facts TO {files}; TRUNCATE facts; COPY facts FROM {files}")
            assert cluster.execute(TOTALS) == [(ROW_COUNT,) * 3]


@pytest.mark.parametrize("suffix", ["-of-{node_count}", ""])
def test_export_without_stamps_after_shrink(start_cluster, suffix):
    cluster = start_cluster(2)
    files = f"'facts.{{node_index}}{suffix}' (ON_NODES)"
    cluster.execute(f"{CREATE}; {LOAD}; COPY facts TO {files}")
    # Release 0.2.0 wrote no stamp.
    [path] = cluster.data_nodes[0].data_directory.glob("facts.*")
    os.removexattr(path, "user.pg_mpp.export")
    cluster.resize(1)
    with pytest.raises((psycopg.errors.UndefinedFile, psycopg.errors.ObjectNotInPrerequisiteState)):
        cluster.execute(f"COPY facts FROM {files}")


def test_import_needs_input_count_only_after_a_shrink(start_cluster):
    cluster = start_cluster(2, max_node_count=3)
    cluster.execute("CREATE TABLE facts (id int)")
    program = "COPY facts FROM PROGRAM 'echo {node_index}' (ON_NODES%s)"
    files = "COPY facts FROM 'input.{node_index}' (ON_NODES%s)"
    for index, node in enumerate(cluster.data_nodes):
        (node.data_directory / f"input.{index}").write_text(f"{index}\n")
    cluster.execute(files % "")
    cluster.resize(3)
    cluster.execute(program % "")
    cluster.resize(2)
    cluster.stop()
    cluster.start()
    for statement in (program, files):
        assert_refused(cluster, statement % "", "needs the option INPUT_COUNT")
        assert_refused(cluster, statement % ", INPUT_COUNT 3", "is 3, but there are 2 data nodes")
        cluster.execute(statement % ", INPUT_COUNT 2")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="INPUT_COUNT requires"):
        cluster.execute("COPY facts FROM PROGRAM 'echo 1' (INPUT_COUNT 1)")
    row_counts = cluster.execute("SELECT id, count(*) FROM facts GROUP BY 1 ORDER BY 1")
    assert row_counts == [(0, 4), (1, 4), (2, 1)]


def test_export_beside_drained_node(tmp_path):
    with Hosts(tmp_path / "hosts", node_count=3) as hosts:
        node = hosts.data_nodes[1]
        files = "'facts.{node_index}' (ON_NODES)"
        export, reload = f"COPY facts TO {files}", f"TRUNCATE facts; COPY facts FROM {files}"

        def wait_for_state(state):
            query = f"SELECT state FROM mpp.nodes WHERE name = '{node.name}'"
            wait_until(lambda: hosts.execute(query) == [(state,)])

        hosts.start()
        hosts.execute(f"{CREATE}; {LOAD}; {export}")
        hosts.set_data_nodes(3, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        hosts.run("stop", node)
        wait_for_state("down")
        hosts.execute(f"{export}; {reload}")
        hosts.run("start", node)
        wait_for_state("up")
        assert_refused(hosts, reload, "different exports")
        (node.data_directory / "facts.1").write_text("")
        hosts.execute(reload)
        assert hosts.execute(TOTALS) == [(ROW_COUNT,) * 3]

        # The substitute still has its empty file for that index.
        hosts.execute(export)
        hosts.run("stop", node)
        wait_for_state("down")
        assert_refused(hosts, reload, "different exports")
