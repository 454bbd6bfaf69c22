set -e; L=$PWD/lab; mkdir -p /tmp/server /dev/shm/server
s() { mkdir -p /tmp/server/$1; cp build/release/fedpool /tmp/server/$1/; }
cmake --preset release >/dev/null; ninja -C build/release fedpool block_load roofline | tail -1; s base; cp build/release/{block_load,roofline} /tmp/server/base
for p in $L/[1-9]-*.patch; do patch -s -p1 < $p; ninja -C build/release fedpool | tail -1; n=$(basename $p .patch); s ${n#*-}; done
sed -i 's/^constexpr Duration kMaxDispatchTime = 100us;/const Duration kMaxDispatchTime = 1us * (getenv("X_D") ? atoi(getenv("X_D")) : 100);/' src/runtime/linux/event_loop.cc
sed -i 's/^constexpr size_t kMaxImmediateReadBytes = 256 \* kKiB;/const size_t kMaxImmediateReadBytes = kKiB * (getenv("X_I") ? atoi(getenv("X_I")) : 256);/' src/runtime/linux/file_device.cc
sed -i 's/recv(socket_.get(), space.data(), space.size(), 0);/recv(socket_.get(), space.data(), std::min(space.size(), kX), 0);/; 0,/^namespace {/s//namespace {\nconst size_t kX = getenv("X_R") ? atoi(getenv("X_R")) * kKiB : SIZE_MAX;/' src/runtime/linux/socket_stream.cc
sed -i 's/^  if (first != nullptr) prefetch_block/  static const bool x = !getenv("X_NP");\n  if (x \&\& first != nullptr) prefetch_block/; s/#include <new>/#include <new>\n#include <cstdlib>/' src/base/memory_cache.cc
ninja -C build/release fedpool | tail -1; s x
patch -s -p1 < $L/batch.diff; patch -s -p1 < $L/gateway.diff
sed -i 's/LinuxRuntime::create(arguments.get_duration("--busy-poll"));/LinuxRuntime::create(arguments.get_duration("--busy-poll"), getenv("X_IO") ? atoi(getenv("X_IO")) : 0);/' src/cli/server_run.cc
sed -i 's/"--io-threads", {.number = default_thread_count}/"--io-threads", {.number = 0}/' src/cli/gateway_run.cc
cmake --preset release -DCMAKE_CXX_FLAGS=-flto=thin >/dev/null; ninja -C build/release fedpool 2>&1 | tail -1; s lto
