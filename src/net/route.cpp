#include "net/route.h"

#include <map>
#include <mutex>

#include "net/address_cache.h"
#include "net/job_pool.h"

namespace tfb {
namespace {

// Requests for the same hosts share one thread, whatever their ports. With a thread for each peer,
// many receivers on one machine would reach its task limit while they start.
class RouteResolver {
 public:
  using HostPair = std::pair<std::string, std::string>;  // The destination and the source.

  struct Request {
    std::uint16_t port = 0;
    std::shared_ptr<TaskQueue> tasks;
    std::weak_ptr<RouteCallback> callback;
  };

  void add_request(const HostPair& hosts, Request request) {
    {
      const std::lock_guard lock(mutex_);
      std::vector<Request>& requests = requests_[hosts];
      requests.push_back(std::move(request));
      if (requests.size() > 1) return;
    }
    pool_.add_job([this, hosts] { answer_requests(hosts); });
  }

 private:
  void answer_requests(const HostPair& hosts) {
    std::optional<Route> route;
    std::string error;
    try {
      AddressCache& cache = get_address_cache();
      route = Route{
          cache.find_address({hosts.first}),
          hosts.second.empty() ? std::nullopt : std::optional(cache.find_address({hosts.second}))};
    } catch (const std::exception& failure) {
      error = failure.what();
    }
    for (const Request& request : take_requests(hosts)) {
      if (route) {
        route->destination =
            parse_numeric_address({route->destination.get_endpoint().host, request.port}).value();
      }
      request.tasks->post_task([callback = request.callback, route, error] {
        if (const auto function = callback.lock()) (*function)(route, error);
      });
    }
  }

  std::vector<Request> take_requests(const HostPair& hosts) {
    const std::lock_guard lock(mutex_);
    return std::move(requests_.extract(hosts).mapped());
  }

  std::mutex mutex_;
  std::map<HostPair, std::vector<Request>> requests_;  // Each entry has a job in pool_.
  // A receiver of the full shape looks up all its peers at once, so that a silent DNS server costs
  // one timeout.
  JobPool pool_{256};
};

}  // namespace

std::optional<Route> parse_numeric_route(const Endpoint& destination,
                                         const std::string& source_host) {
  const auto address = parse_numeric_address(destination);
  const auto source = parse_numeric_address({source_host});
  if (!address || (!source && !source_host.empty())) return std::nullopt;
  return Route{*address, source};
}

void resolve_route(EventLoop& loop, const Endpoint& destination, const std::string& source_host,
                   std::weak_ptr<RouteCallback> callback) {
  // Never destroyed: a lookup may still block when the process exits.
  static auto* const resolver = new RouteResolver;
  resolver->add_request({destination.host, source_host},
                        {destination.port, loop.get_task_queue(), std::move(callback)});
}

}  // namespace tfb
