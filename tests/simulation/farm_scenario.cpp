#include "farm_scenario.h"

#include <algorithm>

namespace tfb::simulation {

namespace {

constexpr double kPieceSizeSpread = 0.2;
constexpr std::uint32_t kMaxSendersPerRack = 20;
constexpr std::uint32_t kMaxReceiversPerRack = 35;
constexpr Duration kFirstFaultTime = 6s;

Fault make_fault(FarmFault fault, Duration start_time, Duration sender_outage,
                 const Scenario& scenario) {
  if (fault == FarmFault::kLeaderKill) {
    return {FaultKind::kKill, start_time, 1s, {TargetRole::kLeader}};
  }
  if (fault == FarmFault::kRackLoss) {
    const Target rack{TargetRole::kReceivers, 0, scenario.links->receivers_per_rack};
    return {FaultKind::kPowerLoss, start_time, 5s, rack};
  }
  if (fault == FarmFault::kSenderDelay) {
    return {FaultKind::kDelay, start_time, 8s, {TargetRole::kSenders}, {}, 200ms};
  }
  const FaultKind kind = fault == FarmFault::kSenderPause ? FaultKind::kPause : FaultKind::kKill;
  return {kind, start_time, sender_outage, {TargetRole::kSenders}};
}

// No frame needs longer than on a link of its own at 25 Gb/s.
void draw_links(FarmOptions& options, Random& random) {
  options.receiver_gbit_s =
      random.draw_element<std::vector<double>>({{100}, {50}, {25}, {100, 50, 25}, {100, 100, 25}});
  if (random.draw_bool(0.3)) {
    options.receivers_per_link =
        static_cast<std::uint32_t>(std::ranges::min(options.receiver_gbit_s) / 25);
  }
  options.declared_ratio = random.draw_element({1.0, 1.0, 1.0, 0.0, 0.0, 0.5, 4.0});
  options.queue_kib = random.draw_element({2048, 4096, 16384});
  options.uplink_ratio = random.draw_element({0, 0, 2, 4});
  // The real sender at 100 and at 50 Gb/s, and the least headroom that must cost no frame.
  options.sender_load = random.draw_element({0.273, 0.273, 0.546, 0.8});
}

// Most shapes keep the real frame size, and thus the real wire time: each sender then stands for
// several real ones, with the sum of their pieces and links. The others keep the real piece size,
// with enough senders to overflow a queue.
void draw_small_shape(FarmOptions& options, Duration max_frame_period, Random& random) {
  constexpr double kMinReceiverCount = 24;
  constexpr double kMaxReceiverCount = 240;
  const double real_frame_bytes = options.piece_bytes * options.sender_count;
  options.replica_count = random.draw_bool(0.25) ? 5 : 3;
  if (random.draw_bool(0.85)) {
    options.sender_count = random.draw_element({4U, 6U, 8U, 12U});
    options.piece_bytes = real_frame_bytes / options.sender_count;
  } else {
    options.sender_count = random.draw_element({24U, 48U});
  }
  options.utilisation = random.draw_real(0.6, 0.893);

  const double link_time_s = options.piece_bytes * options.sender_count *
                             options.receivers_per_link /
                             (std::ranges::min(options.receiver_gbit_s) * kBytesPerGigabit);
  const double receiver_link_load = random.draw_real(0.18, 0.4);
  const double receiver_rate_hz = receiver_link_load / link_time_s;
  options.rate_hz = std::min(1 / to_seconds(random.draw_log_duration(5ms, max_frame_period)),
                             kMaxReceiverCount * receiver_rate_hz);
  options.receiver_count =
      static_cast<std::uint32_t>(std::max(options.rate_hz / receiver_rate_hz, kMinReceiverCount));
}

Scenario draw_overloaded_scenario(FarmOptions options, Random& random) {
  draw_small_shape(options, 16ms, random);
  options.bottleneck = {
      .kind = random.draw_element({BottleneckKind::kSenderLink, BottleneckKind::kSenderUplink,
                                   BottleneckKind::kReceiverUplink, BottleneckKind::kPacketRate}),
      .index = random.draw_integer(0, 1),
      .capacity_ratio = random.draw_real(0.5, 0.95)};
  if (random.draw_bool(0.5)) {
    options.faults = {random.draw_element(
        {FarmFault::kLeaderKill, FarmFault::kSenderPause, FarmFault::kSenderRestart})};
  }
  Scenario scenario = make_farm_scenario(options);
  scenario.profile = Profile::kOverloaded;
  return scenario;
}

Scenario draw_faulty_scenario(Profile profile, FarmOptions options, Random& random) {
  options.duration_s = 6;
  if (profile == Profile::kRealSize) {
    draw_small_shape(options, 80ms, random);
    // A few seeds are longer than one balance window.
    options.duration_s = random.draw_bool(0.01) ? 64 : random.draw_real(2, 6);
  }
  Scenario scenario = make_farm_scenario(options);
  scenario.profile = profile;
  scenario.faults = draw_faults(scenario, random);
  return scenario;
}

}  // namespace

Scenario make_farm_scenario(const FarmOptions& options) {
  const ReceiverShape receiver{.slot_count = options.slot_count,
                               .processing_time = convert_seconds(
                                   options.utilisation * options.receiver_count / options.rate_hz)};
  LinkPlan links{
      .sender_bytes_per_s = options.sender_load ? get_wire_bytes(options.piece_bytes) *
                                                      options.rate_hz / *options.sender_load
                                                : options.sender_gbit_s * kBytesPerGigabit,
      .machines_per_sender =
          static_cast<std::uint32_t>(std::ceil(options.piece_bytes / FarmOptions{}.piece_bytes)),
      .receivers_per_link = options.receivers_per_link,
      .has_separate_hosts = options.has_separate_hosts,
      .declared_ratio = options.declared_ratio,
      .queue_bytes = options.queue_kib * 1024,
      .senders_per_rack = std::clamp(options.sender_count / 4, 2U, kMaxSendersPerRack),
      .receivers_per_rack = std::clamp(options.receiver_count / 12, 1U, kMaxReceiversPerRack),
      .uplink_ratio = options.uplink_ratio,
      .bottleneck = options.bottleneck};
  for (const double gbit_s : options.receiver_gbit_s) {
    links.receiver_bytes_per_s.push_back(gbit_s * kBytesPerGigabit);
  }
  Scenario scenario{
      .profile = Profile::kCustom,
      .replica_count = options.replica_count,
      .sender_count = options.sender_count,
      .receivers = std::vector(options.receiver_count, receiver),
      .frame_period = convert_seconds(1 / options.rate_hz),
      .publish_jitter = 1ms,
      .min_piece_bytes = static_cast<std::uint32_t>(options.piece_bytes * (1 - kPieceSizeSpread)),
      .max_piece_bytes = static_cast<std::uint32_t>(options.piece_bytes * (1 + kPieceSizeSpread)),
      .empty_piece_probability = 0,
      .links = links,
      .fault_period = convert_seconds(options.duration_s)};
  Duration start_time = kFirstFaultTime;
  for (const FarmFault fault : options.faults) {
    scenario.faults.push_back(
        make_fault(fault, start_time, convert_seconds(options.sender_outage_s), scenario));
    start_time += convert_seconds(options.fault_interval_s);
  }
  return scenario;
}

Scenario draw_farm_scenario(Profile profile, Random& random) {
  FarmOptions options;
  draw_links(options, random);
  Scenario scenario = profile == Profile::kOverloaded
                          ? draw_overloaded_scenario(options, random)
                          : draw_faulty_scenario(profile, options, random);
  scenario.links->has_separate_hosts = options.receivers_per_link > 1 && random.draw_bool(0.5);
  return scenario;
}

std::string describe_links(const Scenario& scenario) {
  constexpr std::string_view kBottleneckNames[] = {
      "link of sender", "uplink of sender rack", "uplink of receiver rack", "packet rate of sender",
      "links of all receivers from"};
  const LinkPlan& plan = *scenario.links;
  std::string text = fmt::format("frames of {:.4g} MB, sender links {:.4g} Gb/s, receiver links",
                                 scenario.get_mean_frame_bytes() / 1e6,
                                 plan.sender_bytes_per_s / kBytesPerGigabit);
  for (const double bytes_per_s : plan.receiver_bytes_per_s) {
    text += fmt::format(" {:.4g}", bytes_per_s / kBytesPerGigabit);
  }
  text += fmt::format(
      " Gb/s, receivers_per_link={}, declared_ratio={}, queue_kib={}, uplink_ratio={}",
      plan.receivers_per_link, plan.declared_ratio, plan.queue_bytes / 1024, plan.uplink_ratio);
  if (plan.has_separate_hosts) text += ", separate hosts";
  if (const auto& bottleneck = plan.bottleneck) {
    text += fmt::format(", {} {} at capacity_ratio={:.2f}",
                        kBottleneckNames[to_integer(bottleneck->kind)], bottleneck->index,
                        bottleneck->capacity_ratio);
  }
  return text;
}

}  // namespace tfb::simulation
