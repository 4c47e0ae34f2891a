#include "sender_host.h"

#include "sender_process.h"

namespace tfb::simulation {

SenderHost::SenderHost(ClusterContext& context, SenderId sender_id, std::string_view name_suffix)
    : Host(context.environment, fmt::format("sender-{}{}", to_integer(sender_id), name_suffix),
           context.scenario.max_wake_latency),
      context_(context),
      sender_id_(sender_id) {
  // The small default makes checkpoints frequent, which would take most of a benchmark's time.
  if (!context.scenario.has_piece_transport) disk_.journal.resize(kSenderJournalBytes);
}

SenderProfile SenderHost::get_profile() const {
  return {.name = fmt::format("sender-{}", to_integer(sender_id_))};
}

bool SenderHost::is_registered() const {
  return get_process() != nullptr && static_cast<SenderProcess*>(get_process())->is_registered();
}

void SenderHost::publish_piece(FrameKey key, PieceKind kind, std::uint64_t size_bytes) {
  FrameHistory& frame = context_.history.frames[key];
  if (readout_stop_count > 0 || !is_powered()) return;
  context_.environment.write_trace(TraceLevel::kPieces, "{}: {} published, kind {}", get_name(),
                                   key, to_integer(kind));
  frame.publishing_senders.resize(context_.scenario.sender_count);
  const bool is_duplicate = frame.publishing_senders[to_integer(sender_id_)];
  frame.publishing_senders[to_integer(sender_id_)] = true;
  frame.is_piece_destroyed |= has_had_duplicate_;
  if (!frame.publish_time && context_.history.is_run_sender(key, sender_id_)) {
    frame.publish_time = context_.environment.get_time();
  }
  if (!is_duplicate) {
    frame.last_publish_time = context_.environment.get_time();
    frame.payload_bytes += size_bytes;
  }
  PublishedPiece piece{allocate_handle(), stamp_key(key), kind, size_bytes, get_local_time()};
  piece.sequence = ++published_count_;
  disk_.pieces.emplace(piece.handle, BufferedPiece{piece, is_duplicate});
  unread_handles_.push_back(piece.handle);
}

void SenderHost::publish_overflow_range(FrameKey key) {
  if (readout_stop_count == 0 && is_powered()) unread_overflows_.push_back(stamp_key(key));
}

// A readout may use any run id of the series, also one that its sender has not heard of yet.
FrameKey SenderHost::stamp_key(FrameKey key) const {
  const auto run = context_.history.runs.find(key.run_id);
  if (!context_.scenario.has_run_series || run == context_.history.runs.end()) return key;
  return {
      get_first_run_id(key.run_id) + context_.get_random().draw_bits() % run->second.parts.size(),
      key.frame_id};
}

void SenderHost::expect_duplicate() {
  has_had_duplicate_ = true;
  for (const auto& [handle, buffered] : disk_.pieces) {
    context_.history.frames[buffered.piece.key].is_piece_destroyed = true;
  }
}

std::unique_ptr<Process> SenderHost::create_process() {
  std::map<std::uint64_t, PieceHandle> handles_by_sequence;
  for (auto& [handle, buffered] : disk_.pieces) {
    buffered.piece.is_recovered = true;
    handles_by_sequence.emplace(buffered.piece.sequence, handle);
  }
  unread_handles_.clear();
  for (const auto& [sequence, handle] : handles_by_sequence) unread_handles_.push_back(handle);
  return std::make_unique<SenderProcess>(*this);
}

// The buffer is on tmpfs or on a disk. After a reboot, its publish times mean nothing.
void SenderHost::handle_power_loss() {
  if (context_.get_random().draw_bool(0.5)) wipe_disk();
  for (SenderDisk* disk : {&disk_, &disk_copy_}) {
    for (auto& [handle, buffered] : disk->pieces) buffered.piece.publish_time = kLongAgo;
  }
}

void SenderHost::replace_disk(SenderDisk disk) {
  for (const auto& [handle, buffered] : disk_.pieces) {
    const auto kept = disk.pieces.find(handle);
    if (kept == disk.pieces.end() || kept->second.piece.sequence != buffered.piece.sequence) {
      context_.history.frames[buffered.piece.key].is_piece_destroyed = true;
    }
  }
  disk_ = std::move(disk);
  has_lost_disk_ = true;
  free_handles_.clear();
  unread_overflows_.clear();
}

// The most recently released handle is reused first, which exposes a stale reference to it.
PieceHandle SenderHost::allocate_handle() {
  if (free_handles_.empty()) return PieceHandle{handle_count_++};
  const PieceHandle handle = free_handles_.back();
  free_handles_.pop_back();
  return handle;
}

void SenderHost::check_outcome(const BufferedPiece& buffered, Outcome outcome) {
  History& history = context_.history;
  const FrameKey key = buffered.piece.key;
  context_.environment.write_trace(TraceLevel::kPieces, "{}: {} has outcome {}", get_name(), key,
                                   tfb::get_name(outcome));
  FrameHistory& frame = history.frames[key];
  if (!history.is_run_sender(key, sender_id_)) {
    // A later continuation may include the sender from below this id, which restores no piece.
    if (outcome == Outcome::kOutsideRun && frame.publish_time &&
        context_.environment.get_time() <= *frame.publish_time + Timing{}.frame_deadline) {
      frame.excluded_senders.push_back(sender_id_);
    }
    return;
  }
  if (outcome == Outcome::kDuplicatePiece) {
    return require_property(buffered.is_duplicate, "P3: {} rejects its first piece of {}",
                            get_name(), key);
  }
  if (outcome == Outcome::kSaved) {
    require_property(frame.owner_index.has_value(), "P1: {} reports {} as saved, but it is not",
                     get_name(), key);
  } else if (outcome == Outcome::kUnknown) {
    require_property(frame.owner_index || history.is_dropped(key) || !history.is_in_run(key),
                     "P1: {} reports {} as decided, but it has no outcome", get_name(), key);
  } else if (!buffered.is_duplicate || !has_lost_disk_ ||
             outcome != Outcome::kSchedulerUnavailable) {
    // Without its disk and without a scheduler, a sender cannot recognize a repeated piece.
    require_property(!frame.owner_index, "P1: {} reports {} as {}, but it is saved", get_name(),
                     key, tfb::get_name(outcome));
    frame.dropping_senders.push_back(sender_id_);
  }
  if (!frame.report_time) frame.report_time = context_.environment.get_time();
}

void SenderHost::check_release(const BufferedPiece& buffered, Outcome outcome) const {
  const FrameKey key = buffered.piece.key;
  context_.environment.write_trace(TraceLevel::kPieces, "{}: {} released", get_name(), key);
  FrameHistory& frame = context_.history.frames[key];
  if (buffered.is_duplicate || !context_.history.is_run_sender(key, sender_id_)) return;
  frame.has_released_piece = true;
  require_property(!frame.owner_index || frame.is_released || frame.are_pieces_released ||
                       context_.scenario.release_on_saved,
                   "P3: {} releases its piece of {}, with outcome {}, before reconstruction does",
                   get_name(), key, tfb::get_name(outcome));
}

}  // namespace tfb::simulation
