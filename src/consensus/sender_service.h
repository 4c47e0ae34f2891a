#pragma once

#include <cstdint>

namespace tfb {

// Of how many senders a leader has accepted a status. It orders two forced recoveries.
enum class SenderService : std::uint8_t { kNone, kSome, kMajority, kCount };

}  // namespace tfb
