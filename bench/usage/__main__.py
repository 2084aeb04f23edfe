"""Measures where the machines of a cluster spend their time."""

import argparse
import sys
from pathlib import Path

from bench.usage.sampler import print_samples, record_phase
from bench.usage.table import print_table


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench.usage", description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help=print_samples.__doc__)
    sample.set_defaults(run=print_samples)
    sample.add_argument("role", help="data, or the name of another machine, such as coordinator")
    sample.add_argument("--interval", type=float, default=3, help="seconds between samples")
    sample.add_argument("--duration", type=float, default=4 * 3600, help="seconds until it stops")
    phase = commands.add_parser("phase", help=record_phase.__doc__)
    phase.set_defaults(run=record_phase)
    phase.add_argument("phase_path", type=Path)
    phase.add_argument("name")
    phase.add_argument("command", nargs=argparse.REMAINDER)
    table = commands.add_parser("table", help=print_table.__doc__)
    table.set_defaults(run=print_table)
    table.add_argument("phase_path", type=Path)
    table.add_argument("sample_paths", type=Path, nargs="+", help="one file for each machine")
    table.add_argument(
        "--tunnel-threads",
        dest="tunnel_groups",
        nargs="*",
        default=(),
        help="other threads that count as sending",
    )
    return parser


if __name__ == "__main__":
    arguments = vars(make_parser().parse_args())
    sys.exit(arguments.pop("run")(**arguments))
