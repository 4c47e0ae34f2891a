#include "scheduler/replica.h"

#include <fmt/core.h>

#include <deque>
#include <stdexcept>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "scheduler/condition_observer.h"
#include "scheduler/decision_stream.h"
#include "scheduler/leader_link.h"
#include "scheduler/operator_requests.h"
#include "scheduler/cluster_summary.h"
#include "scheduler/view_publisher.h"

namespace tfb {

namespace {

// With more entries in flight, new commands wait and share one entry.
constexpr std::uint64_t kMaxUncommittedEntryCount = 8;
constexpr std::size_t kMaxCommandsPerEntry = 512;
// A leader that lasts less does not end an outage: the nodes have not reconnected yet.
constexpr Duration kMinServiceTime = 500ms;

template <typename Stored>
Stored decode_stored(ByteView bytes, const char* description) {
  auto stored = decode<Stored>(bytes);
  if (!stored || stored->format_version != kStateFormatVersion) {
    throw std::runtime_error(
        fmt::format("{} is not in format_version={}", description, kStateFormatVersion));
  }
  return std::move(*stored);
}

bool has_valid_ids(const NodeReport& report) {
  const auto* receiver_report = std::get_if<ReceiverReport>(&report);
  return receiver_report == nullptr ||
         (to_integer(receiver_report->receiver_id) < kMaxReceiverCount &&
          receiver_report->slots.size() <= kMaxSlotCount &&
          receiver_report->disconnected_senders.size() <= kMaxSenderCount &&
          receiver_report->lost_senders.size() <= kMaxSenderCount);
}

}  // namespace

// Routes messages between the consensus layer, the committed state, the leader and the nodes.
class Replica::Implementation final : public ConsensusOutput, public ReplicatedApplication {
 public:
  Implementation(ReplicaOptions options, StoredConsensusState stored, ReplicaOutput& output,
                 TimePoint now)
      : options_(std::move(options)),
        output_(output),
        farm_(get_timing()),
        stream_(state_, get_timing(), output),
        views_(state_, output),
        link_(get_timing(), output),
        now_(now),
        consensus_(options_.consensus, std::move(stored), *this, *this, now) {}

  // Call before each input. A long gap between inputs means that this process did not run.
  void set_time(TimePoint now) {
    if (now - now_ > get_timing().replica_timeout) farm_.restart_timers(now_, now);
    now_ = now;
  }

  bool receive_node_message(ConnectionId connection, NodeMessage message) {
    return std::visit(
        Overloaded{
            [&](NodeReport& report) { return receive_report(std::move(report), true); },
            [&](const SubscribeSender& subscription) {
              stream_.add_subscriber(connection, subscription);
              sender_ids_[connection] = subscription.sender_id;
              return true;
            },
            [&](const UnsubscribeSender&) {
              stream_.remove_subscriber(connection);
              return true;
            },
            [&](const SubscribeReceiver& subscription) {
              views_.add_subscriber(connection, subscription.name);
              return true;
            },
        },
        message);
  }

  void note_node_disconnected(ConnectionId connection) {
    stream_.remove_subscriber(connection);
    if (const auto sender = sender_ids_.extract(connection); sender && is_leader()) {
      farm_.note_sender_disconnected(sender.mapped());
    }
    const auto receiver_id = views_.remove_subscriber(connection);
    if (!receiver_id) return;
    farm_.note_receiver_disconnected(*receiver_id);
    if (is_leader()) term_->leader.propose_command(ProbeReceiver{*receiver_id}, now_);
  }

  bool receive_replica_message(ReplicaIndex peer, ReplicaMessage message) {
    if (const auto* payload = std::get_if<ConsensusPayload>(&message)) {
      return consensus_.receive_message(peer, payload->message, now_);
    }
    if (const auto* receipt = std::get_if<ForwardReceipt>(&message)) {
      link_.receive_receipt(*receipt, state_.position, now_);
      return true;
    }
    auto& forwarded = std::get<ForwardedReports>(message);
    for (NodeReport& report : forwarded.reports) {
      if (!receive_report(std::move(report), false)) return false;
    }
    if (forwarded.needs_receipt && is_leader()) {
      output_.send_to_replica(peer, encode(ReplicaMessage{ForwardReceipt{state_.position}}));
    }
    return true;
  }

  void submit_command(std::uint64_t request_id, const OperatorCommand& command) {
    // A new leader first lets the reports arrive: they decide where a run ends, and who is up.
    if (!is_leader() || now_ - farm_.get_restart_time() < get_timing().replica_timeout) {
      redirect_command(request_id);
      return;
    }
    CommandResult result = execute_operator_command(
        command, {term_->leader, farm_, options_, meter_.get_reading().frame_rate_hz, now_});
    if (result.status == CommandStatus::kRefused) {
      output_.complete_command(request_id, result);
    } else {
      term_->requests.push_back(
          {request_id, term_->leader.get_state().position, std::move(result)});
    }
  }

  void advance_time(std::chrono::microseconds unix_time) {
    consensus_.advance_time(now_);
    meter_.advance_time(now_);
    if (is_leader()) lead_term(unix_time);
    const auto leader_index = consensus_.get_leader_index();
    link_.advance_time(
        leader_index == options_.consensus.replica_index ? std::nullopt : leader_index, now_);
    if (has_current_state()) views_.send_views();
    const bool was_serving = is_serving_;
    is_serving_ = has_current_state() && leader_index && (is_leader() || link_.is_working(now_));
    if (is_serving_ && !was_serving) {
      stream_.expedite_batches();
      service_start_time_ = now_;
    }
    if (!is_serving_) return;
    if (now_ - service_start_time_ >= kMinServiceTime) service_time_ = now_;
    stream_.send_batches(consensus_.get_term(), now_);
  }

  TimePoint get_next_deadline() const {
    if (has_current_state() && views_.has_views_to_send()) return now_;
    TimePoint deadline = std::min({consensus_.get_next_deadline(), link_.get_next_deadline(),
                                   now_ + get_timing().replica_timeout / 2});
    if (is_serving_) deadline = std::min(deadline, stream_.get_next_deadline());
    if (term_) {
      deadline = std::min(deadline, term_->leader.get_next_deadline());
      if (can_submit()) deadline = std::min(deadline, term_->leader.get_submit_time());
    }
    return deadline;
  }

  const ClusterState& get_state() const { return state_; }

  ClusterStatus get_status(TimePoint now) const {
    ClusterStatus status = summarize_cluster(state_, farm_, options_, now);
    status.replica_index = options_.consensus.replica_index;
    status.is_caught_up = consensus_.is_caught_up();
    status.leader_index = consensus_.get_leader_index();
    status.term = consensus_.get_term();
    const RateMeter::Reading& reading = meter_.get_reading();
    status.frame_rate_hz = reading.frame_rate_hz;
    status.release_rate_hz = reading.release_rate_hz;
    status.max_frame_age = reading.max_frame_age;
    for (const ConsensusMember& member : consensus_.get_members()) {
      status.replicas.push_back({member.is_voter, member.is_reachable, member.lag_entry_count});
    }
    if (!term_) return status;
    for (const auto& entry : term_->leader.get_tracker().get_frames()) {
      status.max_frame_age =
          std::max(status.max_frame_age, to_microseconds(now - entry.second.first_piece_time));
    }
    return status;
  }

 private:
  friend class Replica;

  struct PendingRequest {
    std::uint64_t request_id = 0;
    LogPosition position = 0;  // The request is done when this is committed.
    CommandResult result;
  };
  // What exists only while this replica leads.
  struct Term {
    Term(const ClusterState& state, const BeginTerm& begin, const FarmMonitor& farm,
         const Timing& timing, TimePoint outage_start_time, TimePoint now)
        : number(begin.term),
          leader(state, begin, farm, timing, outage_start_time, now),
          observer(leader, farm, now) {}

    std::uint64_t number;
    Leader leader;
    ConditionObserver observer;
    std::deque<PendingRequest> requests;
  };

  const Timing& get_timing() const { return options_.consensus.timing; }

  // Nodes take position 0 for the absence of an answer.
  bool has_current_state() const { return consensus_.has_current_state() && state_.position != 0; }

  // Also begins or ends the Term, to follow the consensus layer.
  bool is_leader() {
    if (term_ && (!consensus_.is_leader() || consensus_.get_term() != term_->number)) {
      for (const PendingRequest& request : term_->requests) redirect_command(request.request_id);
      term_.reset();
    }
    if (!term_ && consensus_.is_leader()) {
      // Probes that the old leader committed just before it failed may never have been sent.
      farm_.restart_timers(now_ - 2 * get_timing().election_timeout, now_);
      term_.emplace(state_, BeginTerm{consensus_.get_term(), options_.consensus.replica_index},
                    farm_, get_timing(), service_time_, now_);
    }
    return term_.has_value();
  }

  bool receive_report(NodeReport report, bool is_direct) {
    if (!has_valid_ids(report)) return false;
    const bool is_leading = is_leader();
    std::visit(Overloaded{
                   [&](const ReceiverReport& receiver_report) {
                     if (farm_.record_report(receiver_report, is_direct, now_) && is_leading) {
                       term_->leader.handle_receiver_change(receiver_report.receiver_id, now_);
                     }
                   },
                   [&](const SenderStatus& status) {
                     const std::size_t index = to_integer(status.sender_id);
                     const ClusterState& state = is_leading ? term_->leader.get_state() : state_;
                     if (index >= state.senders.size() ||
                         state.senders[index].incarnation != status.incarnation) {
                       return;
                     }
                     farm_.record_status(status, now_);
                     if (is_direct) stream_.record_status(status, now_);
                     if (is_leading) term_->leader.handle_sender_status(status, now_);
                   },
                   [&](const auto& registration) {
                     if (is_leading) term_->leader.propose_command(registration, now_);
                   },
               },
               report);
    if (!is_leading && is_direct) link_.forward_report(std::move(report));
    return true;
  }

  void redirect_command(std::uint64_t request_id) {
    output_.complete_command(request_id, {.status = CommandStatus::kNotLeader,
                                          .leader_index = consensus_.get_leader_index()});
  }

  bool can_submit() const {
    return consensus_.get_uncommitted_entry_count() < kMaxUncommittedEntryCount;
  }

  void lead_term(std::chrono::microseconds unix_time) {
    Leader& leader = term_->leader;
    leader.advance_time(now_);
    for (const ConditionObserved& change : term_->observer.find_changes(consensus_, now_)) {
      leader.propose_command(change, now_);
    }
    if (stream_.take_decision_loss()) {
      leader.propose_command(
          ConditionObserved{NodeRole::kScheduler, options_.consensus.replica_index,
                            NodeCondition::kDecisionsLost},
          now_);
    }
    while (now_ >= leader.get_submit_time() && can_submit() && consensus_.is_leader()) {
      consensus_.submit_entry(
          encode(CommandBatch{.unix_time = unix_time,
                              .commands = leader.take_commands(kMaxCommandsPerEntry)}),
          now_);
    }
  }

  void send_consensus_message(ReplicaIndex peer, ByteView message) override {
    output_.send_to_replica(
        peer, encode(ReplicaMessage{ConsensusPayload{{message.begin(), message.end()}}}));
  }

  void write_storage(std::uint64_t sequence, StorageWrite write) override {
    output_.write_storage(sequence, std::move(write));
  }

  void apply_entry(ByteView bytes) override {
    const auto entry = decode_stored<CommandBatch>(bytes, "a log entry");
    const std::uint64_t first_record_index = state_.record_count;
    Effects effects;
    for (const Command& command : entry.commands) {
      apply_command(state_, command, effects);
      if (const auto* probe = std::get_if<ProbeReceiver>(&command);
          probe != nullptr && is_serving_) {
        farm_.note_probe(probe->receiver_id, now_);
      }
    }
    stream_.append_events(effects.events);
    for (const ReceiverId receiver_id : effects.changed_receivers) views_.note_change(receiver_id);
    std::vector<LedgerRecord> records;
    for (LedgerEvent& event : effects.events) {
      meter_.record_event(event);
      if (const auto* registration = std::get_if<SenderRegistered>(&event)) {
        farm_.note_sender_registered(registration->sender_id, now_);
      }
      records.push_back({entry.unix_time, std::move(event)});
    }
    if (!records.empty()) output_.append_to_ledger(first_record_index, records);
    if (term_ && consensus_.get_term() == term_->number) complete_requests();
  }

  void complete_requests() {
    term_->leader.note_commit(state_.position, now_);
    auto& requests = term_->requests;
    for (; !requests.empty() && requests.front().position <= state_.position;
         requests.pop_front()) {
      output_.complete_command(requests.front().request_id, requests.front().result);
    }
  }

  Bytes create_snapshot() override { return encode(state_); }

  void restore_snapshot(ByteView snapshot) override {
    state_ = decode_stored<ClusterState>(snapshot, "the snapshot");
    stream_.clear_backlog();
    views_.note_all_changed();
    output_.append_to_ledger(state_.record_count, {});
  }

  std::uint64_t get_applied_record_count() const override { return state_.record_count; }
  std::uint64_t get_durable_record_count() const override { return durable_record_count_; }

  const ReplicaOptions options_;
  ReplicaOutput& output_;
  ClusterState state_;  // Committed.
  FarmMonitor farm_;
  DecisionStream stream_;
  ViewPublisher views_;
  LeaderLink link_;
  RateMeter meter_;
  std::map<ConnectionId, SenderId> sender_ids_;
  std::optional<Term> term_;
  bool is_serving_ = false;
  TimePoint service_start_time_ = kLongAgo;
  TimePoint service_time_ = kLongAgo;  // When is_serving_ had last been true for kMinServiceTime.
  TimePoint now_;
  std::uint64_t durable_record_count_ = 0;
  Consensus consensus_;
};

Replica::Replica(ReplicaOptions options, StoredConsensusState stored, ReplicaOutput& output,
                 TimePoint now)
    : implementation_(
          std::make_unique<Implementation>(std::move(options), std::move(stored), output, now)) {}

Replica::~Replica() = default;

bool Replica::receive_node_message(ConnectionId connection, ByteView message, TimePoint now) {
  implementation_->set_time(now);
  auto decoded = decode<NodeMessage>(message);
  return decoded && implementation_->receive_node_message(connection, std::move(*decoded));
}

void Replica::note_node_disconnected(ConnectionId connection, TimePoint now) {
  implementation_->set_time(now);
  implementation_->note_node_disconnected(connection);
}

bool Replica::receive_replica_message(ReplicaIndex peer, ByteView message, TimePoint now) {
  implementation_->set_time(now);
  auto decoded = decode<ReplicaMessage>(message);
  return decoded && implementation_->receive_replica_message(peer, std::move(*decoded));
}

void Replica::note_replica_disconnected(ReplicaIndex peer, TimePoint now) {
  implementation_->set_time(now);
  implementation_->consensus_.note_peer_disconnected(peer, now);
}

void Replica::complete_writes(std::uint64_t sequence, TimePoint now) {
  implementation_->set_time(now);
  implementation_->consensus_.complete_writes(sequence, now);
}

void Replica::set_durable_record_count(std::uint64_t record_count) {
  implementation_->durable_record_count_ = record_count;
}

void Replica::submit_command(std::uint64_t request_id, const OperatorCommand& command,
                             TimePoint now) {
  implementation_->set_time(now);
  implementation_->submit_command(request_id, command);
}

void Replica::transfer_leadership(TimePoint now) {
  implementation_->set_time(now);
  implementation_->consensus_.transfer_leadership(now);
}

void Replica::advance_time(TimePoint now, std::chrono::microseconds unix_time) {
  implementation_->set_time(now);
  implementation_->advance_time(unix_time);
}

TimePoint Replica::get_next_deadline() const { return implementation_->get_next_deadline(); }

bool Replica::is_leader() const { return implementation_->consensus_.is_leader(); }

bool Replica::is_caught_up() const { return implementation_->consensus_.is_caught_up(); }

std::optional<ReplicaIndex> Replica::get_leader_index() const {
  return implementation_->consensus_.get_leader_index();
}

std::uint64_t Replica::get_term() const { return implementation_->consensus_.get_term(); }

const ReplicaAddresses& Replica::get_replica_addresses() const {
  return implementation_->get_state().replica_addresses;
}

ClusterStatus Replica::get_status(TimePoint now) const { return implementation_->get_status(now); }

}  // namespace tfb
