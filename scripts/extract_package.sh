#!/bin/bash
# Usage: extract_package.sh NAME PATTERN
# Extracts the newest Debian package whose name matches PATTERN into build/NAME, for tests that must not install it:
# Prometheus would start a network service, and a kernel would change the boot loader.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ ! -d build/$1/usr ]] || exit 0
mkdir -p "build/$1/lists/partial"
cd "build/$1"
# Private package lists are current and need no root.
options=(--option "Dir::State::Lists=$PWD/lists" --option "Dir::Cache=$PWD/lists"
  --option "APT::Sandbox::User=$(id --user --name)")
apt-get --quiet=2 "${options[@]}" update
package=$(apt-cache "${options[@]}" pkgnames | grep --extended-regexp "$2" | sort --version-sort | tail -1)
apt-get --quiet=2 "${options[@]}" download "$package"
dpkg-deb --extract ./*.deb .
rm -r lists ./*.deb
