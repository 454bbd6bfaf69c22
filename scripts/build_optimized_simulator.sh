#!/bin/bash
# Builds build/optimized/fedpool_simulate for long runs on this machine, with profile-guided and link-time optimization.
# Its traces equal those of the test build. journal/simulation.md has the gain of each option.
set -euo pipefail
cd "$(dirname "$0")/.."

build_simulator() {
  local build_directory=$1 flags=$2
  # A fused multiply-add would change the traces.
  cmake --preset test -B "$build_directory" --log-level=WARNING -DProtobuf_USE_STATIC_LIBS=ON \
    -DCMAKE_CXX_FLAGS="-march=native -ffp-contract=off -fno-pie $flags" -DCMAKE_EXE_LINKER_FLAGS=-no-pie
  cmake --build "$build_directory" --target fedpool_simulate
}

scripts/install_packages.sh build test profile
profile_directory=$PWD/build/optimized/profiles
rm -rf build/optimized
build_simulator build/instrumented -fprofile-generate
LLVM_PROFILE_FILE="$profile_directory/%m.profraw" build/instrumented/fedpool_simulate --seed-count 200 --batch-size 10 \
  --jobs "$(nproc)" | tail -n 1
llvm-profdata-19 merge --output="$profile_directory/merged" "$profile_directory"/*.profraw
build_simulator build/optimized "-flto=thin -fprofile-use=$profile_directory/merged -Wno-backend-plugin"
