#!/bin/bash
# Builds earlier releases from the git history as build/releases/fedpool-VERSION, for the upgrade tests.
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: build_release VERSION COMMIT
build_release() {
  local directory=build/releases/$1
  [[ ! -x build/releases/fedpool-$1 ]] || return 0
  if ! git cat-file -e "$2^{commit}" 2>/dev/null; then
    echo "The git history lacks commit $2, so the tests with version $1 are skipped."
    return 0
  fi
  mkdir -p "$directory"
  git archive "$2" | tar --extract --directory "$directory"
  (cd "$directory" && cmake --preset release --log-level=ERROR && cmake --build build/release --target fedpool) >/dev/null
  mv "$directory/build/release/fedpool" "build/releases/fedpool-$1"
  rm -rf "$directory"
}

build_release 0.4.1 c05999b
build_release 0.5.0 4814256d
