// How a query reaches the ledger: through the replicas, or in a scheduler's data directory.
#pragma once

#include "operator/api/operator_api.h"
#include "operator/client/ledger_session.h"

namespace tfb {

struct LedgerQueryOptions : CommonOptions {
  std::string data_directory;
  std::string replica_name;
  std::string since;
  std::string until;
  std::optional<std::uint64_t> limit;

  // Ages count back from `now`.
  RecordFilter make_time_filter(std::chrono::microseconds now) const;
};

void add_ledger_source_parameters(Operation& operation, LedgerQueryOptions& options);
void add_time_parameters(Operation& operation, LedgerQueryOptions& options);
Parameter& add_limit_parameter(Operation& operation, LedgerQueryOptions& options,
                               std::uint64_t default_limit);

class LedgerAccess {
 public:
  // `api` outlives the object.
  LedgerAccess(OperatorApi& api, const LedgerQueryOptions& options);

  LedgerSession& get_ledger() { return *ledger_; }
  NodeDirectory& get_nodes() { return nodes_; }
  // It is set unless the query reads a data directory.
  const std::optional<ClusterView>& get_view() const { return view_; }
  // When the query began: on the leader's clock, or else on that of the most current replica. This
  // host's clock serves only for a data directory, or if no replica has answered.
  std::chrono::microseconds get_ledger_time() const { return ledger_time_; }
  // Adds to `report` what limits it.
  Answer make_answer(Json report, std::string (*format_text)(const Json&)) const;
  // Sets the quality and the warnings of an answer that may be old or incomplete.
  Answer qualify_answer(Answer answer) const;

 private:
  std::optional<ClusterView> view_;
  std::optional<LedgerSession> ledger_;
  NodeDirectory nodes_;
  std::chrono::microseconds ledger_time_;
};

}  // namespace tfb
