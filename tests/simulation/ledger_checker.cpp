#include "ledger_checker.h"

#include <xxhash.h>

#include "base/codec.h"
#include "receiver/receiver.h"

namespace tfb::simulation {

namespace {

constexpr std::string_view kRevocationNames[] = {
    "receiver_silent", "receiver_disconnected", "receiver_restarted", "receiver_retired",
    "missing_senders", "slow_transfer",         "frame_dropped",      "assigned_early",
    "source_changed",  "move_cancelled",        "records_lost"};
constexpr std::string_view kReleaseNames[] = {"reconstructed", "failed", "lost"};
constexpr std::string_view kRunStateNames[] = {"stopped", "running", "stopping"};
static_assert(std::size(kRevocationNames) == to_integer(RevocationCause::kCount));

}  // namespace

void LedgerChecker::check_records(const Host& replica, std::uint64_t first_record_index,
                                  std::span<const LedgerRecord> records) {
  require_property(first_record_index <= record_hashes_.size(),
                   "ledger: {} is at record {}, but only {} were ever applied", replica.get_name(),
                   first_record_index, record_hashes_.size());
  std::uint64_t index = first_record_index;
  for (const LedgerRecord& record : records) {
    const Bytes bytes = encode(record);
    const std::uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
    if (index == record_hashes_.size()) {
      record_hashes_.push_back(hash);
      std::visit([this](const auto& event) { check_event(event); }, record.event);
    }
    require_property(record_hashes_[index] == hash, "ledger: record {} differs on {}", index,
                     replica.get_name());
    ++index;
  }
}

std::uint64_t LedgerChecker::get_digest() const {
  return XXH3_64bits(record_hashes_.data(), record_hashes_.size() * sizeof(std::uint64_t));
}

void LedgerChecker::check_event(const LeaderElected& event) {
  environment_.write_trace(TraceLevel::kFaults, "ledger: replica-{} leads term {}",
                           event.replica_index, event.term);
  ++history_.event_counts["election"];
  require_property(event.term > std::exchange(term_, event.term),
                   "ledger: term {} does not exceed the previous leader's", event.term);
}

void LedgerChecker::check_event(const SenderRegistered& event) {
  ++history_.event_counts["registered"];
  environment_.write_trace(TraceLevel::kFaults, "ledger: {} registered as incarnation {}",
                           event.profile.name, to_integer(event.incarnation));
}

void LedgerChecker::check_event(const ReceiverRegistered& event) {
  ++history_.event_counts["registered"];
  const std::string& name = event.profile.name;
  environment_.write_trace(TraceLevel::kFaults, "ledger: {} registered as id {}, incarnation {}",
                           name, to_integer(event.receiver_id), to_integer(event.incarnation));
  const std::size_t index = std::stoul(name.substr(name.find('-') + 1));
  require_property(
      history_.receiver_indexes.emplace(event.receiver_id, index).first->second == index,
      "ledger: {} has the id of another receiver", name);
  ReceiverHistory& receiver = history_.receivers[index];
  require_property(event.incarnation > receiver.incarnation, "ledger: {} reuses an incarnation",
                   name);
  receiver.incarnation = event.incarnation;
  receiver.assignment_count = 0;
  receiver.is_retired = false;
}

void LedgerChecker::check_event(const RunChanged& event) {
  const RunInfo& info = event.run;
  environment_.write_trace(TraceLevel::kFaults, "ledger: run {} is {}, frame ids [{}, {})",
                           info.run_id, kRunStateNames[to_integer(info.state)], info.first_frame_id,
                           info.end_frame_id.value_or(UINT64_MAX));
  if (info.state == RunState::kRunning) is_end_final_ = false;
  RunHistory& run = history_.runs[info.run_id];
  run.parts[info.run_id] = info;
  run.info = run.parts.rbegin()->second;
  // A run without frames passes its open start on.
  auto first = run.parts.begin();
  while (first->second.end_frame_id == 0 && std::next(first) != run.parts.end()) ++first;
  run.info.first_frame_id = first->second.first_frame_id;
  // A stop before a boundary leaves the later runs empty.
  for (auto part = run.parts.rbegin(); run.info.end_frame_id && part != run.parts.rend(); ++part) {
    run.info.end_frame_id = part->second.end_frame_id;
    if (run.info.end_frame_id > part->second.first_frame_id) break;
  }
  if (run.info.state == RunState::kStopped) check_stopped_run(run);
}

void LedgerChecker::check_stopped_run(const RunHistory& run) const {
  const RunInfo& info = run.info;
  require_property(
      std::ranges::none_of(run.parts, [](const auto& part) { return part.second.is_active(); }),
      "P1: run {} stopped before a run that it continues", info.run_id);
  for (auto entry = history_.frames.lower_bound({info.run_id, 0});
       entry != history_.frames.lower_bound({info.run_id, info.first_frame_id}); ++entry) {
    const FrameHistory& frame = entry->second;
    const bool is_healthy = scenario_.is_tolerated() && frame.is_generated && !frame.is_drop_forced;
    require_property(!frame.owner_index && !is_healthy, "P1: the run starts after {}",
                     entry->first);
  }
  // A stray piece may have left a drop outside the run.
  const FrameId end_frame_id = info.end_frame_id.value();
  // The stray piece of a run's only sender is a whole frame, which must not move the end.
  std::uint64_t outcome_count =
      run.saved_count + std::ranges::count_if(run.saved_stray_ids, [&](FrameId id) {
        return info.first_frame_id <= id && id < end_frame_id;
      });
  for (const auto& [first, drop] : run.drops) {
    outcome_count += std::clamp(drop.range.last + 1, info.first_frame_id, end_frame_id) -
                     std::clamp(first, info.first_frame_id, end_frame_id);
  }
  require_property(run.saved_end_frame_id <= end_frame_id,
                   "P1: run {} ends at frame id {}, before a saved frame", info.run_id,
                   end_frame_id);
  require_property(outcome_count == end_frame_id - info.first_frame_id,
                   "P1: run {} stopped with {} outcomes for the frame ids [{}, {})", info.run_id,
                   outcome_count, info.first_frame_id, end_frame_id);
}

void LedgerChecker::check_event(const RunContinued& event) {
  ++history_.event_counts[event.is_automatic ? "run_continued.automatic" : "run_continued.manual"];
  RunHistory& run = history_.runs.at(event.previous_run_id);
  // A drop far beyond the boundary is outside its run, as after a stop: the leader cannot always
  // tell a jump of the ids from a stray piece. FrameHistory::dropping_senders still forbids a save.
  // So is the drop of a nearer id that only a stray piece has had, which must not move the
  // boundary.
  const FrameId boundary = event.run.first_frame_id;
  std::erase_if(run.drops, [&](const auto& entry) {
    const auto [first, last] = entry.second.range;
    const auto frame = history_.frames.find({event.previous_run_id, first});
    const bool is_stray = first == last && frame != history_.frames.end() &&
                          frame->second.has_stray_piece && !frame->second.is_generated;
    const bool is_outside = first > boundary + 1024 || (first >= boundary && is_stray);
    if (is_outside) run.stray_drops.insert_or_assign(first, entry.second);
    return is_outside;
  });
  const bool is_before_planned_end =
      run.info.state == RunState::kStopping && !is_end_final_ && boundary < run.info.end_frame_id;

  require_property(
      (run.info.state == RunState::kRunning || is_before_planned_end) &&
          run.info.run_id == event.previous_run_id && !run.parts.contains(event.run.run_id) &&
          boundary >= run.parts.at(event.previous_run_id).first_frame_id &&
          !event.run.senders.empty() && run.saved_end_frame_id <= boundary,
      "ledger: run {} cannot continue run {}", event.run.run_id, event.previous_run_id);
}

void LedgerChecker::check_event(const FramesInherited& event) {
  environment_.write_trace(TraceLevel::kFrames, "ledger: frames {}/{}..{} inherited: {}",
                           event.run_id, event.range.first, event.range.last,
                           get_name(event.outcome));
  ++history_.event_counts["inherited"];
  RunHistory& run = history_.runs.at(event.run_id);
  for (FrameId id = event.range.first; id <= event.range.last; ++id) {
    const FrameKey key{event.run_id, id};
    if (!history_.is_dropped(key)) run.drops.insert(run.stray_drops.extract(id));
    const auto frame = history_.frames.find(key);
    const bool is_saved = frame != history_.frames.end() && frame->second.owner_index;
    require_property(is_drop_reason(event.outcome) ? history_.is_dropped(key)
                                                   : is_saved || event.outcome == Outcome::kUnknown,
                     "P1: {} is inherited with an outcome that it does not have", key);
  }
}

void LedgerChecker::check_event(const RunEndChanged& event) {
  ++history_.event_counts[event.is_provisional ? "run_end.provisional" : "run_end.confirmed"];
  RunHistory& run = history_.runs.at(event.run_id);
  if (run.info.run_id != event.run_id) return;
  run.is_end_provisional = event.is_provisional;
}

void LedgerChecker::check_event(const SendersListed& event) {
  require_property(event.senders.size() == scenario_.sender_count,
                   "ledger: {} senders are listed, expected {}", event.senders.size(),
                   scenario_.sender_count);
}

void LedgerChecker::check_event(const FrameAssigned& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  environment_.write_trace(TraceLevel::kFrames,
                           "ledger: {} assigned to receiver-{} as attempt {}, number {} of {}{}",
                           event.key, index, to_integer(event.attempt), event.number,
                           event.credit_limit, event.is_saved ? ", to copy it" : "");
  ReceiverHistory& receiver = history_.receivers[index];
  FrameHistory& frame = history_.frames[event.key];
  require_property(event.attempt > std::exchange(last_attempt_, event.attempt),
                   "ledger: attempt {} does not exceed the previous", to_integer(event.attempt));
  require_property(frame.current_attempt == AttemptId{}, "P2: {} has two attempts", event.key);
  require_property(!history_.is_dropped(event.key) && !frame.is_released &&
                       event.is_saved == frame.owner_index.has_value(),
                   "P2: {} is assigned after its outcome", event.key);
  const RunId run_id = history_.get_run(event.key).run_id;
  require_property(event.is_saved || run_id == event.key.run_id,
                   "P2: {} is assigned, but belongs to run {}", event.key, run_id);
  require_property(event.incarnation == receiver.incarnation && !receiver.is_retired,
                   "P4: {} is assigned to a superseded incarnation", event.key);
  if (frame.owner_index != index || frame.is_owner_retired || event.number != 0) {
    ++receiver.assignment_count;
    require_property(event.number == receiver.assignment_count, "P4: {} has number {}, expected {}",
                     event.key, event.number, receiver.assignment_count);
    const std::uint64_t credit_limit = history_.credit_limits[event.incarnation];
    require_property(event.number <= credit_limit,
                     "P4: {} has number {}, but receiver-{} advertised credit_limit {}", event.key,
                     event.number, index, credit_limit);
  }
  require_property(
      !frame.owner_index || frame.owner_index == index || frame.is_owner_retired || frame.is_moving,
      "P2: {} moves from receiver-{}, which was not retired", event.key,
      frame.owner_index.value_or(0));
  frame.current_attempt = event.attempt;
  if (event.payload_bytes == kUnknownBytes) ++history_.event_counts["assigned_early"];
  if (std::exchange(frame.is_owner_retired, false)) frame.owner_index = index;
  history_.attempts.emplace(event.attempt, event);
  set_slot_used(index, event.key, true);
  on_assignment(index, event);
}

void LedgerChecker::check_event(const AttemptRevoked& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  const std::string_view cause = kRevocationNames[to_integer(event.cause)];
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} revoked from receiver-{}: {}",
                           event.key, index, cause);
  ++history_.event_counts[fmt::format("revoked.{}", cause)];
  FrameHistory& frame = history_.frames[event.key];
  require_property(std::exchange(frame.current_attempt, {}) == event.attempt,
                   "ledger: the revoked attempt of {} is not current", event.key);
  if (!frame.owner_index) set_slot_used(index, event.key, false);
  check_move_end(event.key, index, /*is_saved=*/false);
}

void LedgerChecker::check_event(const FrameSaved& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} {} on receiver-{}", event.key,
                           event.is_copy ? "copied" : "saved", index);
  ++history_.event_counts[event.is_copy ? "copied" : "saved"];
  FrameHistory& frame = history_.frames[event.key];
  require_property(std::exchange(frame.current_attempt, {}) == event.attempt &&
                       history_.attempts.at(event.attempt).receiver_id == event.receiver_id,
                   "P2: {} is saved by an attempt that is not current", event.key);
  require_property(history_.completed_attempts.contains(event.attempt),
                   "P2: {} is saved, but its receiver has not synced every piece", event.key);
  require_property(event.is_copy == frame.owner_index.has_value(), "P1: {} is saved twice",
                   event.key);
  const RunInfo& frame_run = history_.get_run(event.key);
  require_property(frame_run.run_id == event.key.run_id, "P2: {} is saved, but belongs to run {}",
                   event.key, frame_run.run_id);
  require_property(std::ranges::none_of(frame.dropping_senders,
                                        std::bind_front(&RunInfo::contains_sender, &frame_run)),
                   "P1: {} is saved, but a readout was told otherwise", event.key);
  if (!event.is_copy) {
    check_first_outcome(event.key.run_id, {event.key.frame_id, event.key.frame_id});
    RunHistory& run = history_.runs[event.key.run_id];
    const bool is_stray = !frame.is_generated;
    if (is_stray) run.saved_stray_ids.push_back(event.key.frame_id);
    run.saved_count += !is_stray;
    frame.save_time = environment_.get_time();
    if (!is_stray)
      run.saved_end_frame_id = std::max(run.saved_end_frame_id, event.key.frame_id + 1);
    history_.receivers[index].save_times.push_back(environment_.get_time());
  }
  check_move_end(event.key, index, /*is_saved=*/true);
  frame.owner_index = index;
  frame.is_copy_destroyed |= history_.receivers[index].has_had_duplicate;
}

void LedgerChecker::check_event(const FramesDropped& event) {
  environment_.write_trace(TraceLevel::kFrames, "ledger: frames {}/{}..{} dropped: {}",
                           event.run_id, event.range.first, event.range.last,
                           get_name(event.reason));
  ++history_.event_counts[fmt::format("dropped.{}", get_name(event.reason))];
  const bool names_senders =
      event.reason == Outcome::kMissingPiece || event.reason == Outcome::kSenderOverflow;
  require_property(is_drop_reason(event.reason) && (!names_senders || !event.senders.empty()),
                   "P1: the drop of frame {} lacks its reason or its senders", event.range.first);
  check_first_outcome(event.run_id, event.range);
  const auto end = history_.frames.upper_bound({event.run_id, event.range.last});
  for (auto frame = history_.frames.lower_bound({event.run_id, event.range.first}); frame != end;
       ++frame) {
    require_property(!frame->second.owner_index && frame->second.current_attempt == AttemptId{},
                     "P1: {} is dropped, but it is saved or has an attempt", frame->first);
  }
  history_.runs[event.run_id].drops.emplace(event.range.first, event);
  on_drop(event);
}

void LedgerChecker::check_event(const FrameReleased& event) {
  const std::string_view result = kReleaseNames[to_integer(event.result)];
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} released: {}", event.key, result);
  ++history_.event_counts[fmt::format("released.{}", result)];
  FrameHistory& frame = history_.frames[event.key];
  require_property(frame.owner_index && !std::exchange(frame.is_released, true),
                   "P1: {} is released twice, or was never saved", event.key);
  const bool is_sender_copy_gone =
      frame.is_piece_destroyed || frame.are_pieces_released || scenario_.release_on_saved;
  if (event.result == ReleaseResult::kFailed) check_failure(event.key);
  const bool is_justified[] = {
      frame.is_reconstructed, frame.is_quarantined,
      frame.is_copy_destroyed && is_sender_copy_gone && frame.backups.empty()};
  require_property(is_justified[to_integer(event.result)],
                   "P7: {} is released as {}, against the evidence", event.key, result);
  frame.current_attempt = {};
  set_slot_used(*frame.owner_index, event.key, false);
}

void LedgerChecker::check_event(const ReceiverChanged& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  environment_.write_trace(TraceLevel::kFaults,
                           "ledger: receiver-{} is_draining={} is_retired={} capacity_hz={:.2f}",
                           index, event.is_draining, event.is_retired, event.capacity_hz);
  ReceiverHistory& receiver = history_.receivers[index];
  receiver.is_retired = event.is_retired;
  receiver.has_been_drained |= event.is_draining;
  if (event.is_draining) ++history_.event_counts["drained"];
  if (!event.is_retired) return;
  receiver.has_been_retired = true;
  for (const FrameKey key : std::set(receiver.frames)) {
    FrameHistory& frame = history_.frames[key];
    if (frame.owner_index == index) frame.is_owner_retired = frame.is_copy_destroyed = true;
    set_slot_used(index, key, false);
  }
}

void LedgerChecker::check_event(const OperatorCommandLogged& event) {
  environment_.write_trace(TraceLevel::kFaults, "ledger: command {}", event.description);
  is_end_final_ |= event.description == kFinalStopDescription;
}

void LedgerChecker::check_event(const ConditionObserved& event) {
  environment_.write_trace(TraceLevel::kFrames, "ledger: node {} of role {} has condition {}",
                           event.node_index, to_integer(event.role), to_integer(event.condition));
}

void LedgerChecker::check_first_outcome(RunId run_id, FrameRange range) const {
  // The record that raises a provisional end follows its drops, whose ids the readouts have
  // published.
  const RunHistory& run = history_.runs.at(run_id);
  const auto last_frame = history_.frames.find({run_id, range.last});
  const bool raises_end = run.is_end_provisional && !run.info.is_active() &&
                          range.first >= run.info.end_frame_id &&
                          last_frame != history_.frames.end();
  const bool is_in_run =
      history_.is_in_run({run_id, range.first}) && history_.is_in_run({run_id, range.last});
  require_property(range.first <= range.last && (is_in_run || raises_end),
                   "P1: frames {}..{} have an outcome, but are not in run {}", range.first,
                   range.last, run_id);
  require_property(!history_.is_dropped(run_id, range), "P1: a frame of {}..{} has two outcomes",
                   range.first, range.last);
}

void LedgerChecker::set_slot_used(std::size_t receiver_index, FrameKey key, bool is_used) {
  ReceiverHistory& receiver = history_.receivers[receiver_index];
  if (is_used) {
    receiver.frames.insert(key);
  } else {
    receiver.frames.erase(key);
  }
  const Duration time = environment_.get_time();
  const bool is_full = receiver.frames.size() >= scenario_.receivers[receiver_index].slot_count;
  if (is_full && receiver.free_slot_time) {
    receiver.free_slot_time.reset();
    receiver.full_intervals.push_back({time, Duration::max()});
  } else if (!is_full && !receiver.free_slot_time) {
    receiver.free_slot_time = receiver.full_intervals.back().end = time;
  }
}

std::size_t LedgerChecker::get_receiver_index(ReceiverId receiver_id) const {
  const auto entry = history_.receiver_indexes.find(receiver_id);
  require_property(entry != history_.receiver_indexes.end(),
                   "ledger: receiver id {} is not registered", to_integer(receiver_id));
  return entry->second;
}

}  // namespace tfb::simulation
