#include <gtest/gtest.h>

#include "operator/client/ledger_session.h"

namespace tfb {
namespace {

TEST(LedgerSessionArchiveTest, RecordsThatOnlyALaterReplicaHasArchivedAreMissing) {
  LedgerSession session(
      [](const LedgerQuery& query) {
        return query.range.first == 0 ? LedgerPage{.next_index = 30, .start_index = 10}
                                      : LedgerPage{.next_index = 100, .start_index = 50};
      },
      100);
  session.summarize_run(1);
  EXPECT_EQ(session.count_missing_records(), 20U);
}

}  // namespace
}  // namespace tfb
