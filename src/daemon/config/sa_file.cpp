#include "daemon/config/sa_file.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <filesystem>
#include <iterator>
#include <sstream>
#include <string>
#include <utility>

#include "core/text_format.hpp"
#include "ptp/wire/link_keys.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

using Bytes = std::vector<std::uint8_t>;
using Tokens = std::vector<std::string>;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::size_t kMaxKeyCount = 256;
constexpr std::uint32_t kMinSecretSize = 16;
constexpr std::uint32_t kMaxSecretSize = 1024;
constexpr std::size_t kLinkSecretSize = 32;
constexpr std::size_t kFingerprintLength = 8;

struct AlgorithmEntry {
  std::string_view name;
  MacAlgorithm algorithm;
  std::size_t secret_size;  ///< Zero allows any size.
};

constexpr std::array<AlgorithmEntry, 4> kAlgorithms{{
    {"SHA256-128", MacAlgorithm::kHmacSha256Truncated, 0},
    {"SHA256", MacAlgorithm::kHmacSha256, 0},
    {"AES128", MacAlgorithm::kCmacAes128, 16},
    {"AES256", MacAlgorithm::kCmacAes256, 32},
}};

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

class SaFileParser {
 public:
  explicit SaFileParser(std::string_view path) : path_(path) {}

  std::vector<SecurityAssociation> parse_text(std::string_view text) {
    remove_prefix(text, kByteOrderMark);
    std::istringstream lines{std::string(text)};
    for (std::string line; std::getline(lines, line);) {
      ++line_number_;
      std::istringstream words(line);
      const Tokens tokens(std::istream_iterator<std::string>(words), {});
      if (!tokens.empty() && !tokens[0].starts_with('#')) parse_line(tokens);
    }
    check_section();
    return std::move(associations_);
  }

 private:
  void parse_line(const Tokens& tokens) {
    const bool starts_links = boost::iequals(tokens[0], "[link_association]");
    if (tokens.size() == 1 &&
        (starts_links || boost::iequals(tokens[0], "[security_association]"))) {
      start_section(starts_links);
      return;
    }
    if (links_) links_->text += fmt::format("{}\n", fmt::join(tokens, " "));
    if (associations_.empty()) {
      throw_error("expected [security_association]");
    } else if (!has_spp_) {
      parse_spp(tokens);
    } else if (tokens.size() == 2 && tokens[0] == "allow_mutable") {
      associations_.back().allow_mutable = read_integer(tokens[1], "allow_mutable", 0, 1) == 1;
    } else if (tokens.size() == 2 && tokens[0] == "seqid_window") {
      read_integer(tokens[1], "seqid_window", 0, INT16_MAX);  // Only ptp4l uses the value.
    } else if (links_ && !parse_integer<std::uint64_t>(tokens[0])) {
      parse_link_line(tokens);
    } else if (tokens.size() == 3 || tokens.size() == 4) {
      parse_key(tokens);
    } else {
      throw_error(R"(expected "allow_mutable N", "seqid_window N" or "ID TYPE [LENGTH] VALUE")");
    }
  }

  void start_section(bool has_links) {
    check_section();
    if (has_links && std::exchange(has_link_section_, true))
      throw_error("[link_association] is defined twice");
    links_ = has_links ? std::make_shared<LinkKeys>() : nullptr;
    associations_.push_back({.link_keys = links_});
    section_line_number_ = line_number_;
    has_spp_ = false;
  }

  void parse_link_line(const Tokens& tokens) {
    const auto matches = [&](std::string_view name, std::size_t value_count) {
      return tokens[0] == name && tokens.size() == 1 + value_count;
    };
    if (matches("active_key_id", 1)) {
      links_->active_key_id = read_integer(tokens[1], "active_key_id", 1, UINT32_MAX);
    } else if (matches("revocation_id", 1)) {
      links_->revocation_id = read_integer(tokens[1], "revocation_id", 1, UINT32_MAX);
    } else if (matches("link_key", 2)) {
      const std::uint32_t key_id = read_new_key_id(tokens[1]);
      if (tokens[2].size() != kFingerprintLength || !parse_integer<std::uint32_t>(tokens[2], 16))
        throw_error("the fingerprint must have 8 hexadecimal digits");
      links_->keys.push_back({key_id, tokens[2]});
    } else if (matches("server", 1)) {
      if (!std::exchange(get_link_key().server_secret, read_link_secret(tokens[1])).empty())
        throw_error("a link_key must have at most one server line");
    } else if (matches("peer", 2)) {
      auto& secrets = get_link_key().peer_secrets;
      if (!secrets.emplace(read_address(tokens[1]), read_link_secret(tokens[2])).second)
        throw_error("a link_key must have at most one peer line for an address");
      if (secrets.size() > kMaxKeyCount)
        throw_error(fmt::format("a link_key must have at most {} peer lines", kMaxKeyCount));
    } else if (matches("generation", 2)) {
      const std::uint32_t generation = read_integer(tokens[2], "generation", 0, UINT32_MAX);
      if (!links_->client_generations.emplace(read_address(tokens[1]), generation).second)
        throw_error("an address must have at most one generation line");
    } else {
      throw_error(R"(expected "active_key_id ID", "link_key ID FINGERPRINT", "server VALUE", )"
                  R"("peer ADDRESS VALUE", "generation ADDRESS N" or "revocation_id ID")");
    }
  }

  LinkKey& get_link_key() {
    if (links_->keys.empty()) throw_error("a server or peer line must follow a link_key line");
    return links_->keys.back();
  }

  [[nodiscard]] IpAddress read_address(const std::string& text) const {
    const auto address = parse_address(text);
    if (!address) throw_error("the address must be a numeric IPv4 or IPv6 address");
    return *address;
  }

  [[nodiscard]] Bytes read_link_secret(std::string_view text) const {
    Bytes secret = decode_secret(text);
    check_size(secret, kLinkSecretSize);
    return secret;
  }

  [[nodiscard]] bool has_key(std::uint32_t key_id) const {
    return std::ranges::count(associations_.back().keys, key_id, &SecurityKey::key_id) > 0 ||
           (links_ && std::ranges::count(links_->keys, key_id, &LinkKey::key_id) > 0);
  }

  std::uint32_t read_new_key_id(std::string_view text) {
    const std::uint32_t key_id = read_integer(text, "key ID", 1, UINT32_MAX);
    if (has_key(key_id)) throw_error(fmt::format("key {} is defined twice", key_id));
    if (associations_.back().keys.size() + (links_ ? links_->keys.size() : 0) == kMaxKeyCount)
      throw_error(fmt::format("an association must have at most {} keys", kMaxKeyCount));
    return key_id;
  }

  void parse_spp(const Tokens& tokens) {
    if (tokens.size() != 2 || tokens[0] != "spp") {
      throw_error(R"(expected "spp N" after [security_association])");
    }
    const auto spp = static_cast<std::uint8_t>(read_integer(tokens[1], "spp", 0, UINT8_MAX));
    // No table selects the link association by its spp.
    if (!links_ && std::any_of(associations_.begin(), associations_.end() - 1,
                               [&](const SecurityAssociation& other) {
                                 return other.spp == spp && !other.link_keys;
                               })) {
      throw_error(fmt::format("spp {} is defined twice", spp));
    }
    associations_.back().spp = spp;
    has_spp_ = true;
  }

  void parse_key(const Tokens& tokens) {
    std::vector<SecurityKey>& keys = associations_.back().keys;
    const std::uint32_t key_id = read_new_key_id(tokens[0]);
    const auto* entry = std::ranges::find_if(kAlgorithms, [&](const AlgorithmEntry& candidate) {
      return boost::iequals(candidate.name, tokens[1]);
    });
    if (entry == kAlgorithms.end()) {
      throw_error("key type must be SHA256-128, SHA256, AES128 or AES256");
    }
    Bytes secret = decode_secret(tokens.back());
    if (tokens.size() == 4) {
      check_size(secret, read_integer(tokens[2], "key length", 1, kMaxSecretSize));
    }
    if (entry->secret_size != 0) check_size(secret, entry->secret_size);
    if (secret.size() < kMinSecretSize || secret.size() > kMaxSecretSize) {
      throw_error(fmt::format("key value must have {} to {} bytes, got {}", kMinSecretSize,
                              kMaxSecretSize, secret.size()));
    }
    keys.push_back({key_id, entry->algorithm, std::move(secret)});
  }

  [[nodiscard]] Bytes decode_secret(std::string_view text) const {
    if (remove_prefix(text, "HEX:")) return decode_hexadecimal(text);
    if (remove_prefix(text, "B64:")) return decode_base64(text);
    remove_prefix(text, "ASCII:");
    return {text.begin(), text.end()};
  }

  [[nodiscard]] Bytes decode_hexadecimal(std::string_view text) const {
    Bytes secret;
    try {
      boost::algorithm::unhex(text, std::back_inserter(secret));
    } catch (const boost::algorithm::hex_decode_error&) {
      throw_error("key value after HEX: must be pairs of hexadecimal digits");
    }
    return secret;
  }

  [[nodiscard]] Bytes decode_base64(std::string_view text) const {
    const std::string_view digits = text.substr(0, text.find_last_not_of('=') + 1);
    Bytes padded(digits.begin(), digits.end());
    padded.resize((digits.size() + 3) / 4 * 4, '=');
    Bytes secret(padded.size() / 4 * 3);
    if (digits.empty() || digits.find('=') != std::string_view::npos || digits.size() % 4 == 1 ||
        EVP_DecodeBlock(secret.data(), padded.data(), static_cast<int>(padded.size())) !=
            std::ssize(secret)) {
      throw_error("key value after B64: must be Base64");
    }
    secret.resize(digits.size() * 3 / 4);
    return secret;
  }

  std::uint32_t read_integer(std::string_view text, std::string_view name, std::uint32_t min,
                             std::uint32_t max) const {
    const auto value = parse_integer<std::uint32_t>(text);
    if (!value || *value < min || *value > max) {
      throw_error(fmt::format("{} must be an integer from {} to {}", name, min, max));
    }
    return *value;
  }

  void check_size(const Bytes& secret, std::size_t expected_size) const {
    if (secret.size() == expected_size) return;
    throw_error(fmt::format("key value must have {} bytes, got {}", expected_size, secret.size()));
  }

  void check_section() {
    if (links_) {
      if (has_key(links_->active_key_id)) return;
      line_number_ = section_line_number_;
      throw_error("[link_association] must have an active_key_id that names one of its keys");
    }
    if (associations_.empty() || !associations_.back().keys.empty()) return;
    line_number_ = section_line_number_;
    throw_error("[security_association] must have at least one key");
  }

  [[noreturn]] void throw_error(std::string_view description) const {
    throw InputError(fmt::format("{}:{}: {}", path_, line_number_, description));
  }

  std::string_view path_;
  std::size_t line_number_ = 0;
  std::size_t section_line_number_ = 0;
  bool has_spp_ = false;
  bool has_link_section_ = false;
  std::shared_ptr<LinkKeys> links_;  ///< Of the present section, if that is [link_association].
  std::vector<SecurityAssociation> associations_;
};

}  // namespace

void check_sa_file_mode(const std::string& path) {
  using std::filesystem::perms;
  std::error_code error;
  const perms mode = std::filesystem::status(path, error).permissions();
  const perms forbidden = perms::group_write | perms::others_read | perms::others_write;
  if (error || (mode & forbidden) == perms::none) return;
  throw InputError(
      fmt::format("{}: the key file must not be writable by its group or accessible to others (use "
                  "mode 0640 and the daemon's group), got mode {:04o}",
                  path, fmt::underlying(mode)));
}

std::vector<SecurityAssociation> parse_sa_file(std::string_view text, std::string_view path) {
  return SaFileParser(path).parse_text(text);
}

}  // namespace synctree
