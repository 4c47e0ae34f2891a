#include "protocol/run_table.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace tfb {

std::uint64_t compute_names_checksum(const std::vector<std::string>& sender_names) {
  return compute_checksum(encode(sender_names));
}

}  // namespace tfb
