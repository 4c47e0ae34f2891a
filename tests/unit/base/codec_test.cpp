#include "base/codec.h"

#include <gtest/gtest.h>

#include <map>

namespace tfb {
namespace {

enum class Color : std::uint8_t { kRed, kGreen, kCount };

struct Sample {
  std::uint64_t large = 0;
  std::chrono::microseconds negative{};
  Color color{};
  double ratio = 0;
  std::optional<std::string> text;
  std::map<int, std::size_t> counts;
  std::variant<bool, Bytes> payload;
  bool operator==(const Sample&) const = default;
};

Sample make_sample() {
  return {
      UINT64_MAX,    std::chrono::microseconds(-5), Color::kGreen, 0.25, "text", {{-1, 2}, {3, 4}},
      Bytes{1, 2, 3}};
}

TEST(Codec, DecodesWhatItEncodes) {
  EXPECT_EQ(decode<Sample>(encode(make_sample())), make_sample());
}

TEST(Codec, UsesLeb128) { EXPECT_EQ(encode(300), (Bytes{0xAC, 0x02})); }

TEST(Codec, RejectsEveryTruncation) {
  const Bytes bytes = encode(make_sample());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(ByteView(bytes).first(size))) << "size=" << size;
  }
}

TEST(Codec, RejectsTrailingBytes) { EXPECT_FALSE(decode<int>(Bytes{1, 1})); }

TEST(Codec, RejectsValuesOutsideTheType) {
  EXPECT_FALSE(decode<std::uint8_t>(encode(256)));
  EXPECT_FALSE(decode<bool>(encode(2)));
  EXPECT_FALSE(decode<Color>(encode(Color::kCount)));
  EXPECT_FALSE((decode<std::variant<bool, int>>(Bytes{2, 0})));
}

TEST(Codec, RejectsALengthBeyondTheInput) {
  EXPECT_FALSE(decode<std::vector<Sample>>(encode(UINT64_MAX)));
}

struct ShortRecord {
  int first = 0;
};

struct LongRecord {
  static constexpr std::size_t kVersion3FieldCount = 1;

  int first = 0;
  std::string second = "default";
  bool operator==(const LongRecord&) const = default;
};

TEST(Codec, SkipsUnknownFields) {
  for (const std::size_t text_bytes : {0, 125, 126, 16380, 16381, 3'000'000}) {
    const Bytes bytes = encode(std::pair{LongRecord{1, std::string(text_bytes, 'x')}, 2});
    const auto decoded = decode<std::pair<ShortRecord, int>>(bytes);
    ASSERT_TRUE(decoded) << "text_bytes=" << text_bytes;
    EXPECT_EQ(decoded->first.first, 1);
    EXPECT_EQ(decoded->second, 2);
  }
}

TEST(Codec, DefaultsMissingFieldsAndArrayElements) {
  EXPECT_EQ(decode<LongRecord>(encode(ShortRecord{1})), LongRecord{1});
  EXPECT_EQ((decode<std::array<int, 3>>(encode(std::array{1, 2}))), (std::array{1, 2, 0}));
}

TEST(Codec, DistinguishesRecordsWithLengthsFromPositionalOnes) {
  for (const int first : {0, 1, 128}) {
    const LongRecord record{first, "text"};
    EXPECT_EQ(decode_record<LongRecord>(encode_record(record)), record);
    EXPECT_EQ(decode_record<LongRecord>(encode<Encoding::kPositional>(ShortRecord{first})),
              LongRecord{first});
  }
}

}  // namespace
}  // namespace tfb
