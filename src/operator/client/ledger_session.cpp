#include "operator/client/ledger_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <set>
#include <tuple>

#include "ledger/archive.h"
#include "ledger/reader.h"
#include "ledger/run_starts.h"
#include "operator/client/errors.h"

namespace tfb {
namespace {

constexpr Duration kPageTimeout = 3s;
constexpr std::uint64_t kFirstWindowRecordCount = 4096;

// The replicas that may have the ledger, the most promising first.
std::vector<ReplicaIndex> rank_replicas(const ClusterView& view) {
  std::vector<ReplicaIndex> indexes;
  for (ReplicaIndex index = 0; index < view.replicas.size(); ++index) {
    if (view.replicas[index].status) indexes.push_back(index);
  }
  const auto get_rank = [&](ReplicaIndex index) {
    const ReplicaStatus& status = *view.replicas[index].status;
    return std::tuple(!status.cluster.is_caught_up, status.ledger.missing_record_count,
                      view.get_leader_index() != index, ~status.ledger.end_index);
  };
  std::sort(indexes.begin(), indexes.end(), [&](ReplicaIndex left, ReplicaIndex right) {
    return get_rank(left) < get_rank(right);
  });
  return indexes;
}

// Both pages answer the same query. `page` then ends where the shorter one does.
void merge_page_records(LedgerPage& page, const LedgerPage& other_page) {
  std::vector<IndexedRecord> records;
  std::ranges::set_union(page.records, other_page.records, std::back_inserter(records), {},
                         &IndexedRecord::index, &IndexedRecord::index);
  page.next_index = std::min(page.next_index, other_page.next_index);
  std::erase_if(records,
                [&](const IndexedRecord& entry) { return entry.index >= page.next_index; });
  page.records = std::move(records);
}

// Records are the same on every replica, so a query may continue on any other.
LedgerPage fetch_page(ClusterClient& client, std::vector<ReplicaIndex>& replicas,
                      const LedgerRequest& request) {
  std::optional<LedgerPage> best;
  const auto get_complete_end = [](const LedgerPage& page) {
    return page.missing.empty() ? UINT64_MAX : page.missing.front().first;
  };
  // A replica that took a start index from a peer lacks the names below it, so each is asked.
  const auto is_archived = [&query = request.query](const LedgerPage& page) {
    return query.includes_archived_names && query.range.end <= page.start_index;
  };
  std::string cause = "no replica answered the ledger query";
  for (const ReplicaIndex index : std::vector(replicas)) {
    auto reply = client.exchange_request(index, request, get_current_time() + kPageTimeout);
    if (auto* page = reply ? std::get_if<LedgerPage>(&*reply) : nullptr) {
      if (best && is_archived(*best)) {
        merge_page_records(*best, *page);
      } else if (!best || get_complete_end(*page) > get_complete_end(*best)) {
        best = std::move(*page);
      }
      if (best->missing.empty() && !is_archived(*best)) break;
      continue;
    }
    if (const auto* refusal = reply ? std::get_if<LedgerRefusal>(&*reply) : nullptr) {
      cause = "the ledger query was refused: " + refusal->message;
    }
    std::erase(replicas, index);
  }
  if (!best) throw OperatorError(OperatorError::Kind::kUnavailable, cause);
  return std::move(*best);
}

RunId get_changed_run_id(const LedgerEvent& event) {
  if (const auto* change = std::get_if<RunChanged>(&event)) return change->run.run_id;
  if (const auto* change = std::get_if<SendersChanged>(&event)) return change->run.run_id;
  return std::get<RunEndChanged>(event).run_id;
}

bool has_unreleased_frames(RunProgress progress) {
  FrameSet unreleased = std::move(progress.outcomes[Outcome::kSaved].frames);
  for (const auto& [result, totals] : progress.releases)
    unreleased = subtract_frames(unreleased, totals.frames);
  return !unreleased.empty();
}

// An archive has the stop and every release of each of its runs, so its files have then lost their
// end.
bool has_unfinished_run(LedgerSession archive) {
  std::map<RunId, bool> are_active;
  for (const IndexedRecord& entry : archive.read_run_records()) {
    if (const auto* change = std::get_if<RunChanged>(&entry.record.event))
      are_active[change->run.run_id] = change->run.is_active();
  }
  return archive.count_missing_records() == 0 &&
         std::ranges::any_of(are_active, [&](const auto& entry) {
           return entry.second || has_unreleased_frames(archive.summarize_run(entry.first));
         });
}

}  // namespace

// Every run has its own list, so records that are missing elsewhere do not limit an answer.
void LedgerSession::load_node_history() {
  SenderHistory senders;
  ReceiverHistory receivers;
  const FrameSet missing_records = missing_records_;
  visit_stored_pages(
      {.range = {0, record_count_},
       .filter = {.types = SenderHistory::get_record_types() | get_type_mask<ReceiverRegistered>()},
       .includes_archived_names = true},
      [&](const LedgerPage& page) {
        for (const IndexedRecord& entry : page.records) {
          std::holds_alternative<ReceiverRegistered>(entry.record.event)
              ? receivers.add_record(entry, *nodes_)
              : senders.add_record(entry, *nodes_);
        }
        return true;
      });
  missing_records_ = missing_records;
  senders_ = std::move(senders);
  receivers_ = std::move(receivers);
}

void LedgerSession::translate_ids(IndexedRecord& entry) {
  if (senders_) senders_->translate_ids(entry, *nodes_);
  receivers_.translate_ids(entry);
}

void LedgerSession::visit_pages(LedgerQuery query, const std::function<bool(LedgerPage&)>& visit) {
  if (nodes_ != nullptr && !senders_) load_node_history();
  visit_stored_pages(query, [&](LedgerPage& page) {
    for (IndexedRecord& entry : page.records) translate_ids(entry);
    return visit(page);
  });
}

void LedgerSession::visit_stored_pages(LedgerQuery query,
                                       const std::function<bool(LedgerPage&)>& visit) {
  while (query.range.first < query.range.end) {
    LedgerPage page = source_(query);
    // The query may have continued on a replica that has archived more.
    start_index_ = start_index_.value_or(page.start_index);
    const RecordRange skipped{std::max(query.range.first, *start_index_),
                              std::min(query.range.end, page.start_index)};
    if (skipped.first < skipped.end) page.missing.insert(page.missing.begin(), skipped);
    for (const RecordRange& gap : page.missing)
      add_frames(missing_records_, {gap.first, gap.end - 1});
    if (!visit(page)) return;
    query.range.first = page.next_index;
  }
}

void LedgerSession::visit_records(const RecordFilter& filter, const RecordVisitor& visit,
                                  const GapVisitor& visit_gap, RecordRange range) {
  visit_pages({{range.first, std::min(range.end, record_count_)}, filter},
              [&](const LedgerPage& page) {
                if (visit_gap) std::for_each(page.missing.begin(), page.missing.end(), visit_gap);
                return std::all_of(page.records.begin(), page.records.end(), visit);
              });
}

std::vector<IndexedRecord> LedgerSession::find_first_records(const RecordFilter& filter,
                                                             std::size_t limit,
                                                             const RecordPredicate& predicate) {
  std::vector<IndexedRecord> records;
  visit_records(filter, [&](const IndexedRecord& entry) {
    if (!predicate || predicate(entry.record)) records.push_back(entry);
    return records.size() < limit;
  });
  return records;
}

std::vector<IndexedRecord> LedgerSession::find_last_records(const RecordFilter& filter,
                                                            std::size_t limit,
                                                            const RecordPredicate& predicate,
                                                            std::uint64_t end_index) {
  std::vector<IndexedRecord> records;
  end_index = std::min(end_index, record_count_);
  // Segments can be read only forwards, so the query goes back in windows of growing size.
  for (std::uint64_t end = end_index; end > 0 && records.size() < limit;) {
    const std::uint64_t window = std::max(kFirstWindowRecordCount, end_index - end);
    const RecordRange range{end - std::min(end, window), end};
    std::deque<IndexedRecord> older;
    visit_pages({range, filter}, [&](LedgerPage& page) {
      for (IndexedRecord& entry : page.records) {
        if (!predicate || predicate(entry.record)) older.push_back(std::move(entry));
        if (older.size() > limit - records.size()) older.pop_front();
      }
      return true;
    });
    records.insert(records.begin(), older.begin(), older.end());
    end = range.first;
  }
  return records;
}

RunInfo LedgerSession::find_run(std::optional<RunId> run_id) {
  std::optional<RunInfo> found;
  LedgerContext context;
  bool has_own_run = false;  // `found` is not a restored run.
  std::set<RunId> started_run_ids;
  std::set<std::tuple<RunId, FrameId, std::optional<FrameId>>> stops;
  for (const IndexedRecord& entry : read_run_records()) {
    if (const auto* change = std::get_if<RunEndChanged>(&entry.record.event)) {
      if (change->end_frame_id && found && found->run_id == change->run_id) {
        found->end_frame_id = change->end_frame_id;
      }
      continue;
    }
    if (const auto* change = std::get_if<SendersChanged>(&entry.record.event)) {
      if (found && found->run_id == change->run.run_id) found = change->run;
      continue;
    }
    const auto& [run, is_restored] = std::get<RunChanged>(entry.record.event);
    if (!is_restored) context.record_run(run);
    // The record of a start may also be among the missing ones.
    const bool may_be_start = !run.end_frame_id || !missing_records_.empty();
    const bool is_new = !started_run_ids.contains(run.run_id);
    if (may_be_start && entry.index < archive_end_index_) started_run_ids.insert(run.run_id);
    if (!started_run_ids.contains(run.run_id)) continue;
    // A stop is repeated after the restoration of earlier runs.
    const bool is_repeated =
        !run.is_active() && !stops.emplace(run.run_id, run.first_frame_id, run.end_frame_id).second;
    // A run stops after the start of one that continues it, and an open start moves after the
    // start of a concurrent run.
    const bool is_latest = !found || is_repeated || (is_new && !found->is_active()) ||
                           (is_new && run.state == RunState::kRunning) ||
                           run.run_id == found->run_id;
    if (run_id ? run.run_id != run_id : !is_latest || (is_restored && has_own_run)) continue;
    has_own_run |= !is_restored;
    // The senders may have other ids by the time that a provisional end moves.
    const bool is_known = found && found->run_id == run.run_id;
    std::vector<SenderId> senders = is_known ? found->senders : run.senders;
    found = run;
    found->senders = std::move(senders);
  }
  // A gap may have the stop of a run, and an archive only a part of its records.
  if (!run_id && found && missing_records_.empty() && archive_end_index_ == UINT64_MAX) {
    std::set<RunId> active_ids;
    for (const auto& entry : context.active_run_ids) active_ids.insert(entry.second);
    if (active_ids.size() > 1)
      reject_query(fmt::format("the runs {} are active: select one with --run-id",
                               fmt::join(active_ids, ", ")));
    if (!active_ids.empty() && !context.active_run_ids.contains(found->partition_index) &&
        started_run_ids.contains(*active_ids.begin()))
      return find_run(*active_ids.begin());
  }
  if (found) return *found;
  reject_query(fmt::format(
      "the ledger has no run{}{}{}{}{}", run_id ? fmt::format(" {}", *run_id) : "",
      missing_records_.empty() ? "" : ", but it lacks records",
      run_id.value_or(1) <= find_max_omitted_run_id() ? "; a recovery may have lost its records"
                                                      : "",
      start_index_ > 0U ? "; its oldest runs are archived" : "",
      archive_end_index_ != UINT64_MAX ? "; the later runs are not in this archive" : ""));
}

std::set<RunId> LedgerSession::list_partial_runs() {
  if (archive_end_index_ == UINT64_MAX) return {};
  RunStartIndex starts(record_count_);
  const FrameSet missing_records = missing_records_;  // The query may need no earlier record.
  visit_stored_pages({{0, record_count_}, {.types = RunStartIndex::get_record_types()}},
                     [&](const LedgerPage& page) {
                       starts.add_page(page);
                       return true;
                     });
  missing_records_ = missing_records;
  return starts.list_runs_starting_from(archive_end_index_);
}

std::vector<IndexedRecord> LedgerSession::read_run_records() {
  RunStartIndex starts(record_count_);
  std::vector<IndexedRecord> records;
  const RecordTypeMask types =
      RunStartIndex::get_record_types() | get_type_mask<RunEndChanged, SendersChanged>();
  visit_stored_pages({{0, record_count_}, {.types = types}}, [&](LedgerPage& page) {
    starts.add_page(page);
    for (IndexedRecord& entry : page.records) {
      if (!std::holds_alternative<SendersListed>(entry.record.event))
        records.push_back(std::move(entry));
    }
    return true;
  });
  std::set<RunId> separated_run_ids = starts.list_archived_runs();
  separated_run_ids.merge(starts.list_runs_starting_from(archive_end_index_));
  std::erase_if(records, [&](const IndexedRecord& entry) {
    return separated_run_ids.contains(get_changed_run_id(entry.record.event));
  });
  return records;
}

void LedgerSession::visit_run_records(const std::function<void(const IndexedRecord&)>& visit) {
  if (nodes_ != nullptr && !senders_) load_node_history();
  for (IndexedRecord& entry : read_run_records()) {
    translate_ids(entry);
    visit(entry);
  }
}

void LedgerSession::reject_query(const std::string& message) const {
  if (!is_stale_) throw OperatorError(OperatorError::Kind::kRefused, message);
  throw OperatorError(OperatorError::Kind::kUnavailable,
                      message + "; there is no scheduler majority, so that may be out of date");
}

void LedgerSession::require_run(RunId run_id) {
  try {
    find_run(run_id);
  } catch (const OperatorError&) {
    if (missing_records_.empty()) throw;
  }
}

RunSenders LedgerSession::find_run_senders(RunId run_id) {
  if (nodes_ != nullptr && !senders_) load_node_history();
  RunSenders found;
  RunInfo latest;
  std::set<SenderId> members;
  const auto add_sets = [&](const RunInfo& run, std::uint64_t index) {
    members.insert(run.senders.begin(), run.senders.end());
    if (found.sets.is_empty()) found.sets = SenderSets::create_uniform({});
    // A later record may have forgotten the senders of old frames.
    found.sets.replace_known_ranges(run.get_sender_sets());
    for (const SenderId id : run.list_all_senders()) {
      found.sender_ids.try_emplace(id, senders_ ? senders_->translate_id(id, index, *nodes_) : id);
    }
  };
  const auto read_page = [&](const LedgerPage& page) {
    for (const IndexedRecord& entry : page.records) {
      if (const auto* change = std::get_if<SendersChanged>(&entry.record.event)) {
        if (change->run.run_id == run_id) add_sets(change->run, entry.index);
        continue;
      }
      // A later record may have the ids of another list. A reserved run has no senders at first.
      const RunInfo& run = std::get<RunChanged>(entry.record.event).run;
      if (run.run_id != run_id) continue;
      if (found.sender_ids.empty()) add_sets(run, entry.index);
      latest = run;
    }
    return true;
  };
  visit_stored_pages({{0, record_count_}, {.types = get_type_mask<RunChanged, SendersChanged>()}},
                     read_page);
  // An inherited frame keeps its senders, but may lie beyond the run's end.
  const FrameId end = latest.end_frame_id.value_or(kMaxFrameId + 1);
  if (!found.sets.is_empty() && end > latest.first_frame_id) {
    for (const auto& [range, set] : found.sets.split_range({latest.first_frame_id, end - 1}))
      members.insert(set->begin(), set->end());
  }
  std::erase_if(found.sender_ids,
                [&](const auto& entry) { return !members.contains(entry.first); });
  return found;
}

LedgerContext LedgerSession::find_context_before(const std::vector<IndexedRecord>& records) {
  LedgerContext context;
  const RecordRange range{0, records.empty() ? 0 : records.front().index};
  visit_pages({range, {.types = get_type_mask<LeaderElected, RunChanged>()}},
              [&](const LedgerPage& page) {
                for (const IndexedRecord& entry : page.records) {
                  if (const auto* election = std::get_if<LeaderElected>(&entry.record.event)) {
                    context.leader_index = election->replica_index;
                  } else if (!std::get<RunChanged>(entry.record.event).is_restored) {
                    context.record_run(std::get<RunChanged>(entry.record.event).run);
                  }
                }
                return true;
              });
  return context;
}

std::vector<IndexedRecord> LedgerSession::find_receiver_records_before(
    const std::vector<IndexedRecord>& records) {
  std::vector<IndexedRecord> receiver_records;
  visit_pages({.range = {0, records.empty() ? 0 : records.front().index},
               .filter = {.types = get_type_mask<ReceiverRegistered, ReceiverChanged>()},
               .includes_archived_names = true},
              [&](LedgerPage& page) {
                std::ranges::move(page.records, std::back_inserter(receiver_records));
                return true;
              });
  return receiver_records;
}

std::vector<IndexedRecord> LedgerSession::list_restorations(std::uint64_t end_index) {
  std::vector<IndexedRecord> records;
  const FrameSet missing_records = missing_records_;
  visit_stored_pages(
      {{0, std::min(end_index, record_count_)}, {.types = get_type_mask<RestorationBegun>()}},
      [&](LedgerPage& page) {
        std::ranges::move(page.records, std::back_inserter(records));
        return true;
      });
  missing_records_ = missing_records;
  return records;
}

RunId LedgerSession::find_max_omitted_run_id() {
  RunId run_id = 0;
  for (const IndexedRecord& entry : list_restorations())
    run_id = std::max(run_id, std::get<RestorationBegun>(entry.record.event).max_omitted_run_id);
  return run_id;
}

RunProgress LedgerSession::summarize_run(RunId run_id) {
  RunProgress progress;
  visit_pages({.range = {0, record_count_}, .summarized_run_id = run_id},
              [&](const LedgerPage& page) {
                merge_progress(progress, page.progress);
                return true;
              });
  return progress;
}

void LedgerSession::add_registrations(NodeDirectory& directory) {
  visit_pages({.range = {0, record_count_},
               .filter = {.types = get_type_mask<ReceiverRegistered>()},
               .includes_archived_names = true},
              [&](const LedgerPage& page) {
                for (const IndexedRecord& entry : page.records) directory.add_record(entry.record);
                return true;
              });
}

LedgerSession open_stored_ledger(const std::filesystem::path& data_directory) {
  const std::filesystem::path directory = get_ledger_directory(data_directory);
  if (!std::filesystem::is_directory(directory)) {
    throw ConfigError(fmt::format("{} is not a scheduler's data directory: {} does not exist",
                                  data_directory.string(), directory.string()));
  }
  // The end comes first, so that the reader has every record below it even if the ledger grows.
  const std::uint64_t end_index = find_end_index(directory);
  const auto reader = std::make_shared<LedgerReader>(directory);
  const auto read_page = [reader](const LedgerQuery& query) { return reader->read_page(query); };
  std::uint64_t record_count = std::max(end_index, reader->get_end_index());
  const std::optional<std::uint64_t> archive_end_index = read_archive_end_index(directory);
  if (const auto archived_count = read_archive_record_count(directory)) {
    if (!archive_end_index) {
      throw OperatorError(OperatorError::Kind::kRefused,
                          fmt::format("the archive {} is incomplete: its *.end file is absent",
                                      directory.string()));
    }
    record_count = std::max(record_count, *archived_count);
  } else if (archive_end_index) {
    // Earlier releases did not store the count, so this is a lower bound.
    record_count = std::max(record_count, *archive_end_index);
    if (has_unfinished_run({read_page, record_count, *archive_end_index})) ++record_count;
  }
  LedgerSession session(read_page, record_count, archive_end_index.value_or(UINT64_MAX));
  if (are_archived_names_lost(directory)) session.mark_archived_names_lost();
  return session;
}

LedgerSession open_cluster_ledger(ClusterClient& client, const ClusterView& view,
                                  std::optional<ReplicaIndex> replica_index) {
  std::vector<ReplicaIndex> replicas = rank_replicas(view);
  if (replica_index) std::erase_if(replicas, [&](auto index) { return index != *replica_index; });
  if (replicas.empty()) {
    const OperatorError error(OperatorError::Kind::kUnavailable,
                              fmt::format("no replica answered ({})", view.describe_replicas()));
    return {[error](const LedgerQuery&) -> LedgerPage { throw error; }, UINT64_MAX};
  }
  const bool is_stale = !view.has_majority();
  std::uint64_t record_count = 0;
  for (const ReplicaIndex index : replicas) {
    const ReplicaStatus& status = *view.replicas[index].status;
    record_count = std::max(
        {record_count, status.cluster.ledger_record_count, is_stale ? status.ledger.end_index : 0});
  }
  LedgerSession session{[&client, replicas, is_stale](const LedgerQuery& query) mutable {
                          return fetch_page(client, replicas, {query, is_stale});
                        },
                        record_count};
  if (is_stale) session.mark_stale();
  return session;
}

}  // namespace tfb
