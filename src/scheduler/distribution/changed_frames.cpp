#include "scheduler/distribution/changed_frames.h"

#include "scheduler/state/range_commands.h"

namespace tfb {

namespace {

// Returns false unless the command or event is about one frame.
template <typename Variant>
bool append_key(const Variant& variant, std::vector<FrameKey>& keys) {
  const auto append_own_key = [&](const auto& alternative) {
    constexpr bool kHasKey = requires { FrameKey{alternative.key}; };
    if constexpr (kHasKey) keys.push_back(alternative.key);
    return kHasKey;
  };
  return std::visit(append_own_key, variant);
}

// Such a command changes an entry only together with an event that has its key.
bool has_event_for_each_change(const Command& command) {
  return std::holds_alternative<DropFrames>(command) ||
         std::holds_alternative<ProbeReceiver>(command) ||
         std::holds_alternative<RenewLease>(command) || std::holds_alternative<TestPaths>(command);
}

}  // namespace

std::optional<std::vector<FrameKey>> list_changed_frames(const Command& command,
                                                         std::span<const LedgerEvent> events) {
  std::vector<FrameKey> keys;
  if (!expand_range(command, [&](const auto& single) { keys.push_back(single.key); }) &&
      !append_key(command, keys) && !has_event_for_each_change(command)) {
    return std::nullopt;
  }
  for (const LedgerEvent& event : events) append_key(event, keys);
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

}  // namespace tfb
