// Executes each command on its own thread, for as long as its client waits for it.
#pragma once

#include <list>

#include "api/blocking_calls.h"
#include "api/operation_call.h"

namespace tfb {

class CommandRunner {
 public:
  // A replica serves 64 operator connections, which leaves some for the command line.
  static constexpr std::size_t kMaxCommandCount = 32;
  // Further commands, only for `run stop`. Beyond half of them, a new one cancels the oldest.
  static constexpr std::size_t kReservedStopCount = 16;

  CommandRunner(EventLoop& loop, HttpServer& server);

  // Throws HttpError if too many commands are in progress.
  void start_command(HttpClientId id, const OperationCall& call);
  // The command of `id`, if any, ends where it would next wait.
  void cancel_command(HttpClientId id);

 private:
  struct Command {
    HttpClientId id{};
    bool is_reserved = false;
    std::stop_source cancellation;
  };

  void cancel_excess_stop();

  HttpServer& server_;
  std::list<Command> commands_;  // Oldest first.
  BlockingCalls workers_;
};

}  // namespace tfb
