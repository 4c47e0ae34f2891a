#include "net/route.h"

#include "net/address_cache.h"
#include "net/job_pool.h"

namespace tfb {

std::optional<Route> parse_numeric_route(const Endpoint& destination,
                                         const std::string& source_host) {
  const auto address = parse_numeric_address(destination);
  const auto source = parse_numeric_address({source_host});
  if (!address || (!source && !source_host.empty())) return std::nullopt;
  return Route{*address, source};
}

void resolve_route(EventLoop& loop, const Endpoint& destination, const std::string& source_host,
                   std::weak_ptr<RouteCallback> callback) {
  // A receiver of the full shape looks up all its peers at once, so that a silent DNS server costs
  // one timeout. Never destroyed: a lookup may still block when the process exits.
  static auto* const pool = new JobPool(256);
  pool->add_job([=, callback = std::move(callback), tasks = loop.get_task_queue()] {
    std::optional<Route> route;
    std::string error;
    try {
      AddressCache& cache = get_address_cache();
      route = Route{
          cache.find_address(destination),
          source_host.empty() ? std::nullopt : std::optional(cache.find_address({source_host}))};
    } catch (const std::exception& failure) {
      error = failure.what();
    }
    tasks->post_task([=] {
      if (const auto function = callback.lock()) (*function)(route, error);
    });
  });
}

}  // namespace tfb
