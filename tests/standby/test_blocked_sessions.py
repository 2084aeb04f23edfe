"""The wait of a client whose session cannot run, because a disk hangs or the server is paused."""

import ctypes
import errno
import shutil
import struct
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.disks import Disk

# The sessions are disconnected after 24 times this.
SETTINGS = {"mpp.peer_timeout": "2s"}


@pytest.fixture
def disk():
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        try:
            disk = Disk(Path(directory) / "disk", 64)
        except (OSError, subprocess.CalledProcessError) as error:
            pytest.skip(f"cannot mount a file system: {error}")
        yield disk
        disk.close()


def create_notes(cluster, disk):
    location = disk.directory / "space"
    location.mkdir()
    shutil.chown(location, cluster.coordinator.data_directory.stat().st_uid)
    cluster.execute(f"CREATE TABLESPACE space LOCATION '{location}'")
    cluster.execute("CREATE TABLE notes (id int) USING heap TABLESPACE space")


def test_hanging_tablespace_closes_the_connections_that_it_blocks(disk, start_cluster):
    cluster = start_cluster(1, SETTINGS)
    create_notes(cluster, disk)
    idle, lock_waiter, writer, creator = (cluster.connect() for _ in range(4))
    idle.execute("SELECT pg_advisory_lock(1)")
    lock_wait = run_in_background(lock_waiter.execute, "SELECT pg_advisory_lock(1)")

    with disk.block_writes():
        # PostgreSQL reports a wait event for the extension of a file, but not for its creation.
        runs = [
            run_in_background(writer.execute, "INSERT INTO notes VALUES (1)"),
            run_in_background(creator.execute, "CREATE TABLE more () USING heap TABLESPACE space"),
        ]
        wait_until(lambda: all(run.done() for run in runs), timeout=300)
        assert all(isinstance(run.exception(), psycopg.OperationalError) for run in runs)
        idle.execute("SELECT pg_advisory_unlock(1)")
        lock_wait.result()
    wait_until(lambda: "waited for a disk" in cluster.coordinator.read_log())
    cluster.execute("LOCK notes; CREATE TABLE more () USING heap")
    assert cluster.execute("TABLE notes") == []


def test_hanging_tablespace_disconnects_no_session_that_makes_progress(disk, start_cluster):
    # With this delay, the sessions nearly always wait for the lock of another one's WAL flush.
    cluster = start_cluster(1, SETTINGS | {"commit_delay": 100_000, "commit_siblings": 0})
    create_notes(cluster, disk)
    statement = "SELECT pg_logical_emit_message(false, 'a', 'b', true) FROM generate_series(1, 10)"
    writer, *connections = (cluster.connect() for _ in range(61))
    stop_event = threading.Event()

    def flush_messages(connection):
        while not stop_event.is_set():
            connection.execute(statement)

    with ThreadPoolExecutor(len(connections)) as executor, disk.block_writes():
        try:
            runs = [executor.submit(flush_messages, connection) for connection in connections]
            write = run_in_background(writer.execute, "INSERT INTO notes VALUES (1)")
            wait_until(write.done, timeout=300)
        finally:
            stop_event.set()
    assert [run.exception() for run in runs if run.exception()] == []


def test_hanging_disk_of_the_standby_closes_the_connection_that_it_blocks(disk, start_cluster):
    cluster = start_cluster(1, SETTINGS)
    standby = cluster.add_standby()
    location = disk.directory / "temporary"
    location.mkdir()
    shutil.chown(location, standby.data_directory.stat().st_uid)
    (standby.data_directory / "base/pgsql_tmp").symlink_to(location)
    idle, sorter = (cluster.connect(standby) for _ in range(2))
    sorter.execute("SET work_mem = '64kB'")

    with disk.block_writes():
        sort = run_in_background(sorter.execute, "SELECT generate_series(1, 100000) ORDER BY 1")
        wait_until(sort.done, timeout=300)
        assert isinstance(sort.exception(), psycopg.OperationalError)
        assert sorter.broken
    wait_until(lambda: "waited for a disk" in standby.read_log())
    assert idle.execute("SELECT pg_is_in_recovery()").fetchone() == (True,)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="no process of the server runs")
def test_paused_coordinator_closes_its_connections(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    connection = cluster.connect()
    with cluster.coordinator.pause():
        query = run_in_background(connection.execute, "SELECT 1")
        wait_until(query.done, timeout=60)


def deny_pidfd_getfd():
    """Adds a seccomp filter, like a container's, to this thread and the processes it starts."""
    # Loads the number of the system call, which is 438 on all architectures, and compares it.
    instructions = [
        (0x20, 0, 0, 0),
        (0x15, 0, 1, 438),
        (0x06, 0, 0, 0x50000 | errno.EPERM),
        (0x06, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    # PR_SET_SECCOMP, SECCOMP_MODE_FILTER
    assert ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), program) == 0


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="only the session has its socket")
def test_hanging_disk_closes_a_connection_without_pidfd_getfd(disk, start_cluster):
    with ThreadPoolExecutor(1, initializer=deny_pidfd_getfd) as executor:
        cluster = executor.submit(start_cluster, 1, SETTINGS).result()
    create_notes(cluster, disk)
    writer = cluster.connect()
    with disk.block_writes():
        write = run_in_background(writer.execute, "INSERT INTO notes VALUES (1)")
        wait_until(write.done, timeout=70)
