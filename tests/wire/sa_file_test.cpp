#include "daemon/config/sa_file.hpp"

#include <gmock/gmock.h>

#include "util/input_file.hpp"

namespace synctree {
namespace {

using testing::StrEq;
using testing::ThrowsMessage;

TEST(SaFile, ReadsEveryAlgorithmAndEncoding) {
  const std::vector<SecurityAssociation> expected{
      {0,
       true,
       {{1, MacAlgorithm::kHmacSha256Truncated, std::vector<std::uint8_t>(16, 0xAD)},
        {4294967295, MacAlgorithm::kHmacSha256, std::vector<std::uint8_t>(16, '#')}}},
      {255,
       false,
       {{1, MacAlgorithm::kCmacAes128, std::vector<std::uint8_t>(16, 0xFF)},
        {2, MacAlgorithm::kCmacAes256, std::vector<std::uint8_t>(32, 'x')}}}};
  EXPECT_EQ(parse_sa_file("# Comment\n[security_association]\nspp 0\nallow_mutable 1\n"
                          "1 SHA256-128 HEX:AdAdAdAdAdAdAdAdAdAdAdAdAdAdAdAd\n"
                          "4294967295 SHA256 16 ################\n"
                          "[security_association]\nspp 255\nseqid_window 20\n"
                          "1 AES128 B64://///////////////////w==\n"
                          "2 AES256 ASCII:xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx",
                          "sa.cfg"),
            expected);
}

TEST(SaFile, IgnoresByteOrderMarkCarriageReturnsAndBlankLines) {
  EXPECT_EQ(
      parse_sa_file(
          "\xEF\xBB\xBF[security_association]\r\n\r\n\tspp 1 \r\n1 SHA256 0123456789abcdef\r\n",
          "a"),
      parse_sa_file("[security_association]\nspp 1\n1 SHA256 0123456789abcdef", "b"));
}

TEST(SaFile, ReportsTheLineAndCauseWithoutTheSecret) {
  const std::string header = "[security_association]\nspp 1\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"spp 1", "1: expected [security_association]"},
      {"[security_association]\n1 SHA256 0123456789abcdef",
       R"(2: expected "spp N" after [security_association])"},
      {"[security_association]\nspp 256", "2: spp must be an integer from 0 to 255"},
      {header, "1: [security_association] must have at least one key"},
      {header + "1 SHA256 0123456789abcdef\n" + header, "5: spp 1 is defined twice"},
      {header + "1 SHA256 0123456789abcdef\n1 SHA256 l", "4: key 1 is defined twice"},
      {header + "0 SHA256 0123456789abcdef", "3: key ID must be an integer from 1 to 4294967295"},
      {header + "1 MD5 k", "3: key type must be SHA256-128, SHA256, AES128 or AES256"},
      {header + "1 AES128 secret", "3: key value must have 16 bytes, got 6"},
      {header + "1 SHA256 5 secret", "3: key value must have 5 bytes, got 6"},
      {header + "1 SHA256 ASCII:", "3: key value must have 16 to 1024 bytes, got 0"},
      {header + "1 SHA256 k", "3: key value must have 16 to 1024 bytes, got 1"},
      {header + "1 SHA256 HEX:abc", "3: key value after HEX: must be pairs of hexadecimal digits"},
      {header + "1 SHA256 B64:a*c=", "3: key value after B64: must be Base64"},
      {header + "allow_mutable 2", "3: allow_mutable must be an integer from 0 to 1"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { return parse_sa_file(test_case.first, "sa.cfg"); },
                ThrowsMessage<InputError>(StrEq("sa.cfg:" + test_case.second)));
  }
}

}  // namespace
}  // namespace synctree
