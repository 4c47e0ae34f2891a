#include "protocol/release_lookup.h"

#include "base/overloaded.h"

namespace tfb {

namespace {

void add_release(ReleaseEvidence& evidence, ReleaseResult result, FrameDigest frame_digest) {
  if (result == ReleaseResult::kReconstructed || result == ReleaseResult::kFailed) {
    evidence.released_digests.push_back(frame_digest);
  }
}

void add_evidence(ReleaseEvidence& evidence, const LedgerEvent& event) {
  std::visit(Overloaded{[&](const FrameSaved& save) { evidence.has_outcome |= !save.is_copy; },
                        [&](const FramesDropped&) { evidence.has_outcome = true; },
                        [&](const FrameRecordsLost& loss) {
                          evidence.has_outcome = true;
                          add_release(evidence, loss.result, FrameDigest{});
                        },
                        [&](const FrameReleased& release) {
                          add_release(evidence, release.result, release.frame_digest);
                        },
                        [&](const BackupAssigned& backup) {
                          evidence.backup_attempts.push_back(backup.attempt);
                        },
                        [](const auto&) {}},
             event);
}

}  // namespace

void ReleaseLookup::add_event(const LedgerEvent& event) {
  const auto add_to_frames = [&](FrameKey first, FrameKey last) {
    for (auto entry = frames.lower_bound(first); entry != frames.end() && entry->first <= last;
         ++entry) {
      add_evidence(entry->second, event);
    }
  };
  std::visit(
      [&](const auto& content) {
        if constexpr (requires { content.key; }) {
          add_to_frames(content.key, content.key);
        } else if constexpr (requires { content.range; }) {
          add_to_frames({content.run_id, content.range.first},
                        {content.run_id, content.range.last});
        }
      },
      event);
}

}  // namespace tfb
