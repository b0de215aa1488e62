#include "synctreectl/client_list.hpp"

#include <fmt/format.h>
#include <net/if.h>

#include <set>

#include "core/text_format.hpp"
#include "synctreectl/word_file.hpp"
#include "util/input_file.hpp"

namespace synctree {

std::vector<ListedClient> load_client_list(const std::string& path) {
  constexpr std::size_t kMaxFileSize = 64 << 20;
  constexpr std::size_t kFieldCount = 3;
  std::set<ListedClient> clients;
  for (auto [line_number, words] : load_word_file(path, kMaxFileSize)) {
    const bool has_extra_field = words.size() > kFieldCount;
    words.resize(kFieldCount);
    if (has_extra_field || !parse_address(words[0]) ||
        (!words[1].empty() && !parse_address(words[1])) || words[2].size() >= IFNAMSIZ) {
      throw InputError(fmt::format(
          "{}:{}: expected a client's IP address, and optionally the server's address and "
          "interface, got {:?}",
          path, line_number, fmt::to_string(fmt::join(words, " "))));
    }
    clients.insert({words[0], words[1], words[2]});
  }
  return {clients.begin(), clients.end()};
}

}  // namespace synctree
