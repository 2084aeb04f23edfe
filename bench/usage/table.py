"""Turns the samples of all machines into Markdown tables with a row for each phase."""

import gzip
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.usage.sampler import CPU_STATES

Sample = dict[str, Any]
Shares = dict[str, float]

DATA_ROLE = "data"
EXECUTOR_GROUP = "mpp executor"
SENDING_GROUPS = ("mpp network", "mpp-send", "ksoftirqd")
WAITING_STATES = ("idle", "iowait", "steal")
# A machine has finished a phase when it has used this share of the phase's CPU time.
FINISHED_SHARE = 0.95
MAX_LISTED_GROUP_COUNT = 6


@dataclass
class Usage:
    """One machine's phase. Shares are in percent of its cores, and rates in MB/s."""

    finish_seconds: float
    states: Shares
    cpu: Shares
    queued: Shares
    read_rates: Shares
    rates: Shares


def read_samples(path: Path) -> list[Sample]:
    """Omits the incomplete last line of a machine that was lost."""
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def get_busy_seconds(sample: Sample) -> float:
    return float(
        sum(sample["machine"][state] for state in CPU_STATES if state not in WAITING_STATES)
    )


def compute_usage(samples: list[Sample], start_time: float, end_time: float) -> Usage | None:
    window = [sample for sample in samples if start_time <= sample["time"] <= end_time]
    if len(window) < 2:
        return None
    first, last = window[0], window[-1]

    def compute_changes(kind: str, unit: float) -> Shares:
        previous = first.get(kind, {})
        return {
            name: (value - previous.get(name, 0)) / unit
            for name, value in last.get(kind, {}).items()
        }

    percent = sum(last["machine"][state] - first["machine"][state] for state in CPU_STATES) / 100
    megabytes = 1e6 * (last["time"] - first["time"])
    threshold = get_busy_seconds(first) + FINISHED_SHARE * (
        get_busy_seconds(last) - get_busy_seconds(first)
    )
    return Usage(
        next(sample["time"] for sample in window if get_busy_seconds(sample) >= threshold)
        - start_time,
        compute_changes("machine", percent),
        compute_changes("cpu", percent),
        compute_changes("queued", percent),
        compute_changes("read", megabytes),
        compute_changes("machine", megabytes),
    )


def compute_means(machines: Iterable[Shares]) -> Shares:
    rows = list(machines)
    names = {name for row in rows for name in row}
    return {name: statistics.mean(row.get(name, 0) for row in rows) for name in names}


def format_largest(shares: Shares) -> str:
    largest = sorted(shares.items(), key=lambda item: -item[1])[:MAX_LISTED_GROUP_COUNT]
    return ", ".join(f"{name} {value:.0f}" for name, value in largest if value >= 1)


def format_summary(usages: list[Usage], tunnel_groups: Sequence[str]) -> list[str]:
    states = compute_means(usage.states for usage in usages)
    cpu = compute_means(usage.cpu for usage in usages)
    executor = cpu.get(EXECUTOR_GROUP, 0)
    sending = sum(cpu.get(group, 0) for group in (*SENDING_GROUPS, *tunnel_groups))
    other = max(100 - executor - sending - sum(states[state] for state in WAITING_STATES), 0)
    finish_times = sorted(usage.finish_seconds for usage in usages)
    idle_shares = [usage.states["idle"] for usage in usages]
    return [
        "; ".join(
            f"{finish_times[math.ceil(share * len(usages)) - 1]:.0f}" for share in (0.5, 0.9, 1)
        ),
        *(
            f"{share:.0f}"
            for share in (executor, other, sending, states["steal"], states["iowait"])
        ),
        f"{states['idle']:.0f} ({min(idle_shares):.0f} to {max(idle_shares):.0f})",
    ]


def format_details(usages: list[Usage]) -> list[str]:
    rates = compute_means(usage.rates for usage in usages)
    return [
        format_largest(compute_means(usage.cpu for usage in usages)),
        format_largest(compute_means(usage.queued for usage in usages)),
        format_largest(compute_means(usage.read_rates for usage in usages)),
        "; ".join(f"{rates[name]:.0f}" for name in ("sent", "read", "written")),
    ]


def print_rows(header: list[str], rows: list[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def print_table(
    phase_path: Path, sample_paths: list[Path], tunnel_groups: Sequence[str] = ()
) -> None:
    """Prints where the time went in each phase."""
    machines = [samples for path in sample_paths if (samples := read_samples(path))]
    summaries, details = [], []
    for name, start_time, end_time in map(json.loads, phase_path.read_text().splitlines()):
        usages_by_role = defaultdict(list)
        for samples in machines:
            if usage := compute_usage(samples, start_time, end_time):
                usages_by_role[samples[0]["role"]].append(usage)
        for role, usages in sorted(usages_by_role.items(), key=lambda item: item[0] != DATA_ROLE):
            label = [name, f"{len(usages)} {role}"]
            summaries.append(
                [*label, f"{end_time - start_time:.0f}", *format_summary(usages, tunnel_groups)]
            )
            details.append([*label, *format_details(usages)])
    print("Shares are means over the machines, in percent of their cores.\n")
    shares = ["Executor", "Other computing", "Sending", "Stolen", "Disk wait", "Idle"]
    print_rows(["Phase", "Machines", "Seconds", "Half; 90%; all finished", *shares], summaries)
    columns = ["Computing", "Waiting for a core", "Reading, MB/s", "Sent; read; written, MB/s"]
    print_rows(["Phase", "Machines", *columns], details)
