#pragma once

#include <memory>

#include "base/export_name.h"
#include "base/file_descriptor.h"
#include "vhost/socket_keeper.h"

namespace fedpool::vhost {

// A volume and the path of its vhost-user socket.
struct Attachment {
  ExportName name;
  std::string path;

  // Parses "POOL/VOLUME[/ID]=PATH". Fails with kInvalidArgument.
  static Result<Attachment> parse(std::string_view text) {
    const size_t separator = text.find('=');
    if (separator == std::string_view::npos || separator + 1 == text.size() || text.find('\n') != text.npos) {
      return absl::InvalidArgumentError("expected POOL/VOLUME=PATH or POOL/VOLUME/ID=PATH on one line");
    }
    Result<ExportName> name = ExportName::parse(text.substr(0, separator));
    if (!name.ok()) return name.status();
    return Attachment{*std::move(name), std::string(text.substr(separator + 1))};
  }

  [[nodiscard]] std::string to_string() const { return name.to_string() + "=" + path; }
};

// From the thread that listens to the one that serves the volume. Each connection keeps a reference to `attachment`.
struct SocketEvent {
  std::shared_ptr<const Attachment> attachment;
  FileDescriptor connection;             // If it is not open, the attachment has ended.
  std::shared_ptr<SocketKeeper> keeper;  // Optional.
};

}  // namespace fedpool::vhost
