#include "emulator/plan.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <optional>

namespace tfb {

namespace {

using nlohmann::json;

// A key without default_value is required. null means absent.
template <typename Number>
Number read_number(const json& object, const char* key, std::optional<Number> default_value = {}) {
  const json value = object.value(key, json());
  if (value.is_null() && default_value) return *default_value;
  const bool has_type = std::is_integral_v<Number> ? value.is_number_unsigned() : value.is_number();
  if (!has_type || value.get<double>() < 0 ||
      value.get<double>() > static_cast<double>(std::numeric_limits<Number>::max())) {
    throw std::runtime_error(fmt::format("{}={} is invalid: expected a non-negative {}", key,
                                         value.dump(),
                                         std::is_integral_v<Number> ? "integer" : "number"));
  }
  return value.get<Number>();
}

template <typename Parser>
auto read_list(const json& object, const char* key, Parser parse_element) {
  std::vector<decltype(parse_element(object))> list;
  for (const json& element : object.value(key, json::array())) {
    list.push_back(parse_element(element));
  }
  return list;
}

PlannedRun parse_run(const json& run) {
  return {read_number<std::uint64_t>(run, "run_id"),
          read_number<std::uint64_t>(run, "first_frame_id", 0),
          read_number<std::uint64_t>(run, "frame_count"), read_number<double>(run, "start_s", 0),
          run.value("excluded_senders", std::vector<std::uint32_t>())};
}

SenderGroup parse_sender_group(const json& group) {
  return {read_number<std::uint32_t>(group, "count"),
          read_number<double>(group, "piece_bytes"),
          read_number<double>(group, "piece_size_sigma", 0),
          read_number<double>(group, "empty_fraction", 0),
          read_number<double>(group, "delay_ms", 0),
          read_number<double>(group, "jitter_ms", 0),
          read_number<std::uint64_t>(group, "ring_bytes", 0),
          group.value("auto_exclude_after_s", json()).is_number(),
          group.value("supplies_checksum", false)};
}

ReceiverGroup parse_receiver_group(const json& group) {
  return {
      read_number<std::uint32_t>(group, "count"),
      read_number<double>(group, "processing_time_s", 3.5),
      read_number<double>(group, "processing_time_sigma", 0),
      read_number<double>(group, "tail_fraction", 0),
      read_number<double>(group, "tail_factor", 1),
      read_number<std::uint32_t>(group, "worker_count", 1),
  };
}

PlannedAction parse_action(const std::string& name) {
  constexpr std::array<std::string_view, 8> kNames{
      "set_speed",        "set_luminosity", "omit_pieces",         "skip_pieces",
      "duplicate_pieces", "delay_pieces",   "publish_stray_piece", "crash_on_frame"};
  const auto* found = std::ranges::find(kNames, name);
  if (found == kNames.end()) {
    throw std::runtime_error(
        fmt::format("action={} is invalid: expected one of {}", name, fmt::join(kNames, ", ")));
  }
  return static_cast<PlannedAction>(found - kNames.begin());
}

PlannedEvent parse_event(const json& event) {
  const auto at_s = read_number<double>(event, "at_s");
  return {parse_action(event.value("action", "")),
          at_s,
          at_s + read_number<double>(event, "duration_s", kInfinity),
          read_number<std::uint32_t>(event, "first_index", 0),
          read_number<std::uint32_t>(event, "last_index", UINT32_MAX),
          read_number<double>(event, "factor", 1),
          read_number<double>(event, "ramp_s", 0),
          read_number<double>(event, "fraction", 1),
          read_number<double>(event, "delay_ms", 0),
          read_number<double>(event, "jitter_ms", 0),
          read_number<std::uint64_t>(event, "frame_id", 0)};
}

template <typename Group>
const Group& find_group(const std::vector<Group>& groups, std::uint32_t index) {
  std::uint64_t node_count = 0;
  for (const Group& group : groups) {
    node_count += group.count;
    if (index < node_count) return group;
  }
  throw std::runtime_error(
      fmt::format("index={} is out of range: the plan has {} such nodes", index, node_count));
}

}  // namespace

bool PlannedRun::includes_sender(std::uint32_t sender_index) const {
  return std::ranges::find(excluded_senders, sender_index) == excluded_senders.end();
}

std::uint32_t Plan::get_sender_count() const {
  std::uint32_t count = 0;
  for (const SenderGroup& group : sender_groups) count += group.count;
  return count;
}

const SenderGroup& Plan::get_sender_group(std::uint32_t sender_index) const {
  return find_group(sender_groups, sender_index);
}

const ReceiverGroup& Plan::get_receiver_group(std::uint32_t receiver_index) const {
  return find_group(receiver_groups, receiver_index);
}

Plan parse_plan(std::string_view text) {
  const json root = json::parse(text);
  Plan plan{// A negative seed is valid too.
            root.value("seed", std::uint64_t{0}),
            read_number<double>(root, "frame_period_ms", 2.8),
            read_number<double>(root, "frame_size_sigma", 0),
            read_list(root, "runs", parse_run),
            read_list(root, "sender_groups", parse_sender_group),
            read_list(root, "receiver_groups", parse_receiver_group),
            read_list(root, "events", parse_event)};
  if (plan.runs.empty()) throw std::runtime_error("runs is empty: expected at least one run");
  if (plan.frame_period_ms == 0) {
    throw std::runtime_error("frame_period_ms=0 is invalid: expected a positive number");
  }
  return plan;
}

}  // namespace tfb
