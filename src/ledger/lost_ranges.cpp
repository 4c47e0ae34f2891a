#include "ledger/lost_ranges.h"

#include <fcntl.h>

#include <algorithm>

#include "base/mapped_file.h"
#include "ledger/block_file.h"

namespace tfb {

void mark_ranges_lost(const std::filesystem::path& directory,
                      const std::vector<RecordRange>& ranges) {
  for (const RecordRange range : ranges) {
    open_file(get_number_pair_path(directory, {range.first, range.end}, "lost"),
              O_RDONLY | O_CREAT);
  }
}

bool is_range_lost(const std::filesystem::path& directory, RecordRange range) {
  return std::ranges::any_of(list_number_pairs(directory, "lost"), [&](const NumberPair& lost) {
    return lost.first <= range.first && range.end <= lost.second;
  });
}

}  // namespace tfb
