// Follows the bytes of each published frame, whatever ids and outcomes the logs give it.
#pragma once

#include <map>
#include <set>

#include "process.h"
#include "protocol/ledger_record.h"

namespace tfb::simulation {

class ForkingReceiver;
class ForkingSender;
struct ForkingCluster;

using FrameSerial = std::uint64_t;  // Unlike a FrameKey, it is never used twice.
using SenderOrder = std::vector<const ForkingSender*>;  // Of the cluster file, by SenderId.

inline constexpr std::uint64_t kForkingPieceBytes = 64;

// The content of a slot or a backup file.
struct FrameCopy {
  struct Piece {
    std::uint64_t compute_checksum() const;

    const ForkingSender* sender = nullptr;
    FrameSerial serial = 0;
  };

  FrameSerial get_serial() const { return pieces.begin()->second.serial; }
  std::uint64_t count_bytes() const { return pieces.size() * kForkingPieceBytes; }
  FrameDigest compute_digest() const;

  FrameKey key;
  RunUid run_uid{};  // Of the attempt that has collected the pieces.
  std::map<SenderId, Piece> pieces;
};

struct PublishedFrame {
  FrameKey stamped_key;
  FrameKey saved_key;                                 // Of the first save.
  bool is_saved = false;                              // In any log.
  std::set<Outcome> outcomes;                         // At the readouts.
  std::set<const ForkingSender*> confirming_senders;  // They have reported kSaved.
  std::vector<const ForkingSender*> senders;          // Of the saved frame.
  std::set<const ForkingSender*> sending_senders;     // They have had an attempt for it.
  std::set<const ForkingSender*> dropping_senders;    // They have reported a drop.
  std::uint32_t delivery_count = 0;
  std::uint32_t unmarked_delivery_count = 0;
  bool is_quarantined = false;
  std::set<std::string> faulty_machine_names;  // A fault there may have destroyed a copy.
  std::set<const Host*> retired_receivers;     // They had a copy when the operator retired them.
};

class CopyChecker {
 public:
  explicit CopyChecker(const ForkingCluster& cluster) : cluster_(cluster) {}

  // Its first record, which is its start, fixes the order of its senders.
  void record_run(const RunInfo& run);
  // The active runs can include it.
  void record_appended_sender(const ForkingSender& sender);
  // Call it before a fault destroys copies of `receiver`.
  void record_fault(const ForkingReceiver& receiver);
  void record_assembly(const Host& receiver, const FrameCopy& copy);
  void record_save(const FrameSaved& save);
  void record_outcome(const ForkingSender& sender, FrameSerial serial, Outcome outcome);
  void check_offer(const Host& receiver, const FrameCopy& copy, FrameDigest listed_digest) const;
  void record_delivery(const Host& receiver, const FrameCopy& copy, bool is_marked);
  void record_quarantine(const Host& receiver, const FrameCopy& copy);
  // Call it after the deletion.
  void check_deletion(const Host& receiver, const FrameCopy& copy, std::string_view kind) const;
  // Call it before the release.
  void check_piece_release(const ForkingSender& sender, FrameSerial serial) const;

  bool has_receiver_copy(FrameSerial serial) const;
  bool has_all_pieces(FrameSerial serial) const;

  std::map<FrameSerial, PublishedFrame> frames;

 private:
  std::optional<FrameCopy> find_sent_copy(const FrameSaved& save) const;
  bool needs_copy(FrameSerial serial) const;
  bool has_copies_on_two_machines(FrameSerial serial) const;
  bool has_full_sender(FrameSerial serial) const;
  void write_trace(const Host& receiver, std::string_view action, const FrameCopy& copy) const;

  const ForkingCluster& cluster_;
  std::map<RunUid, SenderOrder> sender_orders_;
  std::vector<RunInfo> run_records_;
  std::map<FrameDigest, FrameCopy> built_copies_;
};

}  // namespace tfb::simulation
