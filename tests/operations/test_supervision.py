"""mppctl reload, restart and start --foreground."""

import signal
import threading

import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.commands import get_mppctl_error, spawn_mppctl


def test_reload_applies_valid_settings_only(start_cluster):
    cluster = start_cluster(2)
    session = cluster.connect()
    reload = ("reload", "--dir", cluster.directory, "--set", "work_mem=7MB")
    for setting, message in [
        ("max_connections=77", "needs a restart"),
        ("mpp.copy_chunk_size=large", "is unknown, or its value is invalid"),
        ("mpp.absent=1", "is unknown"),
        ("absent=1", "is unknown"),
    ]:
        error = get_mppctl_error(*reload, "--set", setting)
        assert f'setting "{setting.partition("=")[0]}" {message}' in error
    for node in cluster.nodes:
        query = "SELECT FROM pg_file_settings WHERE name = 'work_mem' AND setting = '7MB'"
        assert not cluster.execute(query, node)
    run_mppctl(*reload, "--set", "mpp.copy_chunk_size=1MB")
    wait_until(lambda: session.execute("SHOW mpp.copy_chunk_size").fetchone() == ("1MB",))
    wait_until(lambda: all(cluster.fetch_value("SHOW work_mem", n) == "7MB" for n in cluster.nodes))
    cluster.restart()
    assert cluster.fetch_value("SHOW work_mem") == "7MB"


def test_rolling_restart_fails_no_transaction(start_cluster):
    cluster = start_cluster(3, has_mirrors=True)
    create_accounts(cluster)
    old_pids = [node.get_pid() for node in cluster.data_nodes]
    stop = threading.Event()

    def run_deposits():
        connection = cluster.connect()
        deposit_count = 0
        while not stop.is_set():
            connection.execute("UPDATE accounts SET balance = balance + 1")
            deposit_count += 1
            assert connection.execute(make_balance_query()).fetchone() == (deposit_count,)
        return deposit_count

    client = run_in_background(run_deposits)
    try:
        run_mppctl("restart", "--dir", cluster.directory)
    finally:
        stop.set()
    assert client.result(120) > 0
    assert not {node.get_pid() for node in cluster.data_nodes} & {*old_pids, None}


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGQUIT])
def test_foreground_supervises_the_servers(start_cluster, signal_number):
    cluster = start_cluster(1)
    assert "without mirrors" in get_mppctl_error("restart", "--dir", cluster.directory)
    cluster.stop()
    with spawn_mppctl("start", "--dir", cluster.directory, "--foreground") as supervisor:
        cluster.wait_until_available()
        supervisor.send_signal(signal.SIGHUP)
        wait_until(lambda: "received SIGHUP" in cluster.data_nodes[0].read_log())
        old_pid = cluster.data_nodes[0].get_pid()
        cluster.data_nodes[0].kill()
        wait_until(lambda: cluster.data_nodes[0].get_pid() not in (None, old_pid))
        supervisor.send_signal(signal_number)
        assert supervisor.wait(300) == 0
    assert [node.get_pid() for node in cluster.nodes] == [None, None]
    is_immediate = "immediate shutdown" in cluster.coordinator.read_log()
    assert is_immediate == (signal_number == signal.SIGQUIT)
