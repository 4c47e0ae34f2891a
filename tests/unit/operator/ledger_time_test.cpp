// Ages count on the clock of the replica that answers, not on the operator's.
#include <gtest/gtest.h>

#include <future>

#include "base/codec.h"
#include "net/listener.h"
#include "operator/api/operator_api.h"
#include "operator/client/ledger_session.h"
#include "support/cluster_file.h"

namespace tfb {
namespace {

// The only replica's clock is in 1970. Its ledger has drops 11 minutes and 1 minute ago.
class LedgerTimeTest : public testing::Test {
 protected:
  static constexpr std::chrono::microseconds kReplicaTime = 1h;

  LedgerTimeTest() {
    file_.replace_text("sched-[0-2]", "sched-0");
    file_.replace_text("\"127.0.0.[1-3]\"",
                       "'127.0.0.1'\nport = " + std::to_string(listener_.get_port()));
    credentials_ = load_credentials(file_.load_config(), PeerRole::kScheduler, "sched-0");
  }

  Json run_query(const std::string& name, const std::string& since) {
    Operations operations = create_operations();
    Operation& operation = *std::ranges::find(operations, name, &Operation::name);
    const auto option = std::ranges::find(operation.parameters, "--since", &Parameter::option);
    *std::get<std::string*>(option->target) = since;
    std::future<Json> report = std::async(std::launch::async, [&] {
      OperatorApi api({file_.get_directory() / "cluster.toml"});
      return operation.execute(api).report;
    });
    while (report.wait_for(0s) != std::future_status::ready)
      loop_.run_once(get_current_time() + 1ms);
    return report.get();
  }

  void add_drop(std::chrono::microseconds time) {
    const FrameId frame_id = records_.size() - 1;
    records_.push_back({time, FramesDropped{1, {frame_id, frame_id}, Outcome::kNoCredit}});
  }

 private:
  OperatorReply answer_request(const OperatorRequest& request) const {
    if (const auto* ledger_request = std::get_if<LedgerRequest>(&request)) {
      const auto [first, end] = ledger_request->query.range;
      LedgerPage page{.next_index = end};
      for (std::uint64_t index = first; index < end; ++index) {
        if (matches_filter(ledger_request->query.filter, records_.at(index)))
          page.records.push_back({index, records_[index]});
      }
      return page;
    }
    const ClusterStatus status{
        .is_caught_up = true, .leader_index = 0, .term = 1, .ledger_record_count = records_.size()};
    return ReplicaStatus{status, {}, kReplicaTime};
  }

  void serve_client(FileDescriptor socket) {
    const auto reply = [this](ByteView message) {
      connection_->send_message(encode(answer_request(decode<OperatorRequest>(message).value())));
      return true;
    };
    connection_.emplace(loop_, std::move(socket), MessageLimits{}, reply,
                        [](const std::string&) {});
  }

  std::vector<LedgerRecord> records_{
      {0s, RunChanged{{1, RunState::kRunning}}},
      {kReplicaTime - 11min, FramesDropped{1, {0, 0}, Outcome::kNoCredit}},
      {kReplicaTime - 1min, FramesDropped{1, {1, 1}, Outcome::kNoCredit}}};
  ClusterFile file_;
  EventLoop loop_;
  Credentials credentials_;
  std::optional<MessageConnection> connection_;
  Listener listener_{
      loop_, credentials_, {{"127.0.0.1", 0}}, [this](FileDescriptor socket, const Peer&) {
        serve_client(std::move(socket));
      }};
};

TEST_F(LedgerTimeTest, AgeSelectsTheRecentRecords) {
  EXPECT_EQ(run_query("frames", "10m")["frames"].size(), 1U);
  EXPECT_EQ(run_query("ledger export", "10m")["records"].size(), 1U);
}

TEST_F(LedgerTimeTest, DiagnosisEndsAtTheReplicasTime) {
  const Json report = run_query("diagnose", "");
  EXPECT_EQ(report["until"], "1970-01-01T01:00:00.000Z");
  EXPECT_EQ(report["cost_by_cause"][0]["drop_count"], 1);
}

TEST_F(LedgerTimeTest, DiagnosisHasTheDropsBeforeAndAfterAClockStepBack) {
  add_drop(kReplicaTime + 1h);
  add_drop(kReplicaTime - 30s);
  const Json report = run_query("diagnose", "");
  EXPECT_EQ(report["cost_by_cause"][0]["drop_count"], 3);
  // The others are about the nodes, of which none is connected.
  for (const Json& finding : report["findings"])
    EXPECT_EQ(finding["is_active"], finding["drop_count"] == 0) << finding;
}

TEST_F(LedgerTimeTest, DiagnosisOmitsAFutureTimeFromBeforeItsPeriod) {
  add_drop(kReplicaTime + 1h);
  add_drop(kReplicaTime - 11min);
  EXPECT_EQ(run_query("diagnose", "")["cost_by_cause"][0]["drop_count"], 1);
}

}  // namespace
}  // namespace tfb
