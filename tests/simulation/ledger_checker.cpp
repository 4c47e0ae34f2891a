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

// True if an adjacent attempt has the same receiver.
bool is_in_group(const History& history, AttemptId attempt) {
  const auto find_receiver = [&](LogPosition position) -> std::optional<ReceiverId> {
    const auto entry = history.attempts.find(AttemptId{position});
    return entry == history.attempts.end() ? std::nullopt
                                           : std::optional(entry->second.receiver_id);
  };
  const LogPosition position = to_integer(attempt);
  const auto receiver_id = find_receiver(position);
  return receiver_id &&
         (find_receiver(position - 1) == receiver_id || find_receiver(position + 1) == receiver_id);
}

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
      check_attachment(record.event);
      std::visit([this](const auto& event) { check_event(event); }, record.event);
    }
    require_property(record_hashes_[index] == hash, "ledger: record {} differs on {}", index,
                     replica.get_name());
    ++index;
  }
}

void LedgerChecker::check_attachment(const LedgerEvent& event) {
  const AttemptId attempt = std::exchange(attached_attempt_, {});
  const auto* save = std::get_if<FrameSaved>(&event);
  require_property(attempt == AttemptId{} || (save != nullptr && save->attempt == attempt),
                   "P4: attempt {} exceeds the credit, and attaches no claimed copy",
                   to_integer(attempt));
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
  const bool is_reused = vacant_ids_.erase(event.receiver_id) > 0;
  if (is_reused) {
    history_.receiver_indexes.erase(event.receiver_id);
    ++history_.event_counts["job.id_reused"];
  }
  require_property(
      history_.receiver_indexes.emplace(event.receiver_id, index).first->second == index,
      "ledger: {} has the id of another receiver", name);
  ReceiverHistory& receiver = history_.receivers[index];
  require_property(event.incarnation > receiver.incarnation, "ledger: {} reuses an incarnation",
                   name);
  receiver.incarnation = event.incarnation;
  receiver.assignment_count = 0;
  receiver.is_retired = receiver.has_left = false;
  receiver.buffer_bytes = event.profile.buffer_bytes;
  update_free_extent(index);
  // After the stop of its run, a registration lets any other run's selector take it.
  const auto run = history_.runs.find(receiver.series_ids.get_latest_value());
  if (run != history_.runs.end() && !run->second.info.is_active())
    receiver.series_ids.record_value(environment_.get_time(), 0);
}

void LedgerChecker::check_event(const RunChanged& event) {
  const RunInfo& info = event.run;
  environment_.write_trace(TraceLevel::kFaults, "ledger: run {} is {}, frame ids [{}, {})",
                           info.run_id, kRunStateNames[to_integer(info.state)], info.first_frame_id,
                           info.end_frame_id.value_or(UINT64_MAX));
  if (!history_.runs.contains(info.run_id)) select_receivers(info);
  RunHistory& run = history_.runs[info.run_id];
  if (info.state == RunState::kRunning) run.is_end_final = false;
  run.parts[info.run_id] = info;
  if (info.state == RunState::kRunning) run.stop_time = Duration::max();
  if (info.state == RunState::kStopping)
    run.stop_time = std::min(run.stop_time, environment_.get_time());
  run.sender_sets[info.run_id].try_emplace(0, info.senders);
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

// `run` starts a series. It replaces the previous one of its partition.
void LedgerChecker::select_receivers(const RunInfo& run) {
  for (std::size_t index = 0; index < history_.receivers.size(); ++index) {
    Timeline<RunId>& series_ids = history_.receivers[index].series_ids;
    const auto previous = history_.runs.find(series_ids.get_latest_value());
    if (matches_selector(run.receivers, make_receiver_name(index), {})) {
      series_ids.record_value(environment_.get_time(), get_series_id(run.run_id));
    } else if (previous != history_.runs.end() &&
               previous->second.info.partition_index == run.partition_index) {
      series_ids.record_value(environment_.get_time(), 0);
    }
  }
}

// A real frame without a neighbour gives the same messages as a stray id of every readout. It must
// be delivered, but may lie outside its run. A dropped frame is a neighbour too, unless faults of
// the readouts or senders may have hidden it from the leader, or its report may have followed the
// stop.
bool LedgerChecker::is_isolated_save(FrameKey key) const {
  const FrameId first = key.frame_id - std::min(key.frame_id, kMaxFrameIdStep);
  const FrameId last = key.frame_id + std::min(kMaxFrameId - key.frame_id, kMaxFrameIdStep);
  const auto is_neighbour = [&](const auto& entry) {
    const FrameHistory& frame = entry.second;
    return frame.owner_index || !frame.assignments.empty() ||
           (scenario_.is_tolerated() && frame.is_generated && !frame.is_drop_forced &&
            frame.publish_time <
                history_.runs.at(key.run_id).stop_time - Timing{}.get_lag_timeout());
  };
  return history_.frames.at(key).owner_index &&
         std::count_if(history_.frames.lower_bound({key.run_id, first}),
                       history_.frames.upper_bound({key.run_id, last}), is_neighbour) == 1;
}

bool LedgerChecker::has_saved_frame_from(FrameKey first) const {
  return std::any_of(history_.frames.lower_bound(first),
                     history_.frames.upper_bound({first.run_id, UINT64_MAX}),
                     [&](const auto& entry) {
                       return entry.second.is_generated && entry.second.owner_index &&
                              !is_isolated_save(entry.first);
                     });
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
    require_property((!frame.owner_index && !is_healthy) || is_isolated_save(entry->first),
                     "P1: the run starts after {}", entry->first);
  }
  // A stray piece may have left a drop outside the run.
  const FrameId end_frame_id = info.end_frame_id.value();
  std::uint64_t outcome_count =
      run.unordered_count +
      std::count_if(history_.frames.lower_bound({info.run_id, info.first_frame_id}),
                    history_.frames.lower_bound({info.run_id, end_frame_id}),
                    [](const auto& entry) { return entry.second.owner_index.has_value(); });
  for (const auto& [first, drop] : run.drops) {
    outcome_count += std::clamp(drop.range.last + 1, info.first_frame_id, end_frame_id) -
                     std::clamp(first, info.first_frame_id, end_frame_id);
  }
  require_property(!has_saved_frame_from({info.run_id, end_frame_id}),
                   "P1: run {} ends at frame id {}, before a saved frame", info.run_id,
                   end_frame_id);
  require_property(outcome_count == end_frame_id - info.first_frame_id,
                   "P1: run {} stopped with {} outcomes for the frame ids [{}, {})", info.run_id,
                   outcome_count, info.first_frame_id, end_frame_id);
}

void LedgerChecker::check_event(const RunContinued& event) {
  ++history_.event_counts[event.is_automatic ? "run_continued.automatic" : "run_continued.manual"];
  RunHistory& run = history_.runs.at(event.previous_run_id);
  // A drop beyond the boundary is outside its run. The next run may build the frame from other
  // pieces, or inherit the drop, but may not repeat it.
  const FrameId boundary = event.run.first_frame_id;
  for (auto& [first, drop] : run.drops) {
    if (drop.range.last < boundary) continue;
    const FrameRange range{std::max(first, boundary), drop.range.last};
    run.earlier_drops.fill_range(0, range, drop.reason);
    drop.range.last = boundary - 1;
  }
  run.drops.erase(run.drops.lower_bound(boundary), run.drops.end());
  const bool is_before_planned_end = run.info.state == RunState::kStopping && !run.is_end_final &&
                                     boundary < run.info.end_frame_id;

  require_property(
      (run.info.state == RunState::kRunning || is_before_planned_end) &&
          run.info.run_id == event.previous_run_id && !run.parts.contains(event.run.run_id) &&
          boundary >= run.parts.at(event.previous_run_id).first_frame_id &&
          !event.run.senders.empty() && !has_saved_frame_from({event.previous_run_id, boundary}),
      "ledger: run {} cannot continue run {}", event.run.run_id, event.previous_run_id);
}

void LedgerChecker::check_event(const SendersChanged& event) {
  const RunInfo& info = event.run;
  const FrameId boundary = event.first_frame_id;
  environment_.write_trace(TraceLevel::kFaults, "ledger: run {} has {} senders from frame {}",
                           info.run_id, info.senders.size(), boundary);
  RunHistory& run = history_.runs.at(info.run_id);
  auto& sets = run.sender_sets.at(info.run_id);
  if (boundary > kMaxFrameId) {
    return require_property(info.senders == sets.rbegin()->second,
                            "ledger: run {} changes its senders without a boundary", info.run_id);
  }
  ++history_.event_counts[!event.is_automatic              ? "senders_changed.manual"
                          : event.included_senders.empty() ? "senders_changed.auto_excluded"
                                                           : "senders_changed.auto_included"];
  const RunInfo& previous = run.parts.at(info.run_id);
  // Only an exclusion may precede the latest boundary. It then applies to each set from there on.
  const FrameId latest_boundary = std::max(boundary, sets.rbegin()->first);
  require_property(
      run.info.run_id == info.run_id && previous.is_active() && !run.is_end_final &&
          boundary >= previous.first_frame_id &&
          (boundary == latest_boundary || std::ranges::includes(previous.senders, info.senders)) &&
          boundary < previous.end_frame_id.value_or(UINT64_MAX) && !info.senders.empty() &&
          !has_saved_frame_from({info.run_id, boundary}),
      "ledger: run {} cannot change its senders at frame id {}", info.run_id, boundary);
  sets.try_emplace(boundary, std::prev(sets.upper_bound(boundary))->second);
  for (auto set = sets.find(boundary); set->first < latest_boundary; ++set) {
    std::vector<SenderId> remaining;
    std::ranges::set_difference(set->second, event.excluded_senders, std::back_inserter(remaining));
    if (!remaining.empty()) set->second = remaining;
  }
  sets[latest_boundary] = run.info.senders = run.parts.at(info.run_id).senders = info.senders;
  for (auto entry = history_.frames.lower_bound({info.run_id, previous.first_frame_id});
       entry != history_.frames.upper_bound({info.run_id, UINT64_MAX}); ++entry) {
    const auto& [key, frame] = *entry;
    require_property(
        key.frame_id < boundary || frame.owner_index || frame.current_attempt == AttemptId{},
        "P2: {} keeps an attempt with the previous senders", key);
    require_property(info.get_senders(key.frame_id) == history_.get_senders(key),
                     "P2: the run's sets have other senders for {} than its ledger", key);
  }
}

void LedgerChecker::check_event(const FramesInherited& event) {
  environment_.write_trace(TraceLevel::kFrames, "ledger: frames {}/{}..{} inherited: {}",
                           event.run_id, event.range.first, event.range.last,
                           get_name(event.outcome));
  ++history_.event_counts["inherited"];
  RunHistory& run = history_.runs.at(event.run_id);
  if (is_drop_reason(event.outcome)) {
    require_property(run.earlier_drops.find_holes(0, event.range).empty() &&
                         run.earlier_drops.find_outcome({0, event.range.first}) == event.outcome,
                     "P1: frames {}..{} inherit a drop that they do not have", event.range.first,
                     event.range.last);
    return record_drop({event.run_id, event.range, event.outcome});
  }
  for (FrameId id = event.range.first; id <= event.range.last; ++id) {
    const FrameKey key{event.run_id, id};
    const auto frame = history_.frames.find(key);
    const bool is_saved = frame != history_.frames.end() && frame->second.owner_index;
    require_property(is_saved || event.outcome == Outcome::kUnknown,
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
  const bool is_ownerless = frame.is_owner_retired || frame.is_requeued;
  if (frame.owner_index != index || is_ownerless || event.number != 0) {
    ++receiver.assignment_count;
    require_property(event.number == receiver.assignment_count, "P4: {} has number {}, expected {}",
                     event.key, event.number, receiver.assignment_count);
    const std::uint64_t credit_limit = history_.credit_limits[event.incarnation];
    // A copy that the receiver has claimed is in its slot already, so the next record saves it.
    const bool is_claimed =
        event.is_saved && history_.synced_claims.contains({event.incarnation, event.key});
    if (event.number > credit_limit) attached_attempt_ = event.attempt;
    require_property(event.number <= credit_limit || is_claimed,
                     "P4: {} has number {}, but receiver-{} advertised credit_limit {}", event.key,
                     event.number, index, credit_limit);
  }
  require_property(
      !frame.owner_index || frame.owner_index == index || is_ownerless || frame.is_moving,
      "P2: {} moves from receiver-{}, which was not retired", event.key,
      frame.owner_index.value_or(0));
  if (!event.is_saved) check_receiver_of_run(index, event.key);
  frame.current_attempt = event.attempt;
  if (event.payload_bytes == kUnknownBytes) ++history_.event_counts["assigned_early"];
  if (is_ownerless) frame.owner_index = index;
  frame.is_owner_retired = frame.is_requeued = false;
  history_.attempts.emplace(event.attempt, event);
  if (is_in_group(history_, event.attempt)) ++history_.event_counts["joined_group"];
  history_.attempt_senders.emplace(event.attempt, history_.get_senders(event.key));
  receiver.frames.insert(event.key);
  // A refetch keeps the extent, which an early assignment may have made larger than the frame.
  std::uint64_t& extent_bytes = receiver.extent_bytes[event.key];
  extent_bytes = std::max(extent_bytes, get_extent_bytes(event.frame_bytes));
  update_free_extent(index);
  on_assignment(index, event);
}

// Until a receiver may have moved, it is in the runs of its first detector.
void LedgerChecker::check_receiver_of_run(std::size_t receiver_index, FrameKey key) const {
  const ReceiverHistory& receiver = history_.receivers[receiver_index];
  const RunId series_id = get_series_id(key.run_id);
  const std::uint32_t detector_index = scenario_.get_detector_index(series_id);
  const bool is_assigned =
      receiver.assigned_series_id.value_or(0) != 0 &&
      scenario_.get_detector_index(*receiver.assigned_series_id) == detector_index;
  require_property(is_assigned || receiver_index % scenario_.detector_count == detector_index,
                   "runs: {} is assigned to receiver-{}, which is not in its run", key,
                   receiver_index);
  for (const FrameKey other : receiver.frames) {
    require_property(
        get_series_id(other.run_id) == series_id || history_.frames.at(other).owner_index,
        "runs: receiver-{} builds {} and {} at once", receiver_index, key, other);
  }
}

void LedgerChecker::check_event(const AttemptRevoked& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  const std::string_view cause = kRevocationNames[to_integer(event.cause)];
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} revoked from receiver-{}: {}",
                           event.key, index, cause);
  ++history_.event_counts[fmt::format("revoked.{}", cause)];
  if (is_in_group(history_, event.attempt))
    ++history_.event_counts[fmt::format("revoked_from_group.{}", cause)];
  FrameHistory& frame = history_.frames[event.key];
  require_property(std::exchange(frame.current_attempt, {}) == event.attempt,
                   "ledger: the revoked attempt of {} is not current", event.key);
  if (!frame.owner_index) free_slot(index, event.key);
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
  require_property(history_.completed_attempts.contains(event.attempt) ||
                       (event.is_copy && history_.synced_claims.contains(
                                             {history_.receivers[index].incarnation, event.key})),
                   "P2: {} is saved, but its receiver has not synced every piece", event.key);
  require_property(event.is_copy == frame.owner_index.has_value(), "P1: {} is saved twice",
                   event.key);
  const RunInfo& frame_run = history_.get_run(event.key);
  require_property(frame_run.run_id == event.key.run_id, "P2: {} is saved, but belongs to run {}",
                   event.key, frame_run.run_id);
  const std::vector<SenderId>& senders = history_.attempt_senders.at(event.attempt);
  require_property(senders == history_.get_senders(event.key),
                   "P2: {} is saved with other senders than its set", event.key);
  frame.saved_senders = senders;
  require_property(
      std::ranges::find_first_of(frame.dropping_senders, senders) == frame.dropping_senders.end(),
      "P1: {} is saved, but a readout was told otherwise", event.key);
  if (!event.is_copy) {
    check_first_outcome(event.key.run_id, {event.key.frame_id, event.key.frame_id});
    frame.save_time = environment_.get_time();
    history_.receivers[index].save_times.push_back(environment_.get_time());
  }
  check_move_end(event.key, index, /*is_saved=*/true);
  frame.owner_index = index;
  frame.is_slot_given_up = false;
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
  const bool needs_attribution =
      event.reason == Outcome::kNoBandwidth || event.reason == Outcome::kTransferTimeout;
  const bool names_node = !event.senders.empty() || event.receiver_id;
  require_property(
      !needs_attribution || names_node != (event.attribution == Attribution::kUndetermined),
      "P1: the drop of frame {} must either name a node or be undetermined", event.range.first);
  record_drop(event);
  on_drop(event);
}

void LedgerChecker::record_drop(const FramesDropped& event) {
  check_first_outcome(event.run_id, event.range);
  const auto end = history_.frames.upper_bound({event.run_id, event.range.last});
  for (auto frame = history_.frames.lower_bound({event.run_id, event.range.first}); frame != end;
       ++frame) {
    require_property(!frame->second.owner_index && frame->second.current_attempt == AttemptId{},
                     "P1: {} is dropped, but it is saved or has an attempt", frame->first);
  }
  history_.runs[event.run_id].drops.emplace(event.range.first, event);
}

// Only the frames that raise a provisional end may be unknown.
void LedgerChecker::check_event(const FrameRecordsLost& event) {
  RunHistory& run = history_.runs.at(event.run_id);
  require_property(run.is_end_provisional && event.range.first >= run.info.end_frame_id &&
                       event.outcome == Outcome::kUnknown,
                   "the records of frame {} are lost", event.range.first);
  check_first_outcome(event.run_id, event.range);
  run.unordered_count += event.range.last - event.range.first + 1;
}

// Without lost decisions, the log can account for every copy of a saved frame, unless a disk
// returns with one that the log has given up as lost.
void LedgerChecker::check_event(const CopyQuarantined& event) {
  const FrameHistory& frame = history_.frames[event.key];
  require_property(!frame.owner_index || frame.is_lost,
                   "P7: a copy of {} is quarantined, although the ledger has its save", event.key);
}

void LedgerChecker::check_event(const FrameReleased& event) {
  releases_.push_back(event);
  const std::string_view result = kReleaseNames[to_integer(event.result)];
  environment_.write_trace(TraceLevel::kFrames, "ledger: {} released: {}", event.key, result);
  ++history_.event_counts[fmt::format("released.{}", result)];
  FrameHistory& frame = history_.frames[event.key];
  require_property(frame.owner_index && !std::exchange(frame.is_released, true),
                   "P1: {} is released twice, or was never saved", event.key);
  const bool is_sender_copy_gone =
      frame.is_piece_destroyed || frame.may_lack_pieces() || scenario_.release_on_saved;
  if (event.result == ReleaseResult::kFailed) check_failure(event.key);
  frame.is_lost = event.result == ReleaseResult::kLost;
  const bool is_justified[] = {frame.is_reconstructed, frame.is_quarantined,
                               (frame.is_copy_destroyed || frame.is_slot_given_up) &&
                                   is_sender_copy_gone && frame.backups.empty()};
  require_property(is_justified[to_integer(event.result)],
                   "P7: {} is released as {}, against the evidence", event.key, result);
  frame.current_attempt = {};
  free_slot(*frame.owner_index, event.key);
}

void LedgerChecker::check_event(const ReceiverChanged& event) {
  const std::size_t index = get_receiver_index(event.receiver_id);
  environment_.write_trace(TraceLevel::kFaults,
                           "ledger: receiver-{} is_draining={} is_retired={} capacity_hz={:.2f}",
                           index, event.is_draining, event.is_retired, event.capacity_hz);
  ReceiverHistory& receiver = history_.receivers[index];
  if (event.assigned_run_id) {
    ++history_
          .event_counts[*event.assigned_run_id != 0 ? "receiver.assigned" : "receiver.unassigned"];
    receiver.assigned_series_id = get_series_id(*event.assigned_run_id);
    receiver.series_ids.record_value(environment_.get_time(), *receiver.assigned_series_id);
    return;
  }
  if (event.has_left) {
    require_property(receiver.frames.empty(), "P7: receiver-{} has left with a frame", index);
    ++history_.event_counts[receiver.is_retired ? "job.left_after_retirement" : "job.left"];
    vacant_ids_.insert(event.receiver_id);
    receiver.has_left = receiver.is_retired = true;
    return;
  }
  receiver.is_retired = event.is_retired;
  receiver.has_been_drained |= event.is_draining;
  if (event.is_draining) ++history_.event_counts["drained"];
  if (!event.is_retired) return;
  receiver.has_been_retired = true;
  for (const FrameKey key : std::set(receiver.frames)) {
    FrameHistory& frame = history_.frames[key];
    if (frame.owner_index == index) {
      frame.is_owner_retired = frame.is_copy_destroyed = true;
      frame.may_have_unlisted_copy |= scenario_.receivers[index].job.has_value();
    }
    free_slot(index, key);
  }
}

void LedgerChecker::check_event(const OperatorCommandLogged& event) {
  environment_.write_trace(TraceLevel::kFaults, "ledger: command {}", event.description);
  for (auto& [run_id, run] : history_.runs)
    run.is_end_final |= event.description == describe_final_stop(get_series_id(run_id));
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

void LedgerChecker::free_slot(std::size_t receiver_index, FrameKey key) {
  history_.receivers[receiver_index].frames.erase(key);
  history_.receivers[receiver_index].extent_bytes.erase(key);
  update_free_extent(receiver_index);
}

// The ledger has no offsets, but N frames divide the free bytes into at most N + 1 extents.
void LedgerChecker::update_free_extent(std::size_t receiver_index) {
  ReceiverHistory& receiver = history_.receivers[receiver_index];
  std::uint64_t free_bytes = UINT64_MAX;
  if (receiver.frames.size() >= scenario_.receivers[receiver_index].slot_count) {
    free_bytes = 0;
  } else if (receiver.buffer_bytes != 0) {
    free_bytes = receiver.buffer_bytes;
    for (const auto& [key, size_bytes] : receiver.extent_bytes)
      free_bytes -= std::min(free_bytes, size_bytes);
    free_bytes /= receiver.frames.size() + 1;
  }
  receiver.free_extent_bytes.record_value(environment_.get_time(), free_bytes);
}

std::size_t LedgerChecker::get_receiver_index(ReceiverId receiver_id) const {
  const auto entry = history_.receiver_indexes.find(receiver_id);
  require_property(entry != history_.receiver_indexes.end(),
                   "ledger: receiver id {} is not registered", to_integer(receiver_id));
  return entry->second;
}

}  // namespace tfb::simulation
