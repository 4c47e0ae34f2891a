#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace tfb {

using RunId = std::uint64_t;    // The run number: positive and unique, in any order.
using FrameId = std::uint64_t;  // Unique within a run, and at most kMaxFrameId.
// Position of a command in the decision log. It increases with each command, with gaps.
using LogPosition = std::uint64_t;
using ReplicaIndex = std::uint32_t;    // Position in the cluster file's list of schedulers.
using PartitionIndex = std::uint32_t;  // Runs that are active at once have different ones.
using SlotIndex = std::uint32_t;

enum class SenderId : std::uint16_t {};    // Position in the cluster file's list of senders.
enum class ReceiverId : std::uint32_t {};  // Assigned at the first registration of a name.
enum class Incarnation : LogPosition {};   // Position of the registration; 0 means none.
enum class AttemptId : LogPosition {};     // Position of the assignment; 0 means none.

// Run ids, frame ids and positions repeat after a rollback; these do not. In data of format version
// 3 or earlier they are 0.
enum class FrameDigest : std::uint64_t {};  // See compute_frame_digest.
enum class RunUid : std::uint64_t {};       // Random, for each start or continuation of a run.
enum class EpochId : std::uint64_t {};      // Random, for each term and each recorded loss.

// The log has no digest of an unsaved frame, and learns that of an earlier format's from its owner.
constexpr bool matches_digest(FrameDigest copy_digest, FrameDigest log_digest) {
  return log_digest == FrameDigest{} || copy_digest == log_digest;
}

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

struct FrameKey {
  static constexpr bool kIsPositional = true;

  RunId run_id = 0;
  FrameId frame_id = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const FrameKey&) const = default;
};

// Both ends are included.
struct FrameRange {
  static constexpr bool kIsPositional = true;

  FrameId first = 0;
  FrameId last = 0;
  bool operator==(const FrameRange&) const = default;
};

// One below the maximum of the type, so that the id after any range is representable.
inline constexpr FrameId kMaxFrameId = UINT64_MAX - 1;
inline constexpr std::size_t kMaxPartitionCount = 32;
inline constexpr std::size_t kMaxSenderCount = 4096;
inline constexpr std::size_t kMaxReceiverCount = 65536;
inline constexpr std::size_t kMaxSlotCount = 4096;
// Of a cluster's frames between their assignment and their release. Further ones are refused.
inline constexpr std::size_t kMaxUnreleasedFrameCount = 1 << 20;
// In one journal record, and among one report's claims. Up to format version 4, also on one
// receiver.
inline constexpr std::size_t kMaxBackupCount = 256;
inline constexpr std::size_t kMaxAddressBytes = 262;  // HOST:PORT with the longest DNS name.
inline constexpr std::uint64_t kMaxPieceBytes = std::uint64_t{1} << 48;

// Each piece starts at a multiple of this offset in its slot.
inline constexpr std::uint64_t kPieceAlignmentBytes = 64;

constexpr std::uint64_t get_aligned_size(std::uint64_t piece_bytes) {
  return (piece_bytes + kPieceAlignmentBytes - 1) / kPieceAlignmentBytes * kPieceAlignmentBytes;
}

}  // namespace tfb
