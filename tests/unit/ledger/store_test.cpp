#include "ledger_fixture.h"
#include "support/disk_faults.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class LedgerStoreTest : public testing::Test {
 public:
  fs::path get_segment_path(std::uint64_t first_index) const {
    return get_ledger_file_path(directory, first_index, LedgerFileType::kSegment);
  }

  TemporaryDirectory temporary;
  fs::path directory = temporary.get_path() / "ledger";
  std::vector<LedgerRecord> records = make_records(250);
};

TEST_F(LedgerStoreTest, SkipsReplayedRecords) {
  write_store(directory, {records.begin(), records.begin() + 155}, 100);
  LedgerStore store(directory, 100);
  store.write_records(40, get_part(records, {40, 250}));
  EXPECT_THAT(verify_records(store.get_reader(), records), IsEmpty());
  EXPECT_EQ(store.get_reader().list_segments().size(), 3);
}

TEST_F(LedgerStoreTest, ReportsAndFillsAGap) {
  LedgerStore store(directory, 100);
  store.write_records(0, get_part(records, {0, 30}));
  store.write_records(180, get_part(records, {180, 250}));
  EXPECT_THAT(verify_records(store.get_reader(), records), ElementsAre(RecordRange{30, 180}));
  store.write_records(20, get_part(records, {20, 200}));
  const LedgerReader reopened(directory);
  EXPECT_THAT(verify_records(reopened, records), IsEmpty());
}

TEST_F(LedgerStoreTest, FailedSyncIsRememberedUntilItsRecordsAreRewritten) {
  LedgerStore store(directory, 100);
  store.write_records(0, get_part(records, {0, 50}));
  store.sync_segments();
  store.write_records(50, get_part(records, {50, 150}));
  const fs::path copy_path = get_segment_path(0).string() + ".removed";
  fs::create_directory(copy_path);
  disk_faults.sync_failure_count = 1;
  EXPECT_THROW(store.sync_segments(), std::system_error);
  EXPECT_THROW(store.sync_segments(), std::system_error);
  fs::remove(copy_path);
  EXPECT_FALSE(store.sync_segments());
  EXPECT_GT(fs::file_size(copy_path), 0);
  EXPECT_TRUE(store.sync_segments());
  EXPECT_THAT(verify_records(store.get_reader(), records), ElementsAre(RecordRange{150, 250}));
}

TEST_F(LedgerStoreTest, SegmentIsCutOnlyAfterItsTailIsCopiedDurably) {
  records.resize(30);
  write_store(directory, records, 100);
  const fs::path path = get_segment_path(0);
  const std::uintmax_t file_bytes = fs::file_size(path) - 1;
  fs::resize_file(path, file_bytes);
  disk_faults.sync_failure_count = 1;
  EXPECT_THROW(LedgerStore(directory, 100), std::system_error);
  EXPECT_EQ(fs::file_size(path), file_bytes);
  disk_faults.sync_failure_count = 0;
  const LedgerStore store(directory, 100);
  EXPECT_EQ(fs::file_size(path) + fs::file_size(path.string() + ".removed"), file_bytes);
}

TEST_F(LedgerStoreTest, RecoversFromATailTornAtAnyLength) {
  records.resize(30);
  write_store(directory, records, 100);
  const std::uint64_t file_bytes = fs::file_size(get_segment_path(0));
  std::set<std::uint64_t> end_indexes;
  for (std::uint64_t size = 0; size < file_bytes; size += 7) {
    fs::remove_all(directory);
    write_store(directory, records, 100);
    fs::resize_file(get_segment_path(0), size);
    LedgerStore store(directory, 100);
    end_indexes.insert(store.get_reader().get_end_index());
    store.write_records(0, records);
    const LedgerReader reopened(directory);
    ASSERT_THAT(verify_records(reopened, records), IsEmpty()) << "size " << size;
  }
  EXPECT_THAT(end_indexes, ElementsAre(0, 10, 20));
}

TEST_F(LedgerStoreTest, KeepsTheIntactBlocksAfterDamage) {
  write_store(directory, records, 1000);
  overwrite_file_bytes(get_segment_path(0), 0, get_text_bytes("damage"));
  overwrite_file_bytes(get_segment_path(0), 2000, Bytes(300, 1));
  EXPECT_EQ(find_end_index(directory), 250);
  const LedgerStore store(directory, 1000);
  const auto gaps = verify_records(store.get_reader(), records);
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_LE(gaps[0].end - gaps[0].first, 30);
}

TEST_F(LedgerStoreTest, SeededCorruptionNeverYieldsAWrongRecord) {
  std::size_t detected_count = 0;
  write_store(temporary.get_path() / "original", records, 100);
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    fs::remove_all(directory);
    fs::copy(temporary.get_path() / "original", directory);
    const std::set<fs::path> files(fs::directory_iterator(directory), {});
    const fs::path path = *std::next(files.begin(), static_cast<int>(random() % files.size()));
    Bytes noise(1 + random() % 12);
    for (std::uint8_t& byte : noise) byte = static_cast<std::uint8_t>(random());
    overwrite_file_bytes(path, random() % (random() % 2 == 0 ? 64 : fs::file_size(path)), noise);

    const LedgerReader reader(directory);
    const bool has_gap = !verify_records(reader, records).empty();
    detected_count += has_gap;
    EXPECT_FALSE(has_gap && path.extension() == ".index");
    LedgerStore store(directory, 100);
    store.write_records(0, records);
    ASSERT_THAT(verify_records(store.get_reader(), records), IsEmpty());
  }
  EXPECT_GT(detected_count, 80);
}

// A valid checksum takes the random bytes past the block reader, into the record decoder.
TEST_F(LedgerStoreTest, DecodesOrRejectsMutatedPayloads) {
  fs::create_directory(directory);
  std::mt19937_64 random(1);
  std::size_t rejected_count = 0;
  for (int round = 0; round < 1000; ++round) {
    Bytes payload;
    for (const LedgerRecord& record : get_part(records, {0, 5})) append_to_record(record, payload);
    payload[random() % payload.size()] = static_cast<std::uint8_t>(random());
    Bytes file;
    append_file_header(LedgerFileType::kSegment, file);
    append_block(0, 5, payload, file);
    std::ofstream(get_segment_path(0), std::ios::binary) << std::string(file.begin(), file.end());
    const LedgerReader reader(directory);
    const std::size_t count = read_all_pages(reader, {{0, 5}}).records.size();
    ASSERT_THAT(count, testing::AnyOf(0, 5));
    rejected_count += count == 0;
  }
  EXPECT_GT(rejected_count, 100);
}

TEST_F(LedgerStoreTest, RefusesAnotherFormatVersion) {
  write_store(directory, records, 100);
  overwrite_file_bytes(get_segment_path(200), 8, Bytes{5, 0, 0, 0, 0xFA, 0xFF, 0xFF, 0xFF});
  EXPECT_THAT([&] { LedgerStore(directory, 100); }, throws_message("format version 5"));
}

TEST_F(LedgerStoreTest, ReplacesAnAbandonedHistoryAndKeepsItsBytes) {
  std::vector<LedgerRecord> abandoned = make_records(250, 2);
  std::copy_n(records.begin(), 75, abandoned.begin());
  write_store(directory, abandoned, 100);
  LedgerStore store(directory, 100);
  store.write_records(0, records);
  EXPECT_THAT(verify_records(store.get_reader(), records), IsEmpty());
  EXPECT_GT(fs::file_size(get_segment_path(100).string() + ".removed"), 0);
}

TEST_F(LedgerStoreTest, QueriesAgreeWithAPlainFilter) {
  records = make_records(3000);
  write_store(directory, records, 400);
  const LedgerReader reader(directory);
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    LedgerQuery query{{random() % 1500, 1500 + random() % 1500}};
    if (random() % 2 == 0) query.filter.types = ~get_routine_type_mask();
    if (random() % 2 == 0) query.filter.min_unix_time = std::chrono::milliseconds(random() % 3000);
    if (random() % 2 == 0) query.filter.max_unix_time = std::chrono::milliseconds(random() % 3000);
    const FrameId first = random() % 1500;
    if (random() % 2 == 0)
      query.filter.frames = {1 + random() % 2, {first, first + random() % 300}};
    std::vector<IndexedRecord> expected;
    RunProgress expected_progress;
    for (std::uint64_t index = query.range.first; index < query.range.end; ++index) {
      if (matches_filter(query.filter, records[index])) expected.push_back({index, records[index]});
      if (index >= 1500) add_record(expected_progress, records[index]);
    }
    ASSERT_EQ(encode(read_all_pages(reader, query).records), encode(expected));
    query.summarized_run_id = 2;
    ASSERT_EQ(encode(read_all_pages(reader, query).progress), encode(expected_progress));
  }
}

TEST_F(LedgerStoreTest, SplitsALargeAnswerIntoPages) {
  records.assign(300, {{}, OperatorCommandLogged{std::string(10'000, 'x')}});
  write_store(directory, records, 200);
  const LedgerReader reader(directory);
  for (const RecordTypeMask types : {~RecordTypeMask{0}, ~get_routine_type_mask()}) {
    const LedgerQuery query{{0, 300}, {.types = types}};
    EXPECT_LT(reader.read_page(query).records.size(), 100);
    EXPECT_EQ(read_all_pages(reader, query).records.size(), 300);
  }
}

}  // namespace
}  // namespace tfb
