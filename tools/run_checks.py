"""Runs the stages of `make test`, each with a timeout, and prints their summaries last.

All stages run even if one fails. Their complete output is in build/logs/STAGE.log.
The argument is a directory in memory, for the clusters of MEMORY_STAGE.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

LOG_DIRECTORY = Path("build/logs")
# These stages start servers whose timeouts are real, so they get the processor first.
SERVER_STAGES = ["unit-test", "integration-test", "sanitize-integration", "upgrade-test"]
# Builds the extension for sanitize-integration, and the tests of sanitize-address.
SANITIZED_BUILD_STAGE = "sanitized-build"
# Builds the releases that upgrade-test starts from.
RELEASE_BUILD_STAGE = "previous-releases"
# Each of its tests also runs in integration-test, on a disk.
MEMORY_STAGE = "sanitize-integration"
MIN_CONCURRENT_CORE_COUNT = 8
# Each sanitizer and each earlier release needs a build of its own. On two cores, one could exceed
# CI's time limit.
MIN_EXTRA_BUILD_CORE_COUNT = 4
STAGE_TIMEOUT_SECONDS = 60 * (45 if len(os.sched_getaffinity(0)) >= 4 else 120)
FAILURE_TAIL_LINE_COUNT = 400
SUMMARY_PATTERN = re.compile(r"^(?:\d+% tests passed.*|=+ .* in [\d.]+s.* =+)$", re.MULTILINE)

stage_directories: list[str] = []
is_interrupted = threading.Event()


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
    if name not in SERVER_STAGES:
        command += ["nice"]
    # The caller has built everything; two ninja processes must not share a directory.
    built_targets = {"build", "configure", SANITIZED_BUILD_STAGE, RELEASE_BUILD_STAGE} - {name}
    command += ["make", "--no-print-directory", name]
    command += [f"--old-file={target}" for target in built_targets]
    parent_directory = sys.argv[1] if name == MEMORY_STAGE else None
    with log_path.open("w") as log, create_stage_directory(parent_directory) as directory:
        command = ["env", f"TMPDIR={directory}", *command]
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


@contextmanager
def create_stage_directory(parent_directory: str | None) -> Iterator[str]:
    """Yields the TMPDIR of a stage, and finally kills the processes that the stage has left."""
    with tempfile.TemporaryDirectory(
        prefix="pg_mpp_", dir=parent_directory, ignore_cleanup_errors=True
    ) as directory:
        # If the tests run as root, the servers run as another user.
        os.chmod(directory, 0o1777)
        stage_directories.append(directory)
        try:
            if is_interrupted.is_set():
                raise KeyboardInterrupt
            yield directory
        finally:
            kill_processes(directory)


def interrupt_stages(*_: object) -> None:
    is_interrupted.set()
    for directory in stage_directories:
        kill_processes(directory)


def report_skipped_stage(name: str, core_count: int) -> None:
    print(f"{name}: skipped on {core_count} cores; `make {name}` runs it", flush=True)


def run_stages_concurrently() -> list[StageResult]:
    """The tests on clusters mostly wait, so each stage starts as soon as its build exists."""
    with ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(run_stages, ["integration-test"]),
            pool.submit(run_stages, ["unit-test"]),
        ]
        # This is the longest chain of stages, so no other compiler competes with its build.
        results = run_stages([SANITIZED_BUILD_STAGE])
        futures += [
            pool.submit(run_stages, ["sanitize-integration"]),
            pool.submit(run_stages, [RELEASE_BUILD_STAGE, "upgrade-test"]),
            pool.submit(run_stages, ["sanitize-address", "sanitize-thread"]),
            pool.submit(run_stages, ["lint"]),
        ]
        return results + [result for future in futures for result in future.result()]


def run_stages_on_few_cores(core_count: int) -> list[StageResult]:
    check_names = ["lint"]
    for name in ["sanitize-address", "sanitize-thread", RELEASE_BUILD_STAGE]:
        if core_count >= MIN_EXTRA_BUILD_CORE_COUNT:
            check_names.append(name)
        else:
            report_skipped_stage(name, core_count)
    report_skipped_stage("sanitize-integration", core_count)
    with ThreadPoolExecutor() as pool:
        other_checks = pool.submit(run_stages, check_names)
        results = run_stages(["unit-test", "integration-test"]) + other_checks.result()
    if RELEASE_BUILD_STAGE in check_names:
        return results + run_stages(["upgrade-test"])
    report_skipped_stage("upgrade-test", core_count)
    return results


def run_all_stages() -> list[StageResult]:
    core_count = len(os.sched_getaffinity(0))
    if core_count >= MIN_CONCURRENT_CORE_COUNT:
        return run_stages_concurrently()
    return run_stages_on_few_cores(core_count)


def main() -> int:
    signal.signal(signal.SIGINT, interrupt_stages)
    signal.signal(signal.SIGTERM, interrupt_stages)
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
