"""mppctl as an operator uses it."""

import json
import os
import re
import shutil
import signal
import socket
import stat
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import BIN_DIRECTORY, PortReservation, run_mppctl, wait_until


@pytest.fixture
def port():
    reservation = PortReservation(5)
    yield reservation.first_port
    reservation.release()


@pytest.fixture
def directory(tmp_path):
    """A parent of cluster directories that only its owner can enter."""
    tmp_path.chmod(0o700)
    yield tmp_path
    for config_path in tmp_path.glob("*/cluster.toml"):
        run_mppctl("stop", "--dir", config_path.parent, "--immediate")
    shutil.rmtree(tmp_path)


def get_status(directory):
    return json.loads(run_mppctl("status", "--dir", directory, "--json").stdout)


def get_error(*arguments):
    result = run_mppctl(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def connect(directory, port, **parameters):
    parameters = {"passfile": str(directory / "pgpass"), "user": "postgres", **parameters}
    return psycopg.connect(host="127.0.0.1", port=port, autocommit=True, **parameters)


def test_defaults(directory, port):
    cluster = directory / "a b'c"
    run_mppctl("start", "--dir", cluster, "--nodes", 2, "--port", port, "--set", 'search_path="\'"')
    nodes = get_status(cluster)
    assert [(node["name"], node["role"], node["state"]) for node in nodes] == [
        ("coordinator", "coordinator", "running"),
        ("data0", "data", "running"),
        ("data1", "data", "running"),
    ]
    assert stat.S_IMODE((cluster / "pgpass").stat().st_mode) == 0o600
    for node in nodes:
        assert Path(node["data_directory"]).stat().st_uid != 0
        with connect(cluster, node["port"], require_auth="scram-sha-256") as connection:
            assert connection.execute(
                """SELECT current_setting('listen_addresses'), current_setting('search_path'),
                          datcollate, (SELECT count(*) FROM mpp.prepared_transactions)
                   FROM pg_database WHERE datname = current_database()"""
            ).fetchone() == ("127.0.0.1", '"\'"', "C.UTF-8", 0)
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect(cluster, port, password="wrong")
    run_mppctl("start", "--dir", cluster)
    assert get_status(cluster) == nodes
    assert "stop it first" in get_error("start", "--dir", cluster, "--set", "work_mem=1MB")
    assert "has 2 data nodes" in get_error("start", "--dir", cluster, "--nodes", 3)
    assert 'no node "data2"' in get_error("start", "--dir", cluster, "--node", "data2")
    run_mppctl("stop", "--dir", cluster)
    assert {(node["pid"], node["state"]) for node in get_status(cluster)} == {(None, "stopped")}


@pytest.mark.parametrize("node_index", [0, 1])
def test_start_after_postmaster_is_killed(start_cluster, node_index):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS n")
    node = cluster.nodes[node_index]
    session_pid = cluster.connect(node).info.backend_pid
    # A stopped child keeps the shared memory of the old server.
    os.kill(session_pid, signal.SIGSTOP)
    os.kill(node.get_pid(), signal.SIGKILL)
    cluster.start(node)
    assert cluster.fetch_value("SELECT sum(n) FROM t") == 5050


@pytest.mark.parametrize(
    ("setting", "message"),
    [
        ("mpp.memory_limt=1GB", "mpp.memory_limt"),
        ("mpp.memory_limit=much", 'invalid value for parameter "mpp.memory_limit"'),
        ("work_mm=1MB", 'unrecognized configuration parameter "work_mm"'),
        ("work_mem", "NAME=VALUE"),
        ("work_mem=1\nfsync=off", "control character"),
        ("port=1", "cannot be set"),
    ],
)
def test_bad_setting_is_refused(directory, port, setting, message):
    arguments = ("start", "--dir", directory / "c", "--nodes", 1, "--port", port)
    assert message in get_error(*arguments, "--set", setting)
    assert "no cluster" in get_error("status", "--dir", directory / "c")


def test_nodes_with_too_little_memory_are_refused(directory, port):
    node_count = (os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") >> 20) // 400
    if node_count > 1000:
        pytest.skip("this machine has enough memory for the largest cluster")
    arguments = ("start", "--dir", directory / "c", "--nodes", node_count, "--port", port)
    assert "but needs 512 MB" in get_error(*arguments)
    assert "no cluster" in get_error("status", "--dir", directory / "c")


def test_too_low_limit_of_open_files_is_refused(directory, port):
    cluster = directory / "c"

    def start_with_limit(limit):
        shell = ["sh", "-c", f'ulimit -n {limit} && exec "$@"', "sh"]
        command = [
            BIN_DIRECTORY / "mppctl",
            "start",
            "--dir",
            cluster,
            "--nodes=1",
            f"--port={port}",
        ]
        return subprocess.run([*shell, *command], capture_output=True, text=True)

    assert "is 128, but the servers need 137" in start_with_limit(128).stderr
    assert not (cluster / "coordinator").exists()
    assert start_with_limit(137).returncode == 0
    with connect(cluster, port) as connection:
        connection.execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS n")
        assert connection.execute("SELECT sum(n) FROM t").fetchone() == (5050,)


def test_malformed_node_list_is_reported(directory, port):
    cluster = directory / "c"
    run_mppctl("start", "--dir", cluster, "--nodes", 1, "--port", port)
    run_mppctl("stop", "--dir", cluster)
    with (cluster / "coordinator" / "postgresql.auto.conf").open("a") as settings:
        settings.write("mpp.data_nodes = 'data0'\n")
    assert 'entry "data0" of mpp.data_nodes' in get_error("start", "--dir", cluster)


def test_port_in_use_is_refused(directory, port):
    with socket.create_server(("127.0.0.1", port + 2)):
        error = get_error("start", "--dir", directory / "c", "--nodes", 1, "--port", port)
    assert f'node "data0" cannot listen on 127.0.0.1 port {port + 2}' in error
    assert not (directory / "c" / "data0").exists()


def write_config(directory, port, secret="0123456789abcdef", extra_text=""):
    path = directory / "hosts.toml"
    path.write_text(
        f"""
        secret = "{secret}"
        password = 'p:\\w'
        {extra_text}
        coordinator = {{ host = "127.0.0.1", port = {port} }}
        data = [{{ name = "remote", host = "localhost", port = {port + 1} }}]
        [settings]
        mpp.executor_threads = 1
        """
    )
    path.chmod(0o600)
    return path


def test_several_hosts(directory, port):
    def make_arguments(host, secret):
        config = write_config(directory, port, secret)
        return ("start", "--config", config, "--host", host, "--dir", directory / host)

    secret, wrong_secret = "s" * 16, "w" * 16
    run_mppctl(*make_arguments("localhost", wrong_secret))
    error = get_error(*make_arguments("127.0.0.1", secret), "--timeout", 20)
    assert 'node "remote"' in error and "secret" in error
    run_mppctl("stop", "--dir", directory / "localhost")
    run_mppctl(*make_arguments("localhost", secret))
    with connect(directory / "127.0.0.1", port) as connection:
        query = "SELECT state = 'up' FROM mpp.nodes"
        wait_until(lambda: connection.execute(query).fetchone()[0])
    logs = "".join(path.read_text() for path in directory.glob("*/logs/*")) + error
    assert secret not in logs and wrong_secret not in logs


def test_bad_config_is_refused(directory, port):
    def get_config_error(path):
        return get_error("start", "--config", path, "--host", "localhost")

    assert 'unknown key "nodes"' in get_config_error(
        write_config(directory, port, "s" * 16, "nodes=1")
    )
    assert "at least 16" in get_config_error(write_config(directory, port, "short"))
    assert "invalid TOML" in get_config_error(write_config(directory, port, '"'))
    path = write_config(directory, port)
    path.chmod(0o644)
    assert "must be 0600" in get_config_error(path)


@pytest.mark.needs_release_build
def test_moved_runtime_needs_no_other_file(directory, port):
    run_mppctl("copy-runtime", directory / "built")
    mppctl = (directory / "built").rename(directory / "moved") / "bin" / "mppctl"
    cluster = directory / "c"
    layout = ["--dir", cluster, "--nodes", "1", "--port", str(port)]
    subprocess.run([mppctl, "start", *layout], check=True, capture_output=True)
    with connect(cluster, port) as connection:
        connection.execute("CREATE TABLE t AS SELECT timestamptz '2024-01-01 00:00Z' AS moment")
        query = "SELECT to_char(moment AT TIME ZONE 'Asia/Tokyo', 'HH12') FROM t"
        assert connection.execute(query).fetchone() == ("09",)
        ((bin_directory,),) = connection.execute(
            "SELECT setting FROM pg_config WHERE name = 'BINDIR'"
        )
    prefix = Path(bin_directory).parent
    mappings = Path(f"/proc/{get_status(cluster)[1]['pid']}/maps").read_text()
    run_mppctl("stop", "--dir", cluster)
    shutil.rmtree(prefix if prefix.parent.name == "pg_mpp" else cluster / "runtime")
    assert str((BIN_DIRECTORY / "postgres").resolve().parents[1]) not in mappings


def test_printed_connect_command_runs_in_a_shell(directory, port):
    cluster = directory / "it's a $cluster"
    output = run_mppctl("start", "--dir", cluster, "--nodes", 1, "--port", port).stdout
    command = f"{output.splitlines()[-1]} -XAtwc 'SELECT count(*) FROM mpp.nodes'"
    assert subprocess.check_output(command, shell=True, text=True) == "1\n"


@pytest.mark.parametrize("program", ["mppctl", "../lib/pg_mpp.so"])
def test_libraries_are_not_loaded_from_the_working_directory(tmp_path, program):
    environment = {**os.environ, "LD_DEBUG": "libs"}
    command = ["ldd", BIN_DIRECTORY / program]
    log = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    paths = re.findall(r"trying file=(.*)", log.stderr)
    assert paths and all(path.startswith("/") for path in paths)


def test_start_waits_for_a_coordinator_that_recovers_from_a_crash(start_cluster):
    cluster = start_cluster(1)
    # The postmaster refuses sessions until it has killed the stopped process, after 5 s.
    (checkpointer_pid,) = cluster.coordinator.get_worker_pids("checkpointer")
    (writer_pid,) = cluster.coordinator.get_worker_pids("background writer")
    os.kill(checkpointer_pid, signal.SIGSTOP)
    os.kill(cluster.coordinator.get_worker_pids("pg_mpp dispatcher")[0], signal.SIGKILL)
    wait_until(lambda: writer_pid not in cluster.coordinator.get_process_titles())
    cluster.start()
    assert cluster.fetch_value("SELECT state FROM mpp.nodes") == "up"
