import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from harness.waiting import wait_until

# Relative to each data directory, so that a fault point is armed on one node only.
FAULT_DIRECTORY_NAME = "mpp_faults"


def get_thread_states(pid: int) -> set[str]:
    """Returns the state letters of the threads of the process that have not exited."""
    states = set()
    with suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError, IndexError):
                status = Path(f"/proc/{pid}/task/{thread_id}/stat").read_text()
                states.add(status.rpartition(")")[2].split()[0])
    return states - {"Z", "X"}


def is_process_alive(pid: int) -> bool:
    """A killed process keeps its files and sockets until its last thread has exited."""
    return bool(get_thread_states(pid))


def list_child_pids(pid: int) -> list[int]:
    """The kernel can omit a child if `pid` reaps another during the read, so this reads twice."""
    path = Path(f"/proc/{pid}/task/{pid}/children")
    with suppress(OSError):
        return sorted({int(child_pid) for _ in range(2) for child_pid in path.read_text().split()})
    return []


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def stop_processes(pids: list[int]) -> None:
    """Sends SIGSTOP, which each thread obeys only when it is next scheduled, and waits for that."""
    send_signal(pids, signal.SIGSTOP)
    # A thread in state D runs no further instruction either, and may wait for a stopped process.
    wait_until(lambda: all(get_thread_states(pid) <= {"T", "D"} for pid in pids))


@dataclass(frozen=True)
class Node:
    """The processes and files of one server."""

    name: str
    port: int
    data_directory: Path
    log_path: Path

    def get_pid(self) -> int | None:
        """Returns the pid of the postmaster, or None if it is not running."""
        with suppress(OSError, ValueError):
            pid = int((self.data_directory / "postmaster.pid").read_text().partition("\n")[0])
            if is_process_alive(pid) and Path(f"/proc/{pid}/comm").read_text() == "postgres\n":
                # A killed server's pid may belong to a process of another cluster by now.
                with suppress(PermissionError):
                    if not self.data_directory.samefile(f"/proc/{pid}/cwd"):
                        return None
                return pid
        return None

    def get_process_titles(self) -> dict[int, str]:
        """Returns the title of the postmaster and of each of its children, by pid."""
        postmaster_pid = self.get_pid()
        titles = {}
        for pid in [postmaster_pid, *list_child_pids(postmaster_pid)] if postmaster_pid else ():
            with suppress(OSError):
                titles[pid] = Path(f"/proc/{pid}/cmdline").read_text()
        return titles

    def get_worker_pids(self, worker_name: str) -> list[int]:
        """Waits for processes whose title contains `worker_name`, such as "pg_mpp engine"."""
        return wait_until(
            lambda: [
                pid
                for pid, title in self.get_process_titles().items()
                if title.startswith("postgres: ") and worker_name in title
            ]
        )

    def kill(self, worker_name: str | None = None, signal_number: int = signal.SIGKILL) -> None:
        """Signals all processes of the node, or the named workers, and waits for their exit.

        SIGKILL of a worker makes its server restart every process; SIGTERM restarts only it.
        """
        pids = self._select_pids(worker_name)
        is_worker_crash = worker_name is not None and signal_number == signal.SIGKILL
        titles = self.get_process_titles() if is_worker_crash else {}
        send_signal(pids, signal_number)
        send_signal(pids, signal.SIGCONT)
        # The server accepts sessions until it notices the crash and ends its other processes.
        pids += [pid for pid, title in titles.items() if "checkpointer" in title]
        wait_until(lambda: not any(map(is_process_alive, pids)))

    def destroy(self) -> None:
        """Kills the node, and frees the shared memory that only its next start would free."""
        paths = set()
        for pid in self.get_process_titles():
            with suppress(OSError):
                mappings = Path(f"/proc/{pid}/maps").read_text()
                paths.update(re.findall(r"/dev/shm/PostgreSQL\.\d+", mappings))
        self.kill()
        for path in paths:
            Path(path).unlink(missing_ok=True)
        with suppress(OSError, IndexError):
            # Line 7 has the key and the id of the System V segment. Linux allows 4096 of those.
            line = (self.data_directory / "postmaster.pid").read_text().splitlines()[6]
            subprocess.run(["ipcrm", "-m", line.split()[1]], capture_output=True)

    @contextmanager
    def pause(self, worker_name: str | None = None) -> Iterator[None]:
        """Stops all processes of the node, or the named workers, until the block ends."""
        pids = self._select_pids(worker_name)
        try:
            stop_processes(pids)
            yield
        finally:
            send_signal(pids, signal.SIGCONT)

    def copy_disk(self, name: str = "old_disk") -> Path:
        """Returns a copy of the data directory, as it would be after a crash at this moment."""
        path = self.data_directory.with_name(name)
        with self.pause():
            subprocess.run(["cp", "-a", self.data_directory, path], check=True)
        return path

    def restore_disk(self, path: Path) -> None:
        """Kills the node, and moves the result of copy_disk() to its data directory."""
        self.destroy()
        shutil.rmtree(self.data_directory)
        path.rename(self.data_directory)
        self.disarm_all_faults()

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def arm_fault(
        self, point_name: str, action: Literal["crash", "error", "pause", "delay"]
    ) -> None:
        """Makes hit_fault_point(point_name) perform `action`; a pause lasts until disarm_fault."""
        directory = self.data_directory / FAULT_DIRECTORY_NAME
        directory.mkdir(exist_ok=True)
        owner = self.data_directory.stat()
        os.chown(directory, owner.st_uid, owner.st_gid)
        (directory / f"{point_name}.hit").unlink(missing_ok=True)
        temporary_path = directory / f"{point_name}.tmp"
        temporary_path.write_text(action)
        os.chown(temporary_path, owner.st_uid, owner.st_gid)
        temporary_path.rename(directory / point_name)

    @contextmanager
    def crash_at(self, point_name: str) -> Iterator[None]:
        """Arms a crash that the block must cause, and then waits until the server has noticed it.

        Until then the server accepts sessions, although the crashed process has closed its sockets.
        """
        (checkpointer_pid,) = self.get_worker_pids("checkpointer")
        self.arm_fault(point_name, "crash")
        yield
        wait_until(lambda: not is_process_alive(checkpointer_pid))

    def disarm_fault(self, point_name: str) -> None:
        (self.data_directory / FAULT_DIRECTORY_NAME / point_name).unlink(missing_ok=True)

    def disarm_all_faults(self) -> None:
        for path in self.data_directory.glob(f"{FAULT_DIRECTORY_NAME}/*"):
            path.unlink(missing_ok=True)

    def wait_for_fault(self, point_name: str) -> None:
        """Waits until a process has reached the armed fault point."""
        wait_until((self.data_directory / FAULT_DIRECTORY_NAME / f"{point_name}.hit").exists)

    def _select_pids(self, worker_name: str | None) -> list[int]:
        """Without a name, also stops the postmaster, which could fork a child after the listing."""
        if worker_name == "postmaster":
            return [pid] if (pid := self.get_pid()) else []
        if worker_name:
            return self.get_worker_pids(worker_name)
        if postmaster_pid := self.get_pid():
            stop_processes([postmaster_pid])
        return list(self.get_process_titles())
