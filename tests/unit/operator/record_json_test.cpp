#include "operator/format/record_json.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

TEST(RecordJsonTest, RestoredSenderChangeListsEveryRangeBelowItsBoundary) {
  const std::vector all_senders{SenderId{0}, SenderId{1}};
  RunInfo run{.run_id = 1, .senders = all_senders};
  run.sender_sets = {{{0, 0}, {100, 1}, {150, 0}, {200, 1}}, {{SenderId{1}}, all_senders}};
  run.sender_set_boundary = 220;
  const Json record = describe_record({0, {{}, SendersChanged{run, 100}}}, NodeDirectory{});
  EXPECT_EQ(record["first_frame_id"], 220);
  std::vector<std::array<std::size_t, 3>> sets;
  for (const Json& set : record["other_sets"]) {
    sets.push_back({set["first_frame_id"], set["last_frame_id"], set["senders"].size()});
  }
  EXPECT_EQ(sets, (decltype(sets){{100, 149, 2}, {150, 199, 1}, {200, 219, 2}}));
}

}  // namespace
}  // namespace tfb
