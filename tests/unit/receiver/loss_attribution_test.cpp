// Random workers on corrupt frames, against the receiver's logic.
#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "receiver/standalone_receiver.h"

namespace tfb {
namespace {

constexpr TimePoint kStartTime{1h};
constexpr Duration kStep = 50ms;
constexpr Duration kWriteDuration = 200ms;  // Of a backup.
constexpr std::uint64_t kFrameCount = 80;
constexpr unsigned kSeedCount = TFB_SEED_COUNT;

// What a worker does when its batch has a corrupt frame.
enum class ErrorStyle : std::uint8_t {
  kCrash,          // The process exits at once.
  kUnwind,         // Its threads continue briefly, abandon their frames in any order, and it exits.
  kDelayedExit,    // The thread abandons its batch and ends. The others continue until the exit.
  kCatchAndExit,   // The same, but the thread continues too.
  kStopFlag,       // Each thread abandons what it holds or acquires next, and ends.
  kAbandonBatch,   // The thread abandons its batch, and continues after a pause.
  kEndThread,      // The thread abandons its batch and ends. The process continues.
  kAbandonFrame,   // It abandons the corrupt frames, releases the others, and continues.
  kReplaceThread,  // The thread abandons its batch and ends. A new one starts after a pause.
  kRestartThreads,  // It ends too. A supervisor later cancels the others, and starts all again.
};

struct FarmOptions {
  ErrorStyle style{};
  std::uint32_t max_delivery_count = 3;
  std::uint32_t slot_count = 6;
  std::size_t process_count = 1;
  std::size_t thread_count = 1;
  std::size_t min_batch_size = 1;
  std::size_t max_batch_size = 1;
  Duration max_pause{};
  bool is_prefetching = false;    // A thread processes only the first frame of its batch.
  bool has_memory_limit = false;  // No frame is corrupt, but two of those frames cause a crash.
  double capacity_hz = 2;
  Duration max_processing_time = 1s;
  Duration max_restart_time = 1s;     // Of a process.
  Duration max_supervisor_time = 2s;  // From an error to the restart of all threads.
  Duration batch_timeout{};           // The wait for each further frame beyond min_batch_size.
  Duration frame_period{};            // With 0, frames arrive as fast as slots become free.
  std::optional<Duration> kill_time;  // Of all processes, from the start.
  bool can_requeue = true;            // False, as in a replay or with a failed disk.
  // An exhausted frame starts anew once. The same workers and frames stand in for that receiver.
  bool has_second_receiver = false;
};

// One receiver and its workers.
class Farm : public StandaloneReceiver {
 public:
  Farm(const FarmOptions& options, std::set<std::uint64_t> corrupt_frames, std::mt19937& random)
      : StandaloneReceiver(options.slot_count, options.capacity_hz, options.max_delivery_count, {}),
        options_(options),
        corrupt_frames_(std::move(corrupt_frames)),
        random_(random),
        processes_(options.process_count) {}

  // Healthy frames follow the last corrupt one, because a worker may need them to fill a batch.
  void run_until_finished() {
    const TimePoint deadline = now_ + 2h;
    for (; finished_count_ < kFrameCount && now_ < deadline; now_ += kStep) {
      if (options_.can_requeue) requeue_frames();
      publish_frame();
      for (Process& process : processes_) run_process(process);
      poll_workers();
      advance_time(now_);
      if (!unoffered_slots_.empty()) blocked_duration += kStep;
    }
    EXPECT_EQ(finished_count_, kFrameCount);
  }

  std::set<std::uint64_t> failed_frames;
  std::size_t delayed_frame_count = 0;  // Those whose first offer has waited.
  Duration blocked_duration{};          // The total time in which such frames were waiting.
  std::uint32_t max_delivery_count = 0;
  std::size_t dropped_frame_count = 0;  // Healthy ones.

 private:
  struct Thread {
    std::vector<SlotIndex> batch;
    std::optional<TimePoint> finish_time;
    TimePoint batch_deadline{};
    TimePoint resume_time{};
    TimePoint cancel_time = kNever;
  };
  struct Process {
    std::vector<Thread> threads;  // Empty until start_time.
    TimePoint start_time{};
    TimePoint exit_time = kNever;
    TimePoint restart_time = kNever;  // Of its threads.
  };

  Duration draw_duration(Duration maximum) {
    return kStep * static_cast<int>(random_() % (maximum / kStep + 1));
  }

  // The views omit the backups of frames without a slot, which would only make the tests slower.
  void list_backup(FrameKey key) {
    change_view().backups.push_back({key, AttemptId{key.frame_id + 1}, /*is_saved=*/true});
  }
  void unlist_backup(std::uint64_t frame_index) {
    std::erase_if(change_view().backups,
                  [&](const ListedFrame& backup) { return backup.key.frame_id == frame_index; });
  }

  void requeue_frames() {
    for (const auto& [key, counts] : get_worker_report().deliveries) {
      if (std::ranges::count(get_view().frames, key, &ListedFrame::key) == 0) continue;
      listed_counts_[key.frame_id] = counts;
    }
    for (const auto& [key, attempt] : get_worker_report().requeue_requests) {
      if (attempt != AttemptId{}) {
        auto& frames = change_view().frames;
        frames.erase(std::ranges::find(frames, key, &ListedFrame::key));
        unlist_backup(key.frame_id);
        requeued_frames_.push_back(key.frame_id);
      } else if (write_end_times_.try_emplace(key, now_ + kWriteDuration).first->second <= now_) {
        list_backup(key);
      }
    }
    if (get_view().requeued_frame_count != requeued_frames_.size()) {
      change_view().requeued_frame_count = requeued_frames_.size();
    }
    advance_time(now_);
    for (const ListedFrame& backup : get_view().backups) {
      get_receiver().set_backup_status(backup.attempt, SlotStatus::kComplete);
    }
    if (requeued_frames_.empty() || get_worker_report().has_redelivery || !has_free_slot()) return;
    const std::uint64_t index = requeued_frames_.front();
    add_frame(index, now_, listed_counts_[index], moved_frames_.contains(index));
    if (const FrameKey key = get_view().frames.back().key; write_end_times_.contains(key))
      list_backup(key);
    requeued_frames_.pop_front();
  }

  void publish_frame() {
    if (now_ < next_frame_time_) return;
    next_frame_time_ = now_ + options_.frame_period;
    if (has_free_slot()) return add_frame(next_frame_index_++, now_);
    if (options_.frame_period == 0s) return;
    const std::uint64_t index = next_frame_index_++;
    finished_count_ += index < kFrameCount;
    dropped_frame_count += index < kFrameCount && !corrupt_frames_.contains(index);
  }

  void run_process(Process& process) {
    if (process.threads.empty() && now_ >= process.start_time) {
      process = {std::vector<Thread>(options_.thread_count)};
    }
    if (options_.kill_time == now_ - kStartTime) process.exit_time = now_;
    if (now_ >= process.restart_time) {
      for (Thread& thread : process.threads) end_thread(thread);
      std::ranges::fill(process.threads, Thread{});
      process.restart_time = kNever;
    }
    for (Thread& thread : process.threads) {
      if (now_ >= process.exit_time) break;
      const bool is_stopped = options_.style == ErrorStyle::kStopFlag &&
                              process.exit_time != kNever && !thread.batch.empty();
      if (is_stopped || now_ >= thread.cancel_time) end_thread(thread);
      if (now_ >= thread.finish_time.value_or(kNever)) finish_batch(process, thread);
      if (!thread.finish_time && now_ >= thread.resume_time && now_ < process.exit_time) {
        acquire_frames(thread);
      }
    }
    if (now_ < process.exit_time) return;
    for (const Thread& thread : process.threads) {
      for (const SlotIndex index : thread.batch) lost_slots_[index] = false;
    }
    process = {.start_time = now_ + draw_duration(options_.max_restart_time)};
  }

  void acquire_frames(Thread& thread) {
    for (; !offers_.empty() && thread.batch.size() < options_.max_batch_size; offers_.pop_front()) {
      max_delivery_count =
          std::max(max_delivery_count, ++delivery_counts_[frame_indices_[offers_.front()]]);
      acquired_slots_.insert(offers_.front());
      thread.batch.push_back(offers_.front());
      thread.batch_deadline = now_ + options_.batch_timeout;
    }
    if (thread.batch.size() == options_.max_batch_size ||
        (thread.batch.size() >= options_.min_batch_size && now_ >= thread.batch_deadline)) {
      thread.finish_time = now_ + draw_duration(options_.max_processing_time);
    }
  }

  bool is_corrupt(SlotIndex index) const {
    const auto is_listed = [&](SlotIndex slot_index) {
      return corrupt_frames_.contains(frame_indices_[slot_index]);
    };
    return is_listed(index) &&
           (!options_.has_memory_limit || std::ranges::count_if(acquired_slots_, is_listed) > 1);
  }

  void finish_batch(Process& process, Thread& thread) {
    if (options_.is_prefetching && !is_corrupt(thread.batch.front())) {
      thread.finish_time.reset();
      release_frame(thread.batch.front());
      thread.batch.erase(thread.batch.begin());
      return;
    }
    const bool has_error =
        std::ranges::any_of(thread.batch, std::bind_front(&Farm::is_corrupt, this));
    thread.finish_time.reset();
    if (has_error) handle_error(process, thread);
    if (thread.resume_time == kNever) return;
    for (const SlotIndex index : thread.batch) {
      if (has_error && (is_corrupt(index) || options_.style != ErrorStyle::kAbandonFrame)) {
        lost_slots_[index] = true;
      } else {
        release_frame(index);
      }
    }
    thread.batch.clear();
  }

  void release_frame(SlotIndex index) {
    acquired_slots_.erase(index);
    get_receiver().release_slot(index);
  }

  void handle_error(Process& process, Thread& thread) {
    const auto exit_after = [&](Duration delay) {
      process.exit_time = std::min(process.exit_time, now_ + delay);
    };
    switch (options_.style) {
      case ErrorStyle::kCrash:
        thread.resume_time = kNever;
        return exit_after(0s);
      case ErrorStyle::kUnwind:
        thread.resume_time = kNever;
        for (Thread& other : process.threads) {
          other.cancel_time = std::min(other.cancel_time, now_ + draw_duration(300ms));
        }
        return exit_after(300ms + draw_duration(1s));
      case ErrorStyle::kDelayedExit:
      case ErrorStyle::kStopFlag:
        end_thread(thread);
        return exit_after(draw_duration(2s));
      case ErrorStyle::kEndThread:
        return end_thread(thread);
      case ErrorStyle::kReplaceThread:
        end_thread(thread);

        thread.resume_time = now_ + draw_duration(options_.max_pause);
        return;
      case ErrorStyle::kRestartThreads:
        process.restart_time =
            std::min(process.restart_time, now_ + draw_duration(options_.max_supervisor_time));
        return end_thread(thread);
      case ErrorStyle::kCatchAndExit:
        return exit_after(draw_duration(2s));
      case ErrorStyle::kAbandonBatch:
      case ErrorStyle::kAbandonFrame:
        thread.resume_time = now_ + draw_duration(options_.max_pause);
    }
  }

  void end_thread(Thread& thread) {
    for (const SlotIndex index : thread.batch) lost_slots_[index] = true;
    thread = {.resume_time = kNever};
  }

  void poll_workers() {
    WorkerStatus status{
        .is_absent = std::ranges::all_of(processes_, [](auto& p) { return p.threads.empty(); }),
        .has_open_offer = !offers_.empty()};
    for (const auto& [index, is_abandoned] : std::exchange(lost_slots_, {})) {
      acquired_slots_.erase(index);
      get_receiver().record_worker_loss(index, is_abandoned);
    }
    for (const SlotIndex index : acquired_slots_) status.held_slots.push_back({index});
    get_receiver().set_worker_status(status);
  }

  void seal_slot(SlotIndex index, std::uint64_t frame_index) override {
    frame_indices_[index] = frame_index;
    seal_times_[index] = now_;
    if (!delivery_counts_.contains(frame_index)) unoffered_slots_.insert(index);
  }
  void offer_slot(SlotIndex index, bool /*is_possible_redelivery*/) override {
    delayed_frame_count += unoffered_slots_.erase(index) > 0 && now_ > seal_times_[index];
    offers_.push_back(index);
  }
  bool withdraw_slot(SlotIndex index) override { return std::erase(offers_, index) > 0; }
  void clear_slot(SlotIndex /*index*/) override {}
  void finish_frame(std::uint64_t frame_index, bool is_released) override {
    unlist_backup(frame_index);
    if (!is_released && options_.has_second_receiver && moved_frames_.insert(frame_index).second) {
      listed_counts_.erase(frame_index);
      delivery_counts_[frame_index] = 0;
      return requeued_frames_.push_back(frame_index);
    }
    finished_count_ += frame_index < kFrameCount;
    if (!is_released) failed_frames.insert(frame_index);
  }

  FarmOptions options_;
  std::set<std::uint64_t> corrupt_frames_;
  std::mt19937& random_;
  std::vector<Process> processes_;
  std::array<std::uint64_t, 64> frame_indices_{};
  std::array<TimePoint, 64> seal_times_{};
  std::deque<SlotIndex> offers_;
  std::set<SlotIndex> acquired_slots_;
  std::map<SlotIndex, bool> lost_slots_;  // True if abandoned, false if its process has exited.
  std::set<SlotIndex> unoffered_slots_;
  TimePoint now_ = kStartTime;
  TimePoint next_frame_time_{};
  std::map<std::uint64_t, std::uint32_t> delivery_counts_;  // By the frame index.
  std::map<std::uint64_t, DeliveryCounts> listed_counts_;
  std::map<FrameKey, TimePoint> write_end_times_;
  std::deque<std::uint64_t> requeued_frames_;
  std::set<std::uint64_t> moved_frames_;
  std::uint64_t next_frame_index_ = 0;
  std::uint64_t finished_count_ = 0;
};

// A burst of up to 8 frames, and up to a fifth of the others.
std::set<std::uint64_t> draw_corrupt_frames(std::mt19937& random) {
  const std::uint64_t burst_start = random() % kFrameCount;
  const std::uint64_t burst_end = burst_start + random() % 9;
  const std::uint64_t percentage = random() % 21;
  std::set<std::uint64_t> frames;
  for (std::uint64_t index = 0; index < kFrameCount; ++index) {
    if (random() % 100 < percentage || (index >= burst_start && index < burst_end)) {
      frames.insert(index);
    }
  }
  return frames;
}

class LossAttributionTest : public testing::TestWithParam<ErrorStyle> {};

TEST_P(LossAttributionTest, ExactlyTheCorruptFramesFail) {
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    const FarmOptions options{.style = GetParam(),
                              .max_delivery_count = 1 + seed % 3,
                              .slot_count = random() % 2 == 0 ? 6U : 16U,
                              .process_count = 1 + random() % 2,
                              .thread_count = 1 + random() % 4,
                              .max_batch_size = 1 + random() % 3,
                              .max_pause = random() % 2 == 0 ? 0s : 3s};
    const auto corrupt_frames = draw_corrupt_frames(random);
    Farm farm(options, corrupt_frames, random);
    farm.run_until_finished();
    EXPECT_EQ(farm.failed_frames, corrupt_frames) << "seed=" << seed;
    EXPECT_LE(farm.max_delivery_count, 2 * 3) << "seed=" << seed;
  }
}

// Dense corrupt frames can leave no healthy pair in the slots; see the last test.
TEST_P(LossAttributionTest, ExactlyTheCorruptFramesFailIfTheWorkerTakesOnlyPairs) {
  std::vector<unsigned> failed_seeds;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    std::set<std::uint64_t> corrupt_frames;
    for (std::uint64_t index = random() % 5; index < kFrameCount; index += 5 + random() % 10) {
      corrupt_frames.insert(index);
    }
    Farm farm({.style = GetParam(), .min_batch_size = 2, .max_batch_size = 2}, corrupt_frames,
              random);
    farm.run_until_finished();
    EXPECT_THAT(farm.failed_frames, testing::IsSupersetOf(corrupt_frames)) << "seed=" << seed;
    if (farm.failed_frames != corrupt_frames) failed_seeds.push_back(seed);
  }
  EXPECT_THAT(failed_seeds, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Styles, LossAttributionTest,
                         testing::Values(ErrorStyle::kCrash, ErrorStyle::kUnwind,
                                         ErrorStyle::kDelayedExit, ErrorStyle::kCatchAndExit,
                                         ErrorStyle::kStopFlag, ErrorStyle::kAbandonBatch,
                                         ErrorStyle::kAbandonFrame, ErrorStyle::kReplaceThread));

TEST(LossAttribution, NoNewFrameWaitsForProcessesWithOneFrame) {
  for (const ErrorStyle style :
       {ErrorStyle::kCrash, ErrorStyle::kUnwind, ErrorStyle::kAbandonFrame}) {
    for (unsigned seed = 0; seed < kSeedCount; ++seed) {
      std::mt19937 random(seed);
      Farm farm({.style = style, .process_count = 4}, draw_corrupt_frames(random), random);
      farm.run_until_finished();
      EXPECT_EQ(farm.delayed_frame_count, 0) << "seed=" << seed;
      EXPECT_LE(farm.max_delivery_count, 2 * 3) << "seed=" << seed;
    }
  }
}

TEST(LossAttribution, SingleCorruptFrameGetsNoExtraDeliveryFromProcessesWithOneFrame) {
  for (const ErrorStyle style :
       {ErrorStyle::kCrash, ErrorStyle::kUnwind, ErrorStyle::kAbandonFrame}) {
    for (unsigned seed = 0; seed < 2 * kSeedCount; ++seed) {
      std::mt19937 random(seed);
      const std::uint32_t max_delivery_count = seed < kSeedCount ? 3 : 1 + seed % 2;
      Farm farm({.style = style, .max_delivery_count = max_delivery_count, .process_count = 4},
                {seed % kFrameCount}, random);
      farm.run_until_finished();
      EXPECT_EQ(farm.max_delivery_count, max_delivery_count) << "seed=" << seed;
    }
  }
}

TEST(LossAttribution, NoNewFrameWaitsForTwoCorruptFramesOfThreadsThatContinue) {
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm({.style = ErrorStyle::kAbandonFrame, .thread_count = 4}, {10, 11}, random);
    farm.run_until_finished();
    EXPECT_THAT(farm.failed_frames, testing::ElementsAre(10, 11)) << "seed=" << seed;
    EXPECT_EQ(farm.delayed_frame_count, 0) << "seed=" << seed;
  }
}

TEST(LossAttribution, FrameThatEndsOnlyItsThreadFailsAfterMaxDeliveryCount) {
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm({.style = ErrorStyle::kEndThread, .thread_count = 12}, {0, 70}, random);
    farm.run_until_finished();
    EXPECT_THAT(farm.failed_frames, testing::ElementsAre(0, 70)) << "seed=" << seed;
    EXPECT_EQ(farm.max_delivery_count, 3) << "seed=" << seed;
    EXPECT_EQ(farm.delayed_frame_count, 0) << "seed=" << seed;
  }
}

struct BurstCost {
  std::uint32_t max_delivery_count = 0;
  Duration max_blocked_duration{};
};

// The maxima over all seeds, with `corrupt_count` consecutive corrupt frames.
BurstCost measure_burst(ErrorStyle style, std::size_t thread_count, std::uint64_t corrupt_count,
                        std::uint64_t first_index = 10) {
  std::set<std::uint64_t> corrupt_frames;
  while (corrupt_frames.size() < corrupt_count) corrupt_frames.insert(first_index++);
  BurstCost cost;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm({.style = style, .thread_count = thread_count}, corrupt_frames, random);
    farm.run_until_finished();
    EXPECT_EQ(farm.failed_frames, corrupt_frames) << "seed=" << seed;
    cost.max_delivery_count = std::max(cost.max_delivery_count, farm.max_delivery_count);
    cost.max_blocked_duration = std::max(cost.max_blocked_duration, farm.blocked_duration);
  }
  return cost;
}

TEST(LossAttribution, ProcessThatGetsOnlyCorruptFramesLosesMaxDeliveryCountThreadsToEach) {
  EXPECT_EQ(measure_burst(ErrorStyle::kEndThread, 64, 6, /*first_index=*/0).max_delivery_count, 3);
}

TEST(LossAttribution, BurstAtMostDoublesTheDeliveriesAndNoNewFrameWaits) {
  for (const std::uint64_t corrupt_count : {1, 2, 3, 8}) {
    for (const BurstCost cost :
         {measure_burst(ErrorStyle::kReplaceThread, 1, corrupt_count),
          measure_burst(ErrorStyle::kReplaceThread, 4, corrupt_count),
          measure_burst(ErrorStyle::kRestartThreads, 4, corrupt_count),
          measure_burst(ErrorStyle::kEndThread, 64, corrupt_count),
          measure_burst(ErrorStyle::kEndThread, 64, corrupt_count, /*first_index=*/0)}) {
      EXPECT_LE(cost.max_delivery_count, 2 * 3) << "corrupt_count=" << corrupt_count;
      EXPECT_EQ(cost.max_blocked_duration, 0s) << "corrupt_count=" << corrupt_count;
    }
  }
}

TEST(LossAttribution, CorruptFrameEndsMaxDeliveryCountThreadsOfAnIdleWorker) {
  std::mt19937 random(1);
  Farm farm({.style = ErrorStyle::kEndThread, .thread_count = 4, .frame_period = 30s}, {1}, random);
  farm.run_until_finished();
  EXPECT_THAT(farm.failed_frames, testing::ElementsAre(1));
  EXPECT_EQ(farm.max_delivery_count, 3);
}

TEST(LossAttribution, SecondCorruptFrameEndsMaxDeliveryCountThreadsOfAnIdleWorker) {
  std::mt19937 random(1);
  Farm farm({.style = ErrorStyle::kEndThread, .thread_count = 7, .frame_period = 30s}, {1, 3},
            random);
  farm.run_until_finished();
  EXPECT_THAT(farm.failed_frames, testing::ElementsAre(1, 3));
  EXPECT_EQ(farm.max_delivery_count, 3);
}

TEST(LossAttribution, TwoCorruptFramesEndMaxDeliveryCountThreadsEach) {
  EXPECT_EQ(measure_burst(ErrorStyle::kEndThread, 12, 2).max_delivery_count, 3);
}

TEST(LossAttribution, LongBurstEndsMaxDeliveryCountThreadsEach) {
  EXPECT_EQ(measure_burst(ErrorStyle::kEndThread, 64, 8).max_delivery_count, 3);
}

TEST(LossAttribution, BurstCostsASingleThreadNoExtraDeliveryAndNoNewFrameWaits) {
  for (const std::uint64_t corrupt_count : {2, 8}) {
    const BurstCost cost = measure_burst(ErrorStyle::kReplaceThread, 1, corrupt_count);
    EXPECT_EQ(cost.max_delivery_count, 3) << "corrupt_count=" << corrupt_count;
    EXPECT_EQ(cost.max_blocked_duration, 0s) << "corrupt_count=" << corrupt_count;
  }
}

TEST(LossAttribution, HealthyFrameDoesNotFailIfOneProcessCancelsItRepeatedly) {
  for (const ErrorStyle style : {ErrorStyle::kStopFlag, ErrorStyle::kRestartThreads}) {
    for (unsigned seed = 0; seed < kSeedCount; ++seed) {
      std::mt19937 random(seed);
      const auto corrupt_frames = draw_corrupt_frames(random);
      Farm farm({.style = style, .thread_count = 4}, corrupt_frames, random);
      farm.run_until_finished();
      EXPECT_EQ(farm.failed_frames, corrupt_frames) << "seed=" << seed;
    }
  }
}

TEST(LossAttribution, OneCorruptFrameDoesNotStallASaturatedPrefetchingWorker) {
  std::mt19937 random(1);
  Farm farm({.min_batch_size = 2, .max_batch_size = 2, .is_prefetching = true}, {10}, random);
  farm.run_until_finished();
  EXPECT_THAT(farm.failed_frames, testing::ElementsAre(10));
  // New frames fill the 6 slots in 3 s.
  EXPECT_LT(to_seconds(farm.blocked_duration), 3);
}

// One thread at 40% load, which acquires its next frame before it processes the current one.
constexpr FarmOptions kPrefetchingFarm{.min_batch_size = 2,
                                       .max_batch_size = 2,
                                       .is_prefetching = true,
                                       .capacity_hz = 12,
                                       .max_processing_time = 150ms,
                                       .max_restart_time = 100ms,
                                       .frame_period = 200ms};

TEST(LossAttribution, OneCorruptFrameCostsAPrefetchingWorkerNoOtherFrame) {
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm(kPrefetchingFarm, {10}, random);
    farm.run_until_finished();
    EXPECT_THAT(farm.failed_frames, testing::ElementsAre(10)) << "seed=" << seed;
    EXPECT_EQ(farm.max_delivery_count, 2 * 3) << "seed=" << seed;
    EXPECT_EQ(farm.dropped_frame_count, 0) << "seed=" << seed;
  }
}

TEST(LossAttribution, FramesThatCrashAWorkerOnlyTogetherDoNotFail) {
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm({.thread_count = seed % 2 == 0 ? 4U : 1U,
               .max_batch_size = seed % 2 == 0 ? 1U : 3U,
               .has_memory_limit = true},
              draw_corrupt_frames(random), random);
    farm.run_until_finished();
    EXPECT_THAT(farm.failed_frames, testing::IsEmpty()) << "seed=" << seed;
  }
}

TEST(LossAttribution, OneKillOfAProcessWithSeveralFramesFailsNone) {
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm({.max_delivery_count = 1, .thread_count = 4, .kill_time = 3s}, {}, random);
    farm.run_until_finished();
    EXPECT_THAT(farm.failed_frames, testing::IsEmpty()) << "seed=" << seed;
    EXPECT_EQ(farm.max_delivery_count, 2) << "seed=" << seed;
  }
}

TEST(LossAttribution, BurstCostsAPrefetchingWorkerNoOtherFrame) {
  std::mt19937 random(1);
  Farm farm(kPrefetchingFarm, {10, 11, 12, 13}, random);
  farm.run_until_finished();
  EXPECT_THAT(farm.failed_frames, testing::ElementsAre(10, 11, 12, 13));
  EXPECT_EQ(farm.dropped_frame_count, 0);
}

TEST(LossAttribution, OneCorruptFrameCostsAWorkerThatTakesOnlyPairsNoOtherFrame) {
  FarmOptions options = kPrefetchingFarm;
  options.is_prefetching = false;
  std::size_t dropped_frame_count = 0;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm(options, {10}, random);
    farm.run_until_finished();
    EXPECT_THAT(farm.failed_frames, testing::ElementsAre(10)) << "seed=" << seed;
    dropped_frame_count += farm.dropped_frame_count;
  }
  EXPECT_EQ(dropped_frame_count, 0);
}

// The sum over all seeds, with 8% corrupt frames.
std::size_t count_unreconstructed_healthy_frames(const FarmOptions& options) {
  std::size_t count = 0;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    std::set<std::uint64_t> corrupt_frames;
    for (std::uint64_t index = 0; index < kFrameCount; ++index) {
      if (random() % 100 < 8) corrupt_frames.insert(index);
    }
    Farm farm(options, corrupt_frames, random);
    farm.run_until_finished();
    count += farm.dropped_frame_count;
    for (const std::uint64_t index : farm.failed_frames) count += !corrupt_frames.contains(index);
  }
  return count;
}

TEST(LossAttribution, FrequentCorruptFramesCostNoHealthyFrameOnlyIfWaitingFramesAreRequeued) {
  FarmOptions pairs = kPrefetchingFarm;
  pairs.is_prefetching = false;
  FarmOptions threads = pairs;
  threads.min_batch_size = threads.max_batch_size = 1;
  threads.thread_count = 4;
  threads.max_processing_time *= 4;
  for (FarmOptions options : {kPrefetchingFarm, pairs, threads}) {
    EXPECT_EQ(count_unreconstructed_healthy_frames(options), 0);
    options.can_requeue = false;
    EXPECT_GT(count_unreconstructed_healthy_frames(options), 0);
  }
}

TEST(LossAttribution, FramesThatCrashAPrefetchingWorkerOnlyTogetherDoNotFailWithASecondReceiver) {
  FarmOptions options = kPrefetchingFarm;
  options.has_memory_limit = options.has_second_receiver = true;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm(options, draw_corrupt_frames(random), random);
    farm.run_until_finished();
    EXPECT_THAT(farm.failed_frames, testing::IsEmpty()) << "seed=" << seed;
  }
}

TEST(LossAttribution, HealthyFrameAmongOnlyCorruptOnesDoesNotFailWithFullBatches) {
  std::size_t failure_count = 0;
  for (std::uint64_t healthy_index = 0; healthy_index < 6; ++healthy_index) {
    std::set<std::uint64_t> corrupt_frames{0, 1, 2, 3, 4, 5};
    corrupt_frames.erase(healthy_index);
    std::mt19937 random(1);
    Farm farm({.min_batch_size = 2, .max_batch_size = 2}, corrupt_frames, random);
    farm.run_until_finished();
    failure_count += farm.failed_frames.contains(healthy_index);
  }
  EXPECT_EQ(failure_count, 0);
}

}  // namespace
}  // namespace tfb
