// Complete queries on one prefix of the ledger, from a running cluster or from a directory.
#pragma once

#include <set>

#include "operator/cluster_client.h"
#include "operator/sender_history.h"

namespace tfb {

// What the ledger says about the time before the first record that is examined.
struct LedgerContext {
  void record_run(const RunInfo& run) {
    if (run.state == RunState::kRunning) active_run_id = run.run_id;
    if (!run.is_active() && active_run_id == run.run_id) active_run_id.reset();
  }

  std::optional<ReplicaIndex> leader_index;
  std::optional<RunId> active_run_id;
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

  // From now on, the records of all queries but find_run have the sender ids of `nodes`, which
  // outlives the session.
  void translate_sender_ids(NodeDirectory& nodes) { nodes_ = &nodes; }

  void visit_records(const RecordFilter& filter, const RecordVisitor& visit,
                     const GapVisitor& visit_gap = {});
  // Both return at most `limit` records, in ledger order.
  std::vector<IndexedRecord> find_first_records(const RecordFilter& filter, std::size_t limit,
                                                const RecordPredicate& predicate = {});
  std::vector<IndexedRecord> find_last_records(const RecordFilter& filter, std::size_t limit,
                                               const RecordPredicate& predicate = {},
                                               std::uint64_t end_index = UINT64_MAX);
  // The latest state of the run; by default, of the latest run. Throws OperatorError if it is
  // unknown, or if an archive has separated its records.
  RunInfo find_run(std::optional<RunId> run_id);
  // Throws OperatorError if an archive may have the records of the run instead.
  void reject_archived_run(RunId run_id);
  // Of an archive: the runs that start at its end or later.
  std::set<RunId> list_partial_runs();
  // The senders of a run that find_run has returned, in the same order, with translated ids.
  std::vector<SenderId> find_run_senders(RunId run_id);
  LedgerContext find_context_before(const std::vector<IndexedRecord>& records);
  // The receivers' registrations and changes, including those that an archive has left.
  std::vector<IndexedRecord> find_receiver_records_before(
      const std::vector<IndexedRecord>& records);
  RunProgress summarize_run(RunId run_id);
  void add_registrations(NodeDirectory& directory);

  // Without a majority, the cluster may have later records than the replicas that have answered.
  void mark_stale() { is_stale_ = true; }
  // Throws the OperatorError of a query for something that the ledger does not have.
  [[noreturn]] void reject_query(const std::string& message) const;

  // Counts the records that the queries so far could not read.
  std::uint64_t count_missing_records() const { return count_frames(missing_records_); }

 private:
  void visit_pages(LedgerQuery query, const std::function<bool(LedgerPage&)>& visit);
  void visit_stored_pages(LedgerQuery query, const std::function<bool(LedgerPage&)>& visit);
  void load_sender_history();

  PageSource source_;
  bool is_stale_ = false;
  NodeDirectory* nodes_ = nullptr;
  std::optional<SenderHistory> senders_;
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
