import random
import socket
from contextlib import ExitStack

# Below the kernel's ephemeral range, so that no outgoing connection takes a stopped node's port.
FIRST_PORT = 12000
LAST_PORT = 19999


class PortReservation:
    """Consecutive free TCP ports that no other test process uses until `release` is called.

    Each port is reserved by an abstract Unix socket, which the kernel frees if the process dies.
    """

    def __init__(self, port_count: int) -> None:
        generator = random.SystemRandom()
        for _ in range(1000):
            self.first_port = generator.randrange(FIRST_PORT, LAST_PORT - port_count)
            with ExitStack() as locks:
                try:
                    for port in range(self.first_port, self.first_port + port_count):
                        lock = locks.enter_context(socket.socket(socket.AF_UNIX))
                        lock.bind(f"\0pg_mpp_test_port_{port}")
                        # An interrupted run may have left a server on any address of `Hosts`.
                        for host_number in range(1, 10):
                            socket.create_server((f"127.0.0.{host_number}", port)).close()
                except OSError:
                    continue
                self._locks = locks.pop_all()
                return
        raise RuntimeError(f"found no {port_count} free ports in {FIRST_PORT}..{LAST_PORT}")

    def release(self) -> None:
        self._locks.close()
