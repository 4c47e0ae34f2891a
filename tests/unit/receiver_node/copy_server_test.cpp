#include "node/receiver/copy_server.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "node/receiver/copy_fetcher.h"
#include "support/loop_utilities.h"
#include "support/temporary_directory.h"

namespace tfb {
namespace {

constexpr FrameKey kKey{1, 5};
constexpr std::uint64_t kSlotBytes = 4096;

TEST(CopyServerTest, ConflictingSlotIsNoCopyOfTheFrameWithItsKey) {
  const TemporaryDirectory directory;
  FrameStore slots({directory.get_path(), 1, kSlotBytes, 1});
  const auto slot_memory = slots.get_slot_memory(0);
  const PieceLocation piece{SenderId{0}, 0, kSlotBytes, compute_checksum(slot_memory)};
  slots.seal_slot(0, kKey, {&piece, 1});

  EventLoop loop;
  const Credentials credentials{"cluster", PeerRole::kReceiver, "receiver", Key{1}};
  BackupStore backups(loop, directory.get_path() / "backups", {});
  bool is_conflicting = true;
  bool is_refused = false;
  const CopyServer server(
      loop, credentials, {"127.0.0.1", 0}, slots, backups, [&](FrameKey) { is_refused = true; },
      [](FrameKey) { return std::nullopt; }, [&](FrameKey) { return is_conflicting; });

  Bytes memory(kSlotBytes);
  bool is_fetched = false;
  CopyFetcher fetcher(loop, credentials, "", [&](const auto&, const auto&) { is_fetched = true; });
  const CopySource source{credentials.name, format_endpoint({"127.0.0.1", server.get_port()})};
  fetcher.begin_assembly({.attempt = AttemptId{11}, .key = kKey, .source = source}, memory);
  wait_until(loop, [&] { return is_refused || is_fetched; });
  EXPECT_FALSE(is_fetched);
  is_conflicting = false;
  wait_until(loop, [&] { return is_fetched; });
}

}  // namespace
}  // namespace tfb
