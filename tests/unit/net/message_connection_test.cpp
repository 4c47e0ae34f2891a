#include "net/message_connection.h"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "net/counters.h"
#include "support/loop_utilities.h"

namespace tfb {
namespace {

constexpr std::uint8_t kMalformedByte = 0xFF;

class MessageConnectionTest : public testing::Test {
 protected:
  // Returns the other end.
  FileDescriptor open_connection(MessageLimits limits = {}) {
    auto sockets = create_socket_pair();
    connection_.emplace(
        loop_, std::move(sockets.first), limits,
        [this](ByteView message) {
          return messages_.emplace_back(message.begin(), message.end()) != Bytes{kMalformedByte};
        },
        [this](const std::string& cause) {
          close_cause_ = cause;
          connection_.reset();
        });
    return std::move(sockets.second);
  }

  std::string wait_for_close() {
    wait_until(loop_, [this] { return !connection_; });
    return close_cause_;
  }

  EventLoop loop_;
  std::optional<MessageConnection> connection_;
  std::vector<Bytes> messages_;
  std::string close_cause_;
};

TEST_F(MessageConnectionTest, MessagesOfAnotherThreadArriveBetweenWholeMessages) {
  const MessageLimits limits{.max_queued_bytes = 1 << 30, .has_parts = true};
  MessageConnection peer(loop_, open_connection(limits), limits, {}, {});
  const Bytes notice{1};
  const std::jthread thread([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(20us))
      peer.send_from_other_thread(notice);
  });
  std::vector<Bytes> expected;
  for (int index = 1; index < 23; ++index) {
    peer.send_message(expected.emplace_back(std::size_t{1} << index, index));
  }
  std::size_t notice_count = 0;
  wait_until(loop_, [&] {
    peer.flush_messages();
    notice_count += std::erase(messages_, notice);
    return messages_.size() == expected.size() && notice_count > 0;
  });
  EXPECT_TRUE(messages_ == expected);
}

TEST_F(MessageConnectionTest, OtherThreadQueuesAtMostOneMessageForAFullSocket) {
  const FileDescriptor peer = open_connection();
  for (int index = 0; index < 1000; ++index) connection_->send_from_other_thread(Bytes(10'000));
  EXPECT_LE(connection_->get_queued_bytes(), 10'004);
}

TEST_F(MessageConnectionTest, KeepsOrderAndContentThroughPartialReadsAndWrites) {
  MessageConnection peer(loop_, open_connection(), {.max_queued_bytes = 1 << 30}, {}, {});
  std::mt19937 generator(1);
  std::vector<Bytes> expected;
  for (int index = 0; index < 200; ++index) {
    Bytes& message = expected.emplace_back(index == 0 ? 0 : 2 + generator() % (1 << index % 20));
    std::generate(message.begin(), message.end(), std::ref(generator));
    index % 3 == 0 ? peer.send_message(message) : peer.queue_message(message);
    if (index % 7 == 0) loop_.run_once(loop_.get_time());
  }
  peer.flush_messages();
  wait_until(loop_, [&] { return messages_.size() == expected.size(); });
  EXPECT_TRUE(messages_ == expected);
  EXPECT_EQ(peer.get_queued_bytes(), 0);
}

TEST_F(MessageConnectionTest, OneWakeUpReadsAtMostMaxReadCountBuffers) {
  constexpr std::size_t kMessageCount = 9;
  for (const std::size_t read_count : {1, 2, 32}) {
    MessageConnection peer(loop_, open_connection({.max_read_count = read_count}), {}, {}, {});
    for (std::size_t index = 0; index < kMessageCount; ++index) peer.queue_message(Bytes(16'000));
    peer.flush_messages();
    ASSERT_EQ(peer.get_queued_bytes(), 0);
    messages_.clear();
    loop_.run_once(loop_.get_time());
    EXPECT_EQ(messages_.size(), std::min(4 * read_count, kMessageCount));
  }
}

TEST_F(MessageConnectionTest, RefusesAnOversizedMessageAtItsPrefix) {
  RawPeer peer(loop_, open_connection({.max_input_bytes = 2}));
  const std::uint64_t malformed_count = get_network_counters().malformed_message_count;
  peer.send_bytes(Bytes{2, 0, 0, 0, 5, 6, 3, 0, 0, 0});
  EXPECT_EQ(wait_for_close(), "a message has 3 bytes, limit 2");
  EXPECT_THAT(messages_, testing::ElementsAre(Bytes{5, 6}));
  EXPECT_EQ(get_network_counters().malformed_message_count, malformed_count + 1);
}

TEST_F(MessageConnectionTest, DeliversNothingAfterAMalformedMessage) {
  RawPeer peer(loop_, open_connection());
  peer.send_bytes(Bytes{1, 0, 0, 0, kMalformedByte, 1, 0, 0, 0, 9});
  EXPECT_EQ(wait_for_close(), "a message is malformed");
  EXPECT_EQ(messages_.size(), 1);
}

TEST_F(MessageConnectionTest, DeliversCompleteMessagesBeforeTheClose) {
  RawPeer(loop_, open_connection()).send_bytes(Bytes{1, 0, 0, 0, 9, 2, 0, 0, 0, 9});
  EXPECT_EQ(wait_for_close(), "the peer closed the connection");
  EXPECT_THAT(messages_, testing::ElementsAre(Bytes{9}));
}

TEST_F(MessageConnectionTest, BoundsTheQueueOfAPeerThatDoesNotRead) {
  const FileDescriptor peer = open_connection({.max_queued_bytes = 10'000});
  for (int index = 0; index < 10'000; ++index) connection_->send_message(Bytes(996));
  EXPECT_LE(connection_->get_queued_bytes(), 11'000);
  EXPECT_EQ(close_cause_, "");  // Never within a method.
  EXPECT_THAT(wait_for_close(), testing::HasSubstr("the peer does not read"));
}

TEST_F(MessageConnectionTest, FloodingPeerGetsOneReadForEachIteration) {
  RawPeer peer(loop_, open_connection());
  peer.send_bytes(Bytes(128 << 10));  // Empty messages.
  loop_.run_once();
  EXPECT_LE(messages_.size(), (64 << 10) / 4);
  wait_until(loop_, [&] { return messages_.size() == (128 << 10) / 4; });
}

TEST_F(MessageConnectionTest, MessageAboveBothLimitsTravelsInPartsAndIsDeliveredWhole) {
  MessageConnection peer(loop_, open_connection({.has_parts = true}), {.has_parts = true}, {}, {});
  std::mt19937 generator(1);
  for (const std::size_t size_bytes : {(9U << 20) + 5, 6U << 20}) {
    std::vector<Bytes> expected{Bytes{1}, Bytes(size_bytes), Bytes{2}};
    std::ranges::generate(expected[1], std::ref(generator));
    messages_.clear();
    for (const Bytes& message : expected) peer.send_message(message);
    EXPECT_TRUE(peer.is_sending_parts());
    wait_until(loop_, [&] { return messages_.size() == expected.size(); });
    EXPECT_TRUE(messages_ == expected);
    EXPECT_FALSE(peer.is_sending_parts());
  }
}

TEST_F(MessageConnectionTest, DeliversNoMessageThatLacksItsLastPart) {
  RawPeer(loop_, open_connection({.has_parts = true})).send_bytes(Bytes{1, 0, 0, 0x80, 9});
  EXPECT_EQ(wait_for_close(), "the peer closed the connection");
  EXPECT_TRUE(messages_.empty());
}

TEST_F(MessageConnectionTest, BoundsTheQueueBehindAMessageInParts) {
  const FileDescriptor peer = open_connection({.has_parts = true});
  for (int index = 0; index < 10; ++index) connection_->send_message(Bytes(3 << 20));
  EXPECT_LE(connection_->get_queued_bytes(), 10 << 20);
  EXPECT_THAT(wait_for_close(), testing::HasSubstr("the peer does not read"));
}

TEST_F(MessageConnectionTest, KeepsNoMemoryOfABurst) {
  MessageConnection peer(loop_, open_connection(), {}, {}, {});
  for (int index = 0; index < 80; ++index) peer.queue_message(Bytes(100));
  peer.flush_messages();
  wait_until(loop_, [&] { return messages_.size() == 80; });
  EXPECT_LE(peer.get_capacity_bytes(), 1 << 10);
}

}  // namespace
}  // namespace tfb
