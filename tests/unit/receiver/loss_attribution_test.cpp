// Random workers on corrupt frames, against the receiver's logic and its reading of the slots.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "receiver/standalone_receiver.h"
#include "shm/loss_observer.h"

namespace tfb {
namespace {

constexpr TimePoint kStartTime{1h};
constexpr Duration kStep = 50ms;
constexpr std::uint64_t kFrameCount = 80;
constexpr unsigned kSeedCount = 90;

// What a worker does when its batch has a corrupt frame.
enum class ErrorStyle : std::uint8_t {
  kCrash,         // The process exits at once.
  kUnwind,        // Its threads continue briefly, abandon their frames in any order, and it exits.
  kDelayedExit,   // The thread abandons its batch and ends. The others continue until the exit.
  kCatchAndExit,  // The same, but the thread continues too.
  kStopFlag,      // Each thread abandons what it holds or acquires next, and ends.
  kAbandonBatch,  // The thread abandons its batch, and continues after a pause.
  kEndThread,     // The thread abandons its batch and ends. The process continues.
  kAbandonFrame,  // It abandons the corrupt frames, releases the others, and continues.
  kNewConsumer,   // The thread abandons its batch, and continues with a new consumer after a pause.
  kReplaceThread,   // The thread abandons its batch and ends. A new one starts after a pause.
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
  bool has_consumer_per_batch = false;
  double capacity_hz = 2;
  Duration max_processing_time = 1s;
  Duration max_restart_time = 1s;     // Of a process.
  Duration max_supervisor_time = 2s;  // From an error to the restart of all threads.
  Duration batch_timeout{};           // The wait for each further frame beyond min_batch_size.
  Duration frame_period{};            // With 0, frames arrive as fast as slots become free.
  std::optional<Duration> kill_time;  // Of all processes, from the start.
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
      publish_frame();
      for (Process& process : processes_) run_process(process);
      poll_workers();
      advance_time(now_);
      if (unoffered_slot_mask_ != 0) blocked_duration += kStep;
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
    std::vector<std::pair<DeliveryToken, std::uint32_t>> abandoned_deliveries;  // With the epoch.
    std::optional<std::uint32_t> consumer_epoch;
    std::optional<TimePoint> finish_time;
    TimePoint batch_deadline{};
    TimePoint resume_time{};
    TimePoint cancel_time = kNever;
  };
  struct Process {
    std::uint32_t id = 0;
    std::vector<Thread> threads;  // Empty until start_time.
    TimePoint start_time{};
    TimePoint exit_time = kNever;
    TimePoint restart_time = kNever;     // Of its threads.
    std::uint32_t generation_epoch = 0;  // When it last replaced all its consumers.
  };

  Duration draw_duration(Duration maximum) {
    return kStep * static_cast<int>(random_() % (maximum / kStep + 1));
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
      process = {++process_id_, std::vector<Thread>(options_.thread_count)};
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
        acquire_frames(process, thread);
      }
    }
    if (now_ < process.exit_time) return;
    for (const Thread& thread : process.threads) {
      for (const SlotIndex index : thread.batch) lost_slot_mask_ |= get_slot_bit(index);
    }
    process = {.start_time = now_ + draw_duration(options_.max_restart_time)};
  }

  void acquire_frames(Process& process, Thread& thread) {
    const std::uint32_t epoch = abandonment_counts_[process.id];
    if (options_.style == ErrorStyle::kNewConsumer && !thread.abandoned_deliveries.empty()) {
      thread.consumer_epoch.reset();
      if (thread.abandoned_deliveries.size() > 1) thread.abandoned_deliveries.clear();
    }
    if (std::ranges::none_of(process.threads,
                             [](auto& t) { return t.consumer_epoch.has_value(); })) {
      process.generation_epoch = epoch;
    }
    if (options_.has_consumer_per_batch && thread.batch.empty()) thread.consumer_epoch.reset();
    thread.consumer_epoch = thread.consumer_epoch.value_or(epoch);
    const std::uint64_t batch_flag =
        thread.abandoned_deliveries.size() > 1 ? DeliveryToken::kBatchFlag : 0;
    for (const auto& [token, acquisition_epoch] : std::exchange(thread.abandoned_deliveries, {})) {
      const std::uint64_t flag = epoch == acquisition_epoch + 1 ? DeliveryToken::kOwnErrorFlag : 0;
      slots_[token.get_slot_index()].survived_delivery.store(token.word | flag | batch_flag);
    }
    for (; !offers_.empty() && thread.batch.size() < options_.max_batch_size; offers_.pop_front()) {
      SlotHeader& slot = slots_[offers_.front()];
      slot.worker_process_id.store(process.id);
      slot.acquisition_epoch.store(epoch);
      slot.consumer_epoch.store(*thread.consumer_epoch);
      slot.generation_abandonment_count.store(epoch - process.generation_epoch);
      slot.other_frame_count.store(0);
      slot.abandonment_epoch.store(0);
      slot.store_field(SlotField::kDeliveryCount, slot.load_delivery_count() + 1);
      max_delivery_count = std::max<std::uint32_t>(max_delivery_count, slot.load_delivery_count());
      acquired_slot_mask_ |= get_slot_bit(offers_.front());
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
      return (acquired_slot_mask_ & get_slot_bit(slot_index)) != 0 &&
             corrupt_frames_.contains(slots_[slot_index].frame_id.load());
    };
    if (!is_listed(index) || !options_.has_memory_limit) return is_listed(index);
    for (SlotIndex other = 0; other < slots_.size(); ++other) {
      if (other != index && is_listed(other)) return true;
    }
    return false;
  }

  void finish_batch(Process& process, Thread& thread) {
    if (options_.is_prefetching && !is_corrupt(thread.batch.front())) {
      thread.finish_time.reset();
      release_frame(thread.batch.front(), thread.batch.size() - 1);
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
        abandon_frame(thread, index);
      } else {
        release_frame(index, thread.batch.end() - std::ranges::find(thread.batch, index) - 1);
      }
    }
    thread.batch.clear();
  }

  void release_frame(SlotIndex index, std::size_t other_frame_count) {
    slots_[index].other_frame_count.store(other_frame_count);
    acquired_slot_mask_ &= ~get_slot_bit(index);
    observer_.record_release(index);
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
      case ErrorStyle::kNewConsumer:
        thread.resume_time = now_ + draw_duration(options_.max_pause);
    }
  }

  void abandon_frame(Thread& thread, SlotIndex index) {
    SlotHeader& slot = slots_[index];
    slot.abandonment_epoch.store(++abandonment_counts_[slot.worker_process_id.load()]);
    slot.other_frame_count.store(thread.batch.size() - 1);
    thread.abandoned_deliveries.emplace_back(
        DeliveryToken::create(slot.table_checksum.load(), index, slot.load_delivery_count()),
        slot.acquisition_epoch.load());
    lost_slot_mask_ |= get_slot_bit(index);
  }

  void end_thread(Thread& thread) {
    for (const SlotIndex index : thread.batch) abandon_frame(thread, index);
    thread = {.resume_time = kNever};
  }

  void poll_workers() {
    WorkerStatus status{
        .is_absent = std::ranges::all_of(processes_, [](auto& p) { return p.threads.empty(); }),
        .has_open_offer = !offers_.empty()};
    for (SlotIndex index = 0; index < slots_.size(); ++index) {
      if ((lost_slot_mask_ & get_slot_bit(index)) != 0) {
        acquired_slot_mask_ &= ~get_slot_bit(index);
        get_receiver().record_worker_loss(index, observer_.record_loss(index, acquired_slot_mask_));
      }
      if ((acquired_slot_mask_ & get_slot_bit(index)) != 0) status.held_slots.push_back({index});
    }
    lost_slot_mask_ = 0;
    poll_survivals();
    get_receiver().set_worker_status(status);
  }

  void poll_survivals() {
    for (SlotIndex index = 0; index < slots_.size(); ++index) {
      while (const auto survival = observer_.take_survival(index)) {
        get_receiver().record_worker_survival(index, *survival);
      }
      const auto has_consumer = [&](std::uint32_t id) {
        const auto process = std::ranges::find(processes_, id, &Process::id);
        return process != processes_.end() && std::ranges::any_of(process->threads, [](auto& t) {
                 return t.consumer_epoch.has_value();
               });
      };
      if (observer_.take_stop(index, has_consumer)) get_receiver().record_worker_stop(index);
    }
  }

  void seal_slot(SlotIndex index, std::uint64_t frame_index) override {
    slots_[index].seal_frame(make_frame_header(1, frame_index, {}));
    seal_times_[index] = now_;
    unoffered_slot_mask_ |= get_slot_bit(index);
  }
  void offer_slot(SlotIndex index, bool is_possible_redelivery) override {
    delayed_frame_count += !is_possible_redelivery && now_ > seal_times_[index];
    unoffered_slot_mask_ &= ~get_slot_bit(index);
    offers_.push_back(index);
  }
  bool withdraw_slot(SlotIndex index) override { return std::erase(offers_, index) > 0; }
  void clear_slot(SlotIndex index) override { observer_.clear_slot(index); }
  void finish_frame(std::uint64_t frame_index, bool is_released) override {
    finished_count_ += frame_index < kFrameCount;
    if (!is_released) failed_frames.insert(frame_index);
  }

  FarmOptions options_;
  std::set<std::uint64_t> corrupt_frames_;
  std::mt19937& random_;
  std::vector<Process> processes_;
  std::vector<SlotHeader> slots_ = std::vector<SlotHeader>(options_.slot_count);
  LossObserver observer_{slots_};
  std::array<TimePoint, kMaxSlotCount> seal_times_{};
  std::deque<SlotIndex> offers_;
  SlotMask acquired_slot_mask_ = 0;
  SlotMask lost_slot_mask_ = 0;
  SlotMask unoffered_slot_mask_ = 0;
  TimePoint now_ = kStartTime;
  TimePoint next_frame_time_{};
  std::uint32_t process_id_ = 0;
  std::map<std::uint32_t, std::uint32_t> abandonment_counts_;  // By the process id.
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
    const std::uint32_t factor =
        options.max_delivery_count == 1 || GetParam() == ErrorStyle::kReplaceThread ? 8 : 4;
    EXPECT_LE(farm.max_delivery_count, factor * options.max_delivery_count) << "seed=" << seed;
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
                                         ErrorStyle::kAbandonFrame, ErrorStyle::kNewConsumer,
                                         ErrorStyle::kReplaceThread));

TEST(LossAttribution, ProcessesWithOneFrameGetNoExtraDeliveryAndNoNewFrameWaits) {
  for (const ErrorStyle style :
       {ErrorStyle::kCrash, ErrorStyle::kUnwind, ErrorStyle::kAbandonFrame}) {
    for (unsigned seed = 0; seed < kSeedCount; ++seed) {
      std::mt19937 random(seed);
      Farm farm({.style = style, .process_count = 4}, draw_corrupt_frames(random), random);
      farm.run_until_finished();
      EXPECT_EQ(farm.delayed_frame_count, 0) << "seed=" << seed;
      EXPECT_LE(farm.max_delivery_count, 3) << "seed=" << seed;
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

TEST(LossAttribution, BurstCostsASingleThreadNoExtraDeliveryAndNoNewFrameWaits) {
  for (const ErrorStyle style : {ErrorStyle::kNewConsumer, ErrorStyle::kReplaceThread}) {
    for (const std::uint64_t corrupt_count : {2, 8}) {
      const BurstCost cost = measure_burst(style, 1, corrupt_count);
      EXPECT_EQ(cost.max_delivery_count, 3) << "corrupt_count=" << corrupt_count;
      EXPECT_EQ(cost.max_blocked_duration, 0s) << "corrupt_count=" << corrupt_count;
    }
  }
}

// The other deliveries end within 1 s, and so does the isolated one.
constexpr Duration kIsolationDuration = 1s + kRedeliveryDelay + 1s;

TEST(LossAttribution, NewFramesWaitOnlyForALongBurstIfThreadsEndOrCreateANewConsumer) {
  for (const std::uint64_t corrupt_count : {2, 3, 8}) {
    for (const BurstCost cost : {measure_burst(ErrorStyle::kNewConsumer, 4, corrupt_count),
                                 measure_burst(ErrorStyle::kReplaceThread, 4, corrupt_count),
                                 measure_burst(ErrorStyle::kEndThread, 64, corrupt_count)}) {
      // Two counted losses, max_delivery_count + 1 ambiguous ones, and the isolated delivery.
      EXPECT_LE(cost.max_delivery_count, 2 + 4 + 1) << "corrupt_count=" << corrupt_count;
      EXPECT_LE(cost.max_blocked_duration, corrupt_count == 8 ? kIsolationDuration : 0s)
          << "corrupt_count=" << corrupt_count;
    }
  }
}

TEST(LossAttribution, ProcessThatGetsOnlyCorruptFramesLosesFewThreadsToEach) {
  const BurstCost cost = measure_burst(ErrorStyle::kEndThread, 64, 6, /*first_index=*/0);
  EXPECT_LE(cost.max_delivery_count, 2 + 4 + 1);
}

TEST(LossAttribution, NewFramesWaitForAtMostTwoIsolationsOfEachFrameIfAllThreadsRestart) {
  for (const int corrupt_count : {1, 2, 8}) {
    const BurstCost cost = measure_burst(ErrorStyle::kRestartThreads, 4, corrupt_count);
    EXPECT_LE(cost.max_delivery_count, 4 * 3) << "corrupt_count=" << corrupt_count;
    EXPECT_LE(cost.max_blocked_duration, 2 * corrupt_count * kIsolationDuration);
  }
}

// An expected failure. In a long burst, the losses stay ambiguous until a delivery is isolated.
TEST(LossAttribution, KnownIssueNewFramesWaitIfAllThreadsRestart) {
  const BurstCost cost = measure_burst(ErrorStyle::kRestartThreads, 4, 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cost.max_blocked_duration, 0s), "max_blocked_duration");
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

// An expected failure. Only the release of a later frame shows that the process is not stopping.
TEST(LossAttribution, KnownIssueLongBurstEndsMoreThanMaxDeliveryCountThreadsEach) {
  const BurstCost cost = measure_burst(ErrorStyle::kEndThread, 64, 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cost.max_delivery_count, 3), "max_delivery_count");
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

TEST(LossAttribution, HealthyFrameDoesNotFailIfItsCancelledConsumerIsNewerThanTheError) {
  for (const ErrorStyle style :
       {ErrorStyle::kUnwind, ErrorStyle::kStopFlag, ErrorStyle::kRestartThreads}) {
    for (unsigned seed = 0; seed < kSeedCount; ++seed) {
      std::mt19937 random(seed);
      const auto corrupt_frames = draw_corrupt_frames(random);
      Farm farm({.style = style, .thread_count = 4, .has_consumer_per_batch = true}, corrupt_frames,
                random);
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
    EXPECT_EQ(farm.max_delivery_count, 3) << "seed=" << seed;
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

// An expected failure. The frames keep their slots until the others of their losses have a result.
TEST(LossAttribution, KnownIssueBurstFillsTheSlotsOfAPrefetchingWorker) {
  std::mt19937 random(1);
  Farm farm(kPrefetchingFarm, {10, 11, 12, 13}, random);
  farm.run_until_finished();
  EXPECT_THAT(farm.failed_frames, testing::ElementsAre(10, 11, 12, 13));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(farm.dropped_frame_count, 0), "dropped_frame_count");
}

// An expected failure. The isolation waits for a frame that its worker keeps until it gets another.
TEST(LossAttribution, KnownIssueOneCorruptFrameStallsAWorkerThatTakesOnlyPairs) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dropped_frame_count, 0), "dropped_frame_count");
}

// An expected failure. Such a worker gets no frame alone, and the other frame's release counts.
TEST(LossAttribution, KnownIssueFramesThatCrashAPrefetchingWorkerOnlyTogetherFail) {
  FarmOptions options = kPrefetchingFarm;
  options.has_memory_limit = true;
  std::size_t failure_count = 0;
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    Farm farm(options, draw_corrupt_frames(random), random);
    farm.run_until_finished();
    failure_count += farm.failed_frames.size();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

// An expected failure. Every pair from these slots is lost, wherever the healthy frame is, so no
// order of deliveries can identify it.
TEST(LossAttribution, KnownIssueHealthyFrameAmongOnlyCorruptOnesFailsWithFullBatches) {
  std::size_t failure_count = 0;
  for (std::uint64_t healthy_index = 0; healthy_index < 6; ++healthy_index) {
    std::set<std::uint64_t> corrupt_frames{0, 1, 2, 3, 4, 5};
    corrupt_frames.erase(healthy_index);
    std::mt19937 random(1);
    Farm farm({.min_batch_size = 2, .max_batch_size = 2}, corrupt_frames, random);
    farm.run_until_finished();
    failure_count += farm.failed_frames.contains(healthy_index);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

}  // namespace
}  // namespace tfb
