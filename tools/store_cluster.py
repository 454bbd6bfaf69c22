#!/usr/bin/python3
"""Archive a small cluster as tests/fixtures/cluster-VERSION.tar.xz. Run it once for each release."""

import argparse
import tempfile
from pathlib import Path

from harness.cli import Cli
from harness.stored_cluster import create_archive


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the fedpool binary of the release")
    binary = parser.parse_args().binary
    version = Cli(binary).run("--version").split()[-1]
    archive_path = Path(__file__).parents[1] / f"tests/fixtures/cluster-{version}.tar.xz"
    if archive_path.exists():
        parser.error(f"{archive_path} exists, and the archive of a release never changes")
    with tempfile.TemporaryDirectory() as directory:
        create_archive(binary, Path(directory), archive_path)
    print(archive_path)


if __name__ == "__main__":
    main()
