// The file that lists the clients of a server that synctreed replaces.
#pragma once

#include <string>
#include <vector>

namespace synctree {

struct ListedClient {
  std::string address;
  std::string server_address;  ///< Empty if the line has none.
  std::string interface_name;  ///< Likewise.

  friend auto operator<=>(const ListedClient&, const ListedClient&) = default;
};

/// Each line is "CLIENT [SERVER [INTERFACE]]". Returns the distinct entries. Throws `InputError`.
[[nodiscard]] std::vector<ListedClient> load_client_list(const std::string& path);

}  // namespace synctree
