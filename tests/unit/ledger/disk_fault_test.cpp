// The ledger on a disk that fails reads and syncs, or is slow, and without a peer to copy from.
#include "ledger/ledger.h"
#include "ledger/lost_ranges.h"
#include "ledger_fixture.h"
#include "support/disk_faults.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class LedgerFaultTest : public testing::Test {
 public:
  fs::path get_path(LedgerFileType type = LedgerFileType::kSegment) const {
    return get_ledger_file_path(directory, 0, type);
  }

  std::uint64_t count_missing_records(const LedgerReader& reader) const {
    std::uint64_t count = 0;
    for (const RecordRange gap : verify_records(reader, records)) count += gap.end - gap.first;
    return count;
  }

  bool wait_until_complete(Ledger& ledger) const {
    return wait_until([&] {
      return ledger.get_durable_record_count() == records.size() &&
             verify_records(ledger, records).empty();
    });
  }

  static constexpr std::uint64_t kSegmentRecordCount = 10'000;
  // Records have over 8 bytes, and a sector also touches a block of 10 on each side.
  static constexpr std::uint64_t kMaxSectorRecordCount = DiskFaults::kSectorBytes / 8 + 20;

  DiskFaultScope faults;
  TemporaryDirectory temporary;
  fs::path directory = get_ledger_directory(temporary.get_path());
  std::vector<LedgerRecord> records = make_records(3000);
  LedgerOptions options{.data_directory = temporary.get_path(),
                        .write_period = 1ms,
                        .sync_period = 1ms,
                        .absent_gap_timeout = 10ms,
                        .scrub = {.pass_interval = 1ms}};
};

TEST_F(LedgerFaultTest, AnUnreadableSectorCostsOnlyItsRecordsAndOnlyWhileItIsUnreadable) {
  for (const std::uint64_t offset : {0UL, 2 * DiskFaults::kSectorBytes}) {
    for (const bool is_found_at_start : {false, true}) {
      SCOPED_TRACE(testing::Message() << "offset=" << offset << " at_start=" << is_found_at_start);
      fs::remove_all(directory);
      write_store(directory, records, kSegmentRecordCount);
      std::optional<LedgerStore> store(std::in_place, directory, kSegmentRecordCount);
      disk_faults.set_unreadable(get_path(), offset);
      if (is_found_at_start) {
        store.emplace(directory, kSegmentRecordCount);
      } else {
        store->repair_segment(0);
      }
      EXPECT_TRUE(store->sync_segments());
      EXPECT_EQ(store->get_damaged_segment_count(), 1);
      EXPECT_THAT(count_missing_records(store->get_reader()),
                  testing::AllOf(testing::Gt(0), testing::Le(kMaxSectorRecordCount)));
      disk_faults.clear_faults();
      store.emplace(directory, kSegmentRecordCount);
      EXPECT_EQ(count_missing_records(store->get_reader()), 0);
      EXPECT_TRUE(store->sync_segments());
      EXPECT_THAT(list_number_pairs(directory, "salvage"), IsEmpty());
    }
  }
}

TEST_F(LedgerFaultTest, RecordsReturnWithoutARestartWhenReadErrorsEnd) {
  Ledger ledger(options);
  ledger.append_records(0, records);
  ASSERT_TRUE(wait_until_complete(ledger));
  disk_faults.set_unreadable(get_path(), 0, fs::file_size(get_path()));
  ASSERT_TRUE(wait_until([&] { return ledger.get_state().missing_record_count == 3000; }));
  disk_faults.clear_faults();
  EXPECT_TRUE(wait_until_complete(ledger));
}

TEST_F(LedgerFaultTest, AnUnreadableOrDamagedIndexIsWrittenAgain) {
  write_store(directory, records, records.size());
  for (const bool is_readable : {true, false}) {
    LedgerStore store(directory, records.size());
    const fs::path path = get_path(LedgerFileType::kIndex);
    const FileDescriptor original = open_file(path, O_RDONLY);  // Keeps its inode number in use.
    if (is_readable) {
      overwrite_file_bytes(path, kFileHeaderBytes + sizeof(BlockHeader), get_text_bytes("damage"));
    } else {
      disk_faults.set_unreadable(path, 0);
    }
    store.repair_segment(0);
    EXPECT_EQ(store.get_damaged_segment_count(), 1);
    store.sync_segments();
    store.seal_segments();
    EXPECT_TRUE(LedgerReader(directory).list_segments().at(0).is_sealed);
    EXPECT_EQ(count_missing_records(store.get_reader()), 0);
  }
}

TEST_F(LedgerFaultTest, ARepairThatEndsAfterItsCutLosesNoIntactBlock) {
  write_store(directory, records, kSegmentRecordCount);
  const fs::path original = temporary.get_path() / "original";
  overwrite_file_bytes(get_path(), 2000, get_text_bytes("damage"));
  fs::copy(directory, original);
  const RecordRange gap =
      verify_records(LedgerStore(original, kSegmentRecordCount).get_reader(), records).at(0);
  {
    // The segment after the gap is not synced when the power fails.
    const LedgerStore store(directory, kSegmentRecordCount);
    fs::remove(get_ledger_file_path(directory, gap.end, LedgerFileType::kSegment));
  }
  EXPECT_THAT(verify_records(LedgerStore(directory, kSegmentRecordCount).get_reader(), records),
              ElementsAre(gap));
}

TEST_F(LedgerFaultTest, DamageAtTheStartIsCountedAndATornTailIsNot) {
  const auto count_damage = [&](const std::function<void(std::uint64_t)>& change_file) {
    fs::remove_all(directory);
    write_store(directory, records, kSegmentRecordCount);
    change_file(fs::file_size(get_path()));
    return LedgerStore(directory, kSegmentRecordCount).get_damaged_segment_count();
  };
  const auto damage_at = [&](std::uint64_t offset) {
    overwrite_file_bytes(get_path(), offset, get_text_bytes("damage"));
  };
  EXPECT_EQ(count_damage([&](std::uint64_t size) { damage_at(size / 2); }), 1);
  EXPECT_EQ(count_damage([&](std::uint64_t size) { damage_at(size - 10); }), 1);
  EXPECT_EQ(count_damage([&](std::uint64_t size) { fs::resize_file(get_path(), size - 10); }), 0);
  EXPECT_EQ(count_damage([&](std::uint64_t size) { fs::resize_file(get_path(), size + 100); }), 0);
}

TEST_F(LedgerFaultTest, RecordsOfAFailedSyncAreWrittenAgain) {
  disk_faults.does_failed_sync_lose_data = true;
  disk_faults.sync_failure_count = 1;
  Ledger ledger(options);
  ledger.append_records(0, records);
  EXPECT_TRUE(wait_until_complete(ledger));
  EXPECT_EQ(disk_faults.sync_failure_count, 0);
}

TEST_F(LedgerFaultTest, ABlockedDiskDelaysNoAppendAndLosesNoRecord) {
  Ledger ledger(options);
  disk_faults.is_blocked = true;
  ledger.append_records(0, records);
  EXPECT_TRUE(wait_until([&] { return disk_faults.blocked_call_count > 0; }));
  constexpr std::uint64_t kRecordCount = 300'000;
  for (std::uint64_t index = records.size(); index < kRecordCount; index += records.size()) {
    ledger.append_records(index, records);
  }
  EXPECT_EQ(ledger.get_durable_record_count(), 0);
  disk_faults.is_blocked = false;
  EXPECT_TRUE(wait_until([&] { return ledger.get_durable_record_count() == kRecordCount; }));
  EXPECT_EQ(ledger.get_state().missing_record_count, 0);
}

TEST_F(LedgerFaultTest, AGapIsMarkedAsLostOnlyIfEveryPeerHasAnswered) {
  std::atomic<bool> is_peer_up = false;
  options.unreachable_gap_timeout = 10ms;
  options.peers.emplace_back(
      [&](const LedgerQuery&) { return is_peer_up ? std::optional(LedgerPage{}) : std::nullopt; });
  Ledger ledger(options);
  ledger.append_records(100, get_part(records, {100, 200}));
  ASSERT_TRUE(wait_until([&] { return ledger.get_durable_record_count() == 200; }));
  EXPECT_FALSE(is_range_lost(directory, {0, 100}));
  is_peer_up = true;
  EXPECT_TRUE(wait_until([&] { return is_range_lost(directory, {0, 100}); }));
  EXPECT_FALSE(is_range_lost(directory, {0, 101}));
}

TEST_F(LedgerFaultTest, ADifferenceRemovesExactlyTheAbandonedRecords) {
  std::vector<LedgerRecord> abandoned = make_records(3000, 2);
  std::copy_n(records.begin(), 1075, abandoned.begin());
  write_store(directory, abandoned, 1000);
  records.resize(1080);
  {
    Ledger ledger(options);
    ledger.append_records(1000, get_part(records, {1000, 1075}));
    EXPECT_TRUE(wait_until([&] { return ledger.get_durable_record_count() == 1075; }));
    ledger.append_records(1075, get_part(records, {1075, 1080}));
  }
  const LedgerReader reader(directory);
  EXPECT_EQ(count_missing_records(reader), 0);
  EXPECT_EQ(reader.get_end_index(), 1080);
}

TEST_F(LedgerFaultTest, AnAbandonedHistoryThatIsLongerThanASnapshotIsReplacedFromItsFork) {
  write_store(temporary.get_path() / "peer", records, 1000);
  const LedgerReader peer(temporary.get_path() / "peer");
  options.peers.emplace_back([&](const LedgerQuery& query) { return peer.read_page(query); });
  options.absent_gap_timeout = 1h;
  std::vector<LedgerRecord> abandoned = make_records(3000, 2);
  std::copy_n(records.begin(), 575, abandoned.begin());
  for (const std::uint64_t snapshot_count : {2000, 2005}) {
    fs::remove_all(directory);
    write_store(directory, abandoned, 1000);
    Ledger ledger(options);
    ledger.append_records(snapshot_count, {});
    ledger.append_records(snapshot_count, get_part(records, {snapshot_count, 3000}));
    EXPECT_TRUE(wait_until_complete(ledger));
  }
}

TEST_F(LedgerFaultTest, AForcedSurvivorKeepsEveryRecordBeforeItsSnapshot) {
  std::vector<LedgerRecord> abandoned = make_records(3000, 2);
  std::copy_n(records.begin(), 1075, abandoned.begin());
  write_store(directory, abandoned, 1000);
  Ledger ledger(options);
  ledger.trust_stored_records();
  ledger.append_records(1075, {});
  ledger.append_records(1075, get_part(records, {1075, 3000}));
  EXPECT_TRUE(wait_until_complete(ledger));
}

TEST_F(LedgerFaultTest, AbandonedRecordsDoNotReturnFromAnUnreadableFile) {
  std::vector<LedgerRecord> abandoned = make_records(3000, 2);
  std::copy_n(records.begin(), 2075, abandoned.begin());
  write_store(directory, abandoned, kSegmentRecordCount);
  disk_faults.set_unreadable(get_path(), DiskFaults::kSectorBytes);
  records.resize(2080);
  LedgerStore(directory, kSegmentRecordCount).append_records(2075, get_part(records, {2075, 2080}));
  disk_faults.clear_faults();
  const LedgerStore store(directory, kSegmentRecordCount);
  EXPECT_EQ(count_missing_records(store.get_reader()), 0);
  EXPECT_EQ(store.get_reader().get_end_index(), 2080);
}

}  // namespace
}  // namespace tfb
