// The command line of `tfb-simulate farm`. It is a header so that CLI11 is compiled only once.
#pragma once

#include <CLI/CLI.hpp>

#include "farm_scenario.h"

namespace tfb::simulation {

inline void add_shape_options(CLI::App& command, FarmOptions& farm) {
  command.add_option("--replicas", farm.replica_count)->check(CLI::IsMember({3, 5}));
  command.add_option("--senders", farm.sender_count)
      ->check(CLI::Range(std::size_t{1}, kMaxSenderCount));
  command.add_option("--receivers", farm.receiver_count)
      ->check(CLI::Range(std::size_t{1}, kMaxReceiverCount));
  command.add_option("--slots", farm.slot_count, "Of each receiver")
      ->check(CLI::Range(std::size_t{1}, kMaxSlotCount));
  command.add_option("--rate-hz", farm.rate_hz, "Frames per second")->check(CLI::Range(1.0, 1e5));
  command.add_option("--utilisation", farm.utilisation, "Of reconstruction")
      ->check(CLI::Range(0.01, 2.0));
  command.add_option("--piece-bytes", farm.piece_bytes, "The mean")->check(CLI::Range(10.0, 3e9));
  command.add_option("--duration-s", farm.duration_s)->check(CLI::Range(0.1, 3600.0));
}

inline void add_link_options(CLI::App& command, FarmOptions& farm) {
  const CLI::Range rate_range(1e-4, 1e5);
  auto* sender_rate = command.add_option("--sender-gbit-s", farm.sender_gbit_s)->check(rate_range);
  command
      .add_option("--sender-load", farm.sender_load, "Sets the sender links' rate by their load")
      ->check(CLI::Range(0.001, 1.0))
      ->excludes(sender_rate);
  command.add_option("--receiver-gbit-s", farm.receiver_gbit_s, "Several rates give mixed links")
      ->check(rate_range);
  command.add_option("--receivers-per-link", farm.receivers_per_link)->check(CLI::Range(1, 1000));
  command.add_flag("--separate-hosts", farm.has_separate_hosts,
                   "The receivers of one link have different host addresses");
  command
      .add_option("--declared-ratio", farm.declared_ratio,
                  "Declared link rate over the real one; 0 is undeclared")
      ->check(CLI::Range(0.0, 1000.0));
  command.add_option("--queue-kib", farm.queue_kib, "Of each link")->check(CLI::Range(1.0, 1e7));
  command
      .add_option("--uplink-ratio", farm.uplink_ratio,
                  "Capacity of each rack uplink over its load; 0 is unlimited")
      ->check(CLI::Range(0.0, 1000.0));
}

inline void add_stall_options(CLI::App& command, HostStalls& stalls) {
  const CLI::Range fraction_range(0.0, 0.9);
  command.add_option("--replica-stalls", stalls.replica_fraction, "Each replica's share of time")
      ->check(fraction_range);
  command.add_option("--sender-stalls", stalls.sender_fraction, "Each sender's share of time")
      ->check(fraction_range);
  command.add_option("--receiver-stalls", stalls.receiver_fraction, "Each receiver host's share")
      ->check(fraction_range);
  command
      .add_option("--slow-host-stalls", stalls.slow_host_fraction, "Added for the first of those")
      ->check(fraction_range);
  command.add_option("--host-delays", stalls.delay_count, "Episodes of delay on a receiver host");
  command.add_option("--stall-ms", stalls.median_ms, "The median")->check(CLI::Range(1.0, 1e4));
}

// Parsing sets `result` if the command line has the subcommand.
inline void add_farm_command(CLI::App& app, std::optional<FarmOptions>& result) {
  static const std::map<std::string, FarmFault> faults{
      {"leader-kill", FarmFault::kLeaderKill},
      {"rack-loss", FarmFault::kRackLoss},
      {"sender-pause", FarmFault::kSenderPause},
      {"sender-restart", FarmFault::kSenderRestart},
      {"sender-delay", FarmFault::kSenderDelay}};
  static const std::map<std::string, BottleneckKind> bottlenecks{
      {"sender-link", BottleneckKind::kSenderLink},
      {"sender-uplink", BottleneckKind::kSenderUplink},
      {"receiver-uplink", BottleneckKind::kReceiverUplink},
      {"receiver-links", BottleneckKind::kReceiverLinks},
      {"packet-rate", BottleneckKind::kPacketRate}};
  struct Arguments {
    FarmOptions farm;
    Bottleneck bottleneck;
    double bottleneck_start_s = to_seconds(bottleneck.start_time);
    std::string bottleneck_name;
    std::vector<std::string> fault_names;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("farm", "Any shape with finite links; by default the real farm");
  command.fallthrough()->excludes(app.get_option("--profile"));
  command.excludes(app.get_option("--high-rate"));
  command.option_defaults()->always_capture_default();
  add_shape_options(command, arguments->farm);
  add_link_options(command, arguments->farm);
  add_stall_options(command, arguments->farm.stalls);
  command.add_option("--faults", arguments->fault_names, "In this order, from second 6")
      ->check(CLI::IsMember(faults));
  command.add_option("--fault-interval-s", arguments->farm.fault_interval_s)
      ->check(CLI::Range(0.0, 3600.0));
  command.add_option("--sender-outage-s", arguments->farm.sender_outage_s, "Of a pause or restart")
      ->check(CLI::Range(0.001, 3600.0));
  auto* bottleneck =
      command.add_option("--bottleneck", arguments->bottleneck_name, "Limited for 10 s")
          ->check(CLI::IsMember(bottlenecks))
          ->excludes("--duration-s");
  command
      .add_option("--capacity-ratio", arguments->bottleneck.capacity_ratio,
                  "Capacity of the bottleneck over its load")
      ->check(CLI::Range(0.01, 100.0))
      ->needs(bottleneck);
  command.add_option("--bottleneck-start-s", arguments->bottleneck_start_s)
      ->check(CLI::Range(0.0, 5.0))
      ->needs(bottleneck);
  command.callback([arguments, &result] {
    result = arguments->farm;
    for (const std::string& name : arguments->fault_names) {
      result->faults.push_back(faults.at(name));
    }
    if (arguments->bottleneck_name.empty()) return;
    result->bottleneck = arguments->bottleneck;
    result->bottleneck->start_time = convert_seconds(arguments->bottleneck_start_s);
    result->bottleneck->kind = bottlenecks.at(arguments->bottleneck_name);
  });
}

}  // namespace tfb::simulation
