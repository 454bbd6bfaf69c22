#!/usr/bin/python3
"""Archive small clusters under tests/fixtures: a healthy one, and one in each state of harness/stored_states.py.

Run it once for each release. It keeps the archives that exist, because those of a release never change.
"""

import argparse
import tempfile
from pathlib import Path

from harness import stored_cluster, stored_states
from harness.cli import Cli
from harness.fleet import run_fleet

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "tests/fixtures"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the fedpool binary of the release")
    binary = parser.parse_args().binary.resolve()
    version = Cli(binary).run("--version").split()[-1]
    archive_path = FIXTURE_DIRECTORY / f"cluster-{version}.tar.xz"
    if not archive_path.exists():
        with tempfile.TemporaryDirectory() as directory:
            stored_cluster.create_archive(binary, Path(directory), archive_path)
        print(archive_path)
    for state_name, stop_in_state in stored_states.STATES.items():
        archive_path = FIXTURE_DIRECTORY / f"state-{version}-{state_name}.tar.xz"
        if not archive_path.exists():
            with run_fleet(binary) as fleet:
                stored_states.create_archive(fleet, stop_in_state(fleet), archive_path)
            print(archive_path)


if __name__ == "__main__":
    main()
