"""Runs clang-tidy on each source file of build/ that has not yet passed with its present inputs.

A pass is recorded as an empty file in ~/.cache/pg_mpp/clang-tidy. Its name is a hash of the compile
command, the configuration and all included files, so all checkouts of a user share the records.
"""

import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

COMPILE_COMMANDS_PATH = Path("build/compile_commands.json")
CACHE_DIRECTORY = Path.home() / ".cache/pg_mpp/clang-tidy"
REPOSITORY_DIRECTORY = Path.cwd()


@cache
def hash_file(path: str | Path) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def list_included_files() -> dict[str, list[str]]:
    """Returns the files that each source file reads, including itself."""
    command = ["clang-scan-deps", "-format=experimental-full"]
    output = subprocess.check_output([*command, f"-compilation-database={COMPILE_COMMANDS_PATH}"])
    units = (unit["commands"][0] for unit in json.loads(output)["translation-units"])
    return {unit["input-file"]: unit["file-deps"] for unit in units}


def compute_cache_key(source_path: Path, command: str, included_paths: list[str]) -> str:
    config_paths = [path for parent in source_path.parents for path in parent.glob(".clang-tidy")]
    # environment.yml pins the version of clang-tidy.
    input_paths: list[str | Path] = ["environment.yml", *config_paths, *included_paths]
    inputs = [command.replace(str(REPOSITORY_DIRECTORY), ""), *map(hash_file, input_paths)]
    return hashlib.sha256("\n".join(inputs).encode()).hexdigest()


def check_file(source_path: Path, record_path: Path) -> bool:
    command = ["clang-tidy", "-p", "build", "--quiet", str(source_path)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 0:
        record_path.touch()
    else:
        print(result.stdout, flush=True)
    return result.returncode == 0


def main() -> int:
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    included_files = list_included_files()
    record_paths = {}
    for entry in json.loads(COMPILE_COMMANDS_PATH.read_text()):
        source_path = Path(entry["file"])
        key = compute_cache_key(source_path, entry["command"], included_files[entry["file"]])
        if not (CACHE_DIRECTORY / key).exists():
            record_paths[source_path] = CACHE_DIRECTORY / key
    print(f"clang-tidy: {len(record_paths)} of {len(included_files)} files changed", flush=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(check_file, record_paths.keys(), record_paths.values()))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
