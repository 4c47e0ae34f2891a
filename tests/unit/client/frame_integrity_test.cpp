// Damage to the slot headers of a stopped receiver.
#include <fcntl.h>
#include <sys/mman.h>

#include "frame_fixture.h"
#include "shm/frame_layout.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct FrameIntegrityTest : FrameBufferTest {
  MappedFile map_buffer() const {
    return {directory.get_path() / kFrameBufferName, O_RDWR, PROT_READ | PROT_WRITE};
  }

  MappedFile install_version_1() {
    options.slot_count = 1;
    remove(directory.get_path() / kFrameBufferName);
    copy_file(std::filesystem::path(TFB_SAMPLE_DIRECTORY) / "frames-v1.buffer",
              directory.get_path() / kFrameBufferName);
    return map_buffer();
  }
};

TEST_F(FrameIntegrityTest, NoBitFlipReleasesOrFailsAnUndeliveredFrame) {
  seal_frame(0, 10);
  const MappedFile file = map_buffer();
  const auto header =
      file.get_bytes().subspan(file.get_offset(FrameLayout(file).slots.data()), sizeof(SlotHeader));
  const Bytes original(header.begin(), header.end());
  for (std::size_t bit_index = 0; bit_index < 8 * header.size(); ++bit_index) {
    SCOPED_TRACE(bit_index);
    const std::size_t offset = bit_index / 8;
    store.reset();
    std::ranges::copy(original, header.begin());
    header[offset] ^= 1U << bit_index % 8;
    const auto& slots = store.emplace(options).get_stored_slots();
    const bool is_in_descriptor = offset < offsetof(SlotHeader, offer_token);
    const bool is_in_fields =
        offset >= offsetof(SlotHeader, fields) && offset < offsetof(SlotHeader, reserved_1);
    ASSERT_EQ(store->get_damaged_slots().size(), is_in_descriptor || is_in_fields ? 1 : 0);
    ASSERT_EQ(slots.size(), is_in_descriptor ? 0 : 1);
    if (is_in_descriptor) continue;
    ASSERT_EQ(slots[0].key, (FrameKey{1, 10}));
    ASSERT_EQ(slots[0].state, StoredSlotState::kSealed);
    ASSERT_LE(slots[0].delivery_count, 1);
    ASSERT_EQ(slots[0].lost_worker_count, 0);
  }
}

TEST_F(FrameIntegrityTest, ReleaseOfThePreviousFrameDoesNotApply) {
  offer_frame(0, 10);
  consumer->release_frame(consumer->acquire_frame(0s).value());
  const MappedFile file = map_buffer();
  auto& field = FrameLayout(file).slots[0].fields[to_integer(SlotField::kIsReleased)];
  const std::uint64_t previous_release = field.load();
  ASSERT_EQ(store->poll_events().size(), 1);
  seal_frame(0, 11);
  field.store(previous_release);
  EXPECT_EQ(store.emplace(options).get_stored_slots().at(0).state, StoredSlotState::kSealed);
}

TEST_F(FrameIntegrityTest, HeldSlotWithADamagedDescriptorIsNotReused) {
  offer_frame(0, 10);
  AcquiredFrame frame = consumer->acquire_frame(0s).value();
  const MappedFile file = map_buffer();
  FrameLayout(file).slots[0].frame_id.store(11);
  const StoredSlot stored = store.emplace(options).get_stored_slots().at(0);
  EXPECT_EQ(stored.state, StoredSlotState::kHeld);
  EXPECT_EQ(stored.key, FrameKey{});
  EXPECT_THAT(store->poll_events(), IsEmpty());
  consumer->release_frame(std::move(frame));
  EXPECT_THAT(store->poll_events(), ElementsAre(SlotEvent{SlotEvent::Kind::kReleased, 0}));
}

TEST_F(FrameIntegrityTest, UpgradeKeepsAReleaseOnlyAfterADelivery) {
  for (const std::uint8_t delivery_count : {0, 2}) {
    const MappedFile file = install_version_1();
    const std::array<std::uint8_t, 8> version_1_fields{1, 0, 0, delivery_count, 1, 1};
    FrameLayout(file).slots[0].frame_digest.store(std::bit_cast<std::uint64_t>(version_1_fields));
    const StoredSlot stored = store.emplace(options).get_stored_slots().at(0);
    EXPECT_EQ(stored.state == StoredSlotState::kReleased, delivery_count > 0);
    EXPECT_EQ(stored.delivery_count, delivery_count);
    EXPECT_EQ(stored.lost_worker_count, delivery_count / 2);
    EXPECT_THAT(store->get_damaged_slots(), IsEmpty());
  }
}

TEST_F(FrameIntegrityTest, UpgradeIsRefusedWhileAClientOfVersion1IsAttached) {
  const MappedFile client = install_version_1();
  ASSERT_TRUE(client.try_lock(kClientLockOffset, /*is_shared=*/true));
  EXPECT_THAT([&] { store.emplace(options); }, throws_message("restart the workers"));
  client.unlock(kClientLockOffset);
  EXPECT_EQ(store.emplace(options).get_stored_slots().size(), 1);
}

}  // namespace
}  // namespace tfb
