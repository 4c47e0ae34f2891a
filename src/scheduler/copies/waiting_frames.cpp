#include "scheduler/copies/waiting_frames.h"

#include "scheduler/copies/copy_inventory.h"
#include "scheduler/copies/owner_ranking.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxNamedSenderCount = 4;
constexpr std::size_t kMaxNamedReceiverCount = 4;

// A holder can have several backups of one frame.
void add_holder_name(const ClusterState& state, ReceiverId id, std::vector<std::string>& names) {
  const std::string& name = state.get_receiver(id).profile.name;
  if (std::ranges::count(names, name) == 0) names.push_back(name);
}

std::vector<std::string> list_down_senders(const ClusterState& state, const FarmMonitor& farm,
                                           const std::vector<SenderId>& senders, TimePoint now) {
  std::vector<std::string> names;
  for (const SenderId id : senders) {
    if (names.size() == kMaxNamedSenderCount || farm.is_sender_up(id, now)) continue;
    names.push_back(state.senders.at(to_integer(id)).profile.name);
  }
  return names;
}

// `down_sender_names` are those of the frame's set.
WaitingFrame describe_wait(const ClusterState& state, const FarmMonitor& farm, FrameKey key,
                           const CopyList& copies,
                           const std::vector<std::string>& down_sender_names, TimePoint now) {
  const FrameRecord& frame = state.frames.at(key);
  WaitingFrame wait{.key = key,
                    .are_pieces_released = frame.copies.are_pieces_released,
                    .has_available_backup = copies.can_fetch_backup()};
  for (const BackupCopy& backup : copies.backups) {
    if (backup.state == BackupState::kUnreadable || backup.state == BackupState::kNotFound)
      continue;
    add_holder_name(state, backup.holder_id, wait.holder_names);
  }
  if (frame.receiver_id) wait.owner_name = state.get_receiver(*frame.receiver_id).profile.name;
  // A slot helps only a frame that has a source.
  const bool awaits_senders = copies.backups.empty() && !down_sender_names.empty();
  if (!frame.receiver_id && !copies.awaits_holders() && !awaits_senders) {
    wait.cause = state.has_known_source(key) ? WaitCause::kSlot : WaitCause::kSenders;
  } else if (frame.receiver_id && !farm.is_receiver_up(state, *frame.receiver_id, now)) {
    wait.cause = WaitCause::kOwner;
    wait.down_node_names = {*wait.owner_name};
  } else if (frame.receiver_id && frame.attempt == AttemptId{}) {
    wait.cause = copies.slot_receiver_id ? WaitCause::kWorker : WaitCause::kTransfer;
  } else if (copies.awaits_holders()) {
    wait.cause = WaitCause::kHolders;
    for (const BackupCopy& backup : copies.backups) {
      add_holder_name(state, backup.holder_id, wait.down_node_names);
    }
    if (copies.pieces == PieceState::kSenderDown) {
      wait.down_node_names.insert(wait.down_node_names.end(), down_sender_names.begin(),
                                  down_sender_names.end());
    }
  } else if (frame.receiver_id && copies.backups.empty() &&
             frame.copies.unserved_attempt == frame.attempt) {
    wait.cause = WaitCause::kHolders;
    wait.down_node_names = frame.copies.unlisted_holder_names;
  } else if (awaits_senders) {
    wait.cause = WaitCause::kSenders;
    wait.down_node_names = down_sender_names;
  } else {
    wait.cause = WaitCause::kTransfer;
  }
  return wait;
}

// Answers for one moment.
class WaitDescriber {
 public:
  WaitDescriber(const ClusterState& state, const FarmMonitor& farm, TimePoint now)
      : state_(state), farm_(farm), now_(now) {}

  // Much cheaper than describe_frame.
  bool awaits_worker(FrameKey key, const FrameRecord& frame) const {
    return inventory_.is_in_owner_slot(key, frame);
  }

  WaitingFrame describe_frame(FrameKey key) {
    const std::vector<SenderId>& senders = state_.get_senders(key);
    const auto [names, is_new] = down_sender_names_.try_emplace(&senders);
    if (is_new) names->second = list_down_senders(state_, farm_, senders, now_);
    WaitingFrame wait =
        describe_wait(state_, farm_, key, inventory_.list_copies(key), names->second, now_);
    if (wait.cause == WaitCause::kSlot) add_awaited_receivers(wait);
    return wait;
  }

 private:
  void add_awaited_receivers(WaitingFrame& wait) {
    const RunId run_id = wait.key.run_id;
    const OwnerRanking& ranking =
        rankings_.try_emplace(run_id, state_, farm_, run_id, now_).first->second;
    const OwnerRank rank = ranking.find_best_rank(state_.frames.at(wait.key).frame_bytes);
    const bool has_target = rank != OwnerRank::kNone;
    const std::span ids = has_target ? ranking.get_usable_ids(rank) : ranking.get_down_ids();
    for (const ReceiverId id : ids.first(std::min(ids.size(), kMaxNamedReceiverCount))) {
      (has_target ? wait.target_names : wait.down_node_names)
          .push_back(state_.get_receiver(id).profile.name);
    }
  }

  const ClusterState& state_;
  const FarmMonitor& farm_;
  TimePoint now_;
  CopyInventory inventory_{state_, farm_, now_};
  std::map<const std::vector<SenderId>*, std::vector<std::string>> down_sender_names_;
  std::map<RunId, OwnerRanking> rankings_;
};

void add_node_name(const std::string& name, std::vector<std::string>& names) {
  const auto position = std::ranges::lower_bound(names, name);
  if (position == names.end() || *position != name) names.insert(position, name);
}

}  // namespace

WaitScan::WaitScan(WaitQuery query) : query_(query), next_key_{query.run_id.value_or(0), 0} {
  query_.max_listed_count = std::min(query_.max_listed_count, WaitQuery::kMaxListedCount);
}

bool WaitScan::visit_frames(const ClusterState& state, const FarmMonitor& farm,
                            std::size_t max_count, TimePoint now) {
  WaitDescriber describer(state, farm, now);
  for (auto entry = state.frames.lower_bound(next_key_); entry != state.frames.end(); ++entry) {
    const auto& [key, frame] = *entry;
    if (key.run_id != query_.run_id.value_or(key.run_id)) break;
    next_key_ = key;
    if (max_count-- == 0) return false;
    if (!frame.is_saved) continue;
    if (frame.copies.backups.empty() && worker_frames_.size() == query_.max_listed_count &&
        describer.awaits_worker(key, frame)) {
      ++report_.groups[to_integer(WaitCause::kWorker)].frame_count;
    } else {
      add_frame(describer.describe_frame(key));
    }
  }
  return true;
}

void WaitScan::add_frame(WaitingFrame wait) {
  const bool awaits_worker = wait.cause == WaitCause::kWorker;
  WaitGroup& group = report_.groups.at(to_integer(wait.cause));
  ++group.frame_count;
  group.backed_up_count += wait.holder_names.empty() ? 0 : 1;
  group.unprotected_count += awaits_worker || wait.has_available_backup ? 0 : 1;
  for (const std::string& name : wait.down_node_names) add_node_name(name, group.node_names);
  for (const std::string& name : wait.target_names) add_node_name(name, group.node_names);
  if (wait.down_node_names.empty() && wait.owner_name &&
      !(awaits_worker && wait.holder_names.empty())) {
    add_node_name(*wait.owner_name, group.node_names);
  }
  std::vector<WaitingFrame>& frames = awaits_worker ? worker_frames_ : report_.frames;
  if (frames.size() < query_.max_listed_count) frames.push_back(std::move(wait));
}

WaitReport WaitScan::take_report() {
  worker_frames_.resize(
      std::min(worker_frames_.size(), query_.max_listed_count - report_.frames.size()));
  std::ranges::move(worker_frames_, std::back_inserter(report_.frames));
  return std::move(report_);
}

std::vector<WaitingFrame> list_waiting_frames(const ClusterState& state, const FarmMonitor& farm,
                                              RunFrames frames, TimePoint now) {
  const auto [run_id, range] = frames;
  WaitDescriber describer(state, farm, now);
  std::vector<WaitingFrame> waits;
  const auto end = state.frames.upper_bound({run_id, range.last});
  for (auto entry = state.frames.lower_bound({run_id, range.first}); entry != end; ++entry) {
    const auto& [key, frame] = *entry;
    if (frame.is_saved && (range.first == range.last || !describer.awaits_worker(key, frame)))
      waits.push_back(describer.describe_frame(key));
  }
  return waits;
}

}  // namespace tfb
