#include "ledger/salvage_files.h"

#include <fcntl.h>

#include <algorithm>

#include "base/file_content.h"
#include "base/log.h"
#include "base/mapped_file.h"
#include "ledger/block_file.h"

namespace tfb {

namespace fs = std::filesystem;

SalvageFiles::SalvageFiles(fs::path directory) : directory_(std::move(directory)) {
  for (const auto& [number, end_index] : list_number_pairs(directory_, "salvage")) {
    files_.push_back({number, end_index});
  }
}

void SalvageFiles::create_file(ByteView content, std::uint64_t end_index) {
  const fs::path path = directory_ / "salvage.new";
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  write_at_offset(file.get(), 0, content);
  check_system_call(fsync(file.get()), "cannot sync " + path.string());
  // A repair that fails is repeated, and must not fill the disk with copies.
  const bool is_repeat =
      !files_.empty() && files_.back().end_index == end_index &&
      fs::file_size(get_path(files_.back())) == content.size() &&
      std::ranges::equal(read_file_content(get_path(files_.back())).bytes, content);
  if (is_repeat) {
    fs::remove(path);
  } else {
    move_file(path, end_index);
  }
}

void SalvageFiles::move_file(const fs::path& path, std::uint64_t end_index) {
  const File file{files_.empty() ? 0 : files_.back().number + 1, end_index};
  fs::rename(path, get_path(file));
  files_.push_back(file);
  sync_directory(directory_);
}

void SalvageFiles::limit_files(std::uint64_t end_index) {
  for (File& file : files_) {
    if (file.end_index <= end_index) continue;
    fs::rename(get_path(file), get_path({file.number, end_index}));
    file.end_index = end_index;
    sync_directory(directory_);
  }
}

void SalvageFiles::read_files(const std::function<void(const RecordBatch&)>& store_batch) {
  std::erase_if(files_, [&](const File& file) { return !fs::exists(get_path(file)); });
  for (File& file : files_) {
    if (file.is_stored) continue;
    const FileContent content = read_file_content(get_path(file));
    for (RecordBatch& batch : salvage_records(content.bytes)) {
      if (batch.first_index >= file.end_index) continue;
      batch.records.resize(std::min(batch.get_end_index(), file.end_index) - batch.first_index);
      store_batch(batch);
    }
    file.is_stored = content.unreadable_bytes == 0;
    if (file.is_stored) continue;
    log_error("ledger_read_failed",
              {{"file", get_path(file).string()},
               {"unreadable_bytes", content.unreadable_bytes},
               {"cause", std::generic_category().message(content.error_number)}});
  }
}

void SalvageFiles::mark_unstored() {
  for (File& file : files_) file.is_stored = false;
}

void SalvageFiles::remove_stored_files() {
  for (const File& file : files_) {
    if (file.is_stored) fs::remove(get_path(file));
  }
  std::erase_if(files_, [](const File& file) { return file.is_stored; });
}

fs::path SalvageFiles::get_path(const File& file) const {
  return get_number_pair_path(directory_, {file.number, file.end_index}, "salvage");
}

}  // namespace tfb
