#include "copies/copy_fetcher.h"

#include "base/codec.h"
#include "base/log.h"
#include "protocol/frame_digest.h"

namespace tfb {
namespace {

// Of one source. One connects while the other transfers; more would only crowd its server.
constexpr std::size_t kMaxTurnCount = 2;

// The senders are all that can be compared for a frame whose digest the log does not have yet.
void check_content(const Assembly& assembly, const std::vector<PieceLocation>& pieces) {
  if (!matches_digest(compute_frame_digest(assembly.key, pieces), assembly.frame_digest)) {
    throw std::runtime_error("the copy has another frame_digest than the saved frame");
  }
  if (assembly.frame_digest != FrameDigest{} || assembly.senders.empty()) return;
  auto expected_ids = assembly.piece_ids.empty() ? assembly.senders : assembly.piece_ids;
  std::ranges::sort(expected_ids);
  if (!std::ranges::equal(pieces, expected_ids, {}, &PieceLocation::sender_id)) {
    throw std::runtime_error("the copy has other senders than the frame's run");
  }
}

}  // namespace

CopyFetcher::CopyFetcher(EventLoop& loop, const Credentials& credentials,
                         std::string source_address, Callback on_complete)
    : loop_(loop),
      credentials_(credentials),
      source_address_(std::move(source_address)),
      on_complete_(std::move(on_complete)) {}

void CopyFetcher::begin_assembly(const Assembly& assembly, std::span<std::uint8_t> memory) {
  const CopyRequest request{assembly.key, assembly.source.value().copy_token,
                            assembly.frame_digest};
  DialOptions options{.peer_name = assembly.source->name,
                      .source_address = source_address_,
                      .create_greeting = [request] { return encode(request); }};
  try {
    options.endpoint = parse_endpoint(assembly.source->address);
  } catch (const std::invalid_argument& error) {  // The attempt stalls, and the leader replaces it.
    return log_warning("copy_not_fetched", {{"peer", options.peer_name}, {"cause", error.what()}});
  }
  Fetch& fetch = fetches_[assembly.attempt];
  fetch.assembly = assembly;
  fetch.memory = memory;
  fetch.dialer.emplace(loop_, credentials_, options, [this, &fetch](FileDescriptor socket) {
    try {
      fetch.thread.emplace(std::move(socket),
                           std::bind_front(&CopyFetcher::receive_copy, this, std::ref(fetch)));
    } catch (const std::system_error& error) {  // The attempt stalls, and the leader replaces it.
      log_warning("copy_not_fetched",
                  {{"peer", fetch.assembly.source->name}, {"cause", error.what()}});
      end_turn(fetch);
    }
  });
  sources_[assembly.source->address].waiting_attempts.push_back(assembly.attempt);
  begin_turns(assembly.source->address);
}

void CopyFetcher::cancel_assembly(AttemptId attempt) {
  if (auto entry = fetches_.extract(attempt)) end_turn(entry.mapped());
}

void CopyFetcher::end_turn(Fetch& fetch) {
  if (!std::exchange(fetch.has_turn, false)) return;
  --sources_.at(fetch.assembly.source->address).turn_count;
  begin_turns(fetch.assembly.source->address);
}

void CopyFetcher::begin_turns(const std::string& address) {
  Source& source = sources_.at(address);
  for (; source.turn_count < kMaxTurnCount && !source.waiting_attempts.empty();
       source.waiting_attempts.pop_front()) {
    const auto entry = fetches_.find(source.waiting_attempts.front());
    if (entry == fetches_.end() || std::exchange(entry->second.has_turn, true)) continue;
    ++source.turn_count;
    entry->second.dialer->start_dialing();
  }
  if (source.turn_count == 0) sources_.erase(address);
}

std::optional<AssemblyProgress> CopyFetcher::find_progress(AttemptId attempt) const {
  const auto entry = fetches_.find(attempt);
  if (entry == fetches_.end()) return std::nullopt;
  return AssemblyProgress{entry->second.received_bytes};
}

// Runs on the fetch's thread.
void CopyFetcher::receive_copy(Fetch& fetch, int socket) {
  std::optional<std::vector<PieceLocation>> pieces;
  try {
    pieces = receive_frame(socket, fetch.assembly.key, fetch.memory, fetch.received_bytes);
    check_content(fetch.assembly, *pieces);
  } catch (const std::runtime_error& error) {
    pieces.reset();
    log_warning("copy_not_fetched",
                {{"peer", fetch.assembly.source->name}, {"cause", error.what()}});
  }
  loop_.get_task_queue()->post_task(
      std::bind_front(&CopyFetcher::end_connection, this, fetch.assembly.attempt, pieces));
}

void CopyFetcher::end_connection(AttemptId attempt,
                                 const std::optional<std::vector<PieceLocation>>& pieces) {
  const auto entry = fetches_.find(attempt);
  if (entry == fetches_.end() || !entry->second.thread) return;
  Fetch& fetch = entry->second;
  fetch.thread.reset();
  if (!pieces) sources_.at(fetch.assembly.source->address).waiting_attempts.push_back(attempt);
  end_turn(fetch);
  if (pieces) on_complete_(fetches_.extract(entry).mapped().assembly, *pieces);
}

}  // namespace tfb
