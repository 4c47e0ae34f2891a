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

TEST(RecordJsonTest, AdjacentPositionsDifferAsDoublesAfterAForcedRecovery) {
  const auto describe_assignment = [](std::uint64_t position) {
    FrameAssigned assignment{.attempt = AttemptId{position}};
    assignment.incarnation = Incarnation{position};
    return describe_record({0, {{}, assignment}}, NodeDirectory{});
  };
  constexpr std::uint64_t kPosition = (std::uint64_t{1} << 56) + (std::uint64_t{3} << 36);
  for (const std::string key : {"attempt", "incarnation"}) {
    EXPECT_LT(describe_assignment(kPosition)[key].get<double>(),
              describe_assignment(kPosition + 1)[key].get<double>());
    EXPECT_EQ(describe_assignment(kPosition + 1)[key + "_exact"], std::to_string(kPosition + 1));
    EXPECT_EQ(describe_assignment(7)[key], 7);
    EXPECT_FALSE(describe_assignment(7).contains(key + "_exact"));
  }
}

TEST(RecordJsonTest, IdThatADoubleCannotHoldIsAlsoAString) {
  const Json report = Json::parse(
      R"({"runs":[{"run_id":9007199254740993,"frame_id":9007199254740991}],"count":9007199254740993})");
  EXPECT_EQ(format_json(report),
            R"({"runs":[{"run_id":9007199254740993,"run_id_exact":"9007199254740993",)"
            R"("frame_id":9007199254740991}],"count":9007199254740993})");
}

}  // namespace
}  // namespace tfb
