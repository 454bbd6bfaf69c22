#!/bin/bash
# Builds the earlier releases from the git history as build/releases/fedpool-VERSION, for the upgrade tests.
set -euo pipefail
cd "$(dirname "$0")/.."

for release in 0.3.0:1cced9c 0.4.0:7da1307; do
  version=${release%:*}
  commit=${release#*:}
  directory=build/releases/$version
  [[ ! -x build/releases/fedpool-$version ]] || continue
  if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
    echo "The git history lacks commit $commit, so the tests with version $version are skipped."
    continue
  fi
  mkdir -p "$directory"
  git archive "$commit" | tar --extract --directory "$directory"
  (cd "$directory" && cmake --preset release --log-level=ERROR && cmake --build build/release --target fedpool) >/dev/null
  mv "$directory/build/release/fedpool" "build/releases/fedpool-$version"
  rm -rf "$directory"
done
