#pragma once

#include <compare>
#include <cstdint>

namespace tfb {

// Whose statuses the leaders of a forced recovery have accepted. It orders two recoveries.
struct SenderService {
  auto operator<=>(const SenderService&) const = default;

  // The log's position when a leader last reached most senders, or 0. A log continues above every
  // position that its senders know, so the recovery that has taken them over last has the highest.
  std::uint64_t majority_position = 0;
  bool has_served = false;
};

}  // namespace tfb
