#include "transfer/piece_receiver.h"

#include <algorithm>

#include "base/check.h"
#include "transfer/path_repair.h"
#include "transfer/path_tester.h"

namespace tfb {

namespace {

ReceiverLink describe_link(const PieceReceiverOptions& options) {
  return {static_cast<std::uint64_t>(options.link_bytes_per_s), options.link_queue_bytes,
          static_cast<std::uint32_t>(options.senders.size())};
}

// With one sender, the event loop reads as fast as a worker would.
std::size_t choose_thread_count(const PieceReceiverOptions& options) {
  if (options.senders.size() <= 1) return 0;
  constexpr double kThreadBytesPerSecond = 100e9 / 8 / kParallelFlowCount;
  const double link_thread_count =
      std::min(options.link_bytes_per_s / kThreadBytesPerSecond,
               static_cast<double>(std::thread::hardware_concurrency()));
  return options.max_thread_count.value_or(
      std::max(kParallelFlowCount, static_cast<std::size_t>(link_thread_count)));
}

}  // namespace

class PieceReceiver::Implementation {
 public:
  Implementation(EventLoop& loop, const Credentials& credentials, PieceReceiverOptions options,
                 PieceReceiverCallbacks callbacks)
      : credentials_(credentials),
        options_(std::move(options)),
        callbacks_(std::move(callbacks)),
        context_{loop, WorkerPool(loop, choose_thread_count(options_)),
                 GrantScheduler(describe_link(options_)),
                 [this](SenderId sender_id) {
                   connections_.schedule_input(sender_id);
                   schedule_round();
                 },
                 options_.link_bytes_per_s},
        connections_(context_),
        repair_(context_, connections_),
        tester_(loop, connections_, options_.senders.size(),
                [this] {
                  is_path_test_finished_ = true;
                  schedule_round();
                }),
        socket_watch_(loop, context_.socket_loop.get_descriptor(), EPOLLIN,
                      [this](std::uint32_t) { schedule_round(); }),
        round_timer_(loop, [this] { run_round(); }) {}

  void connect_to_senders(ReceiverId receiver_id, Incarnation incarnation) {
    tester_.set_receiver_id(receiver_id);
    connections_.connect_to_senders(credentials_, options_,
                                    {receiver_id, incarnation, {}, describe_link(options_)},
                                    [this] { schedule_round(); });
  }

  void begin_assembly(const Assembly& assembly, std::span<std::uint8_t> slot) {
    check_invariant(assembly.frame_bytes <= slot.size(), "the frame fits in its slot");
    clear_slot(assembly.slot_index);
    slot_attempts_[assembly.slot_index] = assembly.attempt;
    begin_time_ = context_.loop.get_time();
    const auto [entry, is_new] = context_.assemblies.emplace(
        assembly.attempt, std::make_shared<SlotAssembly>(
                              SlotAssembly{FrameAssembly(assembly), slot, assembly.is_incomplete}));
    if (is_new) context_.grants.add_frame(entry->second->frame, begin_time_);
    redial_senders(assembly.senders);
    connections_.schedule_early_input();
    schedule_round();
  }

  void clear_slot(SlotIndex slot_index) {
    const auto previous = slot_attempts_.find(slot_index);
    if (previous == slot_attempts_.end()) return;
    for (auto* assemblies : {&context_.assemblies, &context_.completed_assemblies}) {
      const auto entry = assemblies->find(previous->second);
      if (entry == assemblies->end()) continue;
      const FrameAssembly& frame = entry->second->frame;
      if (frame.get_assembly().slot_index != slot_index) continue;
      check_invariant(frame.get_missing_count() == 0, "a slot has one assembly at a time");
      assemblies->erase(entry);
    }
  }

  void limit_poll_time(TimePoint deadline) {
    if (poll_time_ != kNever && deadline < round_timer_.get_deadline())
      round_timer_.set_deadline(deadline);
  }

  void resume_assembly(AttemptId attempt) {
    const auto entry = context_.assemblies.find(attempt);
    if (entry == context_.assemblies.end()) return;
    entry->second->is_suspended = false;
    redial_senders(entry->second->frame.get_missing_senders());
  }

  void redial_senders(const std::vector<SenderId>& senders) {
    if (context_.counters.connected_sender_count == options_.senders.size()) return;
    for (const SenderId sender_id : senders) {
      connections_.request_connection(sender_id);
    }
  }

  void set_log_position(LogPosition position) {
    if (std::exchange(context_.log_position, position) == position) return;
    connections_.schedule_early_input();
    if (connections_.has_scheduled_input()) schedule_round();
  }

  AssemblyProgress get_progress(AttemptId attempt) const {
    for (const auto* assemblies : {&context_.assemblies, &context_.completed_assemblies}) {
      if (const auto entry = assemblies->find(attempt); entry != assemblies->end())
        return context_.grants.get_progress(entry->second->frame, context_.loop.get_time());
    }
    return {};
  }

  void cancel_assembly(AttemptId attempt) {
    context_.completed_assemblies.erase(attempt);
    const auto node = context_.assemblies.extract(attempt);
    if (node.empty()) return;
    repair_.record_cancellation(*node.mapped());
    context_.grants.remove_frame(attempt, context_.loop.get_time());
    for (auto* connection : connections_.list_missing_connections(node.mapped()->frame)) {
      connection->abandon_attempt(attempt);
    }
    schedule_round();
  }

  void test_paths(const std::vector<SenderId>& senders) {
    is_path_test_finished_ = false;
    tester_.test_paths(senders);
  }

  PieceReceiverCounters get_counters() const {
    PieceReceiverCounters counters = context_.counters;
    counters.requires_grants = context_.grants.requires_grants();
    counters.link_bytes_per_s = context_.grants.get_estimator().get_bytes_per_s();
    return counters;
  }

 private:
  void schedule_round() { round_timer_.set_deadline(context_.loop.get_time()); }

  // Everything that reads a socket or calls back happens here.
  void run_round() {
    const TimePoint now = context_.loop.get_time();
    // A check that is early shares a wake-up that happens anyway.
    const bool is_check_due = now + kQueueDelay >= check_time_;
    context_.socket_loop.run_once(now);
    if (is_check_due && std::exchange(context_.has_partial_chunks, false)) poll_partial_chunks();
    const bool had_input = connections_.has_scheduled_input();
    connections_.process_input();
    send_grants();
    const SenderConnections::Events events = connections_.take_events();
    for (const auto& [sender_id, event] : events) {
      repair_.record_connection_event(sender_id, event);
      if (event == ConnectionEvent::kUnreachable) tester_.test_some_paths();
    }
    if (is_check_due || !events.empty()) {
      for (const auto& entry : context_.assemblies) repair_.probe_overdue_senders(*entry.second);
      check_time_ = std::min(now + kOverdueDelay, context_.grants.get_next_overdue_time(now));
    }
    plan_next_round(had_input);
    for (const auto& [sender_id, event] : events) callbacks_.on_connection_event(sender_id, event);
    if (std::exchange(is_path_test_finished_, false)) callbacks_.on_paths_tested();
    report_assembly_events();
  }

  void send_grants() {
    const TimePoint now = context_.loop.get_time();
    for (const auto& [attempt, assembly] : context_.assemblies) {
      if (assembly->frame.get_missing_count() > 0) continue;
      repair_.record_completion(*assembly);
      context_.grants.remove_frame(attempt, now);
    }
    connections_.set_grant_mode(context_.grants.requires_grants());
    for (const Grant& grant : context_.grants.issue_grants(now)) {
      if (auto* connection = connections_.find_connection(grant.sender_id)) {
        connection->send_feedback({FeedbackKind::kGrant, grant.attempt, grant.limit_bytes});
      }
    }
  }

  void poll_partial_chunks() {
    for (const auto& entry : context_.assemblies) {
      for (auto* connection : connections_.list_missing_connections(entry.second->frame)) {
        connection->poll_partial_chunk();
      }
    }
  }

  std::size_t count_missing_pieces() const {
    std::size_t count = 0;
    for (const auto& entry : context_.assemblies) count += entry.second->frame.get_missing_count();
    return count;
  }

  // True if no frame needs this process before the declared link could have completed one. The size
  // of an incomplete frame is a guess, grants must be renewed, and a full socket stops its sender.
  bool can_await_completion() const {
    const auto is_incomplete = [](const auto& entry) {
      return entry.second->frame.get_assembly().is_incomplete;
    };
    return options_.link_bytes_per_s > 0 && !context_.grants.requires_grants() &&
           !connections_.has_early_input() &&
           std::max(context_.max_piece_bytes, earlier_max_piece_bytes_) <= kMaxUnreadPieceBytes &&
           std::ranges::none_of(context_.assemblies, is_incomplete);
  }

  // While pieces are on their way, the sockets are polled instead of waking the process. Returns
  // the time of the next round, or kNever if input shall wake the process.
  TimePoint choose_poll_time(bool had_input, std::size_t missing_count) const {
    // Large pieces do not fit in the sockets' buffers.
    if (context_.has_large_pieces) return kNever;
    const TimePoint now = context_.loop.get_time();
    const Duration idle_time = context_.grants.get_min_idle_time();
    // The link completes no frame within idle_time, so overdue pieces can wait for that round too.
    // A link that is faster than declared passes the last chunk at once.
    if (can_await_completion()) {
      const ReceiverLink link = describe_link(options_);
      const Duration period =
          idle_time - link.get_wire_time(static_cast<std::uint64_t>(link.get_chunk_bytes()));
      return had_input && period >= kWakeupRoundTrip ? now + std::min(period, kOverdueDelay)
                                                     : kNever;
    }
    if (missing_count <= kPollDivisor && !connections_.has_early_input()) return kNever;
    Duration poll_period = idle_time / kPollDivisor;
    // On an unknown link, a frame that has been slow will probably stay so.
    if (had_input && !context_.grants.requires_grants() && options_.link_bytes_per_s == 0) {
      poll_period = missing_count == 0 ? kWakeupRoundTrip
                                       : std::clamp((now - begin_time_) / kPollDivisor,
                                                    kWakeupRoundTrip, kQueueDelay);
    }
    if (poll_period < kWakeupRoundTrip) return kNever;
    return std::min(now + poll_period, missing_count > 0 ? check_time_ : kNever);
  }

  void plan_next_round(bool had_input) {
    const std::size_t missing_count = count_missing_pieces();
    poll_time_ = choose_poll_time(had_input, missing_count);
    socket_watch_.set_events(poll_time_ == kNever ? EPOLLIN : 0U);
    if (connections_.has_scheduled_input()) return schedule_round();
    if (missing_count == 0) context_.has_large_pieces = false;
    if (missing_count == 0 && context_.max_piece_bytes > 0)
      earlier_max_piece_bytes_ = std::exchange(context_.max_piece_bytes, 0);
    round_timer_.set_deadline(poll_time_ == kNever && missing_count > 0 ? check_time_ : poll_time_);
  }

  void report_assembly_events() {
    // A callback may begin or cancel any assembly, so no iterator is kept across it.
    auto& assemblies = context_.assemblies;
    for (auto entry = assemblies.begin(); entry != assemblies.end();) {
      const AttemptId attempt = entry->first;
      const std::shared_ptr<SlotAssembly> assembly = entry->second;
      entry = report_next_event(*assembly) ? assemblies.lower_bound(attempt) : std::next(entry);
    }
  }

  // Returns false if there is nothing to report.
  bool report_next_event(SlotAssembly& assembly) {
    const FrameAssembly& frame = assembly.frame;
    if (frame.get_missing_count() < frame.get_locations().size() &&
        !std::exchange(assembly.is_first_piece_reported, true)) {
      if (callbacks_.on_first_piece) callbacks_.on_first_piece(frame.get_assembly().attempt);
      return true;
    }
    if (frame.get_missing_count() > 0) return false;
    context_.completed_assemblies.insert(context_.assemblies.extract(frame.get_assembly().attempt));
    callbacks_.on_assembly_complete(frame.get_assembly(), frame.get_locations());
    return true;
  }

  const Credentials& credentials_;
  const PieceReceiverOptions options_;
  const PieceReceiverCallbacks callbacks_;
  ReceiverContext context_;
  SenderConnections connections_;
  PathRepair repair_;
  PathTester tester_;
  std::map<SlotIndex, AttemptId> slot_attempts_;  // The latest of each slot.
  bool is_path_test_finished_ = false;
  Watch socket_watch_;
  Timer round_timer_;
  std::uint64_t earlier_max_piece_bytes_ = 0;  // Of the frames before the present ones.
  TimePoint check_time_;
  TimePoint poll_time_ = kNever;  // kNever while input wakes the process.
  TimePoint begin_time_;          // Of the latest assembly.
};

PieceReceiver::PieceReceiver(EventLoop& loop, const Credentials& credentials,
                             PieceReceiverOptions options, PieceReceiverCallbacks callbacks)
    : implementation_(std::make_unique<Implementation>(loop, credentials, std::move(options),
                                                       std::move(callbacks))) {}

PieceReceiver::~PieceReceiver() = default;

void PieceReceiver::connect_to_senders(ReceiverId receiver_id, Incarnation incarnation) {
  implementation_->connect_to_senders(receiver_id, incarnation);
}

void PieceReceiver::begin_assembly(const Assembly& assembly, std::span<std::uint8_t> slot) {
  implementation_->begin_assembly(assembly, slot);
}

void PieceReceiver::set_log_position(LogPosition position) {
  implementation_->set_log_position(position);
}

AssemblyProgress PieceReceiver::get_progress(AttemptId attempt) const {
  return implementation_->get_progress(attempt);
}

void PieceReceiver::resume_assembly(AttemptId attempt) {
  implementation_->resume_assembly(attempt);
}

void PieceReceiver::cancel_assembly(AttemptId attempt) {
  implementation_->cancel_assembly(attempt);
}

void PieceReceiver::test_paths(const std::vector<SenderId>& senders) {
  implementation_->test_paths(senders);
}

void PieceReceiver::limit_poll_time(TimePoint deadline) {
  implementation_->limit_poll_time(deadline);
}

PieceReceiverCounters PieceReceiver::get_counters() const {
  return implementation_->get_counters();
}

}  // namespace tfb
