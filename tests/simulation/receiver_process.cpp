#include "receiver_process.h"

#include <algorithm>

#include "base/codec.h"
#include "extent_checker.h"
#include "sender_host.h"

namespace tfb::simulation {

namespace {

std::vector<std::string> list_sender_names(const ClusterContext& context) {
  std::vector<std::string> names;
  names.reserve(context.senders.size());
  for (const SenderHost* sender : context.senders) names.push_back(sender->get_profile().name);
  return names;
}

}  // namespace

ReceiverProcess::ReceiverProcess(ReceiverHost& host, std::vector<StoredSlot> stored_slots)
    : Process(host),
      context_(host.context_),
      host_(host),
      receiver_({.profile = host.get_profile(),
                 .sender_count = context_.scenario.sender_count,
                 .replica_count = context_.scenario.replica_count,
                 .process_token = context_.get_random().draw_bits() | 1,
                 .stored_slots = std::move(stored_slots),
                 .link_bytes_per_s = static_cast<std::uint64_t>(
                     context_.scenario.links
                         ? context_.scenario.links->get_declared_bytes_per_s(host.index_)
                         : 0),
                 .journal_memory = host.journal_,
                 .sender_names = list_sender_names(context_)},
                *this),
      assembler_(context_, *this,
                 {[this](SenderId sender_id, bool is_connected) {
                    if (is_connected) {
                      reachable_senders_.insert(sender_id);
                    } else {
                      reachable_senders_.erase(sender_id);
                    }
                    receiver_.set_sender_reachable(sender_id, is_connected);
                  },
                  std::bind_front(&ReceiverProcess::complete_transfer, this)}) {
  receiver_.set_copy_address(host.get_address());
  dial_replicas(
      context_, *this, MessageKind::kToReceiver, dialers_,
      [this](ReplicaIndex replica, bool is_connected) {
        receiver_.set_replica_connected(replica, is_connected);
      },
      [this](ReplicaIndex, ByteView message) {
        if (host_.buffer_bytes_ != 0) check_view(message);
        return receiver_.receive_message(message, get_local_time());
      });
}

void ReceiverProcess::check_view(ByteView message) {
  const ReceiverView* view = views_.observe_message(message);
  if (view == nullptr || view->incarnation != incarnation_) return;
  check_listed_extents(*view, host_.buffer_bytes_);
}

bool ReceiverProcess::is_ready() const {
  return !is_shutting_down_ &&
         incarnation_ == context_.history.receivers[host_.index_].incarnation &&
         reachable_senders_.size() == context_.scenario.sender_count;
}

void ReceiverProcess::notify_worker_done(SlotIndex slot_index, bool is_worker_lost) {
  post_input([=, this] {
    host_.slots_.at(slot_index).lost_worker_count += is_worker_lost ? 1 : 0;
    is_worker_lost ? receiver_.record_worker_loss(slot_index) : receiver_.release_slot(slot_index);
  });
}

void ReceiverProcess::request_shutdown() {
  is_shutting_down_ = true;
  post_input([this] { receiver_.begin_shutdown(); });
}

TimePoint ReceiverProcess::advance_state_machine() {
  receiver_.set_worker_status(host_.get_worker_status());
  receiver_.advance_time(get_local_time());
  const ReceiverHistory& history = context_.history.receivers[host_.index_];
  if (receiver_.is_superseded()) {
    require_property(history.has_had_duplicate || history.has_been_retired,
                     "{} is superseded, but it is the newest process", host_.get_name());
    // Once the duplicate is gone, the operator restarts this process without waiting for it.
    const bool is_restart_due = history.has_had_duplicate && !host_.is_start_blocked();
    if (host_.shape_.job && receiver_.is_handed_over()) host_.end_job_runs();
    if (is_alive() && (receiver_.is_handed_over() || is_restart_due)) exit_process();
  } else if (is_alive() && is_shutting_down_ && receiver_.is_drained()) {
    require_property(history.frames.empty() || history.incarnation != incarnation_,
                     "{} is drained, but the ledger has frames on it", host_.get_name());
    if (host_.shape_.job) host_.finish_job();
    exit_process();
  }
  return receiver_.get_next_deadline();
}

void ReceiverProcess::complete_transfer(const Assembly& assembly, FrameDigest frame_digest) {
  if (assembly.slot_index >= kMaxSlotCount) {
    return write_backup(
        {assembly.key, assembly.attempt, assembly.run_uid, frame_digest, assembly.frame_bytes});
  }
  post_input_after(context_.draw_sync_time(host_), [this, attempt = assembly.attempt, frame_digest,
                                                    frame_bytes = assembly.frame_bytes] {
    if (const auto building = building_slots_.extract(attempt)) {
      Slot& slot = get_slot(building.mapped(), {SlotState::kBuilding}, "seals");
      slot = {SlotState::kSealed, slot.key, frame_digest, frame_bytes, slot.extent};
      context_.history.completed_attempts.insert(attempt);
    }
    receiver_.complete_assembly(attempt, frame_digest);
  });
}

Slot& ReceiverProcess::get_slot(SlotIndex slot_index,
                                std::initializer_list<SlotState> expected_states,
                                std::string_view operation) {
  constexpr std::string_view kStateNames[] = {"empty",   "building", "sealed",
                                              "offered", "held",     "released"};
  Slot& slot = host_.slots_.at(slot_index);
  const std::string_view state = kStateNames[to_integer(slot.state)];
  get_environment().write_trace(TraceLevel::kPieces, "{} {} slot {} ({}, {})", host_.get_name(),
                                operation, slot_index, state, slot.key);
  require_property(std::ranges::count(expected_states, slot.state) > 0,
                   "P2: {} {} slot {}, which is {} with {}", host_.get_name(), operation,
                   slot_index, state, slot.key);
  return slot;
}

void ReceiverProcess::record_report(ByteView message) {
  const NodeMessage decoded = decode<NodeMessage>(message).value();
  const auto* report = std::get_if<ReceiverReport>(std::get_if<NodeReport>(&decoded));
  if (report == nullptr) return;
  std::uint64_t& credit_limit = context_.history.credit_limits[incarnation_];
  credit_limit = std::max(credit_limit, report->credit_limit);
  if (!report->unlisted_extents.empty()) ++context_.history.event_counts["extent.unlisted"];
  for (const CopyClaim& claim : report->claims) {
    const auto is_synced = [&](const Slot& slot) {
      return slot.key == claim.key && slot.state >= SlotState::kSealed;
    };
    if (claim.is_slot() && std::ranges::any_of(host_.get_slots(), is_synced))
      context_.history.synced_claims.emplace(incarnation_, claim.key);
  }
  // The fetch of a saved frame needs no transfer if a slot already has that frame synced.
  for (const SlotReport& reported : report->slots) {
    const auto is_synced = [&](const Slot& slot) {
      return slot.key == reported.key && slot.state >= SlotState::kSealed;
    };
    if (reported.status == SlotStatus::kComplete &&
        context_.history.attempts.at(reported.attempt).is_saved &&
        std::ranges::any_of(host_.get_slots(), is_synced)) {
      context_.history.completed_attempts.insert(reported.attempt);
    }
  }
}

void ReceiverProcess::send_to_replica(ReplicaIndex replica, ByteView message) {
  if (!begin_output()) return;
  record_report(message);
  if (!is_paused()) return dialers_.at(replica).send_message(message);
  // A fault point paused the process earlier in this step.
  post_input([this, replica, bytes = Bytes(message.begin(), message.end())] {
    dialers_.at(replica).send_message(bytes);
  });
}

void ReceiverProcess::connect_to_senders(ReceiverId receiver_id, Incarnation incarnation) {
  require_property(std::exchange(incarnation_, incarnation) == Incarnation{}, "{} registers twice",
                   host_.get_name());
  if (begin_output()) assembler_.connect_to_senders({receiver_id, incarnation});
}

void ReceiverProcess::begin_assembly(const Assembly& assembly) {
  if (!begin_output()) return;
  if (host_.buffer_bytes_ != 0) {
    std::vector<Extent> used_extents;
    for (Slot& slot : host_.slots_) {
      if (slot.state != SlotState::kReleased) used_extents.push_back(slot.extent);
      // A power loss can undo a release, and the restart then finds the checksum wrong.
      slot.is_overwritten |= slot.extent.overlaps_extent(assembly.extent);
    }
    check_built_extent(assembly, used_extents, host_.buffer_bytes_);
    ++context_.history.event_counts[assembly.is_saved ? "extent.refetched" : "extent.built"];
  }
  get_slot(assembly.slot_index, {SlotState::kEmpty}, "builds in") = {
      .state = SlotState::kBuilding, .key = assembly.key, .extent = assembly.extent};
  building_slots_.emplace(assembly.attempt, assembly.slot_index);
  begin_transfer(assembly);
}

void ReceiverProcess::begin_transfer(const Assembly& assembly) {
  const History& history = context_.history;
  const auto assignment = history.attempts.find(assembly.attempt);
  require_property(assignment != history.attempts.end() && assignment->second.key == assembly.key &&
                       assignment->second.incarnation == incarnation_,
                   "P2: {} builds {} without a committed assignment", host_.get_name(),
                   assembly.key);
  // A change of the senders may have revoked the attempt since the receiver's view. LedgerChecker
  // requires that the frame has the attempt's senders at the save.
  require_property(assembly.senders == history.attempt_senders.at(assembly.attempt) &&
                       assembly.frame_bytes <= context_.scenario.get_max_frame_bytes(),
                   "P2: {} builds {} from the wrong senders, or beyond its slot", host_.get_name(),
                   assembly.key);
  assembly.source ? copies_.begin_assembly(assembly) : assembler_.begin_assembly(assembly);
}

void ReceiverProcess::set_log_position(LogPosition position) {
  assembler_.set_log_position(position);
}

AssemblyProgress ReceiverProcess::get_progress(AttemptId attempt) {
  const auto progress = copies_.find_progress(attempt);
  return progress ? *progress : assembler_.get_progress(attempt);
}

void ReceiverProcess::cancel_assembly(AttemptId attempt) {
  if (!begin_output()) return;
  if (const auto building = building_slots_.extract(attempt)) {
    get_slot(building.mapped(), {SlotState::kBuilding}, "cancels") = {};
  }
  copies_.cancel_assembly(attempt);
  assembler_.cancel_assembly(attempt);
}

void ReceiverProcess::offer_slot(SlotIndex slot_index, bool is_possible_redelivery) {
  if (!begin_output()) return;
  const Slot& slot = get_slot(slot_index, {SlotState::kSealed}, "offers");
  if (receiver_.is_superseded()) ++context_.history.event_counts["last_copy_delivery"];
  host_.check_offer(slot.key, is_possible_redelivery, incarnation_);
  host_.offer_slot(slot_index, is_possible_redelivery);
}

bool ReceiverProcess::withdraw_slot(SlotIndex slot_index) {
  if (!begin_output()) return false;
  Slot& slot = host_.slots_.at(slot_index);
  if (slot.state != SlotState::kOffered) return false;
  std::erase(host_.offered_slots_, slot_index);
  slot.state = SlotState::kSealed;
  return true;
}

// These two do not count for an armed crash, so that a seed crashes at the same output without
// them.
void ReceiverProcess::set_offer_deadline(TimePoint deadline) {
  if (is_alive()) host_.set_offer_deadline(deadline);
}

void ReceiverProcess::publish_runs(const RunTable& table) {
  if (is_alive()) host_.run_ends_.record_table(table);
}

void ReceiverProcess::clear_slot(SlotIndex slot_index) {
  if (!begin_output()) return;
  Slot& slot =
      get_slot(slot_index, {SlotState::kEmpty, SlotState::kSealed, SlotState::kReleased}, "clears");
  if (slot.state != SlotState::kEmpty) {
    const FrameHistory& frame = context_.history.frames[slot.key];
    require_property(frame.owner_index != host_.index_ || frame.is_released ||
                         frame.is_copy_destroyed || frame.is_slot_given_up,
                     "P7: {} discards {}, which it saved, before the release is committed",
                     host_.get_name(), slot.key);
    context_.history.synced_claims.erase({incarnation_, slot.key});
  }
  slot = {};
}

void ReceiverProcess::quarantine_slot(SlotIndex slot_index) {
  if (!begin_output()) return;
  const FrameKey key = get_slot(slot_index, {SlotState::kSealed}, "quarantines").key;
  post_input_after(context_.draw_sync_time(host_), [this, slot_index, key] {
    Slot& slot = get_slot(slot_index, {SlotState::kSealed}, "has quarantined");
    require_property(slot.key == key, "P7: {} reuses the slot of {} during its quarantine",
                     host_.get_name(), key);
    slot.is_quarantined = context_.history.frames[key].is_quarantined = true;
    receiver_.complete_quarantine(slot_index);
  });
}

void ReceiverProcess::reach_fault_point(FaultPoint point) {
  if (is_alive() && host_.fault_point_action_ && point == host_.armed_fault_point_) {
    std::exchange(host_.fault_point_action_, nullptr)(*this);
  }
}

}  // namespace tfb::simulation
