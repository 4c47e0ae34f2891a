#include "scheduler/run_requests.h"

#include <fmt/core.h>

#include <set>

#include "scheduler/run_supervisor.h"

namespace tfb {

RunPlanner::RunPlanner(const RequestContext& context, RequestPlan& plan)
    : context_(context),
      state_(context.leader.get_state()),
      boundaries_(state_, context.leader.get_tracker(), context.options.consensus.timing,
                  context.now),
      plan_(plan) {}

Refusal RunPlanner::operator()(const StartRunRequest& request) {
  const RunInfo& current = state_.run;
  const RunInfo run{
      .run_id = request.run_id.value_or(state_.run_catalog.find_unused_run_id(current.run_id)),
      .state = RunState::kRunning,
      .first_frame_id = request.first_frame_id,
      .senders = select_senders(request.senders),
      .receivers = request.receivers};
  if (current.is_active()) {
    const bool is_repeat =
        current.state == RunState::kRunning &&
        request.run_id.value_or(current.run_id) == current.run_id &&
        (request.is_start_open || run.first_frame_id == current.first_frame_id) &&
        run.senders == current.senders && run.receivers == current.receivers;
    if (is_repeat) return std::nullopt;
    return fmt::format("run {} is still active: stop it first", current.run_id);
  }
  if (auto refusal = check_run_id(run.run_id)) return refusal;
  if (run.first_frame_id > kMaxFrameId) {
    return fmt::format("first_frame_id={} exceeds {}", run.first_frame_id, kMaxFrameId);
  }
  if (auto refusal = check_senders(run.senders)) return refusal;
  if (auto refusal = check_receivers(run, request.allow_unready_receivers)) return refusal;
  plan_.commands.emplace_back(RunChanged{run});
  if (request.is_start_open) plan_.commands.emplace_back(SetRunStart{run.run_id});
  return std::nullopt;
}

Refusal RunPlanner::operator()(const ContinueRunRequest& request) {
  const RunInfo& current = state_.run;
  if (!can_continue_run(state_) ||
      state_.run_catalog.find_last_of_series(request.previous_run_id) != current.run_id) {
    return fmt::format("run {} is no longer running", request.previous_run_id);
  }
  std::vector<SenderId> senders;
  for (std::size_t index = 0; index < state_.listed_sender_count; ++index) {
    const auto id = static_cast<SenderId>(index);
    if (request.selects_sender(state_.senders[index].profile.name, current.contains_sender(id))) {
      senders.push_back(id);
    }
  }
  if (senders == current.senders && request.run_id.value_or(current.run_id) == current.run_id) {
    plan_.message = fmt::format("run {} is already as requested", current.run_id);
    return std::nullopt;
  }
  const RunId run_id =
      request.run_id.value_or(state_.run_catalog.find_unused_run_id(current.run_id));
  if (auto refusal = check_run_id(run_id)) return refusal;
  if (auto refusal = check_senders(senders)) return refusal;
  if (state_.run_catalog.stopping_runs.size() + 2 >= RunCatalog::kMaxRunCount) {
    return fmt::format("{} continued runs still have frames without an outcome",
                       state_.run_catalog.stopping_runs.size());
  }
  if (auto refusal = check_inclusion(senders, request.allow_unready_receivers)) return refusal;
  if (request.is_dry_run) return std::nullopt;
  plan_.commands = prepare_continuation(context_.leader, context_.farm, request.run_id,
                                        std::move(senders), /*is_automatic=*/false, context_.now);
  if (!plan_.commands.empty()) return std::nullopt;
  plan_.node_names.clear();
  return fmt::format("run {} ends before the change would take effect", current.run_id);
}

Refusal RunPlanner::operator()(const StopRunRequest& request) {
  const RunInfo& run = state_.run;
  const RunId run_id =
      state_.run_catalog.find_last_automatic_run(request.run_id.value_or(run.run_id));
  if (run_id != run.run_id) {
    if (!state_.run_catalog.has_started(run_id)) {
      return fmt::format("run_id={} has not been started: the latest is run_id={}", run_id,
                         run.run_id);
    }
    plan_.message = fmt::format("run {} is not active; run {} is unchanged", run_id, run.run_id);
    return std::nullopt;
  }
  if (request.drop_incomplete_frames) plan_.commands.emplace_back(ConfirmRunEnd{run.run_id});
  if (!run.is_active()) return std::nullopt;
  if (request.last_frame_id > kMaxFrameId) {
    return fmt::format("last_frame_id={} exceeds {}", *request.last_frame_id, kMaxFrameId);
  }
  if (request.last_frame_id) {
    if (auto refusal = check_last_frame_id(*request.last_frame_id)) return refusal;
  } else if (!request.drop_incomplete_frames && !state_.is_run_end_reached) {
    if (auto refusal = check_silent_senders(request.accepts_provisional_end)) return refusal;
  }
  plan_stop(request.last_frame_id);
  if (!request.last_frame_id || request.has_readout_ended) {
    plan_.commands.emplace_back(ReachRunEnd{run.run_id});
  }
  if (request.drop_incomplete_frames) drop_incomplete_frames();
  return std::nullopt;
}

std::vector<SenderId> RunPlanner::select_senders(const NodeSelector& selector) const {
  std::vector<SenderId> senders;
  for (std::size_t index = 0; index < context_.options.senders.size(); ++index) {
    const SenderProfile& profile = context_.options.senders[index];
    if (matches_selector(selector, profile.name, profile.labels)) {
      senders.push_back(static_cast<SenderId>(index));
    }
  }
  return senders;
}

Refusal RunPlanner::check_run_id(RunId run_id) const {
  const RunCatalog& catalog = state_.run_catalog;
  if (!catalog.has_started(run_id)) return std::nullopt;
  if (catalog.entries.contains(run_id) || run_id > catalog.forgotten_run_id) {
    return fmt::format("run_id={} has been used: the next unused one is {}", run_id,
                       catalog.find_unused_run_id(run_id));
  }
  return fmt::format("run_id={} may have been used: expected more than {}", run_id,
                     catalog.forgotten_run_id);
}

Refusal RunPlanner::check_senders(const std::vector<SenderId>& senders) {
  if (!has_sender_list(state_, make_sender_list(context_.options).names)) {
    return fmt::format(
        "the leader's cluster file moves or removes senders of run {}: stop it first",
        state_.run.run_id);
  }
  if (senders.empty()) return "the sender selection matches no sender";
  NodeNames names;
  for (const SenderId id : senders) {
    const SenderRecord& sender = state_.senders.at(to_integer(id));
    const bool is_registered = sender.incarnation != Incarnation{};
    names[is_registered ? context_.farm.get_sender_liveness(id, context_.now) : Liveness::kDown]
        .push_back(sender.profile.name);
  }
  return require_nodes(std::move(names), "these senders are not ready");
}

Refusal RunPlanner::check_receivers(const RunInfo& run, bool allow_unready_receivers) {
  NodeNames names;
  for (const auto& [name, id] : state_.receiver_ids) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    if (matches_selector(run.receivers, name, receiver.profile.labels) && !receiver.is_retired &&
        !receiver.is_draining && receiver.worker_fault != WorkerFault::kFailing) {
      names[get_readiness(id, run.senders)].push_back(name);
    }
  }
  for (const ReceiverProfile& profile : context_.options.receivers) {
    if (matches_selector(run.receivers, profile.name, profile.labels) &&
        !state_.receiver_ids.contains(profile.name)) {
      names[Liveness::kDown].push_back(profile.name);
    }
  }
  const std::string detail = describe_unreached_sender(names[Liveness::kDown], run);
  if (!names[Liveness::kUp].empty()) {
    const std::string cause = "these receivers are not ready" + detail;
    const Refusal refusal = require_nodes(names, cause.c_str(), allow_unready_receivers);
    return refusal ? refusal : require_path_test(names[Liveness::kUp], {});
  }
  const std::string cause = "no selected receiver is ready" + detail;
  return require_nodes(std::move(names), cause.c_str()).value_or(cause);
}

// Only some receivers test each sender, so their names alone would hide that sender's fault.
std::string RunPlanner::describe_unreached_sender(const std::vector<std::string>& receivers,
                                                  const RunInfo& run) const {
  std::map<SenderId, std::size_t> counts;
  for (const std::string& name : receivers) {
    const auto entry = state_.receiver_ids.find(name);
    if (entry == state_.receiver_ids.end() || get_readiness(entry->second, {}) != Liveness::kUp)
      continue;
    for (const SenderId id :
         context_.farm.get_receiver(entry->second).report.disconnected_senders) {
      if (run.contains_sender(id)) ++counts[id];
    }
  }
  const auto most =
      std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  if (most == counts.end()) return {};
  return fmt::format(" ({} cannot reach {})", most->second,
                     state_.senders.at(to_integer(most->first)).profile.name);
}

// A receiver that is down, or lacks a sender that stays in the run, is no worse off afterwards.
Refusal RunPlanner::check_inclusion(const std::vector<SenderId>& senders,
                                    bool allow_unready_receivers) {
  std::vector<SenderId> included_senders;
  std::ranges::set_difference(senders, state_.run.senders, std::back_inserter(included_senders));
  if (included_senders.empty()) return std::nullopt;
  NodeNames names;
  for (const auto& [name, id] : state_.receiver_ids) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    const auto is_unreachable = [&](SenderId sender_id) {
      return state_.run.contains_sender(sender_id) &&
             std::ranges::binary_search(senders, sender_id) &&
             context_.farm.is_sender_up(sender_id, context_.now);
    };
    if (receiver.is_selected && receiver.accepts_frames() &&
        get_readiness(id, {}) != Liveness::kDown &&
        std::ranges::none_of(context_.farm.get_receiver(id).report.disconnected_senders,
                             is_unreachable)) {
      names[get_readiness(id, included_senders)].push_back(name);
    }
  }
  const Refusal refusal = require_nodes(names, "these receivers do not reach an included sender",
                                        allow_unready_receivers);
  return refusal ? refusal : require_path_test(names[Liveness::kUp], included_senders);
}

// A test of every path costs as much as one frame for each receiver, all at once. A few paths of
// each node show whether its link works, if every group of senders has a ready receiver.
std::uint32_t RunPlanner::count_path_groups(const std::vector<std::string>& receivers) const {
  constexpr std::size_t kMinGroupSize = 4;
  const std::size_t group_count = std::max<std::size_t>(
      std::min(state_.listed_sender_count, state_.receivers.size()) / kMinGroupSize, 1);
  std::set<std::size_t> groups;
  for (const std::string& name : receivers) {
    groups.insert(to_integer(state_.receiver_ids.at(name)) % group_count);
  }
  return groups.size() == group_count ? static_cast<std::uint32_t>(group_count) : 1;
}

// An idle connection stays open for minutes after its path has failed.
Refusal RunPlanner::require_path_test(const std::vector<std::string>& receivers,
                                      const std::vector<SenderId>& senders) {
  const auto get_test_position = [&](const std::string& name) {
    return context_.farm.get_receiver(state_.receiver_ids.at(name)).report.path_test_position;
  };
  const auto can_test = [&](const std::string& name) {
    return get_test_position(name).has_value();
  };
  if (std::ranges::none_of(receivers, can_test)) return std::nullopt;
  context_.leader.request_path_test({senders, senders.empty() ? count_path_groups(receivers) : 1},
                                    context_.now);
  std::vector<std::string> names;
  std::ranges::copy_if(receivers, std::back_inserter(names), [&](const std::string& name) {
    return can_test(name) && get_test_position(name) != state_.path_test.position;
  });
  if (names.empty()) {
    context_.leader.end_path_test();
    return std::nullopt;
  }
  plan_.node_names = std::move(names);
  return plan_.defer_request("these receivers have not finished the test of their data paths");
}

Liveness RunPlanner::get_readiness(ReceiverId id, const std::vector<SenderId>& senders) const {
  const Liveness liveness = context_.farm.get_receiver_liveness(state_, id, context_.now);
  if (liveness != Liveness::kUp) return liveness;
  return context_.farm.get_path_liveness(state_, id, senders, context_.now);
}

Refusal RunPlanner::require_nodes(NodeNames names, const char* cause, bool is_optional) {
  plan_.node_names = std::move(names[Liveness::kDown]);
  std::ranges::copy(names[Liveness::kUnknown], std::back_inserter(plan_.node_names));
  if (plan_.node_names.empty() || is_optional) return std::nullopt;
  return names[Liveness::kUnknown].empty() ? Refusal(cause) : plan_.defer_request(cause);
}

// The readouts of senders that are down still publish pieces, which the end would leave out. Those
// of a sender that is paused or cut off are worth waiting for.
Refusal RunPlanner::check_silent_senders(bool accepts_provisional_end) {
  std::vector<SenderId> down_senders;
  std::vector<std::string> names;
  std::size_t silent_count = 0;
  for (const SenderId id : state_.run.senders) {
    const SenderRecord& sender = state_.senders.at(to_integer(id));
    const SenderHealth& health = context_.farm.get_sender(id);
    const bool has_exited =
        health.status_time < context_.farm.get_restart_time()
            ? health.has_exited || sender.condition == NodeCondition::kDisconnected
            : health.has_exited;
    // A sender that the cluster file has moved or removed cannot register before this run stops.
    const std::vector<SenderProfile>& profiles = context_.options.senders;
    const bool has_lost_id =
        to_integer(id) >= profiles.size() || profiles[to_integer(id)].name != sender.profile.name;
    // One that has exited just now has told its readout's position before.
    if (!has_lost_id &&
        context_.farm.is_sender_heard(id, context_.farm.get_sender_timeout(), context_.now))
      continue;
    down_senders.push_back(id);
    names.push_back(sender.profile.name);
    silent_count += !has_exited && !has_lost_id;
  }
  if (2 * down_senders.size() <= state_.run.senders.size()) return std::nullopt;
  if (2 * silent_count > state_.run.senders.size() && !accepts_provisional_end) {
    plan_.node_names = std::move(names);
    return plan_.defer_request("the last frame is unknown while these senders are silent");
  }
  plan_.node_names = std::move(names);
  plan_.commands.emplace_back(OpenRunEnd{state_.run.run_id, std::move(down_senders)});
  return std::nullopt;
}

Refusal RunPlanner::check_last_frame_id(FrameId last_frame_id) const {
  for (const RunInfo& run : list_active_runs()) {
    const auto saved_id = boundaries_.find_last_saved_frame_id(run);
    if (saved_id > last_frame_id && run.end_frame_id != last_frame_id + 1) {
      return fmt::format(
          "last_frame_id={} is below frame_id={}, which is saved: omit it, or give a higher one",
          last_frame_id, *saved_id);
    }
  }
  const RunInfo& run = state_.run;
  if (run.end_frame_id && std::max(last_frame_id + 1, run.first_frame_id) > run.end_frame_id) {
    return fmt::format("run {} is already stopping at end_frame_id={}, which can only be lowered",
                       run.run_id, *run.end_frame_id);
  }
  return std::nullopt;
}

std::vector<RunInfo> RunPlanner::list_active_runs() const {
  std::vector<RunInfo> runs = state_.run_catalog.stopping_runs;
  runs.push_back(state_.run);
  return runs;
}

// If the readouts have not reached the latest run, the end lies in a run that it continues.
void RunPlanner::plan_stop(std::optional<FrameId> last_frame_id) {
  std::vector<RunInfo> runs = list_active_runs();
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    run->state = RunState::kStopping;
    run->end_frame_id = last_frame_id ? *last_frame_id + 1 : boundaries_.find_end_frame_id(*run);
    plan_.commands.emplace_back(RunChanged{*run});
    if (run->end_frame_id > run->first_frame_id) return;
  }
}

void RunPlanner::drop_incomplete_frames() {
  const FrameTracker& tracker = context_.leader.get_tracker();
  for (const auto& [frame_id, frame] : tracker.get_frames()) {
    auto senders = tracker.list_responsible_senders(frame);
    if (senders.empty()) continue;
    plan_.commands.emplace_back(DropFrames{
        state_.run.run_id, {frame_id, frame_id}, Outcome::kMissingPiece, std::move(senders)});
  }
}

}  // namespace tfb
