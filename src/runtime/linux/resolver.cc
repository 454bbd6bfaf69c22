#include "runtime/linux/resolver.h"

#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "runtime/condition.h"

namespace fedpool {
namespace {

constexpr Duration kRefreshInterval = 5s;
constexpr size_t kMaxCacheEntries = 4096;

}  // namespace

class Resolver::CacheEntry {
 public:
  explicit CacheEntry(EventLoop& loop) : loop_(loop), lookup_finished_(loop) {}

  Task<Result<SocketAddresses>> get_addresses(const Address& address) {
    if (!watch_ && loop_.get_time() >= refresh_time_) start_lookup(address);
    while (watch_ && !addresses_.ok()) co_await lookup_finished_.wait();
    co_return addresses_;
  }

 private:
  void start_lookup(const Address& address) {
    completion_event_ = std::make_shared<FileDescriptor>(eventfd(0, EFD_CLOEXEC));
    if (!completion_event_->is_open()) return store_result(absl::ErrnoToStatus(errno, "cannot resolve " + address));
    std::promise<Result<SocketAddresses>> promise;
    lookup_result_ = promise.get_future();
    try {
      std::thread([address, event = completion_event_, promise = std::move(promise)]() mutable {
        promise.set_value(resolve_address(address));
        eventfd_write(event->get(), 1);
      }).detach();
    } catch (const std::system_error& error) {
      return store_result(absl::ErrnoToStatus(error.code().value(), "cannot start a thread to resolve " + address));
    }
    watch_.emplace(loop_, completion_event_->get(), [this](uint32_t) { store_result(lookup_result_.get()); });
    watch_->set_events(EPOLLIN);
  }

  void store_result(Result<SocketAddresses> result) {
    if (result.ok() || !addresses_.ok()) addresses_ = std::move(result);
    refresh_time_ = loop_.get_time() + (addresses_.ok() ? kRefreshInterval : kRefreshInterval / 10);
    lookup_finished_.notify_all();
    watch_.reset();
    completion_event_.reset();
  }

  EventLoop& loop_;
  Result<SocketAddresses> addresses_;
  TimePoint refresh_time_;
  Condition lookup_finished_;
  std::future<Result<SocketAddresses>> lookup_result_;
  std::shared_ptr<FileDescriptor> completion_event_;  // Shared with the thread, which may outlive this entry.
  std::optional<DescriptorWatch> watch_;              // Set during a lookup.
};

Task<Result<SocketAddresses>> Resolver::resolve(Address address) {
  if (auto parsed = parse_numeric_address(address); !absl::IsNotFound(parsed.status())) co_return parsed;
  if (cache_.size() >= kMaxCacheEntries) cache_.clear();
  std::shared_ptr<CacheEntry> entry = cache_[address];
  if (!entry) entry = cache_[address] = std::make_shared<CacheEntry>(loop_);
  co_return co_await entry->get_addresses(address);
}

}  // namespace fedpool
