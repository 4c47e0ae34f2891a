#include "consensus/consensus.h"

#include <random>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "consensus/election_timer.h"
#include "consensus/leader_tasks.h"
#include "consensus/log_applier.h"
#include "consensus/recovery.h"
#include "consensus/stall_meter.h"
#include "consensus/write_monitor.h"

namespace tfb {
namespace {

// Election timeouts for which a leader keeps its term without a quorum. Its followers replace it
// much sooner if they can; this only has to outlast their stalls.
constexpr int kQuorumLossTimeoutCount = 5;
// Election timeouts for which a replica that gave up leadership does not campaign.
constexpr int kAbstentionTimeoutCount = 5;
// On equally loaded CPUs, a leader stalls up to this many times as much as a follower.
constexpr int kLeaderLoadFactor = 5;
// A leader whose disk is this far behind its followers' hands over, which bounds its write queue.
constexpr std::uint64_t kMaxUnwrittenEntryCount = 4096;

}  // namespace

class Consensus::Implementation : public RaftTransport {
 public:
  Implementation(const ConsensusOptions& options, StoredConsensusState stored,
                 ConsensusOutput& output, ReplicatedApplication& application, TimePoint now)
      : options_(options),
        output_(output),
        application_(application),
        clock_(now, 2 * options.timing.heartbeat_period),
        stall_meter_(options.timing, now),
        random_(options.random_seed),
        log_(std::move(stored), output),
        applier_(options_, log_, application),
        proposer_(log_, peers_, applier_, application) {
    check_invariant(
        options.replica_index < options.replica_count && options.replica_count <= kMaxReplicaCount,
        "replica_index < replica_count <= kMaxReplicaCount");
    check_replica_count(log_, options.replica_count);
    become_idle();
  }

  bool receive_message(ReplicaIndex peer, ByteView bytes, TimePoint now) {
    auto message = decode_consensus_message(bytes, peer, options_.replica_count);
    if (!message) return false;
    begin_input(now);
    peers_.record_message(peer, *message);
    update_election_timer(message->header);
    if (const auto* status = std::get_if<PeerStatus>(&message->body)) {
      // The survivor of the previous recovery may have added even an idle id to its membership.
      const bool may_be_member = !is_idle_ || get_forced_recovery_term() != 0;
      if (adopt_forced_recovery(log_, peers_, *status, applier_.get_applied_entry().index,
                                sender_service_)) {
        is_id_obsolete_ |= may_be_member;
        sender_service_ = {};
      }
      if (status->forced_recovery == log_.get_metadata().forced_recovery)
        sender_service_ = std::max(sender_service_, status->sender_service);
      if (is_idle_) check_lineage(log_, peers_);
    } else if (message->header.destination == id_ && !is_id_obsolete_) {
      receive_body(message->header, message->body);
    }
    end_input();
    return true;
  }

  void receive_busy_notice(ReplicaIndex peer, TimePoint now) {
    begin_input(now);
    const std::optional<MessageHeader> header = peers_.get_peer(peer).last_header;
    if (!header) return;
    peers_.record_header(peer, *header);
    update_election_timer(*header);
  }

  void handle_peer_disconnect(ReplicaIndex peer, TimePoint now) {
    begin_input(now);
    peers_.record_disconnection(peer);
    election_timer_.record_disconnection(peer);
  }

  void complete_writes(std::uint64_t sequence, TimePoint now) {
    begin_input(now);
    log_.complete_writes(sequence);
    write_monitor_.record_completion(clock_.get_time());
    raft_->record_durable_index();
    end_input();
  }

  void advance_time(TimePoint now) {
    begin_input(now);
    if (clock_.get_time() >= heartbeat_time_) run_periodic_tasks();
    if (can_campaign() && clock_.get_time() >= election_timer_.get_campaign_time()) {
      election_timer_.schedule_retry();
      if (is_electable()) raft_->start_campaign();
    }
    end_input();
    clock_.end_step();
  }

  TimePoint get_next_deadline() const {
    if (!can_campaign()) return clock_.get_real_time(heartbeat_time_);
    return clock_.get_real_time(std::min(heartbeat_time_, election_timer_.get_campaign_time()));
  }

  bool send_overdue_heartbeat(TimePoint now) {
    // The margin leaves the regular heartbeats to advance_time.
    if (!has_started_ || now - status_time_ < options_.timing.heartbeat_period * 3 / 2)
      return false;
    send_status();
    status_time_ = now;
    return true;
  }

  TimePoint get_heartbeat_time() const { return status_time_; }

  void submit_entry(Bytes entry, TimePoint now) {
    check_invariant(is_leader(), "only the leader submits entries");
    clock_.advance_to(now);
    raft_->submit_entry(EntryType::kCommand, std::move(entry));
  }

  void transfer_leadership(TimePoint now) {
    begin_input(now);
    if (raft_->is_leader() && is_electable()) step_down(kAbstentionTimeoutCount);
    end_input();
  }

  void record_sender_service(SenderService service) {
    if (!is_id_obsolete_) sender_service_ = std::max(sender_service_, service);
  }

  bool is_leader() const {
    return raft_->is_leader() && !is_term_abandoned() &&
           applier_.get_applied_entry().index >= raft_->get_first_index_of_term();
  }

  std::uint64_t get_term() const { return log_.get_metadata().term; }
  std::uint64_t get_forced_recovery_term() const {
    return log_.get_metadata().forced_recovery.term;
  }
  std::uint64_t get_recovery_term() const {
    const std::vector<RecoveryEntry> recoveries = log_.get_committed_lineage().lineage.recoveries;
    return recoveries.empty() ? 0 : std::max(recoveries.back().term, get_forced_recovery_term());
  }
  std::uint64_t get_recovery_id() const {
    const std::vector<RecoveryEntry>& recoveries = log_.get_lineage().recoveries;
    return recoveries.empty() ? 0 : static_cast<std::uint64_t>(recoveries.back().first_id);
  }

  std::optional<ReplicaIndex> get_leader_index() const {
    if (raft_->is_leader()) {
      if (!is_electable() || is_term_abandoned()) return std::nullopt;
      return options_.replica_index;
    }
    const auto leader = election_timer_.get_leader_index(get_term());
    const bool is_abandoned = std::ranges::any_of(peers_.get_peers(), [&](const PeerReplica& peer) {
      return peer.index == leader && peer.header.term == get_term() &&
             peer.status.is_term_abandoned;
    });
    return is_abandoned ? std::nullopt : leader;
  }

  Duration get_leader_stall_time() {
    if (raft_->is_leader()) return stall_meter_.get_estimate();
    const auto leader = get_leader_index();
    return leader ? peers_.get_peer(*leader).stall_time : 0s;
  }

  bool has_current_state() const { return applier_.has_current_state(); }
  bool is_caught_up() const { return applier_.is_caught_up(); }

  std::uint64_t get_uncommitted_entry_count() const {
    return log_.get_last_entry().index - applier_.get_applied_entry().index;
  }

  std::vector<ConsensusMember> get_members() const {
    const Membership membership = raft_->get_membership();
    const auto is_voter = [&](RaftId id) {
      const Member* member = find_member(membership, id);
      return member != nullptr && member->is_voter;
    };
    std::vector<ConsensusMember> members(options_.replica_count);
    members[options_.replica_index] = {
        .is_voter = is_voter(id_), .is_reachable = true, .is_disk_blocked = is_disk_blocked()};
    for (const PeerReplica& peer : peers_.get_peers()) {
      members[peer.index] = {is_voter(peer.header.source), peers_.is_reachable(peer),
                             raft_->is_leader() ? count_lag_entries(peer, *raft_, log_) : 0,
                             peers_.is_reachable(peer) && peer.status.is_disk_blocked};
    }
    return members;
  }

  void send_body(RaftId destination, const MessageBody& body) override {
    const ReplicaIndex index = get_replica_index(destination);
    if (index == options_.replica_index) return;  // An earlier id of this replica.
    send_to_peer(peers_.get_peer(index), destination, body);
  }

  bool is_id_reachable(RaftId destination) const override {
    return peers_.is_id_reachable(destination);
  }

  void record_term(std::uint64_t term) override { update_restart_record(term); }

 private:
  void begin_input(TimePoint now) {
    clock_.advance_to(now);
    stall_meter_.advance_to(now);
    if (applier_.is_snapshot_imminent()) stall_meter_.ignore_next_step();
    if (!std::exchange(has_started_, true)) start_from_stored_state();
    apply_committed_entries();
  }

  void update_election_timer(MessageHeader header) {
    // A replica that does not stall would lead better.
    header.stall_time =
        std::min(header.stall_time, kLeaderLoadFactor * stall_meter_.get_tolerated_stall());
    election_timer_.record_message(header, get_term());
  }

  void start_from_stored_state() {
    if (log_.get_metadata().is_forced_recovery_pending) {
      ConsensusMetadata metadata = log_.get_metadata();
      metadata.is_forced_recovery_pending = false;
      log_.set_metadata(metadata);
      start_membership({{id_, true}});
    } else if (can_resume_id(log_, restart_record_, options_.replica_index)) {
      id_ = restart_record_.id;
      is_idle_ = false;
      // The library makes an only voter the leader without an election, hence in the same term.
      const Membership membership = log_.find_latest_membership();
      const bool is_only_voter =
          count_voters(membership) == 1 && find_member(membership, id_)->is_voter;
      log_.raise_term(restart_record_.term + (is_only_voter ? 1 : 0));
      restart_raft(/*may_have_voted=*/true);
    }
  }

  // Call before any message or applied entry shows this replica's state to others.
  void update_restart_record(std::uint64_t min_term = 0) {
    RestartRecord record{is_idle_ || is_id_obsolete_ ? RaftId{} : id_,
                         std::max(get_term(), min_term), log_.get_durable_entry()};
    if (applier_.has_current_log()) {
      record.acknowledgement_bound = record.durable_entry;
    } else if (const auto bound = restart_record_.acknowledgement_bound) {
      record.acknowledgement_bound = std::max(*bound, record.durable_entry);
    }
    if (std::exchange(restart_record_, record) != record) output_.store_restart_record(record);
  }

  void apply_committed_entries() {
    update_restart_record();
    if (raft_->is_leader()) applier_.record_leader(get_term(), raft_->get_commit_index());
    applier_.apply_committed_entries(*raft_, id_);
  }

  void end_input() {
    if (raft_->is_leader()) send_commit_notices(*raft_, peers_, log_, *this);
    apply_committed_entries();
    if (std::exchange(was_leader_, raft_->is_leader()) != raft_->is_leader()) send_status();
    if (std::exchange(last_term_, get_term()) != get_term() &&
        !election_timer_.get_leader_index(get_term())) {
      election_timer_.record_election_started();
    }
    if (raft_->is_leader()) election_timer_.record_election_won();
  }

  void receive_body(const MessageHeader& header, MessageBody& body) {
    if (std::holds_alternative<RecoveryProposal>(body)) return accept_proposal(header);
    if (std::exchange(is_idle_, false)) recovery_trigger_.reset_timers();
    std::visit(
        Overloaded{
            [&](AppendRequest& request) {
              if (header.term >= get_term())
                applier_.record_leader(header.term, request.commit_index);
              raft_->receive_append(header, std::move(request), applier_.get_applied_entry());
            },
            [&](AppendResult& result) { raft_->receive_append_result(header, result); },
            [&](CommitNotice& notice) { raft_->receive_commit_notice(header, notice); },
            [&](VoteRequest& request) { receive_vote_request(header, request); },
            [&](VoteResult& result) { raft_->receive_vote_result(header, result); },
            [&](SnapshotChunk& chunk) {
              auto snapshot =
                  assembler_.add_chunk(header.source, chunk, options_.replica_count, *this);
              if (snapshot) raft_->receive_snapshot(header, std::move(*snapshot));
            },
            [&](SnapshotProgress& progress) { raft_->receive_snapshot_progress(header, progress); },
            [](auto&) {},
        },
        body);
  }

  void receive_vote_request(const MessageHeader& header, const VoteRequest& request) {
    // Two candidates that grant each other's pre-vote split the real vote: the lower index wins.
    if (request.is_pre_vote && raft_->is_pre_candidate() && election_timer_.is_first_campaign() &&
        request.last_entry == log_.get_last_entry() && header.term == get_term() &&
        get_replica_index(header.source) > options_.replica_index) {
      return;
    }
    raft_->receive_vote_request(
        header, request, raft_->is_leader() || !election_timer_.is_leader_suspect(get_term()));
  }

  void run_periodic_tasks() {
    heartbeat_time_ = clock_.get_time() + options_.timing.heartbeat_period;
    if (!log_.has_pending_writes()) write_monitor_.record_idle(clock_.get_time());
    if (raft_->is_leader()) {
      run_leader_tasks();
    } else {
      writable_time_ = quorum_time_ = fast_link_time_ = clock_.get_time();
    }
    const bool needs_recovery =
        !is_idle_ && recovery_trigger_.check_recovery_needed(is_electable(), raft_->is_leader());
    if (needs_recovery || is_id_obsolete_) {
      if (raft_->is_leader()) step_down(0);  // Its writes would not end otherwise.
      if (!log_.has_pending_writes()) become_idle();
    }
    if (is_idle_) advance_recovery();
    send_status();
    applier_.extend_snapshot();
  }

  void run_leader_tasks() {
    if (is_electable()) quorum_time_ = clock_.get_time();
    if (clock_.get_time() - quorum_time_ >=
        kQuorumLossTimeoutCount * options_.timing.election_timeout) {
      return step_down(0);
    }
    // The leader's uncommitted decisions would blame other nodes for the wait, so its term ends.
    if (has_writable_quorum()) {
      writable_time_ = clock_.get_time();
      if (is_term_abandoned()) return end_abandoned_term();
    } else if (clock_.get_time() - writable_time_ >=
               kQuorumLossTimeoutCount * options_.timing.election_timeout) {
      abandoned_term_ = get_term();
    }
    if (raft_->get_commit_index() > log_.get_durable_index() + kMaxUnwrittenEntryCount) {
      return step_down(kAbstentionTimeoutCount);
    }
    // A queue on a link leaves no gap between its messages, so the followers do not notice it.
    if (!peers_.has_slow_links()) fast_link_time_ = clock_.get_time();
    if (clock_.get_time() - fast_link_time_ >= 2 * options_.timing.election_timeout) {
      // The followers learn of it only after that queue.
      return step_down(
          kAbstentionTimeoutCount +
          static_cast<int>(*peers_.find_quorum_round_trip() / options_.timing.election_timeout));
    }
    advance_membership(*raft_, id_, peers_, log_);
    raft_->send_heartbeats();
  }

  // The library lets no only voter step down.
  void end_abandoned_term() {
    if (count_voters(raft_->get_membership()) > 1) return step_down(0);
    if (log_.has_pending_writes()) return raft_->send_heartbeats();
    log_.raise_term(get_term() + 1);
    restart_raft(/*may_have_voted=*/true);
  }

  void step_down(int abstention_timeout_count) {
    raft_->step_down();
    election_timer_.postpone_campaign(abstention_timeout_count * options_.timing.election_timeout);
  }

  void become_idle() {
    id_ = make_raft_id(options_.replica_index, random_());
    is_idle_ = true;
    is_id_obsolete_ = false;
    accepted_proposal_ = {};
    restart_raft();
  }

  void accept_proposal(const MessageHeader& header) {
    if (!is_idle_ || header.term <= get_term()) return;
    log_.raise_term(header.term);
    become_idle();
    accepted_proposal_ = {header.source, header.term};
  }

  void advance_recovery() {
    const RecoveryProposer::Action action =
        proposer_.advance_proposal(id_, restart_record_.acknowledgement_bound);
    for (const RaftId destination : action.proposal_destinations) {
      send_body(destination, RecoveryProposal{});
    }
    if (!action.membership.empty()) start_membership(action.membership);
  }

  void start_membership(const Membership& membership) {
    log_.append_entries(
        log_.get_last_entry().index + 1,
        {{get_term(), EntryType::kMembership, encode<Encoding::kPositional>(membership)}});
    is_idle_ = false;
    recovery_trigger_.reset_timers();
    election_timer_.postpone_campaign({});
    restart_raft();
  }

  void restart_raft(bool may_have_voted = false) {
    raft_ = std::make_unique<RaftInstance>(id_, may_have_voted, log_, *this,
                                           options_.timing.heartbeat_period, clock_);
  }

  // The library campaigns only with a durable log.
  bool can_campaign() const {
    return !is_idle_ && !is_id_obsolete_ && !raft_->is_leader() &&
           log_.get_durable_index() == log_.get_last_entry().index;
  }

  bool is_electable() const { return peers_.has_quorum(raft_->get_membership(), id_); }

  bool is_disk_blocked() const {
    return log_.has_pending_writes() && write_monitor_.is_overdue(clock_.get_time());
  }

  bool is_term_abandoned() const { return raft_->is_leader() && abandoned_term_ == get_term(); }

  bool has_writable_quorum() const {
    const Membership membership = raft_->get_membership();
    const auto can_write = [&](const Member& member) {
      if (!member.is_voter) return false;
      if (member.id == id_) return !is_disk_blocked();
      return std::ranges::any_of(peers_.get_peers(), [&](const PeerReplica& peer) {
        return peer.header.source == member.id && peers_.is_reachable(peer) &&
               !peer.status.is_disk_blocked;
      });
    };
    return std::cmp_greater_equal(std::ranges::count_if(membership, can_write),
                                  get_quorum_size(count_voters(membership)));
  }

  // A leader announces the work that grows with the state, so that it is not taken for a pause.
  Duration get_busy_time() const {
    if (!raft_->is_leader()) return {};
    const bool is_copy_imminent = !is_leader() || applier_.is_snapshot_imminent();
    return std::min(application_.get_busy_time(is_copy_imminent), kMaxBusyTime);
  }

  void send_status() {
    status_time_ = clock_.get_real_time(clock_.get_time());
    PeerStatus status{.last_entry = log_.get_last_entry(),
                      .forced_recovery = log_.get_metadata().forced_recovery,
                      .accepted_proposal = accepted_proposal_,
                      .is_idle = is_idle_,
                      .is_electable = is_electable(),
                      .is_caught_up = is_caught_up(),
                      .has_pending_writes = log_.has_pending_writes(),
                      .acknowledgement_bound = restart_record_.acknowledgement_bound,
                      .earlier_forced_recoveries = log_.get_metadata().earlier_forced_recoveries,
                      .lineage = log_.get_committed_lineage(),
                      .send_time = clock_.get_time(),
                      .quorum_round_trip = peers_.find_quorum_round_trip(),
                      .recovery_support = get_recovery_support(log_, peers_),
                      .is_disk_blocked = is_disk_blocked(),
                      .is_term_abandoned = is_term_abandoned(),
                      .sender_service = sender_service_};
    for (const PeerReplica& peer : peers_.get_peers()) {
      status.echo_time =
          peer.header.source != RaftId{} ? std::optional(peer.status.send_time) : std::nullopt;
      send_to_peer(peer, RaftId{}, status);
    }
  }

  void send_to_peer(const PeerReplica& peer, RaftId destination, const MessageBody& body) {
    update_restart_record();
    const MessageHeader header{id_,
                               destination,
                               get_term(),
                               raft_->is_leader(),
                               peers_.is_receiving_from(peer),
                               get_busy_time(),
                               std::min(stall_meter_.get_tolerated_stall(), kMaxBusyTime)};
    Bytes message = encode(header);  // A ConsensusMessage, without a copy of the body.
    append_encoded(body, message);
    output_.send_consensus_message(peer.index, message);
  }

  const ConsensusOptions options_;
  ConsensusOutput& output_;
  const ReplicatedApplication& application_;
  ActiveClock clock_;
  StallMeter stall_meter_;
  std::mt19937_64 random_;
  RaftLog log_;
  LogApplier applier_;
  PeerTable peers_{options_, clock_};
  ElectionTimer election_timer_{options_, clock_};
  RecoveryProposer proposer_;
  RecoveryTrigger recovery_trigger_{options_.timing.election_timeout, peers_, clock_};
  SnapshotAssembler assembler_;
  RaftId id_{};
  std::unique_ptr<RaftInstance> raft_;
  RestartRecord restart_record_ = options_.restart_record;
  bool has_started_ = false;
  bool is_idle_ = true;
  bool is_id_obsolete_ = false;     // A forced recovery has replaced its membership.
  SenderService sender_service_{};  // In the latest forced recovery, by any of its replicas.
  ProposalId accepted_proposal_;
  Duration heartbeat_time_{};
  TimePoint status_time_ = kLongAgo;  // Of the latest send_status, in real time.
  Duration quorum_time_{};
  Duration fast_link_time_{};
  WriteMonitor write_monitor_{options_.timing};
  Duration writable_time_{};  // The latest with has_writable_quorum.
  std::uint64_t abandoned_term_ = 0;
  bool was_leader_ = false;
  std::uint64_t last_term_ = 0;
};

Consensus::Consensus(const ConsensusOptions& options, StoredConsensusState stored,
                     ConsensusOutput& output, ReplicatedApplication& application, TimePoint now)
    : implementation_(
          std::make_unique<Implementation>(options, std::move(stored), output, application, now)) {}

Consensus::~Consensus() = default;

bool Consensus::receive_message(ReplicaIndex peer, ByteView message, TimePoint now) {
  return implementation_->receive_message(peer, message, now);
}
void Consensus::receive_busy_notice(ReplicaIndex peer, TimePoint now) {
  implementation_->receive_busy_notice(peer, now);
}
void Consensus::handle_peer_disconnect(ReplicaIndex peer, TimePoint now) {
  implementation_->handle_peer_disconnect(peer, now);
}
void Consensus::complete_writes(std::uint64_t sequence, TimePoint now) {
  implementation_->complete_writes(sequence, now);
}
void Consensus::advance_time(TimePoint now) { implementation_->advance_time(now); }
TimePoint Consensus::get_next_deadline() const { return implementation_->get_next_deadline(); }
bool Consensus::send_overdue_heartbeat(TimePoint now) {
  return implementation_->send_overdue_heartbeat(now);
}
TimePoint Consensus::get_heartbeat_time() const { return implementation_->get_heartbeat_time(); }
void Consensus::submit_entry(Bytes entry, TimePoint now) {
  implementation_->submit_entry(std::move(entry), now);
}
void Consensus::transfer_leadership(TimePoint now) { implementation_->transfer_leadership(now); }
void Consensus::record_sender_service(SenderService service) {
  implementation_->record_sender_service(service);
}
bool Consensus::is_leader() const { return implementation_->is_leader(); }
std::uint64_t Consensus::get_term() const { return implementation_->get_term(); }
std::uint64_t Consensus::get_recovery_term() const { return implementation_->get_recovery_term(); }

std::uint64_t Consensus::get_recovery_id() const { return implementation_->get_recovery_id(); }

std::uint64_t Consensus::get_forced_recovery_term() const {
  return implementation_->get_forced_recovery_term();
}
std::optional<ReplicaIndex> Consensus::get_leader_index() const {
  return implementation_->get_leader_index();
}
Duration Consensus::get_leader_stall_time() const {
  return implementation_->get_leader_stall_time();
}
bool Consensus::has_current_state() const { return implementation_->has_current_state(); }
bool Consensus::is_caught_up() const { return implementation_->is_caught_up(); }
std::uint64_t Consensus::get_uncommitted_entry_count() const {
  return implementation_->get_uncommitted_entry_count();
}
std::vector<ConsensusMember> Consensus::get_members() const {
  return implementation_->get_members();
}

}  // namespace tfb
