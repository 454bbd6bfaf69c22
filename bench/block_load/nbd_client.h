#pragma once

#include <libnbd.h>
#include <sys/uio.h>

#include <memory>
#include <string>

#include "block_load/client.h"
#include "nbd/protocol.h"

namespace fedpool::block_load {

// Runs a workload on one NBD connection. libnbd negotiates. The requests bypass it, because libnbd makes several
// system calls for each, and this class sends and receives many in one. Any error aborts the process.
class NbdClient final : public Client {
 public:
  explicit NbdClient(const std::string& uri);

  [[nodiscard]] uint64_t get_volume_bytes() const override { return nbd_get_size(handle_.get()); }
  void run_workload(Workload& workload, uint32_t queue_depth) override;

 private:
  void queue_requests(Workload& workload);
  void send_requests();
  // Returns false if the socket had no data.
  bool receive_replies(Workload& workload);
  void wait_for_socket(std::optional<double> deadline_s) const;

  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_;
  int socket_;
  std::vector<nbd::Request> headers_;  // By slot index.
  std::vector<iovec> output_;
  std::vector<uint8_t> input_;
  size_t input_bytes_ = 0;
};

}  // namespace fedpool::block_load
