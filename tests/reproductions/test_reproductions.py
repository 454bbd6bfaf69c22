"""Runs each script of this directory in a network namespace of its own.

A script shows one bug on real processes. It exits with 1 while the bug exists, 0 if the promise holds, and 2 after a
set-up error. With CONTROL=1 it leaves the trigger out. The scripts that open_bugs.txt names are expected to fail.
"""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
OPEN_BUGS = (DIRECTORY / "open_bugs.txt").read_text().split()
SCRIPT_NAMES = sorted({path.stem for path in DIRECTORY.glob("*.py")} - {"check_history", Path(__file__).stem})
TIMEOUT_S = 600
# Not strict, because a script that shows a race can pass.
OPEN_BUG_MARKS = [pytest.mark.open_bug, pytest.mark.xfail(reason="a known issue in README.md", strict=False)]


def test_each_open_bug_has_a_script() -> None:
    assert set(OPEN_BUGS) <= set(SCRIPT_NAMES)


@pytest.mark.reproduction
@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=OPEN_BUG_MARKS if name in OPEN_BUGS else []) for name in SCRIPT_NAMES]
)
def test_promise_holds(name: str, binary: Path, get_release_binary: Callable[[str], Path]) -> None:
    script = DIRECTORY / f"{name}.py"
    binaries = [binary, get_release_binary("0.3.0")] if "OLD_BINARY" in script.read_text() else [binary]
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += ["timeout", "--foreground", "--kill-after=20", str(TIMEOUT_S), sys.executable, script, *binaries]
    environment = dict(os.environ, PYTHONPATH=str(DIRECTORY / "support"))
    # In the caller's session, a paused server would die of SIGHUP.
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            assert process.wait() == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
