#pragma once

#include <boost/endian/arithmetic.hpp>
#include <string_view>

#include "base/units.h"

// The part of the NBD wire format (fixed newstyle) that this server uses.

namespace fedpool::nbd {

using Big16 = boost::endian::big_uint16_t;
using Big32 = boost::endian::big_uint32_t;
using Big64 = boost::endian::big_uint64_t;

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

inline constexpr uint32_t kMinBlockBytes = 512;
inline constexpr uint32_t kMaxPayloadBytes = 32 * kMiB;
inline constexpr uint32_t kMaxOptionBytes = 16 * kKiB;
inline constexpr size_t kMaxStringBytes = 4096;
inline constexpr size_t kExportPaddingBytes = 124;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr uint32_t kExtentHoleAndZero = 3;
// Followed by the name of an earlier snapshot.
inline constexpr std::string_view kDirtyContextPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kFirstDirtyContextId = 2;
inline constexpr size_t kMaxDirtyContextCount = 8;
inline constexpr uint32_t kExtentDirty = 1;

enum HandshakeFlag : uint16_t { kFixedNewstyle = 1, kNoZeroes = 2 };

enum Option : uint32_t {
  kOptionExportName = 1,
  kOptionAbort = 2,
  kOptionList = 3,
  kOptionStartTls = 5,
  kOptionInfo = 6,
  kOptionGo = 7,
  kOptionStructuredReply = 8,
  kOptionListMetaContext = 9,
  kOptionSetMetaContext = 10,
};

enum OptionReplyType : uint32_t {
  kReplyAck = 1,
  kReplyServer = 2,
  kReplyInfo = 3,
  kReplyMetaContext = 4,
  kReplyUnsupported = 0x80000001,
  kReplyPolicy = 0x80000002,
  kReplyInvalid = 0x80000003,
  kReplyTlsRequired = 0x80000005,
  kReplyUnknown = 0x80000006,
  kReplyShutdown = 0x80000007,
  kReplyTooBig = 0x80000009,
};

enum InfoType : uint16_t { kInfoExport = 0, kInfoBlockSize = 3 };

enum ExportFlag : uint16_t {
  kHasFlags = 1 << 0,
  kReadOnly = 1 << 1,
  kSendFlush = 1 << 2,
  kSendFua = 1 << 3,
  kSendTrim = 1 << 5,
  kSendWriteZeroes = 1 << 6,
  kSendDontFragment = 1 << 7,
  kCanMultiConn = 1 << 8,
  kSendFastZero = 1 << 11,
};

enum Command : uint16_t {
  kCommandRead = 0,
  kCommandWrite = 1,
  kCommandDisconnect = 2,
  kCommandFlush = 3,
  kCommandTrim = 4,
  kCommandWriteZeroes = 6,
  kCommandBlockStatus = 7,
};

enum CommandFlag : uint16_t {
  kFlagFua = 1 << 0,
  kFlagNoHole = 1 << 1,
  kFlagDontFragment = 1 << 2,
  kFlagOneExtent = 1 << 3,
  kFlagFastZero = 1 << 4,
};

inline constexpr uint16_t kChunkDone = 1;
enum ChunkType : uint16_t { kChunkNone = 0, kChunkData = 1, kChunkBlockStatus = 5, kChunkError = 0x8001 };

enum ErrorCode : uint32_t {
  kSuccess = 0,
  kErrorPermission = 1,
  kErrorIo = 5,
  kErrorInvalid = 22,
  kErrorNoSpace = 28,
  kErrorOverflow = 75
};

struct Greeting {
  Big64 magic = kGreetingMagic;
  Big64 option_magic = kOptionMagic;
  Big16 flags = kFixedNewstyle | kNoZeroes;
};

struct OptionHeader {
  Big64 magic = kOptionMagic;
  Big32 option = 0;
  Big32 length = 0;
};

struct OptionReplyHeader {
  Big64 magic = kOptionReplyMagic;
  Big32 option = 0;
  Big32 type = 0;
  Big32 length = 0;
};

struct ExportDescription {
  Big64 size_bytes = 0;
  Big16 flags = 0;
};

struct ExportInfo {
  Big16 type = kInfoExport;
  ExportDescription description;
};

struct BlockSizeInfo {
  Big16 type = kInfoBlockSize;
  Big32 minimum_bytes = kMinBlockBytes;
  Big32 preferred_bytes = kBlockBytes;
  Big32 max_payload_bytes = kMaxPayloadBytes;
};

struct Request {
  Big32 magic = kRequestMagic;
  Big16 flags = 0;
  Big16 command = 0;
  Big64 cookie = 0;
  Big64 offset = 0;
  Big32 length = 0;
};

struct SimpleReply {
  Big32 magic = kSimpleReplyMagic;
  Big32 error = 0;
  Big64 cookie = 0;
};

struct ChunkHeader {
  Big32 magic = kChunkMagic;
  Big16 flags = kChunkDone;
  Big16 type = 0;
  Big64 cookie = 0;
  Big32 length = 0;
};

struct ErrorChunk {
  Big32 error = 0;
  Big16 message_length = 0;
};

struct ExtentDescriptor {
  Big32 length = 0;
  Big32 flags = 0;
};

}  // namespace fedpool::nbd
