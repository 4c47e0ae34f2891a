#pragma once

#include <gmock/gmock.h>

#include "operator/client/ledger_session.h"
#include "operator/format/json.h"

namespace tfb {

// A ledger in memory, with 4 senders, 8 receivers in racks of 4, and run 1 from frame 100.
class HistoryTest : public testing::Test {
 public:
  HistoryTest() {
    ClusterStatus status;
    add_event(0s, LeaderElected{1, 0});
    for (std::uint16_t index = 0; index < 4; ++index) {
      status.senders.push_back({{"s" + std::to_string(index)}});
      add_event(0s, SenderRegistered{SenderId{index}, {}, status.senders.back().profile});
    }
    nodes.add_status(status);
    for (std::uint32_t index = 0; index < 8; ++index) {
      const Labels labels{{"rack", index < 4 ? "a" : "b"}, {"model", "x"}};
      add_event(0s,
                ReceiverRegistered{ReceiverId{index}, {}, {"r" + std::to_string(index), labels}});
    }
    add_event(1s, RunChanged{run});
  }

  void add_event(std::chrono::microseconds time, LedgerEvent event) {
    nodes.add_record(records.emplace_back(LedgerRecord{time, std::move(event)}));
  }

  void add_condition(std::chrono::microseconds time, NodeRole role, std::uint32_t index,
                     NodeCondition condition, std::vector<SenderId> senders = {}) {
    add_event(time, ConditionObserved{role, index, condition, std::move(senders)});
  }

  // Each page covers one record, so that every query is paged.
  LedgerSession open_ledger() {
    const auto read_page = [this](const LedgerQuery& query) {
      const std::uint64_t index = query.range.first;
      LedgerPage page{.next_index = index + 1};
      if (matches_filter(query.filter, records.at(index))) page.records = {{index, records[index]}};
      const auto frames = get_record_frames(records[index]);
      if (frames && frames->run_id == query.summarized_run_id)
        add_record(page.progress, records[index]);
      return page;
    };
    LedgerSession ledger(read_page, records.size());
    ledger.translate_ids_into(nodes);
    return ledger;
  }

  RunInfo run{1, RunState::kRunning, 100};
  std::vector<LedgerRecord> records;
  NodeDirectory nodes;
};

// Expects the members that the JSON object `expected` has.
inline void expect_members(const Json& actual, const std::string& expected) {
  const Json members = Json::parse(expected);
  for (const auto& item : members.items()) {
    EXPECT_EQ(actual.at(item.key()), item.value()) << item.key() << " of " << actual;
  }
}

}  // namespace tfb
