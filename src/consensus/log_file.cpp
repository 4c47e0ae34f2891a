#include "consensus/log_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/file_content.h"
#include "base/mapped_file.h"
#include "consensus/log_format.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLogName = "consensus.log";
constexpr const char* kTemporaryName = "consensus.log.new";
constexpr const char* kDamagedName = "consensus.log.damaged";

constexpr std::size_t kMinRecordCapacityBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxRecordCapacityBytes = std::size_t{64} << 20;
// A new file is synced in parts of this size, so a log sync never queues behind more.
constexpr std::size_t kSyncBytes = std::size_t{512} << 10;

void write_and_sync(const FileDescriptor& file, ByteView bytes, std::size_t offset,
                    const fs::path& path) {
  try {
    write_at_offset(file.get(), offset, bytes);
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot write " + path.string());
  }
  check_system_call(fdatasync(file.get()), "cannot sync " + path.string());
}

}  // namespace

LoadedLog load_log_file(const fs::path& data_directory) {
  // A process can end between the two renames that replace a damaged file.
  const bool is_half_replaced =
      !fs::exists(data_directory / kLogName) && fs::exists(data_directory / kTemporaryName);
  const fs::path path = data_directory / (is_half_replaced ? kDamagedName : kLogName);
  if (!fs::exists(path)) return {};
  const FileContent content = read_file_content(path);
  check_readability(path, content);
  const std::size_t readable_bytes = content.first_unreadable_offset.value_or(content.bytes.size());
  DecodedLog log;
  try {
    log = decode_log(ByteView(content.bytes).first(readable_bytes));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
  if (!log.damage_offset && content.unreadable_bytes == 0) return {std::move(log.state)};
  std::string warning = fmt::format(
      "{} is {} at offset={}: continuing from entry index={}; a start keeps the file as {}",
      path.string(), content.unreadable_bytes > 0 ? "unreadable" : "torn or corrupt",
      log.damage_offset.value_or(readable_bytes), log.state.get_last_entry().index, kDamagedName);
  return {std::move(log.state), std::move(warning)};
}

LogFile::LogFile(fs::path data_directory, const LoadedLog& log)
    : data_directory_(std::move(data_directory)), state_(log.state) {
  start_checkpoint();
  finish_checkpoint(!log.warning.empty());
}

void LogFile::store_writes(std::vector<StorageWrite> writes) {
  if (next_file_.valid() &&
      next_file_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    finish_checkpoint();
  }
  Bytes records;
  for (StorageWrite& write : writes) {
    if (std::holds_alternative<CompactionWrite>(write)) {
      is_checkpoint_due_ = true;
    } else {
      append_log_record(write, records);
    }
    apply_storage_write(state_, std::move(write));
  }
  if (!records.empty()) {
    write_and_sync(file_.descriptor, records, file_.checkpoint_bytes + file_.record_bytes,
                   data_directory_ / kLogName);
    file_.record_bytes += records.size();
  }
  if (next_file_.valid()) {
    next_file_records_.insert(next_file_records_.end(), records.begin(), records.end());
  } else if (is_checkpoint_due_ || file_.record_bytes > file_.record_capacity_bytes / 4 * 3) {
    start_checkpoint();
  }
}

// Zeros are written, not only allocated: the first write to an allocated block changes metadata.
LogFile::OpenFile LogFile::create_file(const fs::path& path, const StoredConsensusState& state,
                                       std::size_t record_capacity_bytes) {
  const Bytes checkpoint = encode_log_checkpoint(state);
  const Bytes zeros(kSyncBytes);
  OpenFile file{open_file(path, O_WRONLY | O_CREAT | O_TRUNC), checkpoint.size(), 0,
                record_capacity_bytes};
  for (std::size_t offset = 0; offset < checkpoint.size() + record_capacity_bytes;) {
    ByteView part = offset < checkpoint.size() ? ByteView(checkpoint).subspan(offset) : zeros;
    part = part.first(std::min(part.size(), kSyncBytes));
    write_and_sync(file.descriptor, part, offset, path);
    offset += part.size();
  }
  return file;
}

void LogFile::start_checkpoint() {
  is_checkpoint_due_ = false;
  const std::size_t capacity_bytes =
      std::clamp(2 * file_.record_bytes, kMinRecordCapacityBytes, kMaxRecordCapacityBytes);
  next_file_ = std::async(std::launch::async, create_file, data_directory_ / kTemporaryName, state_,
                          capacity_bytes);
}

void LogFile::finish_checkpoint(bool is_previous_damaged) {
  OpenFile file = next_file_.get();
  const fs::path temporary_path = data_directory_ / kTemporaryName;
  file.record_bytes = next_file_records_.size();
  write_and_sync(file.descriptor, std::exchange(next_file_records_, {}), file.checkpoint_bytes,
                 temporary_path);
  // A copy would lack the unreadable sectors.
  if (is_previous_damaged && fs::exists(data_directory_ / kLogName)) {
    fs::rename(data_directory_ / kLogName, data_directory_ / kDamagedName);
  }
  fs::rename(temporary_path, data_directory_ / kLogName);
  sync_file_and_directory(file.descriptor.get(), data_directory_ / kLogName);
  std::swap(file_, file);
  // Closing the replaced file frees its blocks, which can take long.
  previous_file_closure_ = std::async(
      std::launch::async, [](FileDescriptor /*closed_on_return*/) {}, std::move(file.descriptor));
}

}  // namespace tfb
