"""Runs each script of this directory in a network namespace of its own.

A script shows one bug on real processes. It exits with 1 while the bug exists, 0 if the promise holds, and 2 after a
set-up error. With CONTROL=1 it leaves the trigger out. The scripts that open_bugs.txt names are expected to fail.
CI runs those, and the ones in ci_scripts.txt, whose fixes have no faster test.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
OPEN_BUGS = (DIRECTORY / "open_bugs.txt").read_text().split()
CI_SCRIPTS = (DIRECTORY / "ci_scripts.txt").read_text().split()
SCRIPT_NAMES = sorted({path.stem for path in DIRECTORY.glob("*.py")} - {Path(__file__).stem})
TIMEOUT_S = 600
# Not strict, because a script that shows a race can pass.
OPEN_BUG_MARKS = [pytest.mark.open_bug, pytest.mark.xfail(reason="a known issue in README.md", strict=False)]


def get_marks(name: str) -> list[pytest.MarkDecorator]:
    if name in OPEN_BUGS:
        return OPEN_BUG_MARKS
    return [pytest.mark.ci_script] if name in CI_SCRIPTS else []


def test_each_listed_script_exists() -> None:
    assert set(OPEN_BUGS + CI_SCRIPTS) <= set(SCRIPT_NAMES)


@pytest.mark.reproduction
@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("name", [pytest.param(name, marks=get_marks(name)) for name in SCRIPT_NAMES])
def test_promise_holds(name: str, binary: Path) -> None:
    script = DIRECTORY / f"{name}.py"
    if "/dev/fuse" in script.read_text() and not Path("/dev/fuse").exists():
        pytest.skip("the script needs /dev/fuse")
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += ["timeout", "--foreground", "--kill-after=20", str(TIMEOUT_S), sys.executable, script, binary]
    environment = dict(os.environ, PYTHONPATH=str(DIRECTORY / "support"))
    # In the caller's session, a paused server would die of SIGHUP.
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            exit_code = process.wait()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    if name in OPEN_BUGS and exit_code not in (0, 1):
        pytest.skip(f"the script has shown nothing: exit_code={exit_code}")
    assert exit_code == 0
