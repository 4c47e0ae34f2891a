#include "consensus/disk_store.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/stat.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class DiskStoreTest : public testing::Test {
 protected:
  StoredConsensusState reopen_store() {
    store_.reset();
    store_ = std::make_unique<DiskStore>(directory_);
    sequence_ = 0;
    return store_->take_loaded_state();
  }

  void submit_write(const StorageWrite& write) {
    apply_storage_write(expected_, write);
    store_->submit_write(++sequence_, write);
  }

  void append_entry(std::size_t size_bytes) {
    const std::uint64_t index = expected_.get_last_entry().index + 1;
    submit_write(AppendWrite{index, {{1, EntryType::kCommand, Bytes(size_bytes, index | 1U)}}});
  }

  void wait_until_durable() {
    while (store_->collect_durable_sequence() < sequence_) {
      pollfd request{.fd = store_->get_completion_descriptor(), .events = POLLIN};
      ASSERT_EQ(poll(&request, 1, 60'000), 1);
    }
  }

  std::string read_log() const {
    std::ifstream file(log_path_);
    return {std::istreambuf_iterator(file), {}};
  }

  const TemporaryDirectory temporary_directory_;
  const fs::path directory_ = temporary_directory_.get_path();
  const fs::path log_path_ = directory_ / "consensus.log";
  std::unique_ptr<DiskStore> store_;
  StoredConsensusState expected_;
  std::uint64_t sequence_ = 0;
};

TEST_F(DiskStoreTest, BootstrapIsExplicitAndHappensOnce) {
  EXPECT_EQ(reopen_store(), StoredConsensusState());
  store_.reset();
  bootstrap_disk_store(directory_);
  EXPECT_THAT([&] { bootstrap_disk_store(directory_); },
              ThrowsMessage<std::runtime_error>(HasSubstr(directory_.string())));
  EXPECT_EQ(reopen_store(), make_bootstrap_state());
}

TEST_F(DiskStoreTest, BootstrapRefusesALedgerWithoutALog) {
  fs::create_directory(directory_ / "ledger");
  std::ofstream(directory_ / "ledger" / "segment") << "records";
  EXPECT_THAT([&] { bootstrap_disk_store(directory_); },
              ThrowsMessage<std::runtime_error>(HasSubstr("ledger holds data")));
}

TEST_F(DiskStoreTest, LoadsTheSampleOfFormatVersion1) {
  fs::copy_file(fs::path(TFB_SAMPLE_DIRECTORY) / "consensus-v1.log", log_path_);
  const Membership membership = {{make_raft_id(0, 5), true}, {make_raft_id(1, 7), false}};
  const StoredConsensusState loaded = reopen_store();
  EXPECT_EQ(store_->get_load_warning(), "");
  EXPECT_EQ(loaded.metadata, (ConsensusMetadata{9, {8, {2, 10}}, true}));
  EXPECT_EQ(loaded.snapshot, (Snapshot{{2, 10}, membership, Bytes{1, 2, 3}}));
  ASSERT_EQ(loaded.entries.size(), 2U);
  EXPECT_EQ(decode_membership(loaded.entries[0]), membership);
  EXPECT_EQ(loaded.entries[1], (LogEntry{9, EntryType::kCommand, {4, 5}}));
}

TEST_F(DiskStoreTest, KeepsEveryKindOfWrite) {
  reopen_store();
  submit_write(ConsensusMetadata{.term = 7, .forced_recovery = {5, {4, 3}}});
  append_entry(10);
  submit_write(InstallationWrite{{{2, 100}, {{make_raft_id(1, 9), true}}, Bytes(3 << 20, 1)}});
  for (int count = 0; count < 5; ++count) append_entry(100);
  submit_write(AppendWrite{103, {{3, EntryType::kBarrier}}});
  wait_until_durable();
  EXPECT_EQ(reopen_store(), expected_);
  EXPECT_EQ(store_->get_load_warning(), "");
}

TEST_F(DiskStoreTest, AppendsChangeNeitherSizeNorBlocks) {
  reopen_store();
  struct stat before {};
  struct stat after {};
  check_system_call(stat(log_path_.c_str(), &before), "stat");
  for (int count = 0; count < 100; ++count) append_entry(1000);
  wait_until_durable();
  check_system_call(stat(log_path_.c_str(), &after), "stat");
  EXPECT_EQ(after.st_size, before.st_size);
  EXPECT_EQ(after.st_blocks, before.st_blocks);
}

TEST_F(DiskStoreTest, CompactionBoundsTheFileAndKeepsConcurrentAppends) {
  reopen_store();
  constexpr std::size_t kSnapshotBytes = 1 << 20;
  const auto get_log_inode = [&] {
    struct stat status {};
    check_system_call(stat(log_path_.c_str(), &status), "stat");
    return status.st_ino;
  };
  for (int round = 0; round < 10; ++round) {
    const ino_t previous_inode = get_log_inode();
    for (int count = 0; count < 50; ++count) append_entry(10'000);
    submit_write(CompactionWrite{{expected_.get_last_entry(), {}, Bytes(kSnapshotBytes, 2)}});
    do {
      append_entry(10);
      wait_until_durable();
      ASSERT_LT(fs::file_size(log_path_), 5 * kSnapshotBytes);
    } while (get_log_inode() == previous_inode);
  }
  const StoredConsensusState loaded = reopen_store();
  EXPECT_EQ(loaded.get_last_entry(), expected_.get_last_entry());
  // The last compaction need not be durable.
  EXPECT_TRUE(
      std::equal(expected_.entries.rbegin(), expected_.entries.rend(), loaded.entries.rbegin()));
}

TEST_F(DiskStoreTest, TornTailIsReportedKeptAndReplaced) {
  reopen_store();
  append_entry(100);
  const StoredConsensusState intact_state = expected_;
  append_entry(100);
  store_.reset();
  fs::resize_file(log_path_, read_log().find_last_not_of('\0'));
  EXPECT_EQ(reopen_store(), intact_state);
  EXPECT_THAT(store_->get_load_warning(), HasSubstr("continuing from entry index=1"));
  EXPECT_TRUE(fs::exists(directory_ / "consensus.log.damaged"));
  expected_ = intact_state;
  append_entry(5);
  EXPECT_EQ(reopen_store(), expected_);
  EXPECT_EQ(store_->get_load_warning(), "");
}

TEST_F(DiskStoreTest, OtherFormatVersionIsRefusedAndUnchanged) {
  bootstrap_disk_store(directory_);
  std::string bytes = read_log();
  bytes[8] = 3;
  std::ofstream(log_path_) << bytes;
  EXPECT_THAT([&] { reopen_store(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("consensus.log: format version=3")));
  EXPECT_EQ(read_log(), bytes);
}

TEST_F(DiskStoreTest, FullDiskIsAnErrorThatNamesTheFile) {
  reopen_store();
  fs::create_symlink("/dev/full", directory_ / "consensus.log.new");
  append_entry(10);
  submit_write(CompactionWrite{{expected_.get_last_entry()}});
  const auto append_until_error = [&] {
    for (int count = 0; count < 100'000; ++count) {
      append_entry(10);
      wait_until_durable();
    }
  };
  EXPECT_THAT(append_until_error, ThrowsMessage<std::system_error>(
                                      HasSubstr("consensus.log.new: No space left on device")));
}

TEST_F(DiskStoreTest, ForcedRecoveryIsStored) {
  EXPECT_THROW(force_disk_store_recovery(directory_), std::runtime_error);
  bootstrap_disk_store(directory_);
  expected_ = make_bootstrap_state();
  prepare_forced_recovery(expected_);
  EXPECT_EQ(force_disk_store_recovery(directory_), expected_.get_last_entry());
  EXPECT_EQ(reopen_store(), expected_);
}

}  // namespace
}  // namespace tfb
