#include "copies/copy_server.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "copies/copy_fetcher.h"
#include "protocol/frame_digest.h"
#include "support/loop_utilities.h"
#include "support/temporary_directory.h"

namespace tfb {
namespace {

constexpr FrameKey kKey{1, 5};
constexpr std::uint64_t kSlotBytes = 4096;

TEST(CopyServerTest, SlotWithAnotherDigestIsNoCopyOfTheFrameWithItsKey) {
  const TemporaryDirectory directory;
  FrameStore slots({directory.get_path(), 1, kSlotBytes, 1});
  const auto slot_memory = slots.get_slot_memory(0);
  const PieceLocation piece{SenderId{0}, 0, kSlotBytes, compute_checksum(slot_memory)};
  slots.seal_slot(0, kKey, {&piece, 1});

  EventLoop loop;
  const Credentials credentials{"cluster", PeerRole::kReceiver, "receiver", Key{1}};
  BackupStore backups(loop, {directory.get_path() / "backups"}, {});
  std::size_t request_count = 0;
  const CopyServer server(
      loop, credentials, {"127.0.0.1", 0}, slots, backups,
      [](FrameKey) { FAIL() << "the slot counts as damaged"; },
      [&](FrameKey) {
        ++request_count;
        return std::nullopt;
      });

  Bytes memory(kSlotBytes);
  bool is_fetched = false;
  CopyFetcher fetcher(loop, credentials, "", [&](const auto&, const auto&) { is_fetched = true; });
  const CopySource source{credentials.name, format_endpoint({"127.0.0.1", server.get_port()})};
  Assembly assembly{
      .attempt = AttemptId{11}, .key = kKey, .source = source, .frame_digest = FrameDigest{1}};
  fetcher.begin_assembly(assembly, memory);
  wait_until(loop, [&] { return request_count >= 2 || is_fetched; });
  ASSERT_FALSE(is_fetched);
  EXPECT_EQ(fetcher.find_progress(assembly.attempt).value().received_bytes, 0);
  fetcher.cancel_assembly(assembly.attempt);
  assembly.attempt = AttemptId{12};
  assembly.frame_digest = compute_frame_digest(kKey, std::span(&piece, 1));
  fetcher.begin_assembly(assembly, memory);
  wait_until(loop, [&] { return is_fetched; });
}

TEST(CopyServerTest, FetchesFromOneSourceTakeTurns) {
  constexpr std::uint64_t kFetchCount = 200;
  const TemporaryDirectory directory;
  FrameStore slots({directory.get_path(), 1, kSlotBytes, 1});
  const PieceLocation piece{SenderId{0}, 0, kSlotBytes, compute_checksum(slots.get_slot_memory(0))};
  slots.seal_slot(0, kKey, {&piece, 1});

  EventLoop loop;
  const Credentials credentials{"cluster", PeerRole::kReceiver, "receiver", Key{1}};
  BackupStore backups(loop, {directory.get_path() / "backups"}, {});
  std::size_t request_count = 0;
  std::size_t fetched_count = 0;
  std::size_t max_open_count = 0;
  const CopyServer server(
      loop, credentials, {"127.0.0.1", 0}, slots, backups, [](FrameKey) {},
      [&](FrameKey) {
        max_open_count = std::max(max_open_count, ++request_count - fetched_count);
        return std::nullopt;
      });
  std::vector memories(kFetchCount, Bytes(kSlotBytes));
  CopyFetcher fetcher(loop, credentials, "", [&](const auto&, const auto&) { ++fetched_count; });
  const CopySource source{credentials.name, format_endpoint({"127.0.0.1", server.get_port()})};
  for (std::uint64_t index = 0; index < kFetchCount; ++index)
    fetcher.begin_assembly({.attempt = AttemptId{index + 1}, .key = kKey, .source = source},
                           memories[index]);
  fetcher.cancel_assembly(AttemptId{1});
  fetcher.cancel_assembly(AttemptId{100});
  wait_until(loop, [&] { return fetched_count == kFetchCount - 2; });
  EXPECT_LE(max_open_count, 2);
}

}  // namespace
}  // namespace tfb
