"""Records a history of client operations, or checks one. `check` exits with 1 on a violation."""

import argparse
import gc
import sys
from pathlib import Path

from history.checker import Checker, Limits
from history.events import load_history
from history.recorder import RecorderOptions, prepare_history, record_workload
from history.report import format_report

RECORDER_ARGUMENTS = [
    ("duration", float, "seconds of load"),
    ("rate", float, "commits per second"),
    ("writer_count", int, "writing sessions"),
    ("process_count", int, "client processes"),
    ("timeout", float, "seconds after which a statement is abandoned, which counts as a hang"),
    ("recovery_timeout", float, "seconds to wait for the final read after the load"),
    ("seed", int, "seed of the workload"),
]
CHECKER_ARGUMENTS = [
    ("max_wait", float, "seconds that a statement may take"),
    ("max_settle_time", float, "seconds that a transaction may stay prepared with all nodes up"),
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    recorder = commands.add_parser("record", help="replaces the schema history_check")
    recorder.add_argument("connection_string")
    recorder.add_argument("--output", type=Path, required=True)
    recorder.add_argument(
        "--derived-tables",
        dest="has_derived_tables",
        action="store_true",
        help="add a copy and incremental views",
    )
    checker = commands.add_parser("check")
    checker.add_argument("path", type=Path)
    for command, defaults, arguments in (
        (recorder, RecorderOptions, RECORDER_ARGUMENTS),
        (checker, Limits, CHECKER_ARGUMENTS),
    ):
        for name, value_type, description in arguments:
            command.add_argument(
                f"--{name.replace('_', '-')}",
                type=value_type,
                default=getattr(defaults, name),
                help=f"{description} (default: %(default)s)",
            )
    return parser.parse_args()


def main() -> int:
    arguments = vars(parse_arguments())
    if arguments.pop("command") == "record":
        options = RecorderOptions(**arguments)
        prepare_history(options)
        print("recording", flush=True)
        record_workload(options)
        return 0
    # The events contain no reference cycles, and collections would take most of the time.
    gc.disable()
    history = load_history(arguments.pop("path"))
    checker = Checker(history, Limits(**arguments))
    checker.check_history()
    print(*format_report(history, checker), sep="\n")
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
