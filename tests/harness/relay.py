"""A TCP relay that can stop delivering in one direction, as a network partition does."""

import socket
import time
from contextlib import suppress
from threading import Event, Thread

from harness.cluster import Cluster

RELAY_HOSTS = {"coordinator": "127.0.0.2", "data1": "127.0.0.3"}


class Relay:
    """Forwards the connections to (`host`, `port`) to the same port of `target_host`.

    While an event is cleared, neither bytes nor the end of a stream pass in that direction.
    Each chunk of up to 64 kB is delayed by `chunk_delay` seconds.
    """

    def __init__(self, host: str, target_host: str, port: int) -> None:
        self.is_inbound_open = Event()
        self.is_outbound_open = Event()
        self.chunk_delay = 0.0
        self._clients: set[socket.socket] = set()
        self.heal_partition()
        self._target = (target_host, port)
        self._listener = socket.create_server((host, port))
        Thread(target=self._accept_connections, daemon=True).start()

    def reject_connections(self) -> None:
        """Closes the current connections, and each new one until heal_partition()."""
        self._is_rejecting = True
        for client in list(self._clients):
            with suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

    def heal_partition(self) -> None:
        self._is_rejecting = False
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
        self._clients.add(client)
        if self._is_rejecting:
            client.close()
            return
        with client, suppress(OSError), socket.create_connection(self._target) as server:
            replies = Thread(
                target=self._forward_bytes,
                args=(server, client, self.is_outbound_open),
                daemon=True,
            )
            replies.start()
            self._forward_bytes(client, server, self.is_inbound_open)
            replies.join()

    def _forward_bytes(
        self, source: socket.socket, destination: socket.socket, is_open: Event
    ) -> None:
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                is_open.wait()
                # Even a sleep of 0 s waits for the scheduler, which is slow on a busy machine.
                if self.chunk_delay:
                    time.sleep(self.chunk_delay)
                destination.sendall(data)
        is_open.wait()
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def relay_first_node(cluster: Cluster) -> dict[str, Relay]:
    """Restarts `cluster` so that the coordinator and data1 each reach data0 through a relay."""
    engine_port = cluster.data_nodes[0].port + 1
    relays = {name: Relay(host, "127.0.0.1", engine_port) for name, host in RELAY_HOSTS.items()}
    data_nodes = cluster.fetch_value("SHOW mpp.data_nodes")
    for node in (cluster.coordinator, cluster.data_nodes[1]):
        relayed_nodes = data_nodes.replace("127.0.0.1", RELAY_HOSTS[node.name], 1)
        cluster.execute(f"ALTER SYSTEM SET mpp.data_nodes = '{relayed_nodes}'", node)
    cluster.restart()
    return relays
