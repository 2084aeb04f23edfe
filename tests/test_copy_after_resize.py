"""COPY with ON_NODES covers every node index of the current layout."""

import tempfile
from pathlib import Path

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
