#include <fmt/format.h>

#include <csignal>

#include "cli/operator_options.h"
#include "config/cluster_config.h"
#include "net/socket.h"
#include "operator/client/errors.h"
#include "operator/client/selectors.h"
#include "recording/replay/replay.h"
#include "tfb/frame_monitor.h"

namespace tfb {
namespace {

constexpr double kMaxSeconds = 1e9;

volatile std::sig_atomic_t interrupt_signal = 0;

struct RecordArguments {
  OperatorOptions output;
  std::string file;
  std::string data_directory;
  double fraction = 1;
  std::optional<std::uint64_t> frame_count;
  double duration_s = kMaxSeconds;
  double timeout_s = 60;
};

struct ReplayArguments {
  OperatorOptions output;
  std::vector<std::string> files;
  std::string data_directory;
  std::vector<std::string> sender_patterns;
  std::optional<double> rate_hz;
  std::optional<std::uint64_t> frame_count;
  std::optional<std::uint64_t> first_frame_id;
  double timeout_s = 60;
};

double check_range(std::string_view option, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return value;
  throw ConfigError(
      fmt::format("{} {} is out of range: expected {} to {}", option, value, minimum, maximum));
}

std::string format_fields(const Json& report) {
  std::string text;
  for (const auto& field : report.items()) {
    text += fmt::format("{}: {}\n", field.key(), field.value().dump());
  }
  return text;
}

// Gives a timeout the exit status that it has in the other commands.
ExitStatus run_with_timeout_status(const std::function<ExitStatus()>& run_command) {
  try {
    return run_command();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::timed_out) throw;
    throw OperatorError(OperatorError::Kind::kUnavailable, error.what());
  }
}

void catch_interrupt_signals() {
  const auto handle_signal = [](int number) { interrupt_signal = number; };
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, handle_signal);
  if (std::signal(SIGHUP, handle_signal) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // For nohup.
}

ExitStatus record_frames(const RecordArguments& arguments) {
  const double fraction = check_range("--fraction", arguments.fraction, 1e-9, 1);
  const double duration_s = check_range("--duration-s", arguments.duration_s, 0, kMaxSeconds);
  const double timeout_s = check_range("--timeout", arguments.timeout_s, 0, kMaxSeconds);
  FrameMonitor monitor(arguments.data_directory, fraction, convert_seconds(timeout_s));
  catch_interrupt_signals();
  RecordingWriter writer(arguments.file);
  const TimePoint end_time = std::chrono::steady_clock::now() + convert_seconds(duration_s);
  std::uint64_t frame_count = 0;
  try {
    while (interrupt_signal == 0 && frame_count != arguments.frame_count &&
           std::chrono::steady_clock::now() < end_time) {
      if (const auto frame = monitor.sample_frame(100ms)) {
        writer.write_frame(*frame);
        ++frame_count;
      }
    }
  } catch (const std::exception&) {
    writer.sync_file();  // The frames before the error are a valid recording.
    throw;
  }
  writer.sync_file();
  arguments.output.print_report(
      {{"frame_count", frame_count}, {"file_bytes", std::filesystem::file_size(arguments.file)}},
      format_fields);
  return ExitStatus::kSuccess;
}

std::vector<ReplaySender> list_replay_senders(const ClusterConfig& config,
                                              const std::vector<std::string>& patterns) {
  const NodeSelector selector = select_senders(config, {.patterns = patterns});
  std::vector<ReplaySender> senders;
  for (const NodeConfig& node : list_nodes(config, NodeRole::kSender)) {
    if (matches_selector(selector, node.name, {}))
      senders.push_back({node.index, node.data_directory});
  }
  return senders;
}

ExitStatus get_exit_status(std::uint64_t total_count, std::uint64_t finished_count,
                           std::uint64_t successful_count) {
  if (finished_count < total_count) return ExitStatus::kUnavailable;
  return successful_count == total_count ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

ExitStatus run_local_replay(const ReplayArguments& arguments, const LoadedRecording& recording,
                            const ReplayOptions& options) {
  catch_interrupt_signals();
  const auto [released_count, failed_count] = replay_to_consumers(
      recording, options, arguments.data_directory, [] { return interrupt_signal != 0; });
  if (interrupt_signal != 0) {
    std::signal(interrupt_signal, SIG_DFL);
    std::raise(interrupt_signal);
  }
  arguments.output.print_report({{"frame_count", options.frame_count},
                                 {"released_frame_count", released_count},
                                 {"failed_frame_count", failed_count}},
                                format_fields);
  return get_exit_status(options.frame_count, released_count + failed_count, released_count);
}

ExitStatus run_sender_replay(const ReplayArguments& arguments, const LoadedRecording& recording,
                             ReplayOptions options) {
  const ClusterConfig config = load_cluster_config(arguments.output.config_path);
  if (!arguments.rate_hz) options.frame_period = config.frame_period;
  const auto senders = list_replay_senders(config, arguments.sender_patterns);
  const auto result = replay_through_senders(recording, options, senders, arguments.first_frame_id);
  Json outcomes = Json::object();
  std::uint64_t outcome_count = 0;
  for (std::size_t index = 0; index < result.outcome_counts.size(); ++index) {
    if (result.outcome_counts[index] == 0) continue;
    outcomes[std::string(get_name(static_cast<Outcome>(index)))] = result.outcome_counts[index];
    outcome_count += result.outcome_counts[index];
  }
  const std::uint64_t piece_count = options.frame_count * senders.size();
  arguments.output.print_report({{"run_id", result.run_id},
                                 {"first_frame_id", result.first_frame_id},
                                 {"frame_count", options.frame_count},
                                 {"piece_count", piece_count},
                                 {"piece_outcomes", outcomes}},
                                format_fields);
  return get_exit_status(piece_count, outcome_count,
                         result.outcome_counts[to_integer(Outcome::kSaved)]);
}

ExitStatus replay_frames(const ReplayArguments& arguments) {
  if (arguments.data_directory.empty() == arguments.sender_patterns.empty()) {
    throw ConfigError("expected exactly one of --data-directory and --senders");
  }
  ReplayOptions options{
      .timeout = convert_seconds(check_range("--timeout", arguments.timeout_s, 0, kMaxSeconds))};
  if (arguments.rate_hz) {
    options.frame_period =
        convert_seconds(1 / check_range("--rate-hz", *arguments.rate_hz, 1e-3, 1e6));
  }
  raise_descriptor_limit(arguments.files.size());
  const LoadedRecording recording(arguments.files);
  options.frame_count = arguments.frame_count.value_or(recording.get_frame_count());
  return arguments.sender_patterns.empty() ? run_local_replay(arguments, recording, options)
                                           : run_sender_replay(arguments, recording, options);
}

void add_record_command(CLI::App& app) {
  const auto arguments = std::make_shared<RecordArguments>();
  CLI::App& command = add_json_command(
      app, "record", "Write a sample of a local receiver's saved frames to a new file",
      "tfb record sample.tfb --data-directory /dev/shm/tfb/proc-0001 --fraction 0.1 "
      "--duration-s 600",
      arguments->output,
      [arguments] { return run_with_timeout_status([&] { return record_frames(*arguments); }); });
  command.add_option("file", arguments->file, "The recording to create")->required();
  command
      .add_option("--data-directory", arguments->data_directory, "The receiver's data_directory")
      ->required();
  command.add_option("--fraction", arguments->fraction,
                     "The fraction of frames to record (default 1)");
  add_integer_option(command, "--frame-count", arguments->frame_count,
                     "Stop after this many frames", 1, UINT64_MAX);
  command.add_option("--duration-s", arguments->duration_s,
                     "Stop after this many seconds (default: at SIGINT or SIGTERM)");
  command.add_option("--timeout", arguments->timeout_s,
                     "Seconds to wait for the receiver (default 60)");
}

void add_replay_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReplayArguments>();
  CLI::App& command = add_json_command(
      app, "replay", "Replay recordings to local consumers, or through local senders",
      "tfb replay sample.tfb --data-directory /dev/shm/replay\n"
      "  tfb replay sample.tfb --senders 'readout-*' --rate-hz 100 --frame-count 6000",
      arguments->output,
      [arguments] { return run_with_timeout_status([&] { return replay_frames(*arguments); }); });
  command.add_option("files", arguments->files, "The recordings, in the order of their replay")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("--data-directory", arguments->data_directory,
                     "Stand in for a receiver in this directory, which is new or from a replay");
  auto* senders =
      command.add_option("--senders", arguments->sender_patterns,
                         "Stand in for the readouts of these senders: names, with *, ? and ranges");
  command.add_option("--rate-hz", arguments->rate_hz,
                     "Frames per second (default: the consumers' pace, or the cluster's rate)");
  add_integer_option(command, "--frame-count", arguments->frame_count,
                     "Frames to replay; the recording repeats (default: each frame once)", 1,
                     UINT32_MAX);
  add_integer_option(command, "--first-frame-id", arguments->first_frame_id,
                     "The id of the first frame (default: the run's first)", 0,
                     kMaxFrameId - UINT32_MAX)
      ->needs(senders);
  command.add_option("--timeout", arguments->timeout_s,
                     "Seconds to wait for a release, the run or the outcomes (default 60)");
  add_config_option(command, arguments->output.config_path);
}

}  // namespace

void add_recording_commands(CLI::App& app) {
  add_record_command(app);
  add_replay_command(app);
}

}  // namespace tfb
