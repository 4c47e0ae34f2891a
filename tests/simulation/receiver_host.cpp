#include "receiver_host.h"

#include "protocol/uplink.h"
#include "receiver_process.h"

namespace tfb::simulation {

ReceiverHost::ReceiverHost(ClusterContext& context, std::size_t index, std::string_view name_suffix)
    : Host(context.environment, make_receiver_name(index).append(name_suffix),
           context.scenario.max_wake_latency),
      context_(context),
      index_(index),
      shape_(context.scenario.receivers[index]),
      slots_(shape_.slot_count),
      slots_copy_(slots_) {
  context.receivers_by_address[get_address()] = this;
  if (shape_.job && shape_.job->start_time) destroy_machine();
}

std::string ReceiverHost::get_address() const {
  const std::optional<LinkPlan>& links = context_.scenario.links;
  if (!links || links->has_separate_hosts) return get_name();
  return fmt::format("link-{}:{}", index_ / links->receivers_per_link, get_name());
}

ReceiverProfile ReceiverHost::get_profile() const {
  Labels labels;
  if (const auto& links = context_.scenario.links; links && !links->has_separate_hosts)
    labels[kUplinkLabel] = std::to_string(index_ / links->receivers_per_rack);
  return {.name = make_receiver_name(index_),
          .labels = labels,
          .slot_count = shape_.slot_count,
          .slot_bytes = buffer_bytes_ == 0 ? context_.scenario.get_slot_bytes() : buffer_bytes_,
          .capacity_hz = shape_.get_capacity_hz(),
          .worker_count = shape_.worker_count,
          .is_job = shape_.job.has_value(),
          .retire_after = shape_.job ? kJobRetirementDelay : 0ms,
          .buffer_bytes = buffer_bytes_};
}

// The log may still list frames for this receiver, which then do not all fit.
void ReceiverHost::resize_buffer() {
  if (shape_.buffer_bytes == 0) return;
  buffer_bytes_ = context_.get_random().draw_element<std::uint64_t>(
      {shape_.buffer_bytes, shape_.buffer_bytes, context_.scenario.get_slot_bytes(), 0});
}

bool ReceiverHost::is_ready() const {
  return get_process() != nullptr && get_receiver_process()->is_ready();
}

void ReceiverHost::check_assignment(const FrameAssigned& assignment) const {
  const ReceiverProcess* process = get_receiver_process();
  if (process == nullptr || process->get_incarnation() != assignment.incarnation) return;
  std::set<FrameKey> frames = context_.history.receivers[index_].frames;
  for (const Slot& slot : slots_) {
    if (slot.state == SlotState::kReleased || slot.is_quarantined) {
      frames.erase(slot.key);
    } else if (slot.state != SlotState::kEmpty && assignment.number != 0) {
      frames.insert(slot.key);
    }
  }
  require_property(frames.size() <= slots_.size(),
                   "P4: {} is assigned to {}, which has no free slot", assignment.key, get_name());
}

void ReceiverHost::destroy_machine() {
  is_destroyed_ = true;
  cut_power();
  wipe_disk();
  begin_absence();
}

void ReceiverHost::begin_absence() {
  ReceiverHistory& history = context_.history.receivers[index_];
  history.fault_intervals.push_back({context_.environment.get_time(), Duration::max()});
  if (shape_.job) history.absence_intervals.push_back(history.fault_intervals.back());
}

void ReceiverHost::start_job() {
  is_destroyed_ = false;
  ReceiverHistory& history = context_.history.receivers[index_];
  history.fault_intervals.front().end = context_.environment.get_time();
  history.absence_intervals.front().end = context_.environment.get_time();
  restore_power();
}

// The job's workers end with it.
void ReceiverHost::end_job_runs() {
  require_property(!run_ends_.has_open_run(), "run end: {} has left with an open run", get_name());
  run_ends_ = {};
}

void ReceiverHost::finish_job() {
  end_job_runs();
  if (is_job_ending) context_.environment.schedule_after(0s, [this] { destroy_machine(); });
}

void ReceiverHost::set_offer_deadline(TimePoint deadline) {
  if (std::exchange(offer_deadline_, deadline) == deadline) return;
  context_.environment.schedule_after(draw_wake_latency(), [this] { acquire_offered_slots(); });
}

void ReceiverHost::stop_workers() {
  ++worker_stop_count_;
  ++worker_generation_;
  hung_slots_.clear();
  record_worker_fault();
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if (slots_[index].state == SlotState::kHeld) finish_reconstruction(index, true);
  }
}

void ReceiverHost::restart_workers() {
  --worker_stop_count_;
  acquire_offered_slots();
}

void ReceiverHost::resume_workers() {
  --worker_hang_count_;
  for (const SlotIndex index : std::exchange(hung_slots_, {})) {
    schedule_completion(index, context_.get_random().draw_duration(0s, shape_.processing_time));
  }
  acquire_offered_slots();
}

void ReceiverHost::arm_fault_point(FaultPoint point, std::function<void(Process&)> action) {
  armed_fault_point_ = point;
  fault_point_action_ = std::move(action);
}

std::unique_ptr<Process> ReceiverHost::create_process() {
  offered_slots_.clear();
  offer_deadline_ = kNever;
  std::vector<StoredSlot> stored_slots;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    slot.is_quarantined = false;
    if (slot.state == SlotState::kBuilding) slot = {};
    if (slot.state == SlotState::kOffered) slot.state = SlotState::kSealed;
    if (slot.state == SlotState::kEmpty) continue;
    StoredSlot stored{index, slot.key, StoredSlotState::kSealed, slot.delivery_count,
                      slot.lost_worker_count};
    stored.frame_digest = slot.frame_digest;
    stored.frame_bytes = slot.frame_bytes;
    if (slot.state != SlotState::kReleased) stored.extent = slot.extent;
    if (slot.state == SlotState::kHeld) stored.state = StoredSlotState::kHeld;
    if (slot.state == SlotState::kReleased) stored.state = StoredSlotState::kReleased;
    stored_slots.push_back(stored);
  }
  return std::make_unique<ReceiverProcess>(*this, std::move(stored_slots));
}

// The slots are on tmpfs, or on a disk that has the sealed frames but not what workers did.
void ReceiverHost::handle_power_loss() {
  std::vector<Slot> slots = slots_;
  const bool is_on_tmpfs = context_.get_random().draw_bool(0.5);
  for (Slot& slot : slots) {
    if (is_on_tmpfs || slot.is_overwritten) slot = {};
    if (slot.state > SlotState::kSealed)
      slot = {SlotState::kSealed, slot.key, slot.frame_digest, slot.frame_bytes, slot.extent};
  }
  replace_slots(std::move(slots));
}

ReceiverProcess* ReceiverHost::get_receiver_process() const {
  return static_cast<ReceiverProcess*>(get_process());
}

void ReceiverHost::replace_slots(std::vector<Slot> slots) {
  stop_workers();
  for (const Slot& slot : slots_) {
    if (slot.state >= SlotState::kSealed)
      context_.history.frames[slot.key].is_copy_destroyed = true;
  }
  slots_ = std::move(slots);
  offered_slots_.clear();
  for (Slot& slot : slots_) {
    if (slot.state == SlotState::kHeld) slot.state = SlotState::kSealed;
  }
  restart_workers();
}

void ReceiverHost::check_offer(FrameKey key, bool is_possible_redelivery,
                               Incarnation incarnation) const {
  const FrameHistory& frame = context_.history.frames[key];
  const ReceiverHistory& receiver = context_.history.receivers[index_];
  require_property(frame.owner_index.has_value(), "P2: {} delivers {}, which is not saved",
                   get_name(), key);
  // A superseded process may act on the last view that it received while it was current.
  if (receiver.has_had_duplicate && incarnation != receiver.incarnation) return;
  // No worker can acquire this offer, or it is that of a last copy in a handover.
  if (shape_.job && receiver.has_been_retired && (is_lease_expired() || offer_deadline_ == kNever))
    return;
  require_property(frame.owner_index == index_, "P2: {} delivers {}, which receiver-{} saved",
                   get_name(), key, *frame.owner_index);
  require_property(!frame.is_requeued, "P2: {} delivers {}, which it has requeued", get_name(),
                   key);
  require_property(is_possible_redelivery || frame.delivery_count == 0,
                   "P2: {} delivers {} again without the redelivery mark", get_name(), key);
  require_property(!frame.is_released && (!frame.is_reconstructed || frame.is_copy_destroyed),
                   "P2: {} delivers {} after its release", get_name(), key);
  require_property(frame.holder_count == 0 || frame.is_copy_destroyed,
                   "P2: {} delivers {} while a worker holds it", get_name(), key);
}

void ReceiverHost::offer_slot(SlotIndex slot_index, bool is_possible_redelivery) {
  slots_[slot_index].state = SlotState::kOffered;
  slots_[slot_index].is_possible_redelivery = is_possible_redelivery;
  offered_slots_.push_back(slot_index);
  context_.environment.schedule_after(draw_wake_latency(), [this] { acquire_offered_slots(); });
}

void ReceiverHost::acquire_offered_slots() {
  while (!offered_slots_.empty() && has_idle_worker()) {
    if (is_lease_expired()) {
      ++context_.history.event_counts["job.offer_suspended"];
      return;
    }
    require_property(offer_deadline_ == kNever || !context_.history.receivers[index_].is_retired,
                     "lease: a worker of {} acquires a frame after the retirement", get_name());
    const SlotIndex index = offered_slots_.front();
    offered_slots_.pop_front();
    Slot& slot = slots_[index];
    FrameHistory& frame = context_.history.frames[slot.key];
    context_.environment.write_trace(TraceLevel::kPieces, "{}: a worker acquires {}", get_name(),
                                     slot.key);
    require_property(run_ends_.record_delivery(*this, slot.key),
                     "run end: {} delivers {} after the end of its run", get_name(), slot.key);
    if (!slot.is_possible_redelivery) {
      require_property(!std::exchange(frame.has_unmarked_delivery, true),
                       "P2: {} is delivered twice without the redelivery mark", slot.key);
    }
    if (frame.delivery_count++ > 0) ++context_.history.event_counts["redelivery"];
    ++frame.holder_count;
    DeliveryHistory& deliveries = frame.counted_deliveries;
    if (deliveries.delivery_count++ == 0) deliveries.first_time = context_.environment.get_time();
    ++slot.delivery_count;
    ++busy_worker_count_;
    slot.state = SlotState::kHeld;
    const Duration processing_time =
        scale_duration(shape_.processing_time, context_.get_random().draw_real(0.8, 1.2));
    schedule_completion(index, processing_time + extra_processing_time);
  }
}

void ReceiverHost::schedule_completion(SlotIndex slot_index, Duration delay) {
  context_.environment.schedule_after(delay, [this, slot_index, generation = worker_generation_] {
    if (generation != worker_generation_) return;
    if (worker_hang_count_ > 0) return hung_slots_.push_back(slot_index);
    const bool is_poison = context_.history.frames[slots_[slot_index].key].is_poison;
    finish_reconstruction(slot_index, is_poison || worker_defect_count > 0);
    acquire_offered_slots();
  });
}

bool ReceiverHost::has_idle_worker() const {
  return worker_stop_count_ + worker_hang_count_ == 0 && busy_worker_count_ < shape_.worker_count;
}

WorkerStatus ReceiverHost::get_worker_status() const {
  WorkerStatus status{.has_open_offer = !offered_slots_.empty(),
                      .has_unread_signal = !has_idle_worker()};
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if (slots_[index].state == SlotState::kHeld) status.held_slots.push_back({index});
  }
  return status;
}

void ReceiverHost::finish_reconstruction(SlotIndex slot_index, bool is_worker_lost) {
  Slot& slot = slots_[slot_index];
  FrameHistory& frame = context_.history.frames[slot.key];
  context_.environment.write_trace(TraceLevel::kPieces, "{}: the worker {} {}", get_name(),
                                   is_worker_lost ? "exits holding" : "releases", slot.key);
  --busy_worker_count_;
  --frame.holder_count;
  if (is_worker_lost && get_process() != nullptr) {
    ++frame.counted_deliveries.crash_count;
    ++frame.crash_counts[index_];
  }
  frame.is_reconstructed |= !is_worker_lost;
  slot.state = is_worker_lost ? SlotState::kSealed : SlotState::kReleased;
  if (ReceiverProcess* process = get_receiver_process()) {
    process->notify_worker_done(slot_index, is_worker_lost);
  }
}

}  // namespace tfb::simulation
