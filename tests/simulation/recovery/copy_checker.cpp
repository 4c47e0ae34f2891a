#include "recovery/copy_checker.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "protocol/frame_digest.h"
#include "recovery/forking_cluster.h"

namespace tfb::simulation {

std::uint64_t FrameCopy::Piece::compute_checksum() const {
  return tfb::compute_checksum(encode(std::pair(sender->get_name(), serial)));
}

FrameDigest FrameCopy::compute_digest() const {
  std::vector<PieceLocation> locations;
  for (const auto& [sender_id, piece] : pieces) {
    locations.push_back({sender_id, 0, kForkingPieceBytes, piece.compute_checksum()});
  }
  return compute_frame_digest(key, locations);
}

void CopyChecker::record_run(const RunInfo& run) {
  sender_orders_.emplace(run.run_uid, cluster_.sender_order);
  run_records_.push_back(run);
}

void CopyChecker::record_appended_sender(const ForkingSender& sender) {
  for (auto& [run_uid, order] : sender_orders_) {
    if (order == cluster_.sender_order) order.push_back(&sender);
  }
}

void CopyChecker::record_fault(const ForkingReceiver& receiver) {
  for (const FrameCopy* copy : receiver.list_copies())
    frames.at(copy->get_serial()).faulty_machine_names.insert(receiver.shape.machine_name);
}

void CopyChecker::record_assembly(const Host& receiver, const FrameCopy& copy) {
  require_property(!copy.pieces.empty(), "{} builds {} from no sender", receiver.get_name(),
                   copy.key);
  write_trace(receiver, "has built", copy);
  built_copies_.emplace(copy.compute_digest(), copy);
}

// Every sender of the frame has sent its piece, and has told its readout of no drop.
std::optional<FrameCopy> CopyChecker::find_sent_copy(const FrameSaved& save) const {
  for (const auto& [serial, frame] : frames) {
    if (frame.stamped_key.frame_id != save.key.frame_id) continue;
    for (const RunInfo& run : run_records_) {
      if (run.run_id != save.key.run_id) continue;
      const SenderOrder& order = sender_orders_.at(run.run_uid);
      const std::vector<SenderId>& sender_ids = run.get_senders(save.key.frame_id);
      FrameCopy copy{save.key, run.run_uid};
      for (const SenderId sender_id : sender_ids) {
        const std::size_t index = to_integer(sender_id);
        if (index < order.size() && frame.sending_senders.contains(order[index]) &&
            !frame.dropping_senders.contains(order[index])) {
          copy.pieces[sender_id] = {order[index], serial};
        }
      }
      if (!copy.pieces.empty() && copy.pieces.size() == sender_ids.size() &&
          copy.pieces.size() == frame.sending_senders.size() &&
          copy.compute_digest() == save.frame_digest) {
        return copy;
      }
    }
  }
  return std::nullopt;
}

// A restoration also saves a frame that exists only as the sent pieces of one published frame.
void CopyChecker::record_save(const FrameSaved& save) {
  if (save.receiver_id == kUnknownReceiverId && !built_copies_.contains(save.frame_digest)) {
    if (const auto copy = find_sent_copy(save)) built_copies_.emplace(save.frame_digest, *copy);
  }
  const auto entry = built_copies_.find(save.frame_digest);
  require_property(entry != built_copies_.end(),
                   "wrong answer: {} is saved with a digest that no receiver has built", save.key);
  for (const auto& [sender_id, piece] : entry->second.pieces) {
    PublishedFrame& frame = frames.at(piece.serial);
    if (std::exchange(frame.is_saved, true)) continue;
    frame.saved_key = save.key;
    for (const auto& [other_id, other] : entry->second.pieces)
      frame.senders.push_back(other.sender);
  }
}

void CopyChecker::record_outcome(const ForkingSender& sender, FrameSerial serial, Outcome outcome) {
  PublishedFrame& frame = frames.at(serial);
  cluster_.environment.write_trace(TraceLevel::kPieces, "{} reports {} for {} (serial {})",
                                   sender.get_name(), get_name(outcome), frame.stamped_key, serial);
  frame.outcomes.insert(outcome);
  if (is_drop(outcome)) frame.dropping_senders.insert(&sender);
  if (outcome != Outcome::kSaved) return;
  require_property(
      frame.is_saved,
      "wrong answer: {} reports {} (serial {}) as saved, but no log has saved these bytes",
      sender.get_name(), frame.stamped_key, serial);
  require_property(
      cluster_.shape.loses_decisions || std::ranges::count(frame.senders, &sender) > 0,
      "wrong answer: {} reports {} (serial {}) as saved, but the frame lacks its piece",
      sender.get_name(), frame.stamped_key, serial);
  frame.confirming_senders.insert(&sender);
}

void CopyChecker::check_offer(const Host& receiver, const FrameCopy& copy,
                              FrameDigest listed_digest) const {
  write_trace(receiver, "offers", copy);
  const PublishedFrame& frame = frames.at(copy.get_serial());
  const auto require_offer = [&](bool is_valid, std::string_view defect) {
    require_property(is_valid, "wrong bytes: {} offers {} (serial {}) {}", receiver.get_name(),
                     copy.key, copy.get_serial(), defect);
  };
  require_offer(frame.stamped_key.frame_id == copy.key.frame_id, "with another frame id");
  for (const auto& [sender_id, piece] : copy.pieces) {
    require_offer(piece.serial == copy.get_serial(), "with pieces of two frames");
    require_offer(sender_orders_.at(copy.run_uid).at(to_integer(sender_id)) == piece.sender,
                  "with a piece under another sender's id");
  }
  require_offer(frame.is_saved, "although no log has saved it");
  require_offer(copy.compute_digest() == listed_digest, "in place of the frame that the log lists");
}

void CopyChecker::record_delivery(const Host& receiver, const FrameCopy& copy, bool is_marked) {
  write_trace(receiver, "delivers", copy);
  PublishedFrame& frame = frames.at(copy.get_serial());
  ++frame.delivery_count;
  frame.unmarked_delivery_count += is_marked ? 0 : 1;
  // The manual says to stop the workers of a cut-off receiver before its retirement.
  if (cluster_.shape.loses_decisions || frame.retired_receivers.contains(&receiver)) return;
  require_property(is_marked || frame.delivery_count == 1,
                   "redelivery: {} delivers {} (serial {}) again, unmarked", receiver.get_name(),
                   copy.key, copy.get_serial());
}

void CopyChecker::record_quarantine(const Host& receiver, const FrameCopy& copy) {
  write_trace(receiver, "quarantines", copy);
  frames.at(copy.get_serial()).is_quarantined = true;
}

void CopyChecker::check_deletion(const Host& receiver, const FrameCopy& copy,
                                 std::string_view kind) const {
  write_trace(receiver, fmt::format("deletes its {} of", kind), copy);
  const FrameSerial serial = copy.get_serial();
  require_property(!needs_copy(serial) || has_receiver_copy(serial) || has_all_pieces(serial),
                   "last copy: {} deletes its {} of {} (serial {})", receiver.get_name(), kind,
                   copy.key, serial);
}

void CopyChecker::check_piece_release(const ForkingSender& sender, FrameSerial serial) const {
  const PublishedFrame& frame = frames.at(serial);
  cluster_.environment.write_trace(TraceLevel::kPieces, "{} releases {} (serial {})",
                                   sender.get_name(), frame.stamped_key, serial);
  if (std::ranges::count(frame.senders, &sender) == 0 || sender.quarantined_pieces.contains(serial))
    return;
  if (!needs_copy(serial) || !has_all_pieces(serial)) return;
  require_property(has_receiver_copy(serial), "last copy: {} releases its piece of {} (serial {})",
                   sender.get_name(), frame.stamped_key, serial);
  require_property(
      cluster_.shape.loses_decisions || has_copies_on_two_machines(serial) ||
          has_full_sender(serial),
      "one machine: {} releases its piece of {} (serial {}), whose other copies are on "
      "one machine, although none of its senders is full",
      sender.get_name(), frame.stamped_key, serial);
}

// The leader may not know yet of the copies that a fault has destroyed.
bool CopyChecker::has_copies_on_two_machines(FrameSerial serial) const {
  std::set<std::string> names = frames.at(serial).faulty_machine_names;
  for (const ForkingReceiver& receiver : cluster_.receivers) {
    if (receiver.has_copy(serial)) names.insert(receiver.shape.machine_name);
  }
  return names.size() >= 2;
}

// A status takes time to reach the leader, and the release to reach the senders.
bool CopyChecker::has_full_sender(FrameSerial serial) const {
  const Duration min_time = cluster_.environment.get_time() - Timing{}.frame_deadline;
  return std::ranges::any_of(frames.at(serial).senders, [&](const ForkingSender* sender) {
    return sender->ring_full_time >= min_time;
  });
}

bool CopyChecker::has_receiver_copy(FrameSerial serial) const {
  return std::ranges::any_of(cluster_.receivers, [&](const ForkingReceiver& receiver) {
    return receiver.has_copy(serial);
  });
}

bool CopyChecker::has_all_pieces(FrameSerial serial) const {
  return std::ranges::all_of(frames.at(serial).senders, [&](const ForkingSender* sender) {
    return sender->pieces.contains(PieceHandle{serial}) ||
           sender->quarantined_pieces.contains(serial);
  });
}

bool CopyChecker::needs_copy(FrameSerial serial) const {
  const PublishedFrame& frame = frames.at(serial);
  return frame.is_saved && frame.delivery_count == 0 && !frame.is_quarantined;
}

void CopyChecker::write_trace(const Host& receiver, std::string_view action,
                              const FrameCopy& copy) const {
  cluster_.environment.write_trace(TraceLevel::kPieces, "{} {} {} (serial {})", receiver.get_name(),
                                   action, copy.key, copy.get_serial());
}

}  // namespace tfb::simulation
