#include "rpc/secret_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>

#include "base/file_descriptor.h"

namespace fedpool::rpc {
namespace {

constexpr size_t kMinSecretBytes = 16;
constexpr size_t kMaxSecretFileBytes = 4096;
constexpr std::array kRotationLines{std::pair(std::string_view("\nnext: "), &SecretFile::next),
                                    std::pair(std::string_view("\nprevious: "), &SecretFile::previous)};

Result<std::string> generate_secret() {
  std::array<char, 32> entropy{};
  if (getentropy(entropy.data(), entropy.size()) != 0) return absl::ErrnoToStatus(errno, "getentropy failed");
  return absl::BytesToHexString({entropy.data(), entropy.size()});
}

Status write_new_file(const std::string& path, const SecretFile& contents) {
  std::string text = contents.current;
  for (const auto& [label, field] : kRotationLines) {
    if (!(contents.*field).empty()) text.append(label).append(contents.*field);
  }
  text += "\n";
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) return absl::ErrnoToStatus(errno, "cannot create secret file " + path);
  if (write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0) {
    return absl::OkStatus();
  }
  Status status = absl::ErrnoToStatus(errno != 0 ? errno : ENOSPC, "cannot write secret file " + path);
  unlink(path.c_str());
  return status;
}

Status check_length(const std::string& path, const std::string& secret) {
  if (secret.size() >= kMinSecretBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("secret file {} holds {} characters, but at least {} are required; use `fedpool secret create`", path,
                  secret.size(), kMinSecretBytes));
}

}  // namespace

Status create_secret_file(const std::string& path) {
  const Result<std::string> secret = generate_secret();
  return secret.ok() ? write_new_file(path, {*secret}) : secret.status();
}

Result<SecretFile> parse_secret_file(const std::string& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fopen(path.c_str(), "re"), fclose);
  std::string text(kMaxSecretFileBytes + 1, '\0');
  if (file) text.resize(fread(text.data(), 1, text.size(), file.get()));
  if (!file || ferror(file.get()) != 0) return absl::ErrnoToStatus(errno, "cannot read secret file " + path);
  if (text.size() > kMaxSecretFileBytes) {
    return absl::InvalidArgumentError(fmt::format("secret file {} is larger than {} bytes", path, kMaxSecretFileBytes));
  }
  SecretFile contents;
  for (const auto& [label, field] : kRotationLines) {
    const size_t offset = text.find(label);
    if (offset == std::string::npos) continue;
    contents.*field = std::string(absl::StripAsciiWhitespace(text.substr(offset + label.size())));
    FEDPOOL_RETURN_IF_ERROR(check_length(path, contents.*field));
    text.resize(offset);
    break;
  }
  contents.current = std::string(absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF")));
  FEDPOOL_RETURN_IF_ERROR(check_length(path, contents.current));
  return contents;
}

Result<ClusterSecret> read_secret_file(const std::string& path) {
  const Result<SecretFile> contents = parse_secret_file(path);
  if (!contents.ok()) return contents.status();
  return contents->to_secret();
}

Result<SecretFile> rotate_secret_file(const std::string& path, const SecretFile& contents) {
  SecretFile successor{contents.current};
  if (!contents.next.empty()) {
    successor = {.current = contents.next, .previous = contents.current};
  } else if (contents.previous.empty()) {
    const Result<std::string> secret = generate_secret();
    if (!secret.ok()) return secret.status();
    successor.next = *secret;
  }
  const std::string temporary_path = fmt::format("{}.{}", path, getpid());
  FEDPOOL_RETURN_IF_ERROR(write_new_file(temporary_path, successor));
  const FileDescriptor directory(open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (rename(temporary_path.c_str(), path.c_str()) == 0 && fsync(directory.get()) == 0) return successor;
  Status status = absl::ErrnoToStatus(errno, "cannot replace secret file " + path);
  unlink(temporary_path.c_str());
  return status;
}

}  // namespace fedpool::rpc
