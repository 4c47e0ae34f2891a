#pragma once

#include <optional>
#include <span>

#include "protocol/operator_command.h"

namespace tfb {

// The real capacity of the ready receivers. One without a measurement counts as declared.
struct FarmSpeed {
  void add_receiver(const ReceiverSummary& receiver) {
    measured_count += receiver.measured_capacity_hz.has_value() ? 1 : 0;
    total_capacity_hz += receiver.measured_capacity_hz.value_or(receiver.profile.capacity_hz);
  }
  // Unknown without a measured receiver.
  std::optional<double> find_capacity_hz() const {
    return measured_count > 0 ? std::optional(total_capacity_hz) : std::nullopt;
  }
  std::optional<double> find_utilisation(double frame_rate_hz) const {
    return measured_count > 0 ? std::optional(frame_rate_hz / total_capacity_hz) : std::nullopt;
  }

  std::uint32_t measured_count = 0;
  double total_capacity_hz = 0;
};

inline FarmSpeed measure_farm_speed(std::span<const ReceiverSummary> receivers) {
  FarmSpeed speed;
  for (const ReceiverSummary& receiver : receivers) {
    if (receiver.is_ready) speed.add_receiver(receiver);
  }
  return speed;
}

}  // namespace tfb
