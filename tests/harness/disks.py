"""A small file system of its own for a server, which can fill up, hang or lose unsynced writes."""

import errno
import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.node import Node
from harness.waiting import wait_until

# The ioctl EXT4_IOC_SHUTDOWN, and its flag that flushes neither data nor the journal.
SHUTDOWN_REQUEST = 0x8004587D
NO_LOG_FLUSH = 2
# The ioctls FIFREEZE and FITHAW.
FREEZE_REQUEST = 0xC0045877
THAW_REQUEST = 0xC0045878


class Disk:
    """An ext4 image on a loop device. Raises OSError or CalledProcessError without permission."""

    def __init__(self, directory: Path, megabyte_count: int) -> None:
        self.directory = directory
        self._image_path = directory.with_suffix(".image")
        directory.mkdir()
        command = ["mkfs.ext4", "-qm0", str(self._image_path), f"{megabyte_count}M"]
        subprocess.run(command, check=True, capture_output=True)
        self._mount_image()

    def close(self) -> None:
        subprocess.run(["umount", "--lazy", self.directory])
        self._image_path.unlink()

    def adopt_node(self, node: Node) -> None:
        """Moves the data directory of the stopped `node` to this disk."""
        subprocess.run(["mv", node.data_directory, self.directory], check=True)
        node.data_directory.symlink_to(self.directory / node.name)
        subprocess.run(["sync", "--file-system", self.directory], check=True)

    def fill_free_space(self) -> None:
        with (self.directory / "filler").open("ab") as file:
            byte_count = shutil.disk_usage(self.directory).free
            while byte_count >= 1024:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, byte_count)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    byte_count //= 2

    def release_filled_space(self) -> None:
        (self.directory / "filler").unlink()

    @contextmanager
    def block_writes(self) -> Iterator[None]:
        self._send_request(FREEZE_REQUEST)
        try:
            yield
        finally:
            self._send_request(THAW_REQUEST)

    def drop_unsynced_writes(self) -> None:
        """Acts as a power loss. No process may use the disk."""
        self._send_request(SHUTDOWN_REQUEST, NO_LOG_FLUSH)
        # The threads of a killed process close its files after it has become a zombie.
        command = ["umount", str(self.directory)]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0)
        self._mount_image()

    def _send_request(self, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            if os.fstat(descriptor).st_dev == self.directory.parent.stat().st_dev:
                raise RuntimeError(f"{self.directory} is not a mount point")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    def _mount_image(self) -> None:
        command = ["mount", "-o", "loop", str(self._image_path), str(self.directory)]
        subprocess.run(command, check=True, capture_output=True)
