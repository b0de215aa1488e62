#include "daemon/state_file.hpp"

#include <gtest/gtest.h>

#include "toml_reader/toml_reader.hpp"

namespace synctree {
namespace {

constexpr double kMaxOffsetPpb = 5000;

TEST(StateFile, RoundTripIsExact) {
  for (const double frequency_ppb : {0.0, -4999.123456789, 1e-7, 1.0 / 3}) {
    EXPECT_EQ(parse_state_file(format_state_file({frequency_ppb}), kMaxOffsetPpb).frequency_ppb,
              frequency_ppb);
  }
}

TEST(StateFile, EveryTruncationIsRejected) {
  const std::string text = format_state_file({-1234.5});
  for (std::size_t size = 0; size + 1 < text.size(); ++size) {
    EXPECT_THROW(std::ignore = parse_state_file(text.substr(0, size), kMaxOffsetPpb), InputError);
  }
}

TEST(StateFile, RejectsOtherVersionsAndImpossibleFrequencies) {
  for (const char* text :
       {R"({"version": 2, "frequency_ppb": 1})", R"({"version": 1, "frequency_ppb": 5001})",
        R"({"version": 1, "frequency_ppb": "1"})", R"({"version": 1})", "[]"}) {
    EXPECT_THROW(std::ignore = parse_state_file(text, kMaxOffsetPpb), InputError) << text;
  }
}

}  // namespace
}  // namespace synctree
