#include "ledger/ledger.h"

#include <atomic>

#include "ledger_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LedgerTest : public testing::Test {
 public:
  LedgerTest() {
    write_store(temporary.get_path() / "peer", records, 100);
    peer.emplace(temporary.get_path() / "peer");
    options.peers.emplace_back([this](const LedgerQuery& query) {
      ++query_count;
      return is_peer_up ? std::optional(peer->read_page(query)) : std::nullopt;
    });
  }

  bool wait_until_complete(Ledger& ledger) const {
    return wait_until([&] {
      return ledger.get_durable_record_count() == records.size() &&
             ledger.get_state().missing_record_count == 0;
    });
  }

  TemporaryDirectory temporary;
  std::vector<LedgerRecord> records = make_records(500);
  std::optional<LedgerReader> peer;
  std::atomic<bool> is_peer_up = true;
  std::atomic<int> query_count = 0;
  std::filesystem::path directory = get_ledger_directory(temporary.get_path());
  LedgerOptions options{.data_directory = temporary.get_path(),
                        .segment_record_count = 100,
                        .write_period = 1ms,
                        .sync_period = 1ms,
                        .absent_gap_timeout = 10ms,
                        .unreachable_gap_timeout = 1h};
};

TEST_F(LedgerTest, CopiesNoRecordsThatThePeerHasArchived) {
  peer->set_start_index(230);
  {
    Ledger ledger(options);
    ledger.append_records(records.size(), {});
    ASSERT_TRUE(wait_until_complete(ledger));
  }
  const LedgerReader reader(directory);
  EXPECT_EQ(reader.get_start_index(), 230U);
  EXPECT_EQ(read_all_pages(reader, {{0, records.size()}}).records.size(), 270U);
}

TEST_F(LedgerTest, ReplayOfTheOwnLogKeepsTheArchivedRecordsArchived) {
  LedgerStore(directory, 100).raise_start_index(230);
  {
    Ledger ledger(options);
    ledger.set_own_record_count(records.size());
    ledger.append_records(100, {});
    ledger.append_records(100, std::span(records).subspan(100));
  }
  EXPECT_EQ(LedgerReader(directory).get_start_index(), 230U);
}

TEST_F(LedgerTest, RecordsOfAHistoryThatEndsBelowTheArchiveAreStored) {
  for (const std::uint64_t own_record_count : {0, 120, 700}) {
    std::filesystem::remove_all(directory);
    LedgerStore(directory, 100).raise_start_index(600);
    {
      Ledger ledger(options);
      ledger.set_own_record_count(own_record_count);
      if (own_record_count > records.size()) ledger.append_records(own_record_count, {});
      ledger.append_records(0, records);
    }
    const LedgerReader reader(directory);
    EXPECT_EQ(read_all_pages(reader, {{0, records.size()}}).records.size(), records.size());
  }
}

TEST_F(LedgerTest, ArchiveEndsIfTheFirstStoredRecordIsOfAnAbandonedHistory) {
  std::vector<LedgerRecord> abandoned(records.begin(), records.begin() + 300);
  for (LedgerRecord& record : abandoned) record.unix_time += 1h;
  {
    LedgerStore store(directory, 100);
    store.raise_start_index(230);
    store.write_records(0, abandoned);
  }
  Ledger ledger(options);
  ledger.append_records(records.size(), {});
  ASSERT_TRUE(wait_until([&] { return ledger.read_page({{0, 1}}).records.size() == 1; }));
  ASSERT_TRUE(wait_until_complete(ledger));
  EXPECT_EQ(read_all_pages(ledger, {{0, records.size()}}).records.size(), records.size());
  EXPECT_THAT(verify_records(ledger, records), IsEmpty());
}

TEST_F(LedgerTest, ReplicaThatJoinsBeyondItsArchiveReplacesTheAbandonedRecords) {
  std::vector<LedgerRecord> abandoned = records;
  for (LedgerRecord& record : std::span(abandoned).subspan(50)) record.unix_time += 1h;
  // The own log ends before the archive, or it is unknown where the histories part.
  for (const auto& [stored_count, own_record_count] : {std::pair(230, 0), {300, 0}, {300, 300}}) {
    std::filesystem::remove_all(directory);
    {
      LedgerStore store(directory, 100);
      store.write_records(0, std::span(abandoned).first(stored_count));
      store.raise_start_index(230);
    }
    Ledger ledger(options);
    ledger.set_own_record_count(own_record_count);
    ledger.append_records(records.size(), {});
    EXPECT_TRUE(wait_until([&] {
      std::vector<LedgerRecord> stored;
      for (const IndexedRecord& entry : read_all_pages(ledger, {{0, records.size()}}).records)
        stored.push_back(entry.record);
      return encode(stored) == encode(records);
    })) << stored_count
        << " " << own_record_count;
  }
}

TEST_F(LedgerTest, AdoptsNoStartBeyondItsOwnHistory) {
  peer->set_start_index(400);
  {
    Ledger ledger(options);
    ledger.append_records(300, {});
    ASSERT_TRUE(wait_until([&] { return ledger.get_durable_record_count() == 300; }));
  }
  EXPECT_EQ(LedgerReader(directory).get_start_index(), 0U);
}

TEST_F(LedgerTest, WritesItsQueueAtDestruction) {
  options.write_period = 1h;
  Ledger(options).append_records(0, records);
  const LedgerReader reader(directory);
  EXPECT_THAT(verify_records(reader, records), IsEmpty());
}

TEST_F(LedgerTest, AQuerySeesTheRecordsAppendedBeforeIt) {
  options.write_period = 1h;
  Ledger ledger(options);
  ledger.append_records(0, records);
  EXPECT_THAT(verify_records(ledger, records), IsEmpty());
}

// Waiting for the replay on each of these 250 pages would exceed the limit of wait_until.
TEST_F(LedgerTest, StoredRecordsAreServedBeforeTheLogIsReplayed) {
  write_store(directory, records, 100);
  Ledger ledger(options);
  std::uint64_t index = 0;
  EXPECT_TRUE(wait_until([&] {
    index += ledger.read_page({{index, std::min<std::uint64_t>(index + 2, 500)}}).records.size();
    return index == 500;
  }));
}

TEST_F(LedgerTest, IsNotDurableUntilTheGapAfterASnapshotIsCopied) {
  is_peer_up = false;
  Ledger ledger(options);
  ledger.append_records(0, get_part(records, {0, 30}));
  ledger.append_records(420, {});
  ledger.append_records(420, get_part(records, {420, 500}));
  ASSERT_TRUE(
      wait_until([&] { return query_count > 20 && ledger.get_durable_record_count() > 0; }));
  EXPECT_EQ(ledger.get_durable_record_count(), 30);
  EXPECT_TRUE(ledger.get_state().is_copying);
  is_peer_up = true;
  ASSERT_TRUE(wait_until_complete(ledger));
  EXPECT_THAT(verify_records(ledger, records), IsEmpty());
}

TEST_F(LedgerTest, ReportsAGapThatNoPeerHas) {
  peer->update_segment({.range = {200, 200}});
  Ledger ledger(options);
  ledger.append_records(500, {});
  ASSERT_TRUE(wait_until([&] { return ledger.get_durable_record_count() == 500; }));
  EXPECT_FALSE(ledger.get_state().is_copying);
  EXPECT_THAT(verify_records(ledger, records), ElementsAre(RecordRange{200, 300}));
}

TEST_F(LedgerTest, FillsAnAbandonedGapWhenAPeerReturns) {
  is_peer_up = false;
  options.unreachable_gap_timeout = 10ms;
  Ledger ledger(options);
  ledger.append_records(500, {});
  ASSERT_TRUE(wait_until([&] { return ledger.get_durable_record_count() == 500; }));
  EXPECT_EQ(ledger.get_state().missing_record_count, 500);
  is_peer_up = true;
  ASSERT_TRUE(wait_until_complete(ledger));
  EXPECT_THAT(verify_records(ledger, records), IsEmpty());
}

TEST_F(LedgerTest, NeedsNoPeerForAReplayOfAnyLength) {
  options.peers.clear();
  options.write_period = 1h;
  options.segment_record_count = LedgerOptions().segment_record_count;
  constexpr std::uint64_t kRecordCount = 400'000;
  {
    Ledger ledger(options);
    for (std::uint64_t index = 0; index < kRecordCount; index += records.size()) {
      ledger.append_records(index, records);
    }
  }
  EXPECT_THAT(LedgerReader(directory).find_missing_ranges({0, kRecordCount}), IsEmpty());
}

TEST_F(LedgerTest, RepairsASegmentThatAQueryFoundDamaged) {
  write_store(directory, records, 100);
  options.scrub.pass_interval = 1h;
  Ledger ledger(options);
  ledger.append_records(500, {});
  ASSERT_TRUE(wait_until_complete(ledger));
  ASSERT_TRUE(wait_until([&] { return ledger.get_scrub_counters().pass_count == 1; }));
  overwrite_file_bytes(get_ledger_file_path(directory, 100, LedgerFileType::kSegment), 600,
                       get_text_bytes("damage"));
  EXPECT_THAT(verify_records(ledger, records), testing::SizeIs(1));
  EXPECT_TRUE(wait_until([&] { return verify_records(ledger, records).empty(); }));
}

TEST_F(LedgerTest, ScrubRepairsEachKindOfDamageWithoutAQuery) {
  records.resize(450);  // The last segment is not sealed.
  write_store(directory, records, 100);
  options.scrub.pass_interval = 1ms;
  Ledger ledger(options);
  ledger.append_records(records.size(), {});
  ASSERT_TRUE(wait_until([&] { return ledger.get_scrub_counters().pass_count > 2; }));
  EXPECT_EQ(ledger.get_scrub_counters().damaged_segment_count, 0);

  const auto get_path = [&](std::uint64_t first_index,
                            LedgerFileType type = LedgerFileType::kSegment) {
    return get_ledger_file_path(directory, first_index, type);
  };
  overwrite_file_bytes(get_path(0), 0, get_text_bytes("header"));
  std::filesystem::remove(get_path(100, LedgerFileType::kIndex));
  std::filesystem::remove(get_path(200));
  std::filesystem::resize_file(get_path(300), 500);
  overwrite_file_bytes(get_path(400), 300, get_text_bytes("payload"));

  ASSERT_TRUE(wait_until([&] { return ledger.get_scrub_counters().damaged_segment_count == 5; }));
  ASSERT_TRUE(wait_until_complete(ledger));
  const LedgerReader reader(directory);
  EXPECT_THAT(verify_records(reader, records), IsEmpty());
  EXPECT_TRUE(wait_until([&] { return read_segment_index(directory, 100).has_value(); }));
}

TEST_F(LedgerTest, ReplacesAnAbandonedHistoryBeforeASnapshot) {
  std::vector<LedgerRecord> abandoned = make_records(260, 2);
  std::copy_n(records.begin(), 175, abandoned.begin());
  write_store(directory, abandoned, 100);
  options.absent_gap_timeout = 1h;
  Ledger ledger(options);
  ledger.append_records(500, {});
  ASSERT_TRUE(wait_until_complete(ledger));
  EXPECT_THAT(verify_records(ledger, records), IsEmpty());
}

TEST_F(LedgerTest, KeepsRecordsQueuedWhileWritesFail) {
  options.peers.clear();
  options.absent_gap_timeout = 1h;
  Ledger ledger(options);
  const auto segment_path = get_ledger_file_path(directory, 100, LedgerFileType::kSegment);
  std::filesystem::create_directory(segment_path);
  ledger.append_records(0, records);
  ASSERT_TRUE(wait_until([&] { return ledger.get_state().end_index == 100; }));
  EXPECT_LE(ledger.get_durable_record_count(), 100);
  std::filesystem::remove(segment_path);
  ASSERT_TRUE(wait_until_complete(ledger));
  EXPECT_THAT(verify_records(ledger, records), IsEmpty());
}

}  // namespace
}  // namespace tfb
