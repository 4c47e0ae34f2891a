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

TEST(ViewValidityTest, NewerViewOfAMinorityRenewsItOnce) {
  const TimePoint start_time{1h};
  ViewValidity validity(/*replica_count=*/3);
  for (ReplicaIndex replica = 0; replica < 3; ++replica) {
    validity.set_replica_connected(replica, true);
    validity.record_view(/*is_newer=*/false);
  }
  validity.set_replica_connected(0, false);
  validity.set_replica_connected(1, false);
  validity.record_view(/*is_newer=*/true);
  EXPECT_EQ(validity.advance_time(start_time), start_time + 3s);
  EXPECT_EQ(validity.advance_time(start_time + 1s), std::nullopt);
  EXPECT_EQ(validity.advance_time(start_time + 10s), std::nullopt);
  validity.set_replica_connected(0, true);
  validity.record_view(/*is_newer=*/false);
  EXPECT_EQ(validity.advance_time(start_time + 11s), start_time + 14s);
  EXPECT_EQ(validity.advance_time(start_time + 12s), start_time + 15s);
}

TEST(ViewValidityTest, ReplyOfAMinorityToASubscriptionDoesNotRenewIt) {
  const TimePoint start_time{1h};
  ViewValidity validity(/*replica_count=*/3);
  for (int connection_index = 0; connection_index < 2; ++connection_index) {
    validity.set_replica_connected(0, true);
    validity.record_view(/*is_newer=*/true);
    EXPECT_EQ(validity.advance_time(start_time), std::nullopt);
    validity.set_replica_connected(0, false);
  }
}

}  // namespace
}  // namespace tfb
