#include "protocol/decisions.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace tfb {
namespace {

// Adjacent releases are sorted, since their order is free.
std::vector<Bytes> list_encoded_events(const Decisions& decisions) {
  std::vector<Bytes> events;
  std::ptrdiff_t release_count = 0;
  decisions.visit_events([&]<typename Event>(const Event& event) {
    events.push_back(encode(LedgerEvent{event}));
    release_count = std::is_same_v<Event, FrameReleased> ? release_count + 1 : 0;
    std::sort(events.end() - release_count, events.end());
  });
  return events;
}

TEST(Decisions, RangesKeepTheOrderAndTheFieldsOfTheEvents) {
  std::mt19937_64 random(1);
  const auto is_rare = [&] { return random() % 12 == 0; };
  Decisions packed;
  Decisions unpacked;
  std::uint64_t kind = 0;
  for (std::uint64_t step = 0; step < 5000; ++step) {
    if (is_rare()) kind = random() % 3;
    const FrameKey key{is_rare() ? 2U : 1U, is_rare() ? step + random() % 140 - 70 : step};
    LedgerEvent event = FramesDropped{key.run_id, {step, step}};
    if (is_rare()) {
      unpacked.events.push_back(event);
      packed.append_event(event);
    }
    if (kind == 0) {
      event = FrameAssigned{.key = key,
                            .attempt = AttemptId{step + is_rare()},
                            .receiver_id = ReceiverId{is_rare()},
                            .incarnation = Incarnation{is_rare()},
                            .frame_bytes = 1000 + random() % 1000,
                            .payload_bytes = is_rare() ? kUnknownBytes : random() % 1000,
                            .is_saved = is_rare()};
    } else if (kind == 1) {
      event = FrameSaved{.key = key,
                         .payload_bytes = random() % 1000,
                         .is_copy = is_rare(),
                         .frame_digest = FrameDigest{random()}};
    } else {
      event = FrameReleased{.key = key,
                            .result = is_rare() ? ReleaseResult::kFailed : ReleaseResult{},
                            .is_late = is_rare()};
    }
    unpacked.events.push_back(event);
    packed.append_event(event);
  }
  EXPECT_EQ(list_encoded_events(decode<Decisions>(encode(packed)).value()),
            list_encoded_events(unpacked));
}

TEST(Decisions, FrameOfAGroupTakesAtMost22Bytes) {
  constexpr FrameId kFirstId = 1'000'000;
  constexpr FrameId kEndId = kFirstId + 16;
  Decisions decisions;
  for (FrameId id = kFirstId; id < kEndId; ++id) {
    decisions.append_event(FrameAssigned{
        .key = {1, id}, .attempt = AttemptId{id}, .frame_bytes = 40'000, .payload_bytes = 32'000});
  }
  for (FrameId id = kFirstId; id < kEndId; ++id) {
    decisions.append_event(
        FrameSaved{.key = {1, id}, .payload_bytes = 32'000, .frame_digest = FrameDigest{~id}});
  }
  for (FrameId id = kFirstId; id < kEndId; ++id) decisions.append_event(FrameReleased{{1, id}});
  EXPECT_LE(encode(decisions).size(), 22 * (kEndId - kFirstId));
}

}  // namespace
}  // namespace tfb
