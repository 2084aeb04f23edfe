"""Commands that run beside the child processes of a killed mppctl."""

import os
import select
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import BIN_DIRECTORY, run_mppctl, wait_until
from harness.commands import get_mppctl_error, spawn_mppctl
from harness.node import is_process_alive, send_signal, stop_processes

# The capabilities of root in a container.
WITHOUT_PTRACE = ["setpriv", "--bounding-set=-sys_ptrace"]


@contextmanager
def kill_start(cluster, *arguments):
    """Leaves the coordinator's first postgres process blocked, before it writes postmaster.pid.

    Yields a function that returns whether that process has exited.
    """
    path = cluster.coordinator.data_directory / "postgresql.auto.conf"
    saved_path = path.rename(path.with_suffix(".saved"))
    os.mkfifo(path)
    path.chmod(0o644)
    with spawn_mppctl("start", "--dir", cluster.directory, *arguments):
        descriptor = wait_until(
            lambda: os.open(path, os.O_WRONLY | os.O_NONBLOCK), ignored_errors=(OSError,)
        )
        saved_path.rename(path)
    poller = select.poll()
    poller.register(descriptor, select.POLLERR)
    try:
        yield lambda: bool(poller.poll(0))
    finally:
        os.close(descriptor)


def list_copy_pids(process):
    pids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    return [int(pid) for pid in pids if Path(f"/proc/{pid}/comm").read_text() == "pg_basebackup\n"]


@pytest.mark.parametrize("prefix", [[], WITHOUT_PTRACE], ids=["host", "container"])
@pytest.mark.parametrize("command", ["start", "stop"])
def test_server_without_a_lock_file_is_ended(start_cluster, command, prefix):
    if prefix and subprocess.run(["env", *prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot drop a capability")
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS n")
    cluster.stop()
    with kill_start(cluster) as has_exited:
        mppctl = [*prefix, BIN_DIRECTORY / "mppctl"]
        subprocess.run([*mppctl, command, "--dir", cluster.directory], check=True)
        wait_until(has_exited)
    cluster.start()
    assert cluster.fetch_value("SELECT sum(n) FROM t") == 5050


def test_start_waits_for_the_validation_of_a_killed_start(start_cluster):
    cluster = start_cluster(1)
    cluster.stop()
    command = ("start", "--dir", cluster.directory, "--set=work_mem=7MB")
    with kill_start(cluster, "--set=work_mem=6MB"):
        assert "locked for 1 s" in get_mppctl_error(*command, "--timeout=1")
    run_mppctl(*command)
    assert cluster.fetch_value("SHOW work_mem") == "7MB"


def test_attachment_ends_the_copy_of_a_killed_one(start_cluster):
    cluster = start_cluster(1)
    cluster.add_standby()
    command = ("attach-standby", "--dir", cluster.directory)
    # The copy begins with a checkpoint.
    with cluster.coordinator.pause("checkpointer"), spawn_mppctl(*command) as process:
        copy_pids = wait_until(lambda: list_copy_pids(process), ignored_errors=(OSError,))
        stop_processes(copy_pids)
    try:
        run_mppctl(*command)
        wait_until(lambda: not any(map(is_process_alive, copy_pids)))
    except (RuntimeError, TimeoutError):
        send_signal(copy_pids, signal.SIGKILL)
        raise
    assert cluster.fetch_value("SELECT state FROM mpp.standby") == "attached"
