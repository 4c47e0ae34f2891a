#include "operator/reports/run_load.h"

#include <algorithm>

namespace tfb {

std::vector<RunLoad> list_run_loads(const ClusterStatus& status) {
  std::vector<RunLoad> loads;
  for (const ActiveRun& active : status.runs)
    loads.push_back({active.run.run_id, active.frame_rate_hz, active.fill_rate_hz});
  if (loads.size() <= 1) {
    loads = {
        {status.run.run_id, status.frame_rate_hz, status.save_rate_hz - status.release_rate_hz}};
  }
  for (const ReceiverSummary& receiver : status.receivers) {
    const auto load = loads.size() == 1
                          ? loads.begin()
                          : std::ranges::find(loads, receiver.run_id, &RunLoad::run_id);
    if (!receiver.is_ready || load == loads.end()) continue;
    const std::uint32_t slot_count = receiver.get_usable_slot_count();
    load->slot_count += slot_count;
    load->free_slot_count +=
        slot_count - std::min(slot_count, receiver.building_count + receiver.saved_count);
    load->capacity_hz += receiver.profile.capacity_hz;
    load->speed.add_receiver(receiver);
  }
  return loads;
}

std::optional<double> find_max_utilisation(const ClusterStatus& status) {
  std::optional<double> utilisation;
  for (const RunLoad& load : list_run_loads(status))
    utilisation = std::max(utilisation, load.speed.find_utilisation(load.frame_rate_hz));
  return utilisation;
}

}  // namespace tfb
