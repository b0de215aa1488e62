#include "util/toml/toml_reader.hpp"

#include <gmock/gmock.h>

#include <functional>

namespace synctree {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

/// Returns the error from parsing `text`, calling `read_keys` and rejecting unknown keys.
std::string get_error(std::string_view text,
                      const std::function<void(const TomlTable&)>& read_keys) {
  try {
    const auto document = TomlDocument::parse_text(text, "a.toml");
    read_keys(document.get_root());
    document.reject_unknown_keys();
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

void read_rate(const TomlTable& table) { std::ignore = table.get_value("rate").to_number({0, 9}); }

void read_parents(const TomlTable& root) {
  for (const auto& parent : root.get_array("parent")) read_rate(parent.to_table());
}

TEST(TomlReader, ErrorNamesFileLineAndKey) {
  EXPECT_EQ(get_error("[[parent]]\nrate = 1\n[[parent]]\nrate = -40", read_parents),
            "a.toml:4: parent[1].rate must be >= 0, got -40");
  EXPECT_EQ(get_error("\n[[parent]]", read_parents), "a.toml:2: parent[0].rate is required");
  EXPECT_EQ(get_error("[[parent]]\nrate = 1\nrat = 2", read_parents),
            "a.toml:3: unknown key parent[0].rat");
  EXPECT_EQ(get_error("", read_rate), "a.toml:1: rate is required");
  EXPECT_THAT(get_error("\nrate = = 1", read_rate), StartsWith("a.toml:2: "));
}

TEST(TomlReader, RejectsWrongTypesAndNonFiniteNumbers) {
  EXPECT_EQ(get_error("rate = '3'", read_rate), R"(a.toml:1: rate must be a number, got "3")");
  EXPECT_EQ(get_error("rate = nan", read_rate), "a.toml:1: rate must be finite, got nan");
  EXPECT_EQ(get_error("[parent]", read_parents), "a.toml:1: parent must be an array, got a table");
}

TEST(TomlReader, IntegerMustFitItsType) {
  const auto read_byte = [](const TomlTable& root) {
    std::ignore = root.get_integer<std::uint8_t>("byte", 0);
  };
  EXPECT_EQ(get_error("byte = 255", read_byte), "");
  EXPECT_EQ(get_error("byte = 256", read_byte), "a.toml:1: byte must be <= 255, got 256");
}

TEST(TomlReader, ChoiceErrorListsTheChoices) {
  const auto read_mode = [](const TomlTable& root) {
    EXPECT_EQ(root.get_value("mode").to_choice<int>({{"a", 1}, {"b", 2}}), 2);
  };
  EXPECT_EQ(get_error("mode = 'b'", read_mode), "");
  EXPECT_EQ(get_error("mode = 'c'", read_mode),
            R"(a.toml:1: mode must be one of "a", "b", got "c")");
}

TEST(TomlReader, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_EQ(get_error("\xEF\xBB\xBFrate = 1\r\n\r\n", read_rate), "");
}

TEST(TomlReader, RejectsDeepKeysBeforeParsing) {
  std::string key;
  for (int index = 0; index < 100'000; ++index) key += "a.";
  EXPECT_THAT(get_error(key + "a = 1", read_rate), HasSubstr("more than 256 components"));
}

TEST(TomlReader, OverridesKeepTheirSourceLocation) {
  auto document = TomlDocument::parse_text("seed = 1\n[link.a]\nx = 1\n[link.b]\nx = 2", "base");
  document.apply_overrides(TomlDocument::parse_text("\nseed = -2\n[link.b]\ny = 3", "child"), 1);
  const auto root = document.get_root();
  const auto links = root.get_table("link");
  EXPECT_EQ(links.get_table("a").get_number("x", 0), 1);
  EXPECT_THAT([&] { std::ignore = links.get_table("b").get_value("x"); },
              ThrowsMessage<InputError>(StartsWith("child:3: link.b.x is required")));
  EXPECT_THAT([&] { std::ignore = root.get_integer("seed", 0U); },
              ThrowsMessage<InputError>(StartsWith("child:2: seed must be >= 0")));
}

TEST(TomlReader, RejectsUnreadableAndOversizedFiles) {
  EXPECT_THAT([] { std::ignore = TomlDocument::load_file("/dev/zero", 10'000); },
              ThrowsMessage<InputError>(HasSubstr("limit of 10000 bytes")));
  EXPECT_THAT([] { std::ignore = TomlDocument::load_file("/", 10'000); },
              ThrowsMessage<InputError>(HasSubstr("Is a directory")));
}

}  // namespace
}  // namespace synctree
