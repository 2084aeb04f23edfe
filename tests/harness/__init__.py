"""Starts real clusters, injects faults and compares results with plain PostgreSQL."""

from harness.cluster import Cluster, run_mppctl
from harness.node import Node
from harness.oracle import Oracle
from harness.paths import BIN_DIRECTORY, REPOSITORY_DIRECTORY
from harness.ports import PortReservation
from harness.waiting import wait_until

__all__ = [
    "BIN_DIRECTORY",
    "REPOSITORY_DIRECTORY",
    "Cluster",
    "Node",
    "Oracle",
    "PortReservation",
    "run_mppctl",
    "wait_until",
]
