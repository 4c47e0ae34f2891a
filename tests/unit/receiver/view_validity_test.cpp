#include "receiver/view_validity.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

TEST(ViewValidityTest, MinorityOfTheReplicasRenewsItOnlyAfterANewerView) {
  const TimePoint start_time{1h};
  ViewValidity validity(/*replica_count=*/3);
  for (ReplicaIndex replica = 0; replica < 3; ++replica)
    validity.set_replica_connected(replica, true);
  validity.set_replica_connected(0, false);
  EXPECT_EQ(validity.advance_time(start_time), start_time + 3s);
  validity.set_replica_connected(1, false);
  validity.record_view(/*is_newer=*/false);
  EXPECT_EQ(validity.advance_time(start_time), start_time + 1s);
  EXPECT_EQ(validity.advance_time(start_time + 10s), std::nullopt);
  validity.record_view(/*is_newer=*/true);
  EXPECT_EQ(validity.advance_time(start_time + 10s), start_time + 13s);
}

}  // namespace
}  // namespace tfb
