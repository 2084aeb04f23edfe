"""Reads a machine's cumulative counters from /proc."""

import glob
import json
import os
import re
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
POSTGRES_PROCESS_PATTERN = re.compile(
    r"dispatcher|engine|evaluator|view [a-z]+|walsender|walwriter|checkpointer|\(\d+\)"
)


def get_thread_group(process_directory: Path, thread_name: str) -> str:
    """Returns the thread's name without its number, or the job of a PostgreSQL process."""
    name = re.sub(r"[-_/:]?\d.*", "", thread_name)
    if name != "postgres":
        return name
    title = (process_directory / "cmdline").read_text(errors="replace")
    match = POSTGRES_PROCESS_PATTERN.search(title)
    return name if match is None else "session" if match[0].startswith("(") else match[0]


def read_thread(directory: Path) -> tuple[str, dict[str, float]]:
    """Returns a thread's name and counters. `queued` is its wait for a core, in seconds."""
    name = (directory / "comm").read_text(errors="replace").strip()
    cpu_time, queue_time, _ = map(int, (directory / "schedstat").read_text().split())
    counters = {"cpu": cpu_time / 1e9, "queued": queue_time / 1e9}
    # Only root and the thread's owner may read this file.
    with suppress(PermissionError):
        fields = (directory / "io").read_text().split()
        counters["read"] = int(fields[fields.index("read_bytes:") + 1])
    return name, counters


class ThreadTotals:
    """The counters of all threads by group, including those of threads that have ended."""

    def __init__(self) -> None:
        self.totals: defaultdict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        self._last_counters: dict[str, dict[str, float]] = {}

    def update_totals(self) -> None:
        previous, self._last_counters = self._last_counters, {}
        # Path.glob() fails if a process ends meanwhile.
        for directory in map(Path, glob.glob("/proc/[0-9]*/task/*")):
            with suppress(OSError):
                name, counters = read_thread(directory)
                self._last_counters[directory.name] = counters
                last = previous.get(directory.name, {})
                if counters != last:
                    group = get_thread_group(directory.parents[1], name)
                    for kind, value in counters.items():
                        self.totals[kind][group] += max(value - last.get(kind, 0), 0)


def read_machine_counters() -> dict[str, float]:
    """Returns CPU seconds by state, and the bytes of the busiest interface and the busiest disk."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        state: int(count) / TICKS_PER_SECOND
        for state, count in zip(CPU_STATES, ticks, strict=False)
    }
    interfaces = [
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    counters["sent"] = max((int(row[9]) for row in interfaces if row[0] != "lo"), default=0)
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    for name, column in [("read", 5), ("written", 9)]:
        counters[name] = SECTOR_BYTES * max((int(row[column]) for row in disks), default=0)
    return counters


def print_samples(role: str, interval: float, duration: float) -> None:
    """Prints this machine's counters as JSON lines. Run it on every machine."""
    threads = ThreadTotals()
    end_time = time.monotonic() + duration
    while time.monotonic() < end_time:
        threads.update_totals()
        sample = {"role": role, "time": time.time(), "machine": read_machine_counters()}
        for kind, totals in threads.totals.items():
            sample[kind] = {
                group: round(value, 2) for group, value in totals.items() if value >= 0.1
            }
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(interval)


def record_phase(phase_path: Path, name: str, command: list[str]) -> int:
    """Runs a command, and appends its name and times to a file."""
    start_time = time.time()
    exit_code = subprocess.call(command)
    with phase_path.open("a") as file:
        print(
            json.dumps([name + " (failed)" * (exit_code != 0), start_time, time.time()]), file=file
        )
    return exit_code
