"""Holds a process of the test build at a named step (src/base/stop_point.h)."""

from pathlib import Path

from harness.waiting import wait_until

DIRECTORY_VARIABLE = "STOP_POINT_DIRECTORY"


class StopPoints:
    """The processes must have been started with `directory` in DIRECTORY_VARIABLE."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self.directory = directory

    def arm_step(self, step: str) -> None:
        (self.directory / step).touch()

    def wait_for_process(self, step: str) -> int:
        """Return the ID of the process that has stopped at `step`. SIGCONT resumes it."""
        path = wait_until(lambda: next(self.directory.glob(f"{step}.*"), None), f"a process to reach step={step}")
        process_id = int(path.suffix[1:])
        wait_until(lambda: "T (stopped)" in Path(f"/proc/{process_id}/status").read_text(), f"SIGSTOP at step={step}")
        path.unlink()
        return process_id
