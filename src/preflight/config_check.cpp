#include "preflight/config_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "config/placement.h"
#include "preflight/backup_check.h"
#include "preflight/farm_load.h"
#include "preflight/placement_check.h"
#include "preflight/scheduler_load.h"
#include "protocol/backup_timing.h"
#include "protocol/tuning.h"

namespace tfb {
namespace {

constexpr double kMaxUtilisation = 0.95;
constexpr double kSlotHeadroom = 1.25;
constexpr double kBalanceWindowSeconds = 60;
constexpr double kMinShareFrames = 11;  // Below it, whole frames cannot always be within 10%.

// With the packet headers. A link at this load has 1.25 times the rate of its payload.
constexpr double kMaxLinkLoad = 0.85;
// Above this load, a backlog drains for over twice as long as the outage that caused it.
constexpr double kMaxAdvisedSenderLoad = 2.0 / 3;
// The scheduler's capacity is an estimate, and a backlog needs room too.
constexpr double kSchedulerCapacityFactor = 1.5;
// A timeout, a pre-vote and one split vote, each of up to twice the election timeout.
constexpr int kFailoverTimeoutCount = 5;

std::string format_size(double bytes) {
  return bytes < 1e9 ? fmt::format("{:.1f} MB", bytes / 1e6)
                     : fmt::format("{:.1f} GB", bytes / 1e9);
}

std::string describe_link_load(const NodeGroup& group, double link_load) {
  return fmt::format("{}: the mean load is {:.1f}% of link_mbit_s = {}, a headroom of {:.1f}%",
                     describe_group(group), 100 * link_load, group.settings.link_mbit_s,
                     100 * (1 - link_load));
}

class ConfigChecker {
 public:
  explicit ConfigChecker(const ClusterConfig& config)
      : config_(config), load_(config), drop_age_s_(to_seconds(config.timing.get_drop_age())) {}

  Findings run_checks() {
    check_safety();
    check_placement(config_, findings_);
    check_replicas();
    check_failover();
    check_capacity();
    check_frame_limit();
    check_scheduler_load();
    for (const NodeGroup& group : config_.groups) {
      if (group.role == NodeRole::kSender) check_sender_group(group);
      if (group.role == NodeRole::kReceiver) check_receiver_group(group);
      if (group.role != NodeRole::kScheduler) report_memory(group);
    }
    return findings_;
  }

 private:
  void add_finding(Severity severity, std::string check, std::string message) {
    findings_.push_back({severity, std::move(check), std::move(message)});
  }

  bool has_one_receiver_host() const {
    const std::vector<NodeConfig> receivers = list_nodes(config_, NodeRole::kReceiver);
    const auto have_one_value = [&](auto get_value) {
      const std::string first = get_value(receivers.front());
      return !is_loopback_host(first) &&
             std::ranges::count(receivers, first, get_value) == std::ssize(receivers);
    };
    return receivers.size() > 1 &&
           (have_one_value([](const NodeConfig& node) { return node.host; }) ||
            have_one_value([](const NodeConfig& node) { return node.endpoint.host; }));
  }

  void check_safety() {
    if (has_one_receiver_host()) {
      add_finding(Severity::kWarning, "durability",
                  "all receivers are on one host: no backup survives its loss, and the senders "
                  "keep a delayed frame until a declared ring or a buffer is nearly full");
    }
    if (config_.cluster_key_file.empty()) {
      add_finding(Severity::kWarning, "keys",
                  "no cluster_key_file: nodes listen on loopback only, and trust every local user");
    }
    if (config_.release_on_saved) {
      add_finding(Severity::kWarning, "durability",
                  "release_on = \"saved\": a saved frame is lost with its receiver's buffers");
    }
    if (count_expected_nodes(config_, NodeRole::kReceiver) == 1) {
      add_finding(Severity::kWarning, "durability", "with one receiver, no frame can get a backup");
    }
  }

  void check_replicas() {
    const std::vector<NodeConfig> replicas = list_nodes(config_, NodeRole::kScheduler);
    std::map<std::string, std::size_t> host_counts;
    std::map<std::string, std::size_t> address_counts;
    std::size_t max_count = 0;
    for (const NodeConfig& replica : replicas) {
      max_count = std::max(
          {max_count, ++host_counts[replica.host], ++address_counts[replica.endpoint.host]});
    }
    const bool survives_host = max_count <= replicas.size() / 2;
    add_finding(select_severity(false, !survives_host), "replicas",
                fmt::format("schedulers: {}, at most {} on one host; the loss of that host {}",
                            replicas.size(), max_count,
                            survives_host ? "leaves a majority" : "stops the cluster"));
  }

  void check_failover() {
    const Timing& timing = config_.timing;
    const double failover_s =
        to_seconds(kFailoverTimeoutCount * timing.election_timeout + timing.replica_timeout);
    const double margin_s = to_seconds(timing.drop_margin);
    add_finding(
        select_severity(failover_s > drop_age_s_, failover_s > margin_s), "failover",
        fmt::format("a change of leader takes up to {:.0f} ms; above {:.0f} ms outcomes can "
                    "be late, and above {:.0f} ms frames are dropped",
                    1e3 * failover_s, 1e3 * margin_s, 1e3 * drop_age_s_));
  }

  void report_memory(const NodeGroup& group) {
    add_finding(Severity::kOk, "memory",
                fmt::format("{}: each needs {} of memory", describe_group(group),
                            format_size(get_memory_bytes(config_, group.role, group.settings))));
  }

  void check_capacity() {
    const double utilisation = load_.frame_rate_hz / load_.capacity_hz;
    add_finding(select_severity(utilisation > 1, utilisation > kMaxUtilisation), "capacity",
                fmt::format("{:.1f} frames/s use {:.1f}% of the capacity_hz of {:.1f} in total "
                            "(expected at most {:.0f}%); a total stall fills the slots in {:.1f} s",
                            load_.frame_rate_hz, 100 * utilisation, load_.capacity_hz,
                            100 * kMaxUtilisation, load_.slot_count / load_.frame_rate_hz));
  }

  void check_frame_limit() {
    constexpr auto kLimit = static_cast<double>(kMaxUnreleasedFrameCount);
    if (load_.slot_count <= kLimit) return;
    const double used_count = load_.building_count + load_.processing_count;
    add_finding(select_severity(used_count > kLimit, true), "frame_limit",
                fmt::format("the receivers have {:.0f} slots and need {:.0f} at this rate, but a "
                            "cluster holds at most {} unreleased frames; it refuses further ones",
                            load_.slot_count, used_count, kMaxUnreleasedFrameCount));
  }

  void check_scheduler_load() {
    const double rate_hz = load_.frame_rate_hz;
    const double capacity_hz = estimate_scheduler_capacity_hz(config_, load_);
    add_finding(
        select_severity(rate_hz > capacity_hz, rate_hz * kSchedulerCapacityFactor > capacity_hz),
        "scheduler_load",
        fmt::format("the leader can schedule about {:.0f} frames/s for these nodes, and gets "
                    "{:.1f}; it drops the excess",
                    capacity_hz, rate_hz));
    add_finding(Severity::kOk, "ledger",
                fmt::format("each replica's ledger grows by {} a day",
                            format_size(estimate_ledger_bytes_per_s(load_) * to_seconds(24h))));
  }

  void check_sender_group(const NodeGroup& group) {
    const NodeSettings& settings = group.settings;
    const double unsaved_count = load_.frame_rate_hz * to_seconds(config_.timing.frame_deadline);
    const double min_count =
        std::ceil(unsaved_count + (config_.release_on_saved ? 0 : load_.processing_count));
    const double max_count =
        std::ceil(unsaved_count + (config_.release_on_saved ? 0 : load_.slot_count));
    const auto check_buffer = [&](std::string_view key, double value, double unit) {
      add_finding(
          select_severity(value < min_count * unit, value < max_count * unit), "sender_buffer",
          fmt::format("{}: {} = {:.0f}; it needs {:.0f} to hold pieces until the deadline, "
                      "and {:.0f} when every slot is also in use",
                      describe_group(group), key, value, min_count * unit, max_count * unit));
    };
    check_buffer("max_piece_count", settings.max_piece_count, 1);
    check_ring_declared(group);
    if (settings.piece_bytes == 0) {
      if (settings.ring_duration_s > 0) check_ring_time(group, settings.ring_duration_s);
      return add_finding(Severity::kWarning, "sender_buffer",
                         describe_group(group) +
                             ": no piece_bytes, so buffer, slot and link sizes omit these senders");
    }
    check_buffer("buffer_bytes", settings.buffer_bytes, get_aligned_size(settings.piece_bytes));
    const double buffer_time_s = load_.get_buffer_time_s(group);
    check_ring_time(group, settings.ring_duration_s > 0
                               ? std::min(settings.ring_duration_s, buffer_time_s)
                               : buffer_time_s);
    const double link_load = check_link_declared(group) ? check_sender_link(group) : 0;
    report_outage(group, link_load);
  }

  // Without another host, only the declaration lets the senders release a frame before an overflow.
  void check_ring_declared(const NodeGroup& group) {
    if (group.settings.ring_duration_s > 0 || config_.release_on_saved || !has_one_receiver_host())
      return;
    const std::string value =
        group.settings.piece_bytes == 0
            ? ", the ring's size divided by its data rate"
            : fmt::format(" = {:.1f} for a ring of buffer_bytes", load_.get_buffer_time_s(group));
    add_finding(Severity::kWarning, "ring_duration",
                fmt::format("{}: all receivers are on one host, so a delayed frame overflows a "
                            "readout's undeclared ring; declare ring_duration_s{}",
                            describe_group(group), value));
  }

  double get_hold_time_s(double processing_time_s) const {
    const Duration backup_time =
        get_hold_limit(convert_seconds(processing_time_s)) + kBackupCopyTime;
    return drop_age_s_ + (config_.release_on_saved ? 0 : to_seconds(backup_time));
  }

  // A ring is blocked by its oldest piece, which is held until its frame has backups.
  void check_ring_time(const NodeGroup& group, double ring_time_s) {
    const double hold_time_s = get_hold_time_s(load_.processing_time_bound_s);
    std::string message = fmt::format(
        "{}: a ring wraps in {:.1f} s, and a failed receiver or hung worker holds a piece for up "
        "to {:.1f} s",
        describe_group(group), ring_time_s, hold_time_s);
    if (const double min_time_s = get_hold_time_s(load_.max_processing_time_s);
        min_time_s < hold_time_s) {
      message += fmt::format(
          " with a worker for each slot ({:.1f} s if the receivers declare worker_count = 1)",
          min_time_s);
    }
    const bool is_short = ring_time_s < hold_time_s;
    if (is_short) message += "; a readout that uses a ring then drops every frame";
    add_finding(select_severity(false, is_short), "ring_time", message);
  }

  // Returns the link's load.
  double check_sender_link(const NodeGroup& group) {
    const double link_load = load_.get_link_load(config_, group);
    add_finding(
        select_severity(link_load > kMaxLinkLoad, link_load > kMaxAdvisedSenderLoad), "link_load",
        fmt::format("{}; retries, backups and backlogs need {:.0f}%, and {:.0f}% is advised",
                    describe_link_load(group, link_load), 100 * (1 - kMaxLinkLoad),
                    100 * (1 - kMaxAdvisedSenderLoad)));
    return link_load;
  }

  // The oldest frame of a backlog must pass the admission queue and a link before its drop age,
  // and the whole backlog must fit into the free slots and into every sender's buffer.
  void report_outage(const NodeGroup& group, double link_load) {
    if (link_load >= 1) return;
    const double used_count = load_.building_count + load_.processing_count;
    const double held_count = config_.release_on_saved ? load_.building_count : used_count;
    const auto [limit_s, cause] = std::min<std::pair<double, std::string_view>>(
        {{(1 - kSlackShare) * (drop_age_s_ - load_.max_wire_time_s), "the deadline"},
         {(load_.slot_count - used_count) / load_.frame_rate_hz, "the free slots"},
         {load_.min_buffer_time_s - held_count / load_.frame_rate_hz,
          "the smallest sender buffer"}});
    const double outage_s = std::max(limit_s, 0.0);
    std::string message =
        fmt::format("{}: an outage of up to {:.2f} s costs no frame, limited by {}",
                    describe_group(group), outage_s, cause);
    if (link_load > 0) {
      message +=
          fmt::format("; its backlog drains in {:.1f} s", outage_s * link_load / (1 - link_load));
    }
    add_finding(Severity::kOk, "outage", message);
  }

  bool check_link_declared(const NodeGroup& group) {
    if (group.settings.link_mbit_s != 0) return true;
    if (!is_loopback_host(get_data_placement(group, 0).address)) {
      add_finding(Severity::kWarning, "link_load",
                  describe_group(group) + ": no link_mbit_s, so the link's headroom is unknown");
    }
    return false;
  }

  void check_frame_space(const NodeGroup& group) {
    const NodeSettings& settings = group.settings;
    const bool is_shared = settings.buffer_bytes != 0;
    const double headroom = settings.get_max_frame_bytes() / load_.frame_bytes;
    // A shared region holds a frame for each worker, and the next one.
    const double min_headroom =
        kSlotHeadroom * (is_shared ? std::max(settings.worker_count, 1U) + 1 : 1);
    add_finding(
        select_severity(headroom < 1, headroom < min_headroom), "slot_size",
        fmt::format("{}: {} = {} is {:.2f} times the mean frame of {:.0f} bytes "
                    "(expected at least {:.4g}); a larger frame is dropped",
                    describe_group(group), is_shared ? "buffer_bytes" : "slot_bytes",
                    settings.get_max_frame_bytes(), headroom, load_.frame_bytes, min_headroom));
  }

  void check_receiver_group(const NodeGroup& group) {
    const NodeSettings& settings = group.settings;
    const double share_frames = load_.get_share_hz(group) * kBalanceWindowSeconds;
    add_finding(select_severity(false, share_frames < kMinShareFrames), "balance",
                fmt::format("{}: the share is {:.1f} frames in {} s, so the balance bound is {}",
                            describe_group(group), share_frames, kBalanceWindowSeconds,
                            share_frames < kMinShareFrames ? "1.1 frames instead of 10%" : "10%"));
    check_backup_time(config_, load_, group, findings_);
    if (load_.frame_bytes == 0) return;
    check_frame_space(group);
    if (!check_link_declared(group)) return;
    const double link_load = load_.get_link_load(config_, group);
    add_finding(select_severity(link_load > 1, link_load > kMaxLinkLoad), "link_load",
                describe_link_load(group, link_load));
    check_deadline(group);
    if (settings.link_queue_kib != 0) return;
    add_finding(Severity::kWarning, "link_queue",
                describe_group(group) +
                    ": no link_queue_kib, so pacing assumes a deep queue; a switch port with a "
                    "shallow one loses packets");
  }

  void check_deadline(const NodeGroup& group) {
    const double wire_s = load_.get_wire_time_s(group);
    const double retry_s = 2 * wire_s + to_seconds(config_.timing.stall_timeout);
    add_finding(select_severity(retry_s > drop_age_s_, false), "deadline",
                fmt::format("{}: a mean frame takes {:.0f} ms at link_mbit_s = {}, and {:.0f} ms "
                            "with one retry; it is dropped after {:.0f} ms",
                            describe_group(group), 1e3 * wire_s, group.settings.link_mbit_s,
                            1e3 * retry_s, 1e3 * drop_age_s_));
  }

  const ClusterConfig& config_;
  const FarmLoad load_;
  const double drop_age_s_;
  Findings findings_;
};

}  // namespace

Findings check_config(const ClusterConfig& config) {
  return ConfigChecker(expand_job_groups(config)).run_checks();
}

}  // namespace tfb
