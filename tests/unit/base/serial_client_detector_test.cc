#include "base/serial_client_detector.h"

#include <gtest/gtest.h>

namespace fedpool {
namespace {

class SerialClientDetectorTest : public testing::Test {
 protected:
  // Returns the result for the last request.
  bool record_requests(int request_count, Duration interval, bool overlaps_other_request) {
    bool is_serial = false;
    while (request_count-- > 0) is_serial = detector.record_request(now += interval, overlaps_other_request);
    return is_serial;
  }

  SerialClientDetector detector{500us};
  TimePoint now;
};

TEST_F(SerialClientDetectorTest, RequiresManyShortIntervals) {
  EXPECT_FALSE(record_requests(5, 100us, false));
  EXPECT_FALSE(record_requests(200, 600us, false));
  EXPECT_TRUE(record_requests(200, 400us, false));
}

TEST_F(SerialClientDetectorTest, ToleratesOnePauseButNoConcurrentRequests) {
  ASSERT_TRUE(record_requests(200, 200us, false));
  EXPECT_TRUE(record_requests(1, 1h, false));
  EXPECT_FALSE(record_requests(5, 10us, true));
}

TEST_F(SerialClientDetectorTest, IsDisabledByAZeroInterval) {
  detector = SerialClientDetector(0us);
  EXPECT_FALSE(record_requests(200, 0us, false));
}

}  // namespace
}  // namespace fedpool
