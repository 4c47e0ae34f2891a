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

}  // namespace
}  // namespace tfb
