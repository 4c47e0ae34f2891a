#include "operator/format/text.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "operator/client/errors.h"
#include "operator/client/selectors.h"
#include "operator/format/json_text.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

using namespace std::chrono_literals;

std::vector<std::string> make_receiver_names() {
  std::vector<std::string> names;
  for (int number = 1; number <= 1400; ++number) names.push_back(fmt::format("proc-{:04}", number));
  return names;
}

std::vector<std::string> select_names(const SelectorOptions& options) {
  std::vector<std::string> names = make_receiver_names();
  const NodeSelector selector = make_selector(options, names);
  std::erase_if(names,
                [&](const std::string& name) { return !matches_selector(selector, name, {}); });
  return names;
}

TEST(Time, ParsesAgesAndUtcTimes) {
  EXPECT_EQ(parse_time("90s", 1h), 1h - 90s);
  EXPECT_EQ(parse_time("1.5h", 48h), 46h + 30min);
  EXPECT_EQ(parse_time("1970-01-02T03:04:05Z", {}), 27h + 4min + 5s);
  EXPECT_EQ(format_unix_time(parse_time("2027-01-07T03:30:00.125Z", {})),
            "2027-01-07T03:30:00.125Z");
  for (const char* text : {"", "10", "m", "-1s", "nans", "1e99d", "2027-01-07",
                           "2027-01-07T03:30:00", "0x10s", "2027-02-31T03:30:00Z"}) {
    EXPECT_THROW(parse_time(text, {}), std::invalid_argument) << text;
  }
}

TEST(NodeNames, AreJoinedIntoRanges) {
  EXPECT_EQ(format_node_names({"p-03", "p-01", "p-02", "p-07", "head", "s9", "s10"}),
            "head p-[01-03,07] s9 s10");
  EXPECT_EQ(format_node_names({}), "");
}

TEST(Selector, RangesSelectExactlyTheirNames) {
  const std::string pattern = "proc-[0007-0613,0900,1398-1400]";
  EXPECT_EQ(format_node_names(select_names({{pattern}})), pattern);
  EXPECT_EQ(format_node_names(select_names({{"proc-001?"}, {}, {"proc-[0012-0018]"}})),
            "proc-[0010-0011,0019]");
}

TEST(Selector, ALargeRangeNeedsFewPatterns) {
  EXPECT_LE(make_selector({{"proc-[0001-1400]"}}, make_receiver_names()).name_patterns.size(), 6);
}

TEST(Selector, TheExpansionOfAllPatternsIsBounded) {
  EXPECT_THAT([] { select_names({{"[0-9]" + std::string(10'000, 'x')}}); },
              throws_message("at most 512 bytes"));
  EXPECT_THAT([] { select_names({{"[" + std::string(10'000, '0') + "-9]"}}); },
              throws_message("at most 512 bytes"));
  EXPECT_THAT([] { select_names({{"a[0-65535]", "b"}}); }, throws_message("too many patterns"));
  EXPECT_THAT([] { select_names({{"*[0-4096]"}}); }, throws_message("too many patterns"));
  EXPECT_EQ(
      make_selector({{"proc-" + std::string(1000, '*')}}, make_receiver_names()).name_patterns,
      std::vector<std::string>{"proc-*"});
}

TEST(Selector, RefusesAPatternThatMatchesNothing) {
  EXPECT_THAT(
      [] {
        select_names({{"proc-0001", "proc-[1400-1402]"}});
      },
      testing::ThrowsMessage<OperatorError>(testing::HasSubstr("proc-[1401-1402]")));
  EXPECT_THROW(select_names({{}, {}, {"prok-*"}}), OperatorError);
}

TEST(Selector, RefusesMalformedLabels) {
  EXPECT_THROW(select_names({{}, {"rack"}}), std::invalid_argument);
  EXPECT_THROW(select_names({{}, {"rack=1", "rack=2"}}), std::invalid_argument);
}

TEST(JsonText, StoredTextStaysText) {
  const Json values{{"event", {{"message", "a\n\x1b[2J{event/count}\xff"}, {"count", 3}}}};
  EXPECT_EQ(fill_template("{event/message} {event/count}", values), "a??[2J{event/count}\xff 3");
  EXPECT_TRUE(Json::accept(format_json(values)));
}

TEST(TextTest, C1ControlsAreReplaced) {
  EXPECT_EQ(escape_text("\x1b[ \xc2\x9b[ \x9b[ \xc2\xb5s \xc3\x9b"), "?[ ?[ ?[ \xc2\xb5s \xc3\x9b");
}

}  // namespace
}  // namespace tfb
