#include "api/shared_queries.h"

#include <fmt/core.h>

#include "api/responses.h"

namespace tfb {
namespace {

constexpr std::size_t kThreadCount = 2;
constexpr std::size_t kMaxQueryCount = 32;
constexpr Duration kMinExecutionPeriod = 100ms;

}  // namespace

SharedQueries::SharedQueries(EventLoop& loop, HttpServer& server)
    : loop_(loop), server_(server), workers_(loop, kThreadCount) {}

void SharedQueries::add_request(HttpClientId id, OperationCall call, Duration max_age) {
  Query& query = find_or_add_query(std::move(call));
  const Duration age = loop_.get_time() - query.response_start_time;
  if (age < max_age) {
    HttpResponse response = *query.response;
    response.headers += fmt::format("Age: {}\r\n", age / 1s);
    return server_.send_response(id, response);
  }
  if (request_count_ == kMaxRequestCount)
    throw make_limit_error(kMaxRequestCount, "waiting queries");
  ++request_count_;
  const bool joins = !query.running_ids.empty() && loop_.get_time() - query.start_time < max_age;
  (joins ? query.running_ids : query.queued_ids).push_back(id);
  schedule_execution(query);
}

SharedQueries::Query& SharedQueries::find_or_add_query(OperationCall call) {
  if (queries_.contains(call.get_key())) return queries_.at(call.get_key());
  if (queries_.size() == kMaxQueryCount) {
    const auto oldest = std::ranges::min_element(queries_, {}, [](const auto& entry) {
      return std::pair(!entry.second.is_idle(), entry.second.start_time);
    });
    if (!oldest->second.is_idle()) throw make_limit_error(kMaxQueryCount, "different queries");
    queries_.erase(oldest);
  }
  Query& query = queries_[call.get_key()];
  query.call = std::make_shared<OperationCall>(std::move(call));
  query.timer.emplace(loop_, [this, &query] { start_execution(query); });
  return query;
}

void SharedQueries::schedule_execution(Query& query) {
  if (query.running_ids.empty() && !query.queued_ids.empty()) {
    query.timer->set_deadline(query.start_time + kMinExecutionPeriod);
  }
}

void SharedQueries::start_execution(Query& query) {
  query.running_ids = std::exchange(query.queued_ids, {});
  query.start_time = loop_.get_time();
  workers_.run_job([call = query.call] { return call->execute_operation(); },
                   [this, &query](const HttpResponse& response) {
                     query.response = response;
                     query.response_start_time = query.start_time;
                     request_count_ -= query.running_ids.size();
                     for (const HttpClientId id : std::exchange(query.running_ids, {})) {
                       server_.send_response(id, response);
                     }
                     schedule_execution(query);
                   });
}

}  // namespace tfb
