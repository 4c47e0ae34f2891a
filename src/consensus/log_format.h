// The bytes of consensus.log. docs/internals/consensus.md describes the format.
#pragma once

#include <optional>

#include "consensus/storage.h"

namespace tfb {

// The start of a file: its header, and `state` as the first record.
Bytes encode_log_checkpoint(const StoredConsensusState& state);
void append_log_record(const StorageWrite& write, Bytes& output);

struct DecodedLog {
  StoredConsensusState state;
  // Where the torn or corrupt part begins. `state` has everything before it.
  std::optional<std::size_t> damage_offset;
};

// Throws std::runtime_error if the file has an unknown format version.
DecodedLog decode_log(ByteView file);

}  // namespace tfb
