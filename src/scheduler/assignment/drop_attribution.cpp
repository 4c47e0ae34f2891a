#include "scheduler/assignment/drop_attribution.h"

#include <algorithm>

namespace tfb {

namespace {

template <typename Id, typename History>
const History& find_history(const std::map<Id, History>& histories, Id id) {
  static const History empty;
  const auto entry = histories.find(id);
  return entry == histories.end() ? empty : entry->second;
}

// A stall is declared only at its end. If the declared ones took kSlackShare of the sender's time,
// and some of the frame's `samples`, they also stand for its silence since. An exit is no stall.
SampleMask get_sender_stalls(const PolicyContext& context, SenderId sender_id, SampleMask samples,
                             const SampleGrid& grid) {
  const SampleHistory& stalls =
      find_history(context.farm.get_queues().get_senders(), sender_id).stalls;
  const SenderHealth& sender = context.farm.get_sender(sender_id);
  const SampleMask declared = stalls.get_samples(grid);
  const bool is_starved = (declared & samples) != 0 && !sender.has_exited &&
                          std::popcount(stalls.get_samples({context.timing, sender.status_time})) >
                              kSlackShare * SampleGrid::kSampleCount;
  return is_starved ? declared | grid.select_samples(sender.status_time) : declared;
}

}  // namespace

// Gives each sample to the causes of the first rank that has one for it.
class DropAttribution::Tally {
 public:
  Tally(SampleMask samples, const SampleGrid& grid) : grid_(grid), free_samples_(samples) {}

  const SampleGrid& get_grid() const { return grid_; }
  // During `samples`, the frame waited for no other sender than these.
  void restrict_senders(const std::vector<SenderId>& senders, SampleMask samples) {
    restrictions_.emplace_back(&senders, samples);
  }
  void add_sender(Attribution attribution, SenderId id, SampleMask samples) {
    for (const auto& [senders, restricted_samples] : restrictions_) {
      if (!std::ranges::binary_search(*senders, id)) samples &= ~restricted_samples;
    }
    add_node(sender_causes_.at(to_integer(attribution)), to_integer(id), samples);
  }
  void add_receiver(Attribution attribution, ReceiverId id, SampleMask samples) {
    add_node(receiver_causes_.at(to_integer(attribution)), to_integer(id), samples);
  }
  void end_rank() { free_samples_ &= ~taken_samples_; }
  SampleMask get_receiver_samples(Attribution attribution) const {
    return receiver_causes_.at(to_integer(attribution)).samples;
  }
  SampleMask get_free_samples() const { return free_samples_; }

  // It names the senders that have over half as many samples as the first, or the first receiver.
  Result find_longest_cause() const {
    Result result;
    for (const auto* causes : {&sender_causes_, &receiver_causes_}) {
      for (const Attribution kind :
           {Attribution::kUnreachable, Attribution::kCpu, Attribution::kLink}) {
        const Cause& cause = causes->at(to_integer(kind));
        if (grid_.get_duration(cause.samples) <= result.duration) continue;
        result = {.attribution = kind, .duration = grid_.get_duration(cause.samples)};
        const auto count_samples = [](const auto& entry) { return std::popcount(entry.second); };
        const auto first = std::ranges::max_element(cause.nodes, {}, count_samples);
        if (causes == &receiver_causes_) {
          result.receiver_id = static_cast<ReceiverId>(first->first);
          continue;
        }
        for (const auto& entry : cause.nodes) {
          if (2 * count_samples(entry) > count_samples(*first))
            result.senders.push_back(static_cast<SenderId>(entry.first));
        }
      }
    }
    return result;
  }

 private:
  struct Cause {
    SampleMask samples = 0;
    std::map<std::uint32_t, SampleMask> nodes;
  };
  using Causes = std::array<Cause, to_integer(Attribution::kCount)>;

  void add_node(Cause& cause, std::uint32_t node_index, SampleMask samples) {
    samples &= free_samples_;
    if (samples == 0) return;
    taken_samples_ |= samples;
    cause.samples |= samples;
    cause.nodes[node_index] |= samples;
  }

  SampleGrid grid_;
  SampleMask free_samples_;
  SampleMask taken_samples_ = 0;
  std::vector<std::pair<const std::vector<SenderId>*, SampleMask>> restrictions_;
  Causes sender_causes_;
  Causes receiver_causes_;
};

bool DropAttribution::is_selected(ReceiverId receiver_id) const {
  const ClusterState& state = context_.state;
  return to_integer(receiver_id) < state.receivers.size() &&
         context_.partition.has_receiver(state.get_receiver(receiver_id));
}

// Hosts that limit the rate to each receiver give most senders a queue, on links that are idle.
bool DropAttribution::are_host_queues_rare(const SampleGrid& grid) const {
  std::vector<int> counts;
  for (const auto& [sender_id, queues] : context_.farm.get_queues().get_senders()) {
    if (context_.partition.run.contains_sender(sender_id))
      counts.push_back(std::popcount(queues.busy_link.get_samples(grid)));
  }
  const int max_count = counts.empty() ? 0 : std::ranges::max(counts);
  return 2 * std::ranges::count_if(counts, [&](int count) { return 2 * count > max_count; }) <=
         std::ssize(context_.partition.run.senders);
}

// A few frames in a row keep any link busy. The links are the limit only if that holds for half of
// the receivers in service.
bool DropAttribution::are_receiver_links_busy(const SampleGrid& grid, TimePoint now) const {
  const ClusterState& state = context_.state;
  const auto busy_count =
      std::ranges::count_if(context_.farm.get_queues().get_receivers(), [&](const auto& entry) {
        return entry.second.busy_link.get_samples(grid) != 0 && is_selected(entry.first);
      });
  const auto is_in_service = [&](const auto& entry) {
    const ReceiverRecord& receiver = state.get_receiver(entry.second);
    return context_.partition.has_receiver(receiver) && receiver.accepts_frames() &&
           context_.farm.is_receiver_up(state, entry.second, now);
  };
  return busy_count > 0 &&
         2 * busy_count >= std::ranges::count_if(state.receiver_ids, is_in_service);
}

SampleMask DropAttribution::get_link_samples(const StatedQueues& queues, NodeRole role,
                                             const SampleGrid& grid) const {
  const bool counts_busy_link =
      role == NodeRole::kSender ? counts_busy_senders_ : counts_busy_receivers_;
  return queues.link.get_samples(grid) |
         (counts_busy_link ? queues.busy_link.get_samples(grid) : 0);
}

// A sender's declared stall explains its silence, and so does a full queue, which loses statuses.
void DropAttribution::add_sender_outages(Tally& tally) const {
  const SampleGrid& grid = tally.get_grid();
  const auto& senders = context_.farm.get_queues().get_senders();
  for (const auto& [id, history] : waits_.get_sender_outages()) {
    const StatedQueues& queues = find_history(senders, id);
    const SampleMask outages = history.get_samples(grid);
    const SampleMask stalls = get_sender_stalls(context_, id, tally.get_free_samples(), grid);
    SampleMask explained = stalls | queues.cpu.get_samples(grid);
    // The lost statuses would have repeated the statement.
    if (context_.farm.get_queues().has_data_contact(id) &&
        !context_.farm.get_sender(id).has_exited &&
        get_link_samples(queues, NodeRole::kSender, grid) != 0) {
      tally.add_sender(Attribution::kLink, id, outages & ~explained);
      explained = outages;
    }
    tally.add_sender(Attribution::kCpu, id, outages & stalls);
    tally.add_sender(Attribution::kUnreachable, id, outages & ~explained);
  }
  tally.end_rank();
}

// A queue that has lasted at most half as long as another is a burst, or a consequence.
void DropAttribution::add_sender_queues(Tally& tally) const {
  const SampleGrid& grid = tally.get_grid();
  std::vector<std::tuple<Attribution, SenderId, SampleMask>> statements;
  for (const auto& [id, queues] : context_.farm.get_queues().get_senders()) {
    if (!context_.partition.run.contains_sender(id)) continue;
    statements.emplace_back(Attribution::kCpu, id, queues.cpu.get_samples(grid));
    statements.emplace_back(Attribution::kLink, id,
                            get_link_samples(queues, NodeRole::kSender, grid));
  }
  int max_count = 0;
  for (const auto& [kind, id, samples] : statements)
    max_count = std::max(max_count, std::popcount(samples));
  for (const auto& [kind, id, samples] : statements) {
    if (2 * std::popcount(samples) > max_count) tally.add_sender(kind, id, samples);
  }
  tally.end_rank();
}

// Adds what the receiver has declared for `samples`.
void DropAttribution::add_receiver_waits(ReceiverId receiver_id, SampleMask samples,
                                         Tally& tally) const {
  const SampleGrid& grid = tally.get_grid();
  const StatedQueues& queues =
      find_history(context_.farm.get_queues().get_receivers(), receiver_id);
  const SampleMask cpu = queues.stalls.get_samples(grid) | queues.cpu.get_samples(grid);
  tally.add_receiver(Attribution::kCpu, receiver_id, samples & cpu);
  tally.add_receiver(Attribution::kLink, receiver_id,
                     samples & ~cpu & get_link_samples(queues, NodeRole::kReceiver, grid));
}

// Every frame needs every sender, so a sender's queue limits the farm, while one receiver's need
// not. A stall is no limit of the rate.
void DropAttribution::update_bottleneck(TimePoint now) {
  const SampleGrid grid(context_.timing, now);
  counts_busy_senders_ = are_host_queues_rare(grid);
  // The queues in most senders' hosts may as well be the limit.
  counts_busy_receivers_ = counts_busy_senders_ && are_receiver_links_busy(grid, now);
  Tally tally(grid.select_samples(now - kRateWindow), grid);
  add_sender_queues(tally);
  for (const auto& [id, queues] : context_.farm.get_queues().get_receivers()) {
    if (is_selected(id)) add_receiver_waits(id, ~queues.stalls.get_samples(grid), tally);
  }
  bottleneck_ = tally.find_longest_cause();
}

DropAttribution::Result DropAttribution::tally_waits(
    SampleMask samples, const std::vector<AttemptMonitor::Failure>& failures,
    const SampleGrid& grid) const {
  Tally tally(samples, grid);
  const auto add_silence = [&](ReceiverId id, SampleMask silence) {
    add_receiver_waits(id, silence, tally);
    tally.end_rank();
    // A full queue also loses reports, and with them the statements.
    const StatedQueues& queues = find_history(context_.farm.get_queues().get_receivers(), id);
    const bool has_queue = queues.link.get_samples(grid) != 0;
    tally.add_receiver(has_queue ? Attribution::kLink : Attribution::kUnreachable, id, silence);
    tally.end_rank();
  };
  const auto get_samples = [&](const AttemptMonitor::Failure& failure) {
    return grid.select_samples(failure.start_time, failure.end_time);
  };
  SampleMask stall_samples = 0;
  for (const AttemptMonitor::Failure& failure : failures) {
    if (failure.senders.empty()) {
      add_silence(failure.receiver_id, get_samples(failure));
    } else {
      tally.restrict_senders(failure.senders, get_samples(failure));
      stall_samples |= get_samples(failure);
    }
  }
  add_sender_outages(tally);
  for (const auto& [id, outages] : waits_.get_receiver_outages())
    add_silence(id, outages.get_samples(grid));
  const WaitRecorder::SlowPaths& paths = waits_.get_slow_paths();
  // A receiver's queue also slows some senders more than others.
  const SampleMask slow_samples =
      bottleneck_.receiver_id && bottleneck_.attribution == Attribution::kLink
          ? 0
          : paths.history.get_samples(grid);
  add_sender_queues(tally);
  tally.restrict_senders(paths.senders, slow_samples);
  for (const AttemptMonitor::Failure& failure : failures)
    add_receiver_waits(failure.receiver_id, get_samples(failure), tally);
  // Few receivers state a queue that they all have, so a statement also counts between attempts.
  for (const auto& [id, history] : waits_.get_awaited_receivers()) {
    const SampleMask awaited = history.get_samples(grid) & samples;
    if (awaited == 0) continue;
    const StatedQueues& queues = find_history(context_.farm.get_queues().get_receivers(), id);
    add_receiver_waits(
        id, (awaited | queues.link.get_samples(grid)) & ~(stall_samples | slow_samples), tally);
  }
  // A stall that is too short for an outage delays nothing while the pieces wait for a link.
  const SampleMask link_samples = tally.get_receiver_samples(Attribution::kLink);
  for (const auto& [id, queues] : context_.farm.get_queues().get_senders()) {
    if (context_.partition.run.contains_sender(id))
      tally.add_sender(Attribution::kCpu, id, queues.stalls.get_samples(grid) & ~link_samples);
  }
  tally.end_rank();
  Result result = tally.find_longest_cause();
  const Duration min_duration = scale_duration(grid.get_duration(samples), kSlackShare);
  const Duration stall_duration = grid.get_duration(stall_samples & tally.get_free_samples());
  if (stall_duration > result.duration) {
    const auto& longest = *std::ranges::max_element(failures, {}, [&](const auto& failure) {
      return std::popcount(get_samples(failure) & tally.get_free_samples());
    });
    result = {Attribution::kPath, longest.senders, longest.receiver_id, stall_duration};
  }
  if (result.duration > min_duration) return result;
  // This locates the wait least well, so it does not compete with the others.
  const Duration duration = grid.get_duration(samples & slow_samples);
  if (duration <= min_duration) return {};
  return {Attribution::kPath, paths.senders, paths.receiver_id, duration};
}

DropAttribution::Result DropAttribution::find_longest_wait(FrameKey key, TimePoint start_time,
                                                           bool is_overload, TimePoint now) const {
  const SampleGrid grid(context_.timing, now);
  const SampleMask samples = grid.select_samples(start_time) & ~waits_.get_scheduler_waits(grid);
  if (const FrameRecord* record = context_.state.find_frame(key)) {
    auto failures = waits_.list_failures(key.frame_id, record->attempt, now);
    // The losses of a full queue stall the attempts on healthy paths.
    if (is_overload || bottleneck_.attribution != Attribution::kUndetermined)
      std::erase_if(failures, [](const auto& failure) { return !failure.senders.empty(); });
    if (!failures.empty()) return tally_waits(samples, failures, grid);
  }
  if (shared_result_.time != now || shared_result_.samples != samples)
    shared_result_ = {now, samples, tally_waits(samples, {}, grid)};
  return shared_result_.result;
}

std::optional<Attribution> DropAttribution::find_sender_cause(SenderId sender_id,
                                                              TimePoint start_time,
                                                              TimePoint end_time,
                                                              TimePoint now) const {
  const SampleGrid grid(context_.timing, now);
  const SampleMask samples = grid.select_samples(start_time, end_time);
  const StatedQueues& queues = find_history(context_.farm.get_queues().get_senders(), sender_id);
  const SampleMask cpu = samples & (get_sender_stalls(context_, sender_id, samples, grid) |
                                    queues.cpu.get_samples(grid));
  const SampleMask outages = find_history(waits_.get_sender_outages(), sender_id).get_samples(grid);
  const std::array causes{
      std::pair(std::popcount(cpu), Attribution::kCpu),
      std::pair(std::popcount(samples & ~cpu & outages), Attribution::kUnreachable),
      std::pair(std::popcount(samples & ~cpu & get_link_samples(queues, NodeRole::kSender, grid)),
                Attribution::kLink)};
  const auto [count, attribution] = std::ranges::max(causes);
  if (count <= kSlackShare * std::popcount(samples)) return std::nullopt;
  return attribution;
}

}  // namespace tfb
