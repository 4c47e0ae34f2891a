#include <deque>

#include "metrics/metrics_page.h"
#include "metrics/metrics_server.h"
#include "support/loop_utilities.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

using testing::EndsWith;
using testing::StartsWith;

TEST(MetricsPageTest, WritesOneHeaderForEachNameAndEscapesLabelValues) {
  MetricsPage page(MetricLabels{{"node", "n"}});
  page.add_counter("frames_total", "Frames.", 12'345'678'901, {{"outcome", "a\"} 1\n\\"}});
  page.add_counter("frames_total", "Frames.", 0, {{"outcome", "b"}});
  page.add_gauge("age_seconds", "Age.", 0.25);
  EXPECT_EQ(page.get_text(), R"(# HELP tfb_frames_total Frames.
# TYPE tfb_frames_total counter
tfb_frames_total{node="n",outcome="a\"} 1\n\\"} 12345678901
tfb_frames_total{node="n",outcome="b"} 0
# HELP tfb_age_seconds Age.
# TYPE tfb_age_seconds gauge
tfb_age_seconds{node="n"} 0.25
)");
}

TEST(MetricsPageTest, WritesCumulativeHistogramBuckets) {
  MetricsPage page(MetricLabels{{"node", "n"}});
  page.add_histogram("age_seconds", "Age.", std::vector{0.5, 2.0},
                     std::vector<std::uint64_t>{3, 0, 1}, 7.5);
  EXPECT_EQ(page.get_text(), R"(# HELP tfb_age_seconds Age.
# TYPE tfb_age_seconds histogram
tfb_age_seconds_bucket{node="n",le="0.5"} 3
tfb_age_seconds_bucket{node="n",le="2"} 3
tfb_age_seconds_bucket{node="n",le="+Inf"} 4
tfb_age_seconds_sum{node="n"} 7.5
tfb_age_seconds_count{node="n"} 4
)");
}

class MetricsServerTest : public testing::Test {
 protected:
  static constexpr std::string_view kRequest = "GET /metrics HTTP/1.1\r\nHost: test\r\n\r\n";

  void start_server(Duration request_timeout = 1h) {
    server_.emplace(
        loop_, Endpoint{"127.0.0.1"}, false, [this] { return page_; }, request_timeout);
  }

  RawPeer& send_request(std::string_view request) {
    peers_.emplace_back(loop_, server_->get_port()).send_bytes(get_text_bytes(request));
    return peers_.back();
  }

  EventLoop loop_;
  std::string page_ = "tfb_up 1\n";
  std::optional<MetricsServer> server_;
  std::deque<RawPeer> peers_;
};

TEST_F(MetricsServerTest, AnswersARequestThatArrivesInParts) {
  start_server();
  RawPeer& peer = send_request(kRequest.substr(0, 7));
  run_loop_for(loop_, 5ms);
  peer.send_bytes(get_text_bytes(kRequest.substr(7)));
  EXPECT_THAT(peer.read_until_closed(), StartsWith("HTTP/1.1 200 OK\r\n"));
  EXPECT_THAT(peer.read_until_closed(), EndsWith("Length: 9\r\nConnection: close\r\n\r\n" + page_));
}

TEST_F(MetricsServerTest, RefusesOtherRequests) {
  start_server();
  EXPECT_THAT(send_request("GET / HTTP/1.1\r\n\r\n").read_until_closed(),
              StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request("\x01garbage").read_until_closed(), StartsWith("HTTP/1.1 400"));
  const std::string oversized = "GET /" + std::string(MetricsServer::kMaxRequestBytes - 5, 'a');
  EXPECT_THAT(send_request(oversized).read_until_closed(), StartsWith("HTTP/1.1 400"));
}

TEST_F(MetricsServerTest, ClientThatDoesNotReadDelaysNoOther) {
  page_.assign(16 << 20, 'x');  // More than the sockets hold.
  start_server();
  RawPeer& stalled = send_request(kRequest);
  EXPECT_GT(send_request(kRequest).read_until_closed().size(), page_.size());
  EXPECT_GT(stalled.read_until_closed().size(), page_.size());
}

TEST_F(MetricsServerTest, NewClientReplacesTheOldestStalledOne) {
  start_server();
  for (std::size_t index = 0; index < MetricsServer::kMaxClientCount; ++index) send_request("G");
  EXPECT_THAT(send_request(kRequest).read_until_closed(), EndsWith(page_));
  EXPECT_EQ(peers_.front().read_until_closed(), "");
}

TEST_F(MetricsServerTest, ClosesAStalledClient) {
  start_server(10ms);
  EXPECT_EQ(send_request("GET").read_until_closed(), "");
}

}  // namespace
}  // namespace tfb
