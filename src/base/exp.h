#pragma once
#include <fmt/format.h>
#include <cstdlib>
#include <functional>
#include <map>
#include <chrono>
#include <unistd.h>
#include <string>
#include <unordered_map>
#include <vector>
namespace fedpool::ex {
inline int generation = 0;
struct Flag { const char* name; double fallback; int seen = -1; double value = 0;
  double get() { if (seen != generation) { seen = generation; const char* t = getenv(name); value = t ? atof(t) : fallback; } return value; } };
#define EXP(name, fallback) ([]() -> double { static ::fedpool::ex::Flag f{"X_" #name, fallback}; return f.get(); }())
inline thread_local const void* current = nullptr;
inline thread_local bool urgent = false;
inline bool same_link = false;
inline const char* real_directory = getenv("TRACE_DIRECTORY");
inline bool tracing = real_directory != nullptr;
inline std::function<double()> now_ms = [] { return std::chrono::duration<double, std::milli>(std::chrono::system_clock::now().time_since_epoch()).count(); };
inline void emit(const std::string& line) {
  if (!real_directory) { if (tracing) fmt::print("{}\n", line); return; }
  static FILE* file = fopen(fmt::format("{}/trace.{}", real_directory, getpid()).c_str(), "a");
  fmt::print(file, "{}\n", line); fflush(file);
}
struct Ev { char kind; int member; double time; int extra; };
struct Op { double start = 0; std::vector<Ev> events; };
inline thread_local std::unordered_map<const void*, Op> ops;
inline thread_local std::unordered_map<uint64_t, std::pair<const void*, int>> requests;
inline thread_local std::unordered_map<const void*, std::string> last_op;  // By runtime.
inline uint64_t key(uint64_t owner, uint64_t id) { return owner * 0x9E3779B97F4A7C15 + (id & ~0xE0ULL); }
inline void add(const void* op, char kind, int member, int extra = 0, double ago = 0) {
  if (!tracing) return;
  if (auto e = ops.find(op); e != ops.end()) e->second.events.push_back({kind, member, now_ms() - ago, extra});
}
inline void add_server(uint64_t owner, uint64_t id, char kind, int extra = 0, double ago = 0) {
  if (!tracing) return;
  if (auto e = requests.find(key(owner, id)); e != requests.end()) add(e->second.first, kind, e->second.second, extra, ago);
}
}
