#pragma once
#include <fmt/format.h>
#include <cstdlib>
#include <functional>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>
namespace fedpool::ex {
inline int generation = 0;
struct Flag { const char* name; double fallback; int seen = -1; double value = 0;
  double get() { if (seen != generation) { seen = generation; const char* t = getenv(name); value = t ? atof(t) : fallback; } return value; } };
#define EXP(name, fallback) ([]() -> double { static ::fedpool::ex::Flag f{"X_" #name, fallback}; return f.get(); }())
inline const void* current = nullptr;
inline bool urgent = false;
inline bool same_link = false;
inline bool tracing = false;
inline std::function<double()> now_ms;
struct Ev { char kind; int member; double time; int extra; };
struct Op { double start = 0; std::vector<Ev> events; };
inline std::unordered_map<const void*, Op> ops;
inline std::unordered_map<uint64_t, std::pair<const void*, int>> requests;
inline std::unordered_map<const void*, std::string> last_op;  // By runtime.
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
