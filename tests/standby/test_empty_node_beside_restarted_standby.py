"""One of two mirrored data nodes returns with an empty disk while the standby restarts."""

import shutil

import psycopg

from harness import wait_until
from harness.growth import start_nodes
from harness.manual_hosts import ManualHosts


def test_error_of_a_write_names_the_remedy(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2, has_mirrors=True) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes AS SELECT 0 AS value")
        node = hosts.data_nodes[1]
        hosts.standby.kill()
        node.kill()
        shutil.rmtree(node.data_directory)
        start_nodes(hosts, [hosts.standby, node])

        def has_result_or_remedy():
            try:
                return hosts.execute("SET statement_timeout = '6s'; DELETE FROM notes") == []
            except psycopg.OperationalError as error:
                return "mppctl start --force" in str(error)

        wait_until(has_result_or_remedy)
