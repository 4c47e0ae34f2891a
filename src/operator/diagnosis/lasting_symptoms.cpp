// The symptoms whose records can lie outside the examined period.
#include "operator/diagnosis/symptom.h"

namespace tfb {
namespace {

using std::chrono::microseconds;

// An automatic exclusion lasts until the sender's inclusion, or the stop of the series.
void add_exclusions(LedgerSession& ledger, const RecordFilter& period,
                    std::vector<Symptom>& symptoms) {
  std::map<SenderId, microseconds> start_times;
  const auto end_exclusion = [&](SenderId id, microseconds end_time, bool is_active) {
    const auto entry = start_times.extract(id);
    if (!entry || end_time < period.min_unix_time) return;
    symptoms.push_back({.cause = FaultCause::kAutoExcluded,
                        .nodes = {get_node_id(id)},
                        .start_time = std::max(entry.mapped(), period.min_unix_time),
                        .end_time = end_time,
                        .is_active = is_active});
  };
  std::map<SenderId, PartitionIndex> partition_indexes;
  const auto record_change = [&](const auto& change, microseconds time) {
    for (const SenderId id : change.included_senders) end_exclusion(id, time, /*is_active=*/false);
    if (!change.is_automatic) return;
    for (const SenderId id : change.excluded_senders) {
      start_times[id] = time;
      partition_indexes[id] = change.run.partition_index;
    }
  };
  LedgerContext context;
  const auto read_record = [&](const IndexedRecord& entry) {
    const microseconds time = entry.record.unix_time;
    if (const auto* change = std::get_if<RunChanged>(&entry.record.event)) {
      context.record_run(change->run);
      for (const auto& [id, index] : partition_indexes) {
        if (!context.active_run_ids.contains(index)) end_exclusion(id, time, /*is_active=*/false);
      }
      return true;
    }
    if (const auto* continuation = std::get_if<RunContinued>(&entry.record.event)) {
      record_change(*continuation, time);
    } else {
      record_change(std::get<SendersChanged>(entry.record.event), time);
    }
    return true;
  };
  ledger.visit_records({.types = get_type_mask<RunChanged, RunContinued, SendersChanged>(),
                        .max_unix_time = period.max_unix_time},
                       read_record);
  while (!start_times.empty()) {
    end_exclusion(start_times.begin()->first, period.max_unix_time, /*is_active=*/true);
  }
}

// An outage of the schedulers is recorded after its end.
void add_open_outage(LedgerSession& ledger, const RecordFilter& period,
                     std::vector<Symptom>& symptoms) {
  const microseconds now = period.max_unix_time;
  const auto read_record = [&](const IndexedRecord& entry) {
    const auto& outage = std::get<OutageObserved>(entry.record.event);
    const microseconds end_time = entry.record.unix_time - outage.end_age;
    if (end_time < now) return true;
    if (const microseconds start_time = end_time - outage.duration; start_time < now) {
      symptoms.push_back({.cause = FaultCause::kNoMajority,
                          .start_time = now,
                          .end_time = now,
                          .is_active = true,
                          .onset_time = std::max(start_time, period.min_unix_time)});
    }
    return false;
  };
  ledger.visit_records({.types = get_type_mask<OutageObserved>(), .min_unix_time = now},
                       read_record);
}

}  // namespace

void add_lasting_symptoms(LedgerSession& ledger, const RecordFilter& period,
                          std::vector<Symptom>& symptoms) {
  add_exclusions(ledger, period, symptoms);
  add_open_outage(ledger, period, symptoms);
}

}  // namespace tfb
