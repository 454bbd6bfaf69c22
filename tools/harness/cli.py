"""Runs the fedpool binary."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from harness.directories import get_host_record_directory

JsonObject = dict[str, Any]


class CommandError(RuntimeError):
    """A fedpool command failed or timed out."""


class Cli:
    """Runs commands against one cluster."""

    def __init__(self, binary: Path, join: str = "", secret_file: Path | None = None) -> None:
        self.binary = binary.resolve()
        self.command_prefix: list[str] = []
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("FEDPOOL_")}
        self.environment["FEDPOOL_CONFIG"] = os.devnull
        self.set_write_cost(1)  # The sizes in most tests assume it.
        self.environment["FEDPOOL_HOST_RECORD_DIR"] = get_host_record_directory()
        for name in ("XDG_CACHE_HOME", "XDG_STATE_HOME"):
            self.environment[name] = self.environment["FEDPOOL_HOST_RECORD_DIR"]
        if join:
            self.environment["FEDPOOL_JOIN"] = join
        if secret_file:
            self.environment["FEDPOOL_SECRET_FILE"] = str(secret_file)

    def run_unchecked(self, *arguments: object, timeout_s: float = 60) -> subprocess.CompletedProcess[str]:
        try:
            return subprocess.run(
                [*self.command_prefix, str(self.binary), *map(str, arguments)],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                text=True,
                capture_output=True,
                timeout=timeout_s,
                check=False,
            )
        except subprocess.TimeoutExpired as error:
            raise CommandError(str(error)) from error

    def set_write_cost(self, write_cost: float | str | None) -> None:
        """Apply to the servers that start from now on. None is the default of the product."""
        self.environment.pop("FEDPOOL_WRITE_COST", None)
        if write_cost is not None:
            self.environment["FEDPOOL_WRITE_COST"] = str(write_cost)

    def run(self, *arguments: object, timeout_s: float = 60) -> str:
        """Return the standard output. Raise CommandError if the exit code is not 0."""
        result = self.run_unchecked(*arguments, timeout_s=timeout_s)
        if result.returncode != 0:
            raise CommandError(f"{arguments} exited {result.returncode}: {result.stderr.strip()[-600:]}")
        return result.stdout

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def list_servers(self) -> dict[str, JsonObject]:
        return {server["name"]: server for server in self.run_json("server", "list")}

    def list_pools(self) -> dict[str, JsonObject]:
        return {pool["name"]: pool for pool in self.run_json("pool", "list")}

    def get_pool(self, name: str) -> JsonObject:
        pool: JsonObject = self.run_json("pool", "show", name)
        return pool

    def start_process(self, log_path: Path, *arguments: object, group_id: int | None = None) -> subprocess.Popen[bytes]:
        """Start a command in the background, appending its output to log_path."""
        with log_path.open("ab") as log:
            return subprocess.Popen(
                [*self.command_prefix, str(self.binary), *map(str, arguments)],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                group=group_id,
            )
