#!/bin/bash
# Builds the previous release from the git history as build/releases/fedpool-VERSION, for the upgrade tests.
set -euo pipefail
cd "$(dirname "$0")/.."

version=0.4.1
commit=c05999b
directory=build/releases/$version
[[ ! -x build/releases/fedpool-$version ]] || exit 0
if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
  echo "The git history lacks commit $commit, so the tests with version $version are skipped."
  exit 0
fi
mkdir -p "$directory"
git archive "$commit" | tar --extract --directory "$directory"
(cd "$directory" && cmake --preset release --log-level=ERROR && cmake --build build/release --target fedpool) >/dev/null
mv "$directory/build/release/fedpool" "build/releases/fedpool-$version"
rm -rf "$directory"
