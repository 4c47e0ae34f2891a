// The shape, load and faults of one simulation, all drawn from its seed.
#pragma once

#include "link_plan.h"
#include "network.h"

namespace tfb::simulation {

enum class Profile : std::uint8_t {
  kTolerated,  // Only faults that the system must absorb without a drop.
  kSevere,     // Any faults, several at once. Frames may be dropped until they heal.
  kBalance,    // As kTolerated, for longer than one balance window.
  kFullShape,  // As kBalance, with 240 senders and 1,400 receivers at 357 Hz.
  kSlowHosts,  // No faults, but slow hosts and stalls, whose receivers count as healthy.
  kPermanent,  // As kSevere, with receivers that stay away long enough for backups, or for good.
  kJobs,     // As kTolerated or kSevere, with receivers that are batch jobs and replace each other.
  kRuns,     // As kTolerated or kSevere, with concurrent runs between which receivers move.
  kExtents,  // As the small profiles, with receivers that have buffer_bytes.
  // With finite links.
  kRealSize,      // As kTolerated, with frames or pieces of the real size.
  kRealFarm,      // As kRealSize, with 240 senders and 1,400 receivers at 6 Tb/s.
  kOverloaded,    // One link or host cannot carry its load for 10 s.
  kRecovery,      // The replicas lose decisions. It has no Scenario: see run_recovery_simulation.
  kRecoveryJobs,  // The same, with batch jobs.
  kRecoveryRuns,  // The same, with concurrent runs.
  kRecoveryExtents,  // The same, with buffer_bytes.
  kOperations,  // Operator procedures with saved frames pending. See run_operations_simulation.
  kCustom,      // From FarmOptions.
};

// Indexed by Profile.
inline constexpr std::string_view kProfileNames[] = {
    "tolerated", "severe",        "balance",       "full-shape",       "slow-hosts", "permanent",
    "jobs",      "runs",          "extents",       "real-size",        "real-farm",  "overloaded",
    "recovery",  "recovery-jobs", "recovery-runs", "recovery-extents", "operations", "custom"};

enum class FaultKind : std::uint8_t {
  // Processes and machines.
  kKill,
  kTerminate,
  kCrashInStep,
  kPause,
  kPowerLoss,
  kWipe,
  kRollback,
  kSlowDisk,
  kStepWallClock,
  kDuplicateName,
  // The network.
  kIsolate,
  kPartition,
  kBlockOutput,
  kBlockInput,
  kDelay,
  kLoss,
  kResetConnections,
  kLimitLink,
  // Receivers and reconstruction.
  kKillAtFaultPoint,
  kPauseAtFaultPoint,
  kKillWorkers,
  kSlowWorkers,
  kDrain,
  kRetire,
  kSetCapacity,
  // One sender's readout.
  kOmitPieces,
  kSkipPieces,
  kOverflowPieces,
  kOverflowRange,
  kOversizePieces,
  kDuplicatePieces,
  kDelayPieces,
  kStrayPiece,
  // The whole detector.
  kPoisonFrame,
  kFrameIdGap,
  kSilence,
  kOverload,
  kRestartRun,
  // Receivers, only in Profile::kPermanent.
  kLoseMachine,  // It never returns, and is retired when the fault ends.
  kFillBackupDisk,
  kDeleteBackups,
  // A receiver's workers, for longer than their timeout. Only draw_worker_faults draws these.
  kHangWorkers,
  kCrashWorkers,
  kCount
};

std::string_view get_name(FaultKind kind);

// kLeader and kFollowers are resolved when the fault begins.
enum class TargetRole : std::uint8_t {
  kNone,
  kLeader,
  kFollowers,
  kReplicas,
  kSenders,
  kReceivers
};

struct Target {
  TargetRole role = TargetRole::kNone;
  std::uint32_t first_index = 0;
  std::uint32_t count = 1;
};

struct Fault {
  FaultKind kind{};
  Duration start_time{};  // From the first frame.
  Duration duration{};
  Target target;
  Target peer;                      // Of a network fault; kNone means every host.
  std::optional<Duration> delay{};  // Of kDelay, each way; by default random.
};

// The times count from the first frame.
struct JobPlan {
  std::optional<Duration> start_time;  // Otherwise it starts with the cluster.
  std::optional<Duration> end_time;
  bool is_preempted = false;  // Its machine vanishes at end_time, instead of getting SIGTERM.
};

inline constexpr std::chrono::milliseconds kJobRetirementDelay = 5s;

struct ReceiverShape {
  std::uint32_t slot_count = 0;
  std::uint32_t worker_count = 1;
  Duration processing_time{};
  std::optional<JobPlan> job;
  std::uint64_t buffer_bytes = 0;  // Otherwise it has Scenario::get_slot_bytes for each slot.

  double get_capacity_hz() const { return worker_count / to_seconds(processing_time); }
};

inline constexpr Duration kAutoExclusionDelay = 1s;
inline constexpr double kAutoExclusionLossFraction = 0.05;

struct Scenario {
  Profile profile{};
  std::uint32_t replica_count = 3;
  std::uint32_t sender_count = 1;
  std::vector<ReceiverShape> receivers;
  bool release_on_saved = false;
  std::uint32_t snapshot_interval_entries = 8192;

  FrameId first_frame_id = 0;
  // Runs have open starts and descending ids. Their senders change at an operator's request, also
  // by a restart, and after kAutoExclusionDelay.
  bool has_run_series = false;
  // Each has its own runs. Sender and receiver i begin with the detector i % detector_count, and so
  // does series i + 1. The first detector_count receivers never move.
  std::uint32_t detector_count = 1;
  bool has_unreliable_sender = false;  // Only the leader changes the senders.
  Duration frame_period{};
  Duration publish_jitter{};
  std::uint32_t min_piece_bytes = 1;
  std::uint32_t max_piece_bytes = 8192;
  double empty_piece_probability = 0.1;

  NetworkOptions network;
  std::optional<LinkPlan> links;  // Without it, bandwidth is unlimited.
  Duration max_wake_latency = 50us;
  Duration max_sync_time = 500us;

  Duration fault_period{};  // Every fault begins within it.
  std::vector<Fault> faults;
  // From the first frame. No fault begins or ends in the 10 s before each.
  std::vector<Duration> backup_check_times;
  // Otherwise a fault that would replace the disks of a majority of the replicas is skipped.
  bool may_replace_all_disks = false;

  // For the headroom benchmark. Without the transport, a frame is complete within 1 ms after every
  // sender has started its transfer.
  bool has_piece_transport = true;
  // Unless it is 0, this multiple of a replica's real CPU time passes as simulated time, so the
  // result is not deterministic.
  double replica_cpu_factor = 0;

  std::uint32_t get_detector_index(RunId series_id) const {
    return static_cast<std::uint32_t>((series_id - 1) % detector_count);
  }
  bool has_balance_check() const { return is_tolerated() && fault_period > 60s; }
  bool is_tolerated() const {
    return profile != Profile::kSevere && profile != Profile::kPermanent;
  }

  double get_mean_piece_bytes() const {
    return (1 - empty_piece_probability) * (min_piece_bytes / 2.0 + max_piece_bytes / 2.0);
  }
  double get_mean_frame_bytes() const { return sender_count * get_mean_piece_bytes(); }
  std::uint64_t get_slot_bytes() const { return sender_count * get_aligned_size(max_piece_bytes); }
  // That any receiver accepts.
  std::uint64_t get_max_frame_bytes() const {
    std::uint64_t max_bytes = get_slot_bytes();
    for (const ReceiverShape& shape : receivers)
      max_bytes = std::max(max_bytes, shape.buffer_bytes);
    return max_bytes;
  }
};

// Without `profile`, the seed selects one of the small profiles.
Scenario draw_scenario(std::uint64_t seed, std::optional<Profile> profile,
                       bool is_high_rate = false);

std::vector<Fault> draw_faults(const Scenario& scenario, Random& random);
std::vector<Fault> draw_worker_faults(const Scenario& scenario, Random& random);
std::vector<Fault> draw_stalls(const Scenario& scenario, Random& random);
std::string describe_scenario(const Scenario& scenario);

}  // namespace tfb::simulation
