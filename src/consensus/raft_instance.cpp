#include "consensus/raft_instance.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "base/check.h"

namespace tfb {
namespace {

// The library only compares times, so its unit is ours to choose.
using LibraryDuration = std::chrono::microseconds;

constexpr Duration kUnusedElectionTimeout = 1000s;
constexpr Duration kSnapshotInstallationTimeout = 500ms;
// Entries sent to a follower and not yet on its disk: one second at the highest entry rate.
constexpr unsigned kMaxInflightEntryCount = 1024;

raft_time to_library_time(Duration duration) {
  return static_cast<raft_time>(std::chrono::floor<LibraryDuration>(duration).count());
}

unsigned to_library_timeout(Duration duration) {
  return static_cast<unsigned>(to_library_time(duration));
}

raft_snapshot_metadata make_snapshot_metadata(const Snapshot& snapshot) {
  return {.index = snapshot.last_entry.index,
          .term = snapshot.last_entry.term,
          .configuration = make_raft_configuration(snapshot.membership),
          .configuration_index = snapshot.last_entry.index};
}

}  // namespace

RaftInstance::RaftInstance(RaftId id, bool may_have_voted, RaftLog& log, RaftTransport& transport,
                           Duration heartbeat_period, const ActiveClock& clock)
    : log_(log), transport_(transport), clock_(clock) {
  check_invariant(raft_init(&raft_, nullptr, nullptr, to_integer(id), "") == 0,
                  "the library initializes");
  raft_set_election_timeout(&raft_, to_library_timeout(kUnusedElectionTimeout));
  raft_set_heartbeat_timeout(&raft_, to_library_timeout(heartbeat_period));
  raft_set_install_snapshot_timeout(&raft_, to_library_timeout(kSnapshotInstallationTimeout));
  raft_set_max_inflight_entries(&raft_, kMaxInflightEntryCount);
  raft_set_pre_vote(&raft_, true);
  start_library(may_have_voted);
}

RaftInstance::~RaftInstance() { raft_close(&raft_, nullptr); }

void RaftInstance::start_library(bool may_have_voted) {
  // Memberships from before this id existed cannot make it act, so the library is not told.
  const auto has_own_id = [&](const Membership& membership) {
    return find_member(membership, RaftId{raft_.id}) != nullptr;
  };
  const Snapshot& snapshot = log_.get_snapshot();
  bool has_joined = has_own_id(snapshot.membership);
  raft_snapshot_metadata metadata =
      make_snapshot_metadata({.last_entry = snapshot.last_entry,
                              .membership = has_joined ? snapshot.membership : Membership()});
  RaftEntries entries;
  const EntryId last_entry = log_.get_last_entry();
  for (std::uint64_t index = log_.get_first_index(); index <= last_entry.index; ++index) {
    const LogEntry& entry = log_.get_entry(index);
    if (entry.type == EntryType::kMembership &&
        (has_joined || has_own_id(decode_membership(entry)))) {
      has_joined = true;
      entries.add_entry(entry);
    } else {
      entries.add_barrier(entry.term);
    }
  }
  raft_event event{.type = RAFT_START};
  event.start = {.term = log_.get_metadata().term,
                 .voted_for = may_have_voted ? raft_.id : 0,
                 .metadata = metadata.index == 0 ? nullptr : &metadata,
                 .start_index = log_.get_first_index(),
                 .entries = entries.get_data(),
                 .n_entries = entries.get_count()};
  run_step(event, {});
  if (is_leader()) begin_term_as_leader();
}

std::uint64_t RaftInstance::get_match_index(RaftId member) const {
  raft_index index = 0;
  return raft_match_index(&raft_, to_integer(member), &index) == 0 ? index : 0;
}

void RaftInstance::submit_entry(EntryType type, Bytes data) {
  Payload payload;
  payload.entries.push_back({raft_.current_term, type, std::move(data)});
  RaftEntries entries(payload.entries);
  raft_event event{.type = RAFT_SUBMIT};
  event.submit = {entries.get_data(), entries.get_count()};
  run_step(event, std::move(payload));
}

void RaftInstance::send_heartbeats() {
  // The library aborts the pipeline and the snapshot of each follower that has not replied since
  // this time, which it would otherwise move forward at every heartbeat.
  raft_.election_timer_start = leadership_start_time_;
  run_step({.type = RAFT_TIMEOUT}, {});
}

void RaftInstance::step_down() {
  // No follower has replied since a future time, and the unsigned age of that time is maximal.
  raft_.election_timer_start = to_library_time(clock_.get_time()) + 1;
  run_step({.type = RAFT_TIMEOUT}, {});
}

void RaftInstance::start_campaign() {
  if (is_candidate()) {
    // After a failed election the library would raise the term again without a pre-vote.
    raft_.candidate_state.in_pre_vote = true;
    raft_.candidate_state.randomized_election_timeout = 0;
  } else {
    raft_.follower_state.randomized_election_timeout = 0;
  }
  run_step({.type = RAFT_TIMEOUT}, {});
  if (is_leader()) begin_term_as_leader();
}

void RaftInstance::receive_append(const MessageHeader& header, AppendRequest request,
                                  EntryId applied_entry) {
  if (reject_stale_leader(header)) return;
  // The library rejects a previous entry that it has compacted, and can lower its commit index.
  if (request.previous_entry.index < applied_entry.index) {
    const std::size_t applied_count =
        std::min(applied_entry.index - request.previous_entry.index, request.entries.size());
    request.entries.erase(request.entries.begin(),
                          request.entries.begin() + static_cast<std::ptrdiff_t>(applied_count));
    request.previous_entry = applied_entry;
  }
  // The library remembers only one uncommitted membership. If it still has one when the next
  // arrives, a truncation of that next one would take it back to before both.
  if (!request.entries.empty() && request.entries.front().type == EntryType::kMembership &&
      !is_membership_committed() &&
      raft_.configuration_uncommitted_index <= request.previous_entry.index &&
      log_.get_entry_id(request.previous_entry.index) == request.previous_entry) {
    record_membership_applied(raft_.configuration_uncommitted_index, get_membership());
  }
  RaftEntries entries(request.entries);
  raft_message message{.type = RAFT_APPEND_ENTRIES};
  message.append_entries = {.term = header.term,
                            .prev_log_index = request.previous_entry.index,
                            .prev_log_term = request.previous_entry.term,
                            .leader_commit = request.commit_index,
                            .entries = entries.get_data(),
                            .n_entries = entries.get_count()};
  receive_message(header, message, {.entries = std::move(request.entries)});
}

void RaftInstance::receive_append_result(const MessageHeader& header, const AppendResult& result) {
  raft_message message{.type = RAFT_APPEND_ENTRIES_RESULT};
  message.append_entries_result = {
      .term = header.term, .rejected = result.rejected_index, .last_log_index = result.last_index};
  receive_message(header, message, {});
}

void RaftInstance::receive_commit_notice(const MessageHeader& header, const CommitNotice& notice) {
  // By log matching, equal entry ids imply equal logs up to them.
  if (header.term == raft_.current_term && log_.get_entry_id(notice.entry.index) == notice.entry) {
    commit_index_ = std::max(commit_index_, notice.entry.index);
  }
}

void RaftInstance::receive_vote_request(const MessageHeader& header, const VoteRequest& request,
                                        bool has_leader) {
  raft_message message{.type = RAFT_REQUEST_VOTE};
  // A real request has a majority's pre-votes, so refusing it would only delay the next leader.
  message.request_vote = {.term = header.term + (request.is_pre_vote ? 1 : 0),
                          .candidate_id = to_integer(header.source),
                          .last_log_index = request.last_entry.index,
                          .last_log_term = request.last_entry.term,
                          .disrupt_leader = !request.is_pre_vote || !has_leader,
                          .pre_vote = request.is_pre_vote};
  // The library votes only if its own membership makes it a voter, but in Raft the candidate's
  // membership decides (dissertation, section 4.1): the promotion may not have arrived here.
  raft_configuration membership = make_raft_configuration({{RaftId{raft_.id}, true}});
  std::swap(raft_.configuration, membership);
  receive_message(header, message, {});
  std::swap(raft_.configuration, membership);
  raft_configuration_close(&membership);
}

void RaftInstance::receive_vote_result(const MessageHeader& header, const VoteResult& result) {
  if (!is_candidate()) return;  // The library would read the wrong member of a union.
  raft_message message{.type = RAFT_REQUEST_VOTE_RESULT};
  // A refused pre-vote echoes the candidate's term, which would hide a higher one from it.
  message.request_vote_result = {.version = 2,
                                 .term = result.is_granted
                                             ? result.election_term
                                             : std::max(result.election_term, header.term),
                                 .vote_granted = result.is_granted,
                                 .pre_vote = result.is_pre_vote};
  receive_message(header, message, {});
  if (is_leader()) begin_term_as_leader();
}

void RaftInstance::receive_snapshot(const MessageHeader& header, Snapshot snapshot) {
  if (reject_stale_leader(header) || raft_.snapshot.installing) return;
  raft_message message{.type = RAFT_INSTALL_SNAPSHOT};
  message.install_snapshot = {.term = header.term,
                              .last_index = snapshot.last_entry.index,
                              .last_term = snapshot.last_entry.term};
  receive_message(header, message, {.snapshot = std::move(snapshot)});
}

void RaftInstance::receive_snapshot_progress(const MessageHeader& header,
                                             const SnapshotProgress& progress) {
  if (is_leader() && get_match_index(header.source) < progress.last_entry.index)
    snapshot_sender_.record_progress(header.source, progress);
}

void RaftInstance::record_durable_index() {
  const std::uint64_t durable_index = log_.get_durable_index();
  if (durable_index <= raft_.last_stored) return;
  raft_event event{};
  if (raft_.snapshot.installing) {
    event.type = RAFT_PERSISTED_SNAPSHOT;
    event.persisted_snapshot = {.metadata = make_snapshot_metadata(log_.get_snapshot()),
                                .last = true};
  } else {
    event.type = RAFT_PERSISTED_ENTRIES;
    event.persisted_entries = {durable_index};
  }
  run_step(event, {});
}

void RaftInstance::record_membership_applied(std::uint64_t index, const Membership& membership) {
  // After a restart, the library already takes every membership but the last as committed.
  if (index < raft_.configuration_committed_index) return;
  raft_event event{.type = RAFT_CONFIGURATION};
  event.configuration = {index, make_raft_configuration(membership)};
  run_step(event, {});
}

void RaftInstance::compact_log(Snapshot snapshot, std::uint64_t trailing_count) {
  raft_event event{.type = RAFT_SNAPSHOT};
  event.snapshot = {make_snapshot_metadata(snapshot), static_cast<unsigned>(trailing_count)};
  log_.compact_entries(std::move(snapshot), trailing_count);
  run_step(event, {});
}

// The library's own reply to a stale term has an uninitialized last index.
bool RaftInstance::reject_stale_leader(const MessageHeader& header) {
  if (header.term == raft_.current_term && is_leader()) {
    throw std::runtime_error(
        fmt::format("the replica with index={} also leads term={}: a recovery was forced on both",
                    get_replica_index(header.source), header.term));
  }
  if (header.term >= raft_.current_term) return false;
  transport_.send_body(header.source, AppendResult{});
  return true;
}

void RaftInstance::receive_message(const MessageHeader& header, raft_message message,
                                   Payload payload) {
  const std::string address = std::to_string(to_integer(header.source));
  message.server_id = to_integer(header.source);
  message.server_address = address.c_str();
  raft_event event{.type = RAFT_RECEIVE};
  event.receive = {&message};
  run_step(event, std::move(payload));
}

void RaftInstance::run_step(raft_event event, Payload payload) {
  event.time = to_library_time(clock_.get_time());
  raft_update update{};
  if (const int result = raft_step(&raft_, &event, &update); result != 0) {
    throw std::runtime_error(fmt::format("Raft event type={} failed in term={}: {}",
                                         static_cast<int>(event.type), raft_.current_term,
                                         raft_strerror(result)));
  }
  // Messages do not wait for the term to be durable, because the restart record has it.
  if (raft_.current_term > log_.get_metadata().term) transport_.record_term(raft_.current_term);
  log_.raise_term(raft_.current_term);
  store_update(update, std::move(payload));
  commit_index_ = std::max<std::uint64_t>(commit_index_, raft_.commit_index);
  for (const raft_message& message : std::span(update.messages.batch, update.messages.n)) {
    send_raft_message(message, log_, transport_, snapshot_sender_);
  }
}

void RaftInstance::store_update(const raft_update& update, Payload payload) {
  if ((update.flags & (RAFT_UPDATE_SNAPSHOT)) != 0) {
    log_.install_snapshot(std::move(payload.snapshot));
  }
  if ((update.flags & (RAFT_UPDATE_ENTRIES)) == 0) return;
  std::vector<LogEntry>& entries = payload.entries;
  if (update.entries.batch == &raft_.barrier) {
    raft_free(raft_.barrier.buf.base);
    entries = {{.term = raft_.current_term, .type = EntryType::kBarrier}};
  }
  check_invariant(update.entries.index > commit_index_, "no committed entry is replaced");
  entries.erase(entries.begin(), entries.end() - update.entries.n);
  log_.append_entries(update.entries.index, std::move(entries));
}

void RaftInstance::begin_term_as_leader() {
  leadership_start_time_ = to_library_time(clock_.get_time());
  // The library appends a barrier only if it has uncommitted entries.
  if (raft_.last_stored == log_.get_last_entry().index) submit_entry(EntryType::kBarrier, {});
  first_index_of_term_ = log_.get_last_entry().index;
}

}  // namespace tfb
