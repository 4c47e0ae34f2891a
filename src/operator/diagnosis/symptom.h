// The evidence from which `tfb diagnose` forms its findings.
#pragma once

#include "operator/client/ledger_session.h"

namespace tfb {

// Of two faults at the same time, the one listed earlier is more likely the cause of the other.
enum class FaultCause : std::uint8_t {
  kDecisionsLost,
  kLogIncomplete,
  kSendersAbsent,
  kLogsEmpty,
  kNoMajority,
  kSchedulerOverloaded,
  kReplicaUnreachable,
  kReplicaPath,
  kDiskFull,
  kDiskBlocked,
  kSenderDown,
  kSenderSilent,
  kLeaderPath,
  kReceiverSilent,
  kReceiverDown,
  kConnectionsReset,
  kSlowUplink,
  kNoBandwidth,
  kBrokenPath,
  kSlowTransfer,
  kTransferTimeout,
  kPiecesCorrupt,
  kPiecesDiscarded,
  kMissingPieces,
  kFrameTooLarge,
  kSenderOverflow,
  kWorkersFailing,
  kWorkerHung,
  kWorkerLost,
  kWorkerAbsent,
  kFrameLost,
  kNoFreeSlot,
  kFallingBehind,
  kReplicaRecovering,
  kLeaderChanged,
  kLedgerIncomplete,
  kAutoExcluded,
  kNotStarted,
  kRunStartedLate,
  kRunStopped,
  kCount
};

struct FaultCost {
  std::uint64_t drop_count = 0;
  std::uint64_t retry_count = 0;
  std::uint64_t unreconstructed_count = 0;  // Saved frames that failed or were lost.

  void operator+=(const FaultCost& other) {
    drop_count += other.drop_count;
    retry_count += other.retry_count;
    unreconstructed_count += other.unreconstructed_count;
  }
};

struct Symptom {
  FaultCause cause{};
  std::vector<NodeId> nodes;
  std::vector<NodeId> peers;  // The other ends of the affected paths.
  std::chrono::microseconds start_time{};
  std::chrono::microseconds end_time{};
  bool is_active = false;  // It lasts until `end_time`, which is the time of the diagnosis.
  FaultCost cost;
  // When the fault began, if it showed only later.
  std::optional<std::chrono::microseconds> onset_time;
  Attribution attribution{};  // Of its drops.
};

inline constexpr std::size_t kMaxRecordCount = 50'000;  // Of one query.
// A frame is dropped up to its deadline after the fault.
inline constexpr std::chrono::microseconds kAftermathTime = std::chrono::milliseconds(2500);

// The records that begin or end a condition of a node.
RecordTypeMask get_condition_record_types();

// `records` are in ledger order. `earlier_records` precede them, and supply the conditions that
// still last at `start_time`. A retry or a drop that involves a node which was down at the time
// is attributed to that. `ledger` supplies the routine records around an outage of the schedulers.
std::vector<Symptom> find_recorded_symptoms(LedgerSession& ledger,
                                            const std::vector<IndexedRecord>& earlier_records,
                                            const std::vector<IndexedRecord>& records,
                                            const LedgerContext& context,
                                            std::chrono::microseconds start_time,
                                            std::chrono::microseconds now);

// Adds the automatic exclusions that overlap `period`, and an outage of the schedulers at its end.
void add_lasting_symptoms(LedgerSession& ledger, const RecordFilter& period,
                          std::vector<Symptom>& symptoms);

// Adds what the replicas report now and the records do not show. A condition of unknown age starts
// at `start_time`. Receivers that never registered are added to `nodes`.
void add_current_symptoms(const ClusterConfig& config, const ClusterView& view,
                          std::chrono::microseconds start_time, std::chrono::microseconds now,
                          NodeDirectory& nodes, std::vector<Symptom>& symptoms);

// Returns nullopt for kRecovered.
std::optional<FaultCause> get_fault_cause(NodeRole role, NodeCondition condition);

}  // namespace tfb
