// Complete queries on one prefix of the ledger, from a running cluster or from a directory.
#pragma once

#include <set>

#include "operator/client/cluster_client.h"
#include "operator/client/receiver_history.h"
#include "operator/client/sender_history.h"

namespace tfb {

// What the ledger says about the time before the first record that is examined.
struct LedgerContext {
  void record_run(const RunInfo& run) {
    if (run.state == RunState::kRunning) active_run_ids[run.partition_index] = run.run_id;
    const auto entry = active_run_ids.find(run.partition_index);
    if (!run.is_active() && entry != active_run_ids.end() && entry->second == run.run_id)
      active_run_ids.erase(entry);
  }

  std::optional<ReplicaIndex> leader_index;
  std::map<PartitionIndex, RunId> active_run_ids;  // The latest of each series.
};

// All sender sets of a run.
struct RunSenders {
  SenderSets sets;                          // Of piece ids.
  std::map<SenderId, SenderId> sender_ids;  // The translated id of each piece id in any set.
};

class LedgerSession {
 public:
  using PageSource = std::function<LedgerPage(const LedgerQuery&)>;
  // Returns false to end the query.
  using RecordVisitor = std::function<bool(const IndexedRecord&)>;
  using GapVisitor = std::function<void(RecordRange)>;
  using RecordPredicate = std::function<bool(const LedgerRecord&)>;

  // An archive has only a part of the runs that start at `archive_end_index` or later.
  LedgerSession(PageSource source, std::uint64_t record_count,
                std::uint64_t archive_end_index = UINT64_MAX)
      : source_(std::move(source)),
        record_count_(record_count),
        archive_end_index_(archive_end_index) {}

  // From now on, the records of all queries but find_run have the node ids of `nodes`, which
  // outlives the session.
  void translate_ids_into(NodeDirectory& nodes) { nodes_ = &nodes; }

  void visit_records(const RecordFilter& filter, const RecordVisitor& visit,
                     const GapVisitor& visit_gap = {}, RecordRange range = {0, UINT64_MAX});
  // Both return at most `limit` records, in ledger order.
  std::vector<IndexedRecord> find_first_records(const RecordFilter& filter, std::size_t limit,
                                                const RecordPredicate& predicate = {});
  std::vector<IndexedRecord> find_last_records(const RecordFilter& filter, std::size_t limit,
                                               const RecordPredicate& predicate = {},
                                               std::uint64_t end_index = UINT64_MAX);
  // The latest state of the run; by default, of the latest run. Throws OperatorError if it is
  // unknown, or if an archive has separated its records.
  RunInfo find_run(std::optional<RunId> run_id);
  // Throws OperatorError like find_run, unless the run may be among the missing records.
  void require_run(RunId run_id);
  // Of an archive: the runs that start at its end or later.
  std::set<RunId> list_partial_runs();
  // The RunChanged, RunEndChanged and SendersChanged records of the runs that no archive has
  // separated from this ledger, with stored node ids.
  std::vector<IndexedRecord> read_run_records();
  // Visits the same records, with translated ids.
  void visit_run_records(const std::function<void(const IndexedRecord&)>& visit);
  // For a run that find_run has returned.
  RunSenders find_run_senders(RunId run_id);
  LedgerContext find_context_before(const std::vector<IndexedRecord>& records);
  // The receivers' registrations and changes, including those that an archive has left.
  std::vector<IndexedRecord> find_receiver_records_before(
      const std::vector<IndexedRecord>& records);
  // The records of type RestorationBegun below `end_index`. A gap does not count as missing.
  std::vector<IndexedRecord> list_restorations(std::uint64_t end_index = UINT64_MAX);
  // The highest id of the runs that a recovery has left out of the ledger, or 0.
  RunId find_max_omitted_run_id();
  RunProgress summarize_run(RunId run_id);
  void add_registrations(NodeDirectory& directory);

  // Without a majority, the cluster may have later records than the replicas that have answered.
  void mark_stale() { is_stale_ = true; }
  void mark_archived_names_lost() { lacks_archived_names_ = true; }
  bool lacks_archived_names() const { return lacks_archived_names_; }
  // From now on, the archived records from `index` on count as missing.
  void expect_records_from(std::uint64_t index) {
    start_index_ = std::min(start_index_.value_or(index), index);
  }
  // Throws the OperatorError of a query for something that the ledger does not have.
  [[noreturn]] void reject_query(const std::string& message) const;

  std::uint64_t get_record_count() const { return record_count_; }
  // The records below it are archived. It is known after a query.
  std::uint64_t get_start_index() const { return start_index_.value_or(0); }
  // Counts the records that the queries so far could not read.
  std::uint64_t count_missing_records() const { return count_frames(missing_records_); }

 private:
  void visit_pages(LedgerQuery query, const std::function<bool(LedgerPage&)>& visit);
  void visit_stored_pages(LedgerQuery query, const std::function<bool(LedgerPage&)>& visit);
  void load_node_history();
  void translate_ids(IndexedRecord& entry);

  PageSource source_;
  bool is_stale_ = false;
  bool lacks_archived_names_ = false;
  NodeDirectory* nodes_ = nullptr;
  std::optional<SenderHistory> senders_;
  ReceiverHistory receivers_;  // Loaded with senders_.
  std::uint64_t record_count_;
  std::uint64_t archive_end_index_;
  std::optional<std::uint64_t>
      start_index_;           // Of the first page: the earlier records are archived.
  FrameSet missing_records_;  // Of record indexes.
};

// Throws ConfigError if the directory has no ledger.
LedgerSession open_stored_ledger(const std::filesystem::path& data_directory);

// Reads from the replicas that answered in `view`, or only from `replica_index`. It tries the next
// replica if one fails or lacks records. `client` outlives the session, whose queries throw
// OperatorError if no replica answers.
LedgerSession open_cluster_ledger(ClusterClient& client, const ClusterView& view,
                                  std::optional<ReplicaIndex> replica_index = std::nullopt);

}  // namespace tfb
