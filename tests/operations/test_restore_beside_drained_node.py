"""A drained node that has kept its disk does not keep a restored cluster from serving."""

import shutil

from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.manual_hosts import ManualHosts


def test_restore_succeeds_beside_a_drained_node(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        create_accounts(hosts)
        data_node = hosts.data_nodes[0]
        hosts.set_data_nodes(2, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        backup = tmp_path / "backup"
        hosts.run("backup", hosts.coordinator, "--to", backup)
        # The drained node then follows an epoch that the backup lacks.
        hosts.run("stop", hosts.coordinator)
        hosts.run("start", hosts.coordinator)
        hosts.execute("UPDATE accounts SET balance = balance + 1")

        nodes = [hosts.coordinator, hosts.standby, data_node]
        for node in nodes:
            node.destroy()
            shutil.rmtree(node.data_directory.parent)
        arguments = ("--from", backup, "--timeout=60")
        for run in [run_in_background(hosts.run, "restore", node, *arguments) for node in nodes]:
            run.result()
        assert hosts.execute(make_balance_query()) == [(0,)]
