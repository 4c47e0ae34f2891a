#include "receiver/backup_table.h"

#include <gmock/gmock.h>

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint64_t kBackupCount = 20'000;
constexpr ClusterUid kClusterUid{5};

class BackupTableTest : public testing::Test, BackupOutput {
 protected:
  // Backup n is of frame n.
  void list_saved_backups() {
    for (std::uint64_t id = 1; id <= kBackupCount; ++id)
      view_.backups.push_back({.key = {1, id}, .attempt = AttemptId{id}, .is_saved = true});
    table_.apply_view(view_);
  }
  void set_statuses(const std::function<SlotStatus(std::uint64_t)>& get_status) {
    for (std::uint64_t id = 1; id <= kBackupCount; ++id)
      table_.set_status(AttemptId{id}, get_status(id), {});
  }
  ReceiverReport create_report() {
    ReceiverReport report;
    table_.add_to_report(report);
    return report;
  }

  ReceiverView view_{.cluster_uid = kClusterUid};
  BackupTable table_{1, {}, *this};
  std::vector<AttemptId> deleted_attempts_;

 private:
  void list_backups(std::uint64_t /*copy_token*/) override {}
  void find_backup(const StoredBackup& /*backup*/) override {}
  void begin_backup(const Assembly& /*assembly*/) override {}
  AssemblyProgress get_progress(AttemptId /*attempt*/) override { return {}; }
  void delete_backup(const AttemptKey& backup) override {
    deleted_attempts_.push_back(backup.attempt);
  }
};

TEST_F(BackupTableTest, LostDirectoryIsOneRangeThatOmitsTheLaterFiles) {
  list_saved_backups();
  set_statuses([](std::uint64_t id) {
    return id <= 15'000 ? SlotStatus::kNotFound : SlotStatus::kComplete;
  });
  const ReceiverReport report = create_report();
  EXPECT_THAT(report.backups, SizeIs(64));
  EXPECT_THAT(report.faulty_backups,
              ElementsAre(BackupRange{AttemptId{65}, AttemptId{15'000}, true}));
}

TEST_F(BackupTableTest, BoundedReportCoversEveryScatteredFault) {
  list_saved_backups();
  const auto get_status = [](std::uint64_t id) {
    return std::array{SlotStatus::kComplete, SlotStatus::kMissing, SlotStatus::kNotFound}[id % 3];
  };
  set_statuses(get_status);
  const ReceiverReport report = create_report();
  EXPECT_LE(report.backups.size() + report.faulty_backups.size(), 3 * 64);
  for (std::uint64_t id = 1; id <= kBackupCount; ++id) {
    const AttemptId attempt{id};
    const bool is_covered =
        std::ranges::count(report.backups, attempt, &SlotReport::attempt) > 0 ||
        std::ranges::any_of(report.faulty_backups, [&](const BackupRange& range) {
          return range.first <= attempt && attempt <= range.last;
        });
    ASSERT_TRUE(is_covered || get_status(id) == SlotStatus::kComplete) << id;
  }
}

TEST_F(BackupTableTest, HandoverKeepsTheBackupsThatNoReportHasListedYet) {
  list_saved_backups();
  set_statuses([](std::uint64_t) { return SlotStatus::kComplete; });
  const std::vector<AttemptKey> first_backups = table_.list_required_backups();
  ASSERT_THAT(first_backups, SizeIs(HandoverReport::kMaxBackupCount));
  for (int count = 0; count < 2; ++count)
    table_.apply_handover({.last_backup = first_backups.back().attempt});
  EXPECT_EQ(table_.list_required_backups().at(0).key.frame_id, first_backups.size() + 1);
}

TEST_F(BackupTableTest, UnlistedCorruptFileIsDeletedIfItIsThisClustersAndCountedOtherwise) {
  table_.apply_view(view_);
  StoredBackup foreign{.key = {1, 2}, .attempt = AttemptId{2}, .is_corrupt = true};
  table_.add_stored_backup(foreign, &view_);
  table_.set_status(foreign.attempt, SlotStatus::kMissing, {});
  EXPECT_THAT(deleted_attempts_, IsEmpty());
  EXPECT_EQ(table_.count_unlisted_backups(), 1);
  foreign.is_corrupt = false;
  table_.add_stored_backup(foreign, &view_);
  EXPECT_EQ(table_.count_unlisted_backups(), 0);
  table_.add_stored_backup(
      {.key = {1, 3}, .attempt = AttemptId{3}, .origin = {kClusterUid}, .is_corrupt = true},
      &view_);
  EXPECT_THAT(deleted_attempts_, ElementsAre(AttemptId{3}));
}

}  // namespace
}  // namespace tfb
