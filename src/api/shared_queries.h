// Answers equal queries with one execution, so that the replicas' load does not grow with the
// number of viewers.
#pragma once

#include "api/blocking_calls.h"
#include "api/operation_call.h"

namespace tfb {

class SharedQueries {
 public:
  static constexpr std::size_t kMaxRequestCount = 320;

  SharedQueries(EventLoop& loop, HttpServer& server);

  // The response is that of an execution which begins at most `max_age` before this call.
  // Throws HttpError if too many requests wait.
  void add_request(HttpClientId id, OperationCall call, Duration max_age);

 private:
  struct Query {
    bool is_idle() const { return running_ids.empty() && queued_ids.empty(); }

    std::shared_ptr<const OperationCall> call;
    std::vector<HttpClientId> running_ids;
    std::vector<HttpClientId> queued_ids;  // For the next execution.
    TimePoint start_time = kLongAgo;       // Of the latest execution.
    std::optional<HttpResponse> response;
    TimePoint response_start_time = kLongAgo;
    std::optional<Timer> timer;
  };

  Query& find_or_add_query(OperationCall call);
  void schedule_execution(Query& query);
  void start_execution(Query& query);

  EventLoop& loop_;
  HttpServer& server_;
  std::map<std::string, Query> queries_;
  std::size_t request_count_ = 0;
  BlockingCalls workers_;
};

}  // namespace tfb
