// Seeded forced recoveries under load. The final ledger is checked against what the clients saw.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/overloaded.h"
#include "recovery/forking_cluster.h"

namespace tfb::simulation {
namespace {

constexpr Duration kFramePeriod = 10ms;
constexpr FrameId kFirstFrameId = 1'000'000;

class RecoveryScenario {
 public:
  // The small journal holds under 1 s of decisions.
  explicit RecoveryScenario(std::uint64_t seed)
      : cluster_(seed, seed % 2 == 0 ? kSenderJournalBytes : 8 << 10) {}

  void run_phases() {
    wait_for_replicas();
    const bool is_overloaded = random_.draw_bool(0.4);
    if (is_overloaded) set_processing_time(80ms);
    generate_frame();
    if (random_.draw_bool(0.7)) start_run();
    for (std::uint32_t count = random_.draw_integer(1, 2); count > 0; --count) {
      environment_.run_for(random_.draw_log_duration(10ms, 3s));
      lose_decisions();
    }
    set_processing_time(10ms);
    if (!is_publishing_) start_run();
    environment_.run_for(3s);
    const FrameId probe_frame_id = next_frame_id_;
    environment_.run_for(500ms);
    stop_run();
    wait_until("the senders release their pieces", [&] {
      return std::ranges::all_of(cluster_.senders, [](auto& host) { return host.pieces.empty(); });
    });
    environment_.run_for(1s);
    check_ledger();
    require_property(cluster_.checker.frames.at(probe_frame_id).delivery_count == 1,
                     "building does not resume with frame {}", probe_frame_id);
  }

 private:
  void wait_until(std::string_view description, const std::function<bool()>& condition) {
    require_property(environment_.run_until(condition, 30s), "timeout until {}", description);
  }

  void wait_for_replicas() {
    wait_until("all replicas vote", [&] { return cluster_.are_all_replicas_voters(); });
    environment_.run_for(100ms);
  }

  void set_processing_time(Duration duration) {
    for (ForkingReceiver& receiver : cluster_.receivers) receiver.processing_time = duration;
  }

  void generate_frame() {
    if (is_publishing_) {
      cluster_.publish_frame({stamped_run_id_, next_frame_id_}, next_frame_id_);
      ++next_frame_id_;
    }
    environment_.schedule_after(kFramePeriod, [this] { generate_frame(); });
  }

  RunInfo execute_command(const OperatorCommand& command) {
    const CommandResult result = cluster_.execute_command(command, 10s);
    require_property(result.status == CommandStatus::kDone, "{} fails: {}", command.description,
                     result.message);
    return result.run;
  }

  // Run ids descend in half of the seeds.
  RunId draw_run_id() { return 1000 + (++run_count_) * (has_descending_ids_ ? -1 : 1); }

  void start_run() {
    const bool is_open = random_.draw_bool(0.5);
    stamped_run_id_ = draw_run_id();
    runs_[stamped_run_id_] =
        execute_command({"start", StartRunRequest{.run_id = stamped_run_id_,
                                                  .first_frame_id = is_open ? 0 : next_frame_id_,
                                                  .allow_unready_receivers = true,
                                                  .is_start_open = is_open}})
            .senders;
    environment_.run_for(random_.draw_log_duration(1ms, 500ms));
    is_publishing_ = true;
    environment_.run_for(2 * kFramePeriod);
  }

  void stop_run() {
    is_publishing_ = false;
    const OperatorCommand command{"stop", StopRunRequest{.last_frame_id = next_frame_id_ - 1}};
    wait_until_stopped(command);
  }

  void wait_until_stopped(const OperatorCommand& command) {
    for (int count = 0; execute_command(command).is_active(); ++count) {
      require_property(count < 300, "the run does not stop");
      environment_.run_for(100ms);
    }
  }

  // The readouts keep their stamp.
  void continue_run() {
    ContinueRunRequest request{.previous_run_id = stamped_run_id_,
                               .run_id = draw_run_id(),
                               .allow_unready_receivers = true};
    (random_.draw_bool(0.5) ? request.excluded_patterns : request.included_patterns) = {"sender-2"};
    runs_[*request.run_id] = execute_command({"restart", request}).senders;
  }

  void change_runs() {
    for (std::uint32_t count = random_.draw_integer(0, 3); count > 0; --count) {
      if (!is_publishing_) {
        start_run();
      } else if (random_.draw_bool(0.5)) {
        continue_run();
      } else {
        stop_run();
      }
      environment_.run_for(random_.draw_log_duration(20ms, 3s));
    }
  }

  // The survivor is cut off, the others go on and are lost, and the survivor is forced.
  void lose_decisions() {
    ForkingReplica& survivor = cluster_.replicas[random_.draw_integer(0, 2)];
    const std::array rules{cluster_.network.add_rule({{&survivor}, {}, {.is_blocked = true}}),
                           cluster_.network.add_rule({{}, {&survivor}, {.is_blocked = true}})};
    ForkingReceiver* const absent = random_.draw_bool(0.4) ? &cluster_.receivers[0] : nullptr;
    if (absent != nullptr) absent->has_worker = false;
    environment_.run_for(random_.draw_log_duration(20ms, 2s));
    change_runs();
    for (ForkingReplica& replica : cluster_.replicas) {
      replica.kill_process();
      if (&replica != &survivor) replica.wipe_disk();
    }
    for (const auto& rule : rules) cluster_.network.remove_rule(rule);
    if (absent != nullptr) absent->kill_process();
    environment_.run_for(random_.draw_log_duration(10ms, 3s));
    if (random_.draw_bool(0.3)) restart_senders();
    survivor.force_recovery();
    for (ForkingReplica& replica : cluster_.replicas) replica.start_process();
    wait_for_replicas();
    if (absent == nullptr) return;
    absent->slots.clear();
    absent->has_worker = true;
    absent->start_process();
  }

  void restart_senders() {
    for (ForkingSender& sender : cluster_.senders) {
      sender.kill_process();
      sender.start_process();
    }
  }

  void record_outcome(FrameRange range, Outcome outcome) {
    require_property(cluster_.checker.frames.contains(range.first) &&
                         cluster_.checker.frames.contains(range.last),
                     "frames {} to {} have an outcome, but were not published", range.first,
                     range.last);
    for (FrameId frame_id = range.first; frame_id <= range.last; ++frame_id) {
      require_property(outcomes_.emplace(frame_id, outcome).second, "frame {} has two outcomes",
                       frame_id);
    }
  }

  void check_ledger() {
    const std::vector<LedgerRecord>& ledger = cluster_.replicas[0].ledger;
    for (const ForkingReplica& replica : cluster_.replicas) {
      require_property(encode(replica.ledger) == encode(ledger), "the ledgers differ");
    }
    std::map<RunId, std::vector<SenderId>> runs;
    for (const LedgerRecord& record : ledger) {
      std::visit(
          Overloaded{
              [&](const RunChanged& change) { runs[change.run.run_id] = change.run.senders; },
              [&](const FramesDropped& drop) { record_outcome(drop.range, drop.reason); },
              [&](const FrameRecordsLost& loss) { record_outcome(loss.range, loss.outcome); },
              [&](const FrameSaved& save) {
                const FrameId frame_id = save.key.frame_id;
                if (!save.is_copy) record_outcome({frame_id, frame_id}, Outcome::kSaved);
              },
              [](const auto&) {},
          },
          record.event);
    }
    require_property(runs == runs_, "the ledger has {} runs, or other senders: expected {}",
                     runs.size(), runs_.size());
    for (const auto& [frame_id, record] : cluster_.checker.frames) check_frame(frame_id, record);
  }

  void check_frame(FrameId frame_id, const PublishedFrame& record) const {
    require_property(outcomes_.contains(frame_id), "frame {} has no outcome", frame_id);
    const Outcome outcome = outcomes_.at(frame_id);
    const bool is_confirmed = record.outcomes.contains(Outcome::kSaved);
    require_property(!is_drop_reason(outcome) || (!is_confirmed && record.delivery_count == 0),
                     "frame {} is dropped in the ledger, but saved or delivered", frame_id);
    require_property(outcome != Outcome::kSaved || std::ranges::none_of(record.outcomes, is_drop),
                     "frame {} is saved in the ledger, but dropped for a readout", frame_id);
    require_property(!is_confirmed || record.delivery_count > 0,
                     "frame {} is saved for a readout, but not delivered", frame_id);
    require_property(record.unmarked_delivery_count <= 1, "frame {} is delivered twice unmarked",
                     frame_id);
  }

  ForkingCluster cluster_;
  Environment& environment_ = cluster_.environment;
  Random random_{environment_.get_random().draw_bits()};
  const bool has_descending_ids_ = random_.draw_bool(0.5);
  int run_count_ = 0;
  RunId stamped_run_id_ = 0;
  bool is_publishing_ = false;
  FrameId next_frame_id_ = kFirstFrameId;
  std::map<RunId, std::vector<SenderId>> runs_;  // The senders of each confirmed run.
  std::map<FrameId, Outcome> outcomes_;          // In the final ledger.
};

void check_seed(std::uint64_t seed) {
  std::string violation;
  try {
    RecoveryScenario(seed).run_phases();
  } catch (const std::exception& error) {
    violation = error.what();
  }
  EXPECT_EQ(violation, "") << "seed=" << seed;
}

// For other seeds: --gtest_repeat=N --gtest_shuffle --gtest_random_seed=FIRST.
TEST(SeededForcedRecovery, TheLedgerAgreesWithTheClientsAndBuildingResumes) {
  constexpr std::uint64_t kSeedCount = TFB_SEED_COUNT;
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? kSeedCount * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    check_seed(seed);
  }
}

TEST(SeededForcedRecovery, FrameOfAnOwnerThatTheLogDoesNotKnowIsDelivered) {
  for (std::uint64_t seed = 130; seed < 130 + TFB_SEED_COUNT; ++seed) {
    check_seed(seed);
  }
}

}  // namespace
}  // namespace tfb::simulation
