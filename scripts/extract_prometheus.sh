#!/bin/bash
# Extracts Debian's Prometheus into build/prometheus for the tests. Installing it would start a network service.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ ! -x build/prometheus/usr/bin/prometheus ]] || exit 0
mkdir -p build/prometheus/lists/partial
cd build/prometheus
# Private package lists are current and need no root.
apt_get=(apt-get --quiet=2 --option "Dir::State::Lists=$PWD/lists" --option "Dir::Cache=$PWD/lists"
  --option "APT::Sandbox::User=$(id --user --name)")
"${apt_get[@]}" update
"${apt_get[@]}" download prometheus
dpkg-deb --extract prometheus_*.deb .
rm -r lists prometheus_*.deb
