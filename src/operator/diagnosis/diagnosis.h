// The output of `tfb diagnose`.
#pragma once

#include "operator/client/ledger_session.h"
#include "operator/diagnosis/symptom.h"
#include "operator/format/json.h"

namespace tfb {

struct LedgerEvidence {
  std::vector<Symptom> symptoms;
  bool is_truncated = false;  // The period has too many records; the oldest were not examined.
};

// Examines the period between the filter's times, whose end counts as the present.
LedgerEvidence collect_ledger_evidence(LedgerSession& ledger, RecordFilter period);

Json describe_diagnosis(LedgerEvidence evidence, const NodeDirectory& nodes,
                        const RecordFilter& period, std::size_t limit);
std::string format_diagnosis(const Json& report);

}  // namespace tfb
