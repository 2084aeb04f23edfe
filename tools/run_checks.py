"""Runs the stages of `make test`, each with a timeout, and prints their summaries last.

All stages run even if one fails. Their complete output is in build/logs/STAGE.log.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing.pool import ThreadPool
from pathlib import Path

LOG_DIRECTORY = Path("build/logs")
# These stages start servers whose timeouts are real, so they get the processor first.
SERVER_STAGES = ["unit-test", "integration-test"]
COMPILER_STAGES = ["lint", "sanitize-address", "sanitize-thread"]
# This stage runs last and alone, because it uses the build of sanitize-address.
SANITIZED_SERVER_STAGE = "sanitize-integration"
MIN_CONCURRENT_CORE_COUNT = 8
# A third build of the engine costs 25 CPU-minutes.
MIN_THREAD_SANITIZER_CORE_COUNT = 4
STAGE_TIMEOUT_SECONDS = 45 * 60
FAILURE_TAIL_LINE_COUNT = 400
SUMMARY_PATTERN = re.compile(r"^(?:\d+% tests passed.*|=+ .* in [\d.]+s.* =+)$", re.MULTILINE)


@dataclass(frozen=True)
class StageResult:
    name: str
    exit_code: int
    seconds: float
    output: str


def run_stage(name: str) -> StageResult:
    print(f"{name}: started", flush=True)
    start_time = time.monotonic()
    log_path = LOG_DIRECTORY / f"{name}.log"
    command = ["timeout", "--verbose", "--kill-after=30", str(STAGE_TIMEOUT_SECONDS)]
    if name in COMPILER_STAGES:
        command += ["nice"]
    # The caller has built everything; two ninja processes must not share a directory.
    command += ["make", "--no-print-directory", "--old-file=build", "--old-file=configure", name]
    with log_path.open("w") as log:
        exit_code = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    result = StageResult(
        name, exit_code, time.monotonic() - start_time, log_path.read_text(errors="replace")
    )
    print(describe_result(result), flush=True)
    return result


def describe_result(result: StageResult) -> str:
    outcome = f"FAILED (exit code {result.exit_code})" if result.exit_code else "passed"
    return f"{result.name}: {outcome} after {result.seconds:.0f} s"


def run_stages(names: list[str]) -> list[StageResult]:
    return [run_stage(name) for name in names]


def kill_processes(temporary_directory: str) -> None:
    """Kills the processes that inherited TMPDIR=`temporary_directory`, such as detached servers."""
    variable = f"TMPDIR={temporary_directory}".encode()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            # A server overwrites its environment with its title, but works in its data directory.
            if variable in (process / "environ").read_bytes().split(b"\0") or (
                (process / "cwd").readlink().is_relative_to(temporary_directory)
            ):
                os.kill(int(process.name), signal.SIGKILL)


def report_skipped_stage(name: str, core_count: int) -> None:
    print(f"{name}: skipped on {core_count} cores; `make {name}` runs it")


def run_all_stages() -> list[StageResult]:
    core_count = len(os.sched_getaffinity(0))
    worker_count = 2 if core_count >= MIN_CONCURRENT_CORE_COUNT else 1
    compiler_stages = list(COMPILER_STAGES)
    if core_count < MIN_THREAD_SANITIZER_CORE_COUNT:
        compiler_stages.remove("sanitize-thread")
        report_skipped_stage("sanitize-thread", core_count)
    with tempfile.TemporaryDirectory(prefix="pg_mpp_", ignore_cleanup_errors=True) as directory:
        # If the tests run as root, the servers run as another user.
        os.chmod(directory, 0o1777)
        os.environ["TMPDIR"] = directory
        try:
            groups = ThreadPool(worker_count).map(run_stages, [compiler_stages, SERVER_STAGES])
            if core_count >= MIN_CONCURRENT_CORE_COUNT:
                groups.append(run_stages([SANITIZED_SERVER_STAGE]))
            else:
                report_skipped_stage(SANITIZED_SERVER_STAGE, core_count)
            return [result for group in groups for result in group]
        finally:
            kill_processes(directory)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    results = run_all_stages()
    failures = [result for result in results if result.exit_code]
    for result in failures:
        print(f"\nThe end of {LOG_DIRECTORY / result.name}.log:")
        print(*result.output.splitlines()[-FAILURE_TAIL_LINE_COUNT:], sep="\n")
    for result in results:
        print(f"\n{describe_result(result)}", *SUMMARY_PATTERN.findall(result.output), sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
