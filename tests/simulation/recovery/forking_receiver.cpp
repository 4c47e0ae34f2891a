#include "extent_checker.h"
#include "receiver/receiver.h"
#include "recovery/node_machine.h"
#include "recovery/verdict_checker.h"
#include "view_observer.h"

namespace tfb::simulation {
namespace {

constexpr Duration kTransferTime = 3ms;

ReceiverOptions make_options(ForkingReceiver& host) {
  ReceiverOptions options{
      .profile = host.get_profile(),
      .sender_count = static_cast<std::uint32_t>(host.cluster.sender_order.size()),
      .process_token = host.cluster.draw_token(),
      .journal_memory = host.journal,
      .sender_names = host.cluster.list_sender_names(),
      .host = host.shape.machine_name};
  for (const auto& [slot_index, slot] : host.slots) {
    options.stored_slots.push_back(
        {.slot_index = slot_index,
         .key = slot.copy.key,
         .state = slot.is_released ? StoredSlotState::kReleased : StoredSlotState::kSealed,
         .delivery_count = slot.is_released ? 1U : 0U,
         .frame_digest = slot.copy.compute_digest(),
         .frame_bytes = slot.copy.count_bytes(),
         .payload_bytes = slot.copy.count_bytes(),
         .extent = slot.is_released ? Extent{} : slot.extent});
  }
  return options;
}

// A source serves any copy with the requested key, so only the state machines compare digests.
class ReceiverMachine final : public NodeMachine, ReceiverOutput {
 public:
  explicit ReceiverMachine(ForkingReceiver& host)
      : NodeMachine(host), host_(host), receiver_(make_options(host), *this) {
    receiver_.set_copy_address(host.get_name());
    for (const ForkingSender* sender : sender_order_) {
      receiver_.set_sender_reachable(cluster_.get_sender_id(*sender), true);
    }
    run_worker();
  }

 private:
  void set_connected(ReplicaIndex replica, bool is_connected) override {
    receiver_.set_replica_connected(replica, is_connected);
  }

  bool receive_message(ReplicaIndex /*replica*/, ByteView message) override {
    if (const ReceiverView* view = views_.observe_message(message)) {
      if (view->cluster_uid != ClusterUid{}) host_.cluster_uid = view->cluster_uid;
      if (cluster_.shape.buffer_bytes != 0)
        check_listed_extents(*view, cluster_.shape.buffer_bytes);
      for (const ListedFrame& frame : view->frames) {
        listed_extents_[frame.key] = frame.extent;
        if (frame.is_saved) listed_digests_[frame.key] = frame.frame_digest;
      }
    }
    return receiver_.receive_message(message, get_local_time());
  }

  TimePoint advance_state_machine() override {
    if (host_.reports_absent_worker)
      receiver_.set_worker_status({.is_absent = !host_.has_worker && !offers_.empty()});
    receiver_.advance_time(get_local_time());
    require_property(!receiver_.is_superseded() || host_.shape.is_job || host_.has_been_retired,
                     "{} is superseded", host_.get_name());
    if (receiver_.is_handed_over() || receiver_.is_drained())
      host_.shape.is_job ? finish_job() : restart_process();
    return receiver_.get_next_deadline();
  }

  void request_shutdown() override {
    post_input([this] { receiver_.begin_shutdown(); });
  }

  void restart_process() {
    post_input([&host = host_] {
      host.kill_process();
      host.start_process();
    });
  }

  // The job's script deletes its slots. The backup files stay.
  void finish_job() {
    ++cluster_.event_counts[receiver_.is_drained() ? "job.left" : "job.handed_over"];
    for (const auto& [attempt, backup] : host_.backups)
      cluster_.checker.record_quarantine(host_, backup.copy);
    while (!host_.slots.empty()) clear_slot(host_.slots.begin()->first);
    post_input([&host = host_] { host.start_next_job(); });
  }

  // After lost decisions, the client refuses a frame of an ended run, and a new worker takes it.
  void check_run_table(const FrameCopy& copy) {
    if (!host_.run_ends.record_delivery(host_, copy.key))
      ++cluster_.event_counts["delivery_after_run_end"];
    const RunTable& table = host_.run_ends.get_table();
    const auto names = table.find_run(copy.key.run_id)->sender_names.value_or(table.sender_names);
    for (const auto& [piece_id, piece] : copy.pieces) {
      const std::string name =
          to_integer(piece_id) < names.size() ? names[to_integer(piece_id)] : "";
      require_property(name.empty() || name == piece.sender->get_name(),
                       "wrong answer: {} names {} as the sender of a piece of {}", host_.get_name(),
                       name, copy.key);
      ++cluster_.event_counts[name.empty() ? "sender_name.unknown" : "sender_name.known"];
    }
  }

  void publish_runs(const RunTable& table) override { host_.run_ends.record_table(table); }
  void set_offer_deadline(TimePoint deadline) override { offer_deadline_ = deadline; }
  void set_redelivery_time(TimePoint time) override { redelivery_time_ = time; }

  // A frame is reconstructed in one step, at the end of each processing time.
  void run_worker() {
    if (host_.has_worker && !offers_.empty() && get_local_time() < offer_deadline_) {
      const auto [slot_index, is_marked] = offers_.front();
      offers_.pop_front();
      ForkingReceiver::Slot& slot = host_.slots.at(slot_index);
      cluster_.checker.record_delivery(host_, slot.copy,
                                       is_marked || get_local_time() >= redelivery_time_);
      check_run_table(slot.copy);
      slot.is_released = true;
      receiver_.release_slot(slot_index);
    }
    post_input_after(host_.processing_time, [this] { run_worker(); });
  }

  bool can_reach(const Host& source) const {
    return source.get_process() != nullptr && !source.get_process()->is_paused() &&
           (&source == &host_ || cluster_.network.is_reachable(source, host_));
  }

  // Adds the pieces that are in transfer to `copy`, and returns the senders of the others.
  std::vector<SenderId> collect_pieces(const Assembly& assembly, FrameCopy& copy) const {
    std::vector<SenderId> missing_senders;
    const auto& piece_ids = assembly.piece_ids.empty() ? assembly.senders : assembly.piece_ids;
    for (std::size_t index = 0; index < assembly.senders.size(); ++index) {
      const ForkingSender& sender = *sender_order_.at(to_integer(assembly.senders[index]));
      if (const auto serial = sender.find_sent_piece(assembly); serial && can_reach(sender)) {
        copy.pieces[piece_ids.at(index)] = {&sender, *serial};
      } else {
        missing_senders.push_back(assembly.senders[index]);
      }
    }
    return missing_senders;
  }

  std::optional<FrameCopy> fetch_copy(const Assembly& assembly) const {
    if (!assembly.source) {
      FrameCopy copy{assembly.key, assembly.run_uid};
      return collect_pieces(assembly, copy).empty() ? std::optional(copy) : std::nullopt;
    }
    const ForkingReceiver& source =
        *std::ranges::find(cluster_.receivers, assembly.source->address, &Host::get_name);
    if (source.get_profile().name != assembly.source->name) return std::nullopt;
    std::vector<const FrameCopy*> copies = source.list_copies();
    std::erase_if(copies, [&](const FrameCopy* copy) { return copy->key != assembly.key; });
    if (copies.empty() || !can_reach(source)) return std::nullopt;
    return *copies[get_environment().get_random().draw_bits() % copies.size()];
  }

  void poll_assembly(AttemptId attempt) {
    post_input_after(kTransferTime, [=, this] {
      if (!assemblies_.contains(attempt)) return;
      const std::optional<FrameCopy> copy = fetch_copy(assemblies_.at(attempt));
      if (!copy) return poll_assembly(attempt);
      const Assembly assembly = assemblies_.extract(attempt).mapped();
      cluster_.checker.record_assembly(host_, *copy);
      if (assembly.slot_index < kMaxSlotCount) {
        host_.slots[assembly.slot_index] = {*copy, assembly.run_uid, assembly.extent};
        return receiver_.complete_assembly(attempt, copy->compute_digest());
      }
      host_.backups[attempt] = {*copy, assembly.run_uid, assembly.origin};
      receiver_.set_backup_status(attempt, SlotStatus::kWriting, copy->compute_digest());
      receiver_.set_backup_status(attempt, SlotStatus::kComplete);
    });
  }

  void send_to_replica(ReplicaIndex replica, ByteView message) override {
    send_message(replica, message);
  }

  void check_extent(const Assembly& assembly) {
    std::vector<Extent> used_extents;
    for (const auto& [slot_index, slot] : host_.slots) {
      if (!slot.is_released) used_extents.push_back(slot.extent);
    }
    for (const auto& [attempt, other] : assemblies_) used_extents.push_back(other.extent);
    check_built_extent(assembly, used_extents, cluster_.shape.buffer_bytes);
    const bool is_listed = listed_extents_[assembly.key] == assembly.extent;
    ++cluster_.event_counts[is_listed ? "extent.built" : "extent.displaced"];
  }

  void begin_assembly(const Assembly& assembly) override {
    require_property(!host_.slots.contains(assembly.slot_index),
                     "{} builds {} in a slot that has a frame", host_.get_name(), assembly.key);
    if (cluster_.shape.buffer_bytes != 0 && assembly.slot_index < kMaxSlotCount)
      check_extent(assembly);
    assemblies_[assembly.attempt] = assembly;
    poll_assembly(assembly.attempt);
  }

  AssemblyProgress get_progress(AttemptId attempt) override {
    if (!assemblies_.contains(attempt) || assemblies_.at(attempt).source) return {};
    FrameCopy copy;
    return {.missing_senders = collect_pieces(assemblies_.at(attempt), copy)};
  }

  void cancel_assembly(AttemptId attempt) override { assemblies_.erase(attempt); }

  void offer_slot(SlotIndex slot_index, bool is_possible_redelivery) override {
    const FrameCopy& copy = host_.slots.at(slot_index).copy;
    cluster_.checker.check_offer(host_, copy, listed_digests_[copy.key]);
    host_.slots.at(slot_index).was_offered = true;
    offers_.emplace_back(slot_index, is_possible_redelivery);
  }

  bool withdraw_slot(SlotIndex slot_index) override {
    std::erase_if(offers_, [&](const auto& offer) { return offer.first == slot_index; });
    return true;
  }

  void clear_slot(SlotIndex slot_index) override {
    if (const auto slot = host_.slots.extract(slot_index)) {
      cluster_.checker.check_deletion(host_, slot.mapped().copy, "slot");
    }
  }

  void quarantine_slot(SlotIndex slot_index) override {
    // A superseded process cannot claim a copy that a recovery has lost.
    if (!receiver_.is_superseded() || !cluster_.shape.loses_decisions)
      check_slot_quarantine(host_, host_.slots.at(slot_index));
    post_input_after(kSyncTime, [=, this] {
      cluster_.checker.record_quarantine(host_, host_.slots.at(slot_index).copy);
      receiver_.complete_quarantine(slot_index);
    });
  }

  void begin_backup(const Assembly& assembly) override { begin_assembly(assembly); }

  void list_backups(std::uint64_t /*copy_token*/) override {
    post_input_after(kSyncTime, [this] {
      for (const auto& [attempt, backup] : std::map(host_.backups)) {
        const FrameCopy& copy = backup.copy;
        receiver_.add_stored_backup({copy.key, attempt, backup.run_uid, copy.compute_digest(),
                                     copy.count_bytes(), copy.count_bytes(), /*is_version2=*/false,
                                     backup.origin});
      }
    });
  }

  void find_backup(const StoredBackup& backup) override {
    post_input_after(kSyncTime, [this, attempt = backup.attempt] {
      receiver_.set_backup_status(
          attempt, host_.backups.contains(attempt) ? SlotStatus::kComplete : SlotStatus::kMissing);
    });
  }

  void delete_backup(const AttemptKey& backup) override {
    assemblies_.erase(backup.attempt);
    if (const auto file = host_.backups.extract(backup.attempt)) {
      cluster_.checker.check_deletion(host_, file.mapped().copy, "backup");
    }
  }

  void connect_to_senders(ReceiverId /*receiver_id*/, Incarnation /*incarnation*/) override {}
  void set_log_position(LogPosition /*position*/) override {}
  void resume_assembly(AttemptId /*attempt*/) override {}
  void reach_fault_point(FaultPoint /*point*/) override {}

  ForkingReceiver& host_;
  ForkingCluster& cluster_ = host_.cluster;
  const SenderOrder sender_order_ = cluster_.sender_order;
  Receiver receiver_;
  ViewObserver views_;
  std::map<AttemptId, Assembly> assemblies_;
  std::map<FrameKey, FrameDigest> listed_digests_;  // From the latest view that has the key.
  std::map<FrameKey, Extent> listed_extents_;       // The same.
  std::deque<std::pair<SlotIndex, bool>> offers_;
  TimePoint offer_deadline_ = kNever;
  TimePoint redelivery_time_ = kNever;
};

}  // namespace

ForkingReceiver::ForkingReceiver(ForkingCluster& owner, std::size_t index,
                                 ForkingShape::Receiver receiver_shape)
    : ForkingHost(owner, fmt::format("receiver-{}", index)), shape(std::move(receiver_shape)) {
  if (shape.machine_name.empty()) shape.machine_name = get_name();
}

ReceiverProfile ForkingReceiver::get_profile() const {
  const std::uint64_t buffer_bytes = cluster.shape.buffer_bytes;
  return {.name = shape.is_job ? fmt::format("{}-job-{}", get_name(), job_number) : get_name(),
          .slot_count = shape.slot_count,
          .slot_bytes = buffer_bytes == 0 ? 4096 : buffer_bytes,
          .capacity_hz = 1,
          .is_job = shape.is_job,
          .retire_after = shape.is_job ? kJobRetirementDelay : 0ms,
          .buffer_bytes = buffer_bytes};
}

void ForkingReceiver::start_next_job() {
  kill_process();
  cluster.checker.record_fault(*this);
  slots.clear();
  backups.clear();
  std::ranges::fill(journal, 0);
  run_ends = {};
  ++job_number;
  start_process();
}

std::vector<const FrameCopy*> ForkingReceiver::list_copies() const {
  std::vector<const FrameCopy*> copies;
  for (const auto& [slot_index, slot] : slots) copies.push_back(&slot.copy);
  for (const auto& [attempt, backup] : backups) copies.push_back(&backup.copy);
  return copies;
}

std::unique_ptr<Process> ForkingReceiver::create_process() {
  return std::make_unique<ReceiverMachine>(*this);
}

}  // namespace tfb::simulation
