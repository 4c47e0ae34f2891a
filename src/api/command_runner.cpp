#include "api/command_runner.h"

#include "api/responses.h"
#include "base/log.h"

namespace tfb {

CommandRunner::CommandRunner(EventLoop& loop, HttpServer& server)
    : server_(server), workers_(loop, kMaxCommandCount + kReservedStopCount) {}

void CommandRunner::start_command(HttpClientId id, const OperationCall& call) {
  const std::size_t reserved_count = std::ranges::count_if(commands_, &Command::is_reserved);
  const bool is_reserved = commands_.size() - reserved_count == kMaxCommandCount;
  if (is_reserved && (call.get_name() != "run stop" || reserved_count == kReservedStopCount))
    throw make_limit_error(kMaxCommandCount, "commands in progress");
  const auto command = commands_.insert(commands_.end(), {id, is_reserved});
  cancel_excess_stop();
  log_info("command", {{"description", call.get_description()}});
  workers_.run_job(
      [call, cancellation = command->cancellation.get_token()] {
        return call.execute_operation(cancellation);
      },
      [this, command](const HttpResponse& response) {
        server_.send_response(command->id, response);
        commands_.erase(command);
      });
}

void CommandRunner::cancel_command(HttpClientId id) {
  const auto command = std::ranges::find(commands_, id, &Command::id);
  if (command != commands_.end()) command->cancellation.request_stop();
}

// Stops can wait too, as for a planned end, and must not block the one that ends their wait.
void CommandRunner::cancel_excess_stop() {
  const auto is_active_stop = [](const Command& command) {
    return command.is_reserved && !command.cancellation.stop_requested();
  };
  if (std::cmp_greater(std::ranges::count_if(commands_, is_active_stop), kReservedStopCount / 2))
    std::ranges::find_if(commands_, is_active_stop)->cancellation.request_stop();
}

}  // namespace tfb
