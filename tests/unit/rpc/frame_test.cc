#include "rpc/frame.h"

#include "rpc/endpoint.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::rpc {
namespace {

TEST(TakeFrame, WaitsForTheLastByte) {
  ByteQueue input;
  for (const char byte : std::string(to_text(get_object_bytes(FramePrefix{FrameType::kData, 2, 3}))) + "hhppp") {
    EXPECT_FALSE(take_frame(input).value());
    input.push_copy(get_object_bytes(byte));
  }
  const Frame frame = take_frame(input).value().value();
  EXPECT_EQ(to_text(frame.header), "hh");
  EXPECT_EQ(to_text(frame.payload), "ppp");
  EXPECT_TRUE(input.empty());
}

TEST(TakeFrame, RefusesAnInvalidPrefixBeforeItsBodyArrives) {
  for (const FramePrefix& prefix : std::vector<FramePrefix>{{FrameType{99}, 0, 0},
                                                            {FrameType::kData, kMaxFrameHeaderBytes + 1, 0},
                                                            {FrameType::kData, 0, kMaxFramePayloadBytes + 1},
                                                            {FrameType::kRequest, sizeof(CallHeader) - 1, 0},
                                                            {FrameType::kPing, 0, 1}}) {
    ByteQueue input;
    input.push_copy(get_object_bytes(prefix));
    EXPECT_THAT(take_frame(input), simulation::has_error(absl::StatusCode::kInvalidArgument, "invalid frame"));
  }
}

}  // namespace
}  // namespace fedpool::rpc
