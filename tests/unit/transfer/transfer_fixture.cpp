#include "transfer_fixture.h"

#include <cstring>
#include <random>

#include "base/checksum.h"

namespace tfb {

namespace {

constexpr std::size_t kRegionBytes = 3 << 20;

// The payload wraps around in the region, so a piece may be larger than the region.
std::vector<ByteView> create_segments(ByteView region, std::uint64_t offset,
                                      std::uint64_t size_bytes, std::size_t segment_count) {
  std::vector<ByteView> segments;
  const std::uint64_t max_bytes = std::min(size_bytes / segment_count + 1, region.size() / 2);
  while (size_bytes > 0) {
    segments.push_back(
        region.subspan(offset % (region.size() / 2), std::min(size_bytes, max_bytes)));
    size_bytes -= segments.back().size();
    offset += 100'003;
  }
  return segments;
}

}  // namespace

TestSender::TestSender(std::size_t index)
    : credentials{"test", PeerRole::kSender, "sender-" + std::to_string(index)},
      region(kRegionBytes) {
  std::vector<std::uint64_t> words(kRegionBytes / 8);
  std::generate(words.begin(), words.end(), std::mt19937_64(index));
  std::memcpy(region.data(), words.data(), kRegionBytes);
}

void TransferTest::add_senders(std::size_t sender_count) {
  for (std::size_t index = 0; index < sender_count; ++index) {
    senders_.push_back(std::make_unique<TestSender>(index));
    start_sender(index);
  }
}

void TransferTest::start_sender(std::size_t index) {
  TestSender& sender = *senders_[index];
  sender.transport.reset();
  sender.transport = std::make_unique<PieceSender>(
      loop_, sender.credentials,
      PieceSenderOptions{{"127.0.0.1", sender.port}, sender_thread_count_});
}

void TransferTest::start_receiver(PieceReceiverOptions options, Incarnation incarnation) {
  const std::size_t sender_count = std::max(options.senders.size(), senders_.size());
  create_receiver(std::move(options), incarnation);
  wait_until([&] { return connected_senders_.size() == sender_count; });
}

void TransferTest::create_receiver(PieceReceiverOptions options, Incarnation incarnation) {
  for (std::size_t index = options.senders.size(); index < senders_.size(); ++index) {
    options.senders.push_back(
        {senders_[index]->credentials.name, {"127.0.0.1", senders_[index]->port}});
  }
  PieceReceiverCallbacks callbacks;
  callbacks.on_connection_event = [this](SenderId sender_id, ConnectionEvent event) {
    if (event == ConnectionEvent::kUnreachable) {
      EXPECT_FALSE(connected_senders_.contains(sender_id));
      unreachable_senders_.push_back(sender_id);
      return;
    }
    const bool is_connected = event == ConnectionEvent::kConnected;
    EXPECT_NE(connected_senders_.erase(sender_id) == 1, is_connected);
    if (is_connected) connected_senders_.insert(sender_id);
  };
  callbacks.on_assembly_complete = [this](const Assembly& assembly, const auto& locations) {
    EXPECT_FALSE(std::exchange(frames_.at(assembly.attempt).locations, locations));
  };
  callbacks.on_paths_tested = [this] { ++path_test_count_; };
  connected_senders_.clear();
  receiver_ = std::make_unique<PieceReceiver>(loop_, receiver_credentials_, options, callbacks);
  receiver_->connect_to_senders(kReceiverId, incarnation);
}

void TransferTest::start_cluster(std::size_t sender_count, PieceReceiverOptions options) {
  add_senders(sender_count);
  start_receiver(std::move(options));
}

TestFrame& TransferTest::create_frame(const std::vector<std::uint64_t>& piece_sizes,
                                      std::size_t segment_count) {
  const std::size_t frame_index = frames_.size();
  const AttemptId attempt{1000 + frame_index};
  TestFrame& frame = frames_[attempt];
  frame.assembly = {attempt, {1, frame_index}, static_cast<SlotIndex>(frame_index)};
  for (std::size_t index = 0; index < piece_sizes.size(); ++index) {
    frame.assembly.senders.push_back(static_cast<SenderId>(index));
    frame.assembly.frame_bytes += get_aligned_size(piece_sizes[index]);
    frame.pieces.push_back(create_segments(senders_[index]->region, 17 * frame_index,
                                           piece_sizes[index], segment_count));
  }
  frame.slot.assign(frame.assembly.frame_bytes, kUnwrittenByte);
  return frame;
}

void TransferTest::begin_frame(TestFrame& frame) {
  receiver_->begin_assembly(frame.assembly, frame.slot);
  receiver_->set_log_position(to_integer(frame.assembly.attempt));
}

void TransferTest::send_piece(const TestFrame& frame, std::size_t sender_index,
                              ReceiverId receiver_id) {
  senders_[sender_index]->transport->start_transfer(
      {.attempt = frame.assembly.attempt,
       .key = frame.assembly.key,
       .receiver_id = receiver_id,
       .receiver_incarnation = kIncarnation,
       .frame_bytes = frame.assembly.frame_bytes,
       .publish_time = TimePoint(Duration(frame.assembly.key.frame_id))},
      frame.pieces[sender_index]);
}

void TransferTest::send_frame(const TestFrame& frame) {
  for (std::size_t index = 0; index < frame.pieces.size(); ++index) send_piece(frame, index);
}

void TransferTest::expect_frame_built(const TestFrame& frame) {
  wait_until([&] { return frame.locations.has_value(); });
  ASSERT_EQ(frame.locations->size(), frame.pieces.size());
  for (std::size_t index = 0; index < frame.pieces.size(); ++index) {
    const PieceLocation& location = (*frame.locations)[index];
    EXPECT_EQ(to_integer(location.sender_id), index);
    EXPECT_EQ(location.offset_bytes % kPieceAlignmentBytes, 0);
    ByteView stored = ByteView(frame.slot).subspan(location.offset_bytes, location.size_bytes);
    EXPECT_EQ(location.checksum, compute_checksum(stored));
    for (const ByteView segment : frame.pieces[index]) {
      ASSERT_LE(segment.size(), stored.size());
      ASSERT_EQ(std::memcmp(stored.data(), segment.data(), segment.size()), 0) << "piece " << index;
      stored = stored.subspan(segment.size());
    }
    EXPECT_TRUE(stored.empty());
  }
}

void TransferTest::wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (loop_.get_time() > deadline) throw std::runtime_error("wait_until timed out");
    for (const auto& sender : senders_) {
      if (sender->transport) sender->transport->flush_transfers();
    }
    loop_.run_once(loop_.get_time() + 1ms);
  }
}

void TransferTest::run_loop_for(Duration duration) {
  const TimePoint deadline = std::chrono::steady_clock::now() + duration;
  wait_until([&] { return loop_.get_time() >= deadline; });
}

}  // namespace tfb
