#include "lab/sweep/random_sites.hpp"

#include <fmt/format.h>

namespace synctree::lab {

void add_sites(RandomChoices& random, Schedule& schedule) {
  schedule.settings += fmt::format(
      "oscillator.vendor = {{ offset_ppb = 4600, random_walk_ppb = 0.1 }}\n"
      "link.patch = {{ floor_ns = [20, 50000], loss = {} }}\n",
      random.draw_element({0.0, 0.0, 0.01, 0.3}));
  for (ScheduleNode& node : schedule.nodes) {
    const bool is_site = &node == &schedule.nodes.back() || random.draw_bernoulli(0.2);
    if (!is_site || node.keys.find("third_party") != std::string::npos) continue;
    node.keys +=
        fmt::format(R"(, vendor_radios = {{ count = {}, oscillator = "vendor", link = "patch" }})",
                    random.draw_element({1, 1, 2, 3}));
  }
}

void add_client_ports(RandomChoices& random, Schedule& schedule) {
  for (ScheduleNode& node : schedule.nodes) {
    if (node.keys.find("third_party") != std::string::npos && random.draw_bernoulli(0.8))
      node.keys += ", ethernet = true";
  }
}

}  // namespace synctree::lab
