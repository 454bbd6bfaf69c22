#!/bin/bash
# Checks the format of all sources and runs the linters. Requires the generated headers in build/test.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

exit_code=0

# Usage: run_linter 'PATHSPEC...' COMMAND...
run_linter() {
  read -ra pathspecs <<<"$1"
  echo "lint: ${*:2}"
  git ls-files -z --cached --others --exclude-standard -- "${pathspecs[@]}" | xargs -0 "${@:2}" || exit_code=1
}

# Debian 12 has no ruff package.
install_ruff() {
  if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$PWD/build/ruff" --channel conda-forge ruff
  else
    scripts/install_packages.sh venv && /usr/bin/python3 -m venv build/ruff && build/ruff/bin/pip install --quiet ruff
  fi
}

PATH=$PATH:$PWD/build/ruff/bin
command -v ruff >/dev/null || install_ruff || exit

run_linter '*.cc *.h' clang-format-19 --dry-run --Werror
run_linter '*.py' ruff format --check --quiet
run_linter '*.py' ruff check --quiet
run_linter '*.py :!tests' /usr/bin/python3 -m mypy
run_linter '*.sh .ci/run packaging/fedpool-key-directory' shellcheck
run_linter '*.cc' --max-args=1 --max-procs="$(nproc)" clang-tidy-19 -p build/test --quiet --extra-arg=-fno-caret-diagnostics
exit "$exit_code"
