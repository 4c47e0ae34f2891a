#include "operator/api/ledger_access.h"
#include "operator/client/errors.h"
#include "operator/diagnosis/diagnosis.h"

namespace tfb {
namespace {

constexpr std::chrono::minutes kDefaultPeriod(10);
constexpr std::uint64_t kDefaultFindingCount = 20;

// After a clock step back, or a failover to a clock that is behind, records of the period have
// times after its end. Those that precede a record from before the period are too old.
std::chrono::microseconds find_latest_time(LedgerSession& ledger, const RecordFilter& period) {
  std::chrono::microseconds latest_time = period.max_unix_time;
  for (std::uint64_t end_index = UINT64_MAX;;) {
    const auto later =
        ledger.find_last_records({.min_unix_time = latest_time + 1us}, 1, {}, end_index);
    if (later.empty()) return latest_time;
    const auto earlier = ledger.find_last_records({.max_unix_time = period.min_unix_time - 1us}, 1);
    if (!earlier.empty() && earlier.front().index > later.front().index) return latest_time;
    latest_time = later.front().record.unix_time;
    end_index = later.front().index;
  }
}

Answer diagnose_cluster(OperatorApi& api, const LedgerQueryOptions& options) {
  LedgerAccess access(api, options);
  const std::chrono::microseconds now = access.get_ledger_time();
  RecordFilter period = options.make_time_filter(now);
  const bool is_live = access.get_view() && options.until.empty();
  LedgerEvidence evidence;
  const auto set_period = [&](std::chrono::microseconds end_time) {
    if (options.until.empty()) period.max_unix_time = end_time;
    if (options.since.empty()) period.min_unix_time = period.max_unix_time - kDefaultPeriod;
  };
  set_period(now);
  std::optional<std::chrono::microseconds> last_record_time;
  try {
    // An earlier leader's clock may have been ahead.
    for (const IndexedRecord& last : access.get_ledger().find_last_records({}, 1)) {
      last_record_time = last.record.unix_time;
      set_period(std::max(last.record.unix_time, is_live ? now : last.record.unix_time));
    }
    RecordFilter record_times = period;
    if (options.until.empty())
      record_times.max_unix_time = find_latest_time(access.get_ledger(), period);
    evidence = collect_ledger_evidence(access.get_ledger(), record_times);
  } catch (const OperatorError&) {
    if (!is_live || access.get_view()->has_majority() || access.get_view()->is_rejected()) throw;
  }
  if (is_live) {
    add_current_symptoms(api.get_config(), *access.get_view(), period.min_unix_time,
                         period.max_unix_time, access.get_nodes(), evidence.symptoms);
    for (Symptom& symptom : evidence.symptoms) {
      if (symptom.cause != FaultCause::kNoMajority || !symptom.is_active || !last_record_time)
        continue;
      symptom.onset_time = std::max(*last_record_time, period.min_unix_time);
    }
  }
  return access.make_answer(describe_diagnosis(std::move(evidence), access.get_nodes(), period,
                                               options.limit.value_or(kDefaultFindingCount)),
                            format_diagnosis);
}

}  // namespace

void add_diagnose_operation(Operations& operations) {
  const auto [operation, options] = add_operation<LedgerQueryOptions>(
      operations,
      {"diagnose", Operation::Kind::kLedgerQuery,
       "Name the faults of the last 10 minutes, with their nodes, drops and retries",
       "tfb diagnose\n  tfb diagnose --until 2027-01-07T03:30:00Z"},
      diagnose_cluster);
  add_ledger_source_parameters(operation, options);
  add_time_parameters(operation, options);
  add_limit_parameter(operation, options, kDefaultFindingCount);
}

}  // namespace tfb
