#include "copy_transport.h"

#include "base/codec.h"
#include "receiver_host.h"

namespace tfb::simulation {

namespace {

constexpr Duration kRedialDelay = 100ms;

struct CopyRequest {
  AttemptId attempt{};
  FrameKey key;
  std::uint64_t frame_bytes = 0;
  FrameDigest frame_digest{};
};

}  // namespace

CopyTransport::CopyTransport(ClusterContext& context, Process& process,
                             std::function<void(const Assembly&, FrameDigest)> handle_complete)
    : context_(context), process_(process), handle_complete_(std::move(handle_complete)) {}

void CopyTransport::begin_assembly(const Assembly& assembly) {
  fetches_[assembly.attempt] = {assembly};
  dial_source(assembly.attempt);
}

std::optional<AssemblyProgress> CopyTransport::find_progress(AttemptId attempt) const {
  const auto entry = fetches_.find(attempt);
  if (entry == fetches_.end()) return std::nullopt;
  const Socket* socket = entry->second.socket;
  const Socket::Payload* payload = socket != nullptr ? socket->get_incoming_payload() : nullptr;
  if (payload == nullptr) return AssemblyProgress{};
  return AssemblyProgress{payload->size_bytes - payload->get_remaining_bytes()};
}

void CopyTransport::cancel_assembly(AttemptId attempt) {
  const auto fetch = fetches_.extract(attempt);
  if (fetch && fetch.mapped().socket != nullptr) fetch.mapped().socket->close_connection();
}

void CopyTransport::serve_connection(const ReceiverHost& host, Socket& socket, ByteView hello) {
  const auto request = decode<CopyRequest>(hello).value();
  if (!host.has_copy(request.key, request.frame_digest)) return socket.close_connection();
  socket.send_payload(request.frame_bytes, encode(request.key));
}

void CopyTransport::dial_source(AttemptId attempt) {
  const auto entry = fetches_.find(attempt);
  if (entry == fetches_.end()) return;
  const auto dial_again = [this, attempt] {
    process_.post_input_after(kRedialDelay, [this, attempt] { dial_source(attempt); });
  };
  const Host& source = *context_.receivers_by_address.at(entry->second.assembly.source->address);
  if (source.get_process() == nullptr ||
      !context_.network.is_reachable(process_.get_host(), source)) {
    return dial_again();
  }
  Socket& socket = context_.network.open_connection(process_, *source.get_process());
  entry->second.socket = &socket;
  socket.handle_close = dial_again;
  socket.handle_message = [this, assembly = entry->second.assembly](ByteView message) {
    if (message.empty() || !fetches_.contains(assembly.attempt)) return;
    ++context_.history.event_counts["fetched_from_receiver"];
    cancel_assembly(assembly.attempt);
    handle_complete_(assembly, assembly.frame_digest);
  };
  const Assembly& assembly = entry->second.assembly;
  socket.send_message(
      encode(CopyRequest{attempt, assembly.key, assembly.frame_bytes, assembly.frame_digest}));
}

}  // namespace tfb::simulation
