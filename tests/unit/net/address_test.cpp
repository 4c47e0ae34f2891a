#include <fstream>

#include "net/identity.h"
#include "net/socket.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

TEST(EndpointTest, ParsesWhatItFormats) {
  for (const Endpoint& endpoint : {Endpoint{"host-1", 1}, {"10.0.0.1", 65535}, {"fd00::1", 7400}}) {
    EXPECT_EQ(parse_endpoint(format_endpoint(endpoint)), endpoint);
  }
}

TEST(EndpointTest, RejectsMalformedText) {
  for (const char* text :
       {"", "host", "7400", ":1", "host:", "host:0", "host:65536", "host:1x", "::1:7"}) {
    EXPECT_THAT([&] { parse_endpoint(text); }, throws_message("expected HOST:PORT")) << text;
  }
}

TEST(AddressTest, RecognizesLoopback) {
  for (const char* host : {"127.0.0.1", "127.9.8.7", "::1", "localhost"}) {
    EXPECT_TRUE(resolve_address({host, 1}).is_loopback()) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "10.127.0.1"}) {
    EXPECT_FALSE(resolve_address({host, 1}).is_loopback()) << host;
  }
}

TEST(DescriptorLimitTest, ErrorNamesBothNumbers) {
  EXPECT_THAT([] { raise_descriptor_limit(1ULL << 40); },
              testing::ThrowsMessage<std::runtime_error>(testing::ContainsRegex(
                  "needs 1099511627776 file descriptors, but the hard limit is [0-9]+")));
}

TEST(DescriptorLimitTest, AllocatesTheDescriptorTable) {
  raise_descriptor_limit(1000);
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "FDSize:") continue;
  std::size_t table_size = 0;
  status >> table_size;
  EXPECT_GE(table_size, 1000U);
}

TEST(KeyFileTest, IsPrivateRandomAndNeverOverwritten) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "first";
  create_key_file(path);
  create_key_file(directory.get_path() / "second");
  const Key key = read_key_file(path);
  EXPECT_NE(key, read_key_file(directory.get_path() / "second"));
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms(0600));
  EXPECT_THAT([&] { create_key_file(path); }, throws_message("File exists"));
  EXPECT_EQ(read_key_file(path), key);
}

TEST(KeyFileTest, AcceptsEditorsBytesButNoOtherContent) {
  const TemporaryDirectory directory;
  const auto read_text = [&](const std::string& text) {
    std::ofstream(directory.get_path() / "key") << text;
    return read_key_file(directory.get_path() / "key");
  };
  const std::string digits(64, 'a');
  EXPECT_THAT(read_text("\xEF\xBB\xBF" + digits + "\r\n\r\n"), testing::Each(0xAA));
  for (const std::string& text : {std::string(), digits.substr(2), digits + "aa", digits + "x"}) {
    EXPECT_THAT([&] { read_text(text); }, throws_message("expected 64 hexadecimal digits")) << text;
  }
}

}  // namespace
}  // namespace tfb
