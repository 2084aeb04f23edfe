from pathlib import Path

from harness.node import Node


def get_peak_memory_mb(node: Node) -> int:
    """Returns the highest resident size that the data node's engine has had."""
    (pid,) = node.get_worker_pids("pg_mpp engine")
    return get_process_peak_memory_mb(pid)


def get_process_peak_memory_mb(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10
