// Times the paths of a saved frame other than its transfer, and prints milliseconds per frame.
#include <arpa/inet.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>

#include "base/checksum.h"
#include "copies/backup_file.h"
#include "copies/frame_stream.h"
#include "recording/replay/replay.h"
#include "tfb/frame_consumer.h"
#include "tfb/frame_monitor.h"

namespace tfb {
namespace {

constexpr FrameKey kKey{1, 1};
constexpr std::uint64_t kPieceBytes = 9'000'000;

void print_duration(std::string_view name, const std::function<void()>& run) {
  const TimePoint start = std::chrono::steady_clock::now();
  run();
  fmt::print("{}={} ", name, (std::chrono::steady_clock::now() - start) / 1ms);
}

void check_file_status(const FileCheck& check) {
  if (check.status != SlotStatus::kComplete) throw std::runtime_error(check.cause);
}

// Sends a frame over a new loopback connection, and receives it into `slot`.
void copy_frame(const std::function<void(int socket)>& send, std::span<std::uint8_t> slot) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  check_system_call(bind(listener.get(), generic_address, size), "bind");
  check_system_call(listen(listener.get(), 1), "listen");
  check_system_call(getsockname(listener.get(), generic_address, &size), "getsockname");
  const FileDescriptor input(socket(AF_INET, SOCK_STREAM, 0));
  check_system_call(connect(input.get(), generic_address, size), "connect");
  const SocketThread source(FileDescriptor(accept(listener.get(), nullptr, nullptr)), send);
  std::atomic<std::uint64_t> received_bytes;
  receive_frame(input.get(), kKey, slot, received_bytes);
}

// Returns the backup's path. A backup is also a recording.
std::filesystem::path time_copies(const std::filesystem::path& directory,
                                  std::uint32_t piece_count) {
  const Bytes source(piece_count * kPieceBytes, 1);
  Bytes slot(source.size());
  std::vector<PieceView> pieces;
  for (std::uint32_t index = 0; index < piece_count; ++index) {
    const ByteView payload = ByteView(source).subspan(index * kPieceBytes, kPieceBytes);
    pieces.push_back({index, payload, compute_checksum(payload)});
  }
  print_duration("refetch_from_slot", [&] {
    copy_frame([&](int socket) { send_frame(socket, {kKey.run_id, kKey.frame_id, pieces}); }, slot);
  });
  const BackupFiles files({directory}, 0);
  const StoredBackup backup{kKey};
  print_duration("backup_write", [&] {
    check_file_status(files.write_files(std::array{BackupContent{backup, pieces}}).front());
  });
  const auto send_backup = [&](int socket) {
    check_file_status(files.read_file(backup, /*is_uncached=*/true, [&](ByteView bytes) {
      send_bytes(socket, bytes);
      return true;
    }));
  };
  print_duration("refetch_from_backup", [&] { copy_frame(send_backup, slot); });
  return files.get_path(backup);
}

void time_replay(const std::filesystem::path& path, const std::filesystem::path& directory) {
  std::optional<LoadedRecording> recording;
  print_duration("replay_load", [&] { recording.emplace(std::vector{path.string()}); });
  auto replay = std::async(std::launch::async, [&] {
    return replay_to_consumers(*recording, {.frame_count = 3, .timeout = 60s}, directory,
                               [] { return false; });
  });
  FrameConsumer consumer(directory);
  AcquiredFrame first = consumer.acquire_frame(60s).value();
  std::vector<AcquiredFrame> others;
  const auto acquire_frame = [&] { others.push_back(consumer.acquire_frame(60s).value()); };
  print_duration("replay_frame", acquire_frame);
  acquire_frame();
  FrameMonitor monitor(directory);
  print_duration("monitor_first_sample", [&] { std::ignore = monitor.sample_frame(60s).value(); });
  consumer.release_frame(std::move(first));
  for (AcquiredFrame& frame : others) consumer.release_frame(std::move(frame));
  replay.get();
}

}  // namespace
}  // namespace tfb

int main(int argc, char** argv) try {
  CLI::App app("Times refetches, backups, replays and monitors with one large frame.");
  std::string memory_directory;
  std::string backup_directory;
  std::uint32_t piece_count = 240;
  app.add_option("memory_directory", memory_directory, "A new directory on tmpfs")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("backup_directory", backup_directory, "A new directory")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--piece-count", piece_count, "Of 9 MB each")->check(CLI::Range(1, 4096));
  CLI11_PARSE(app, argc, argv);
  tfb::time_replay(tfb::time_copies(backup_directory, piece_count), memory_directory);
  fmt::print("\n");
  for (const auto& path : {memory_directory, backup_directory}) std::filesystem::remove_all(path);
} catch (const std::exception& error) {
  fmt::print(stderr, "large_frame_benchmark: {}\n", error.what());
  return 1;
}
