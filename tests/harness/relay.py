"""A TCP relay that can stop delivering in one direction, as a network partition does."""

import socket
from contextlib import suppress
from threading import Event, Thread


class Relay:
    """Forwards the connections to (`host`, `port`) to the same port of `target_host`.

    While an event is cleared, neither bytes nor the end of a stream pass in that direction.
    """

    def __init__(self, host: str, target_host: str, port: int) -> None:
        self.is_inbound_open = Event()
        self.is_outbound_open = Event()
        self.heal_partition()
        self._target = (target_host, port)
        self._listener = socket.create_server((host, port))
        Thread(target=self._accept_connections, daemon=True).start()

    def heal_partition(self) -> None:
        self.is_inbound_open.set()
        self.is_outbound_open.set()

    def close(self) -> None:
        self.heal_partition()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                Thread(target=self._serve_connection, args=(client,), daemon=True).start()

    def _serve_connection(self, client: socket.socket) -> None:
        with client, suppress(OSError), socket.create_connection(self._target) as server:
            replies = Thread(
                target=forward_bytes, args=(server, client, self.is_outbound_open), daemon=True
            )
            replies.start()
            forward_bytes(client, server, self.is_inbound_open)
            replies.join()


def forward_bytes(source: socket.socket, destination: socket.socket, is_open: Event) -> None:
    with suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            is_open.wait()
            destination.sendall(data)
    is_open.wait()
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)
