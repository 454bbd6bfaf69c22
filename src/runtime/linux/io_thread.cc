#include "runtime/linux/io_thread.h"

#include <system_error>

namespace fedpool {

std::unique_ptr<IoThread> IoThread::start(EventLoop& owner_loop) {
  std::unique_ptr<IoThread> result(new IoThread);
  Result<std::unique_ptr<LinuxRuntime>> runtime = LinuxRuntime::create();
  if (!runtime.ok() || !result->requests_.is_open() || !result->responses_.is_open()) return nullptr;
  try {
    result->thread_ = std::thread(&IoThread::run_loop, result.get(), *std::move(runtime));
  } catch (const std::system_error&) {
    return nullptr;
  }
  result->channel_ = std::make_shared<ThreadChannel>(owner_loop, result->responses_, result->requests_);
  return result;
}

IoThread::~IoThread() {
  if (!thread_.joinable()) return;
  channel_->send_call([this](ThreadChannel&) { stop_condition_->notify_all(); });
  channel_->send_batch();
  thread_.join();
}

void IoThread::run_loop(std::unique_ptr<LinuxRuntime> runtime) {
  pthread_setname_np(pthread_self(), "fedpool-io");
  auto& loop = dynamic_cast<EventLoop&>(*runtime);
  loop.get_polling_policy().set_pipelined(true);
  const auto channel = std::make_shared<ThreadChannel>(loop, requests_, responses_);
  Condition stop_condition(*runtime);
  stop_condition_ = &stop_condition;
  runtime->run([](Condition& condition) -> Task<> { co_await condition.wait(); }(stop_condition));
}

}  // namespace fedpool
