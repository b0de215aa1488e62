#include "lab/sweep/random_overload.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace synctree::lab {
namespace {

/// What a client costs at its least rate, in short exchanges a second.
struct ClientCosts {
  double radio = 0;
  double relay = 0;
};

ClientCosts select_client_costs(const Schedule& schedule) {
  if (schedule.profile.has_third_parties) return {32, 32};
  const std::string text = format_schedule(schedule);
  const bool may_use_standard_exchange = text.find("short_exchange") != std::string::npos ||
                                         text.find("transparent_clock") != std::string::npos;
  return may_use_standard_exchange ? ClientCosts{6, 21} : ClientCosts{2, 9};
}

}  // namespace

void add_overload(RandomChoices& random, Schedule& schedule) {
  constexpr double kMinCapacityHz = 16;
  const ClientCosts costs = select_client_costs(schedule);
  for (std::size_t server = 0; server < schedule.server_count; ++server) {
    if (random.draw_bernoulli(0.3)) continue;
    double min_rate_hz = 0;
    for (const ScheduleNode& client : schedule.nodes) {
      if (std::ranges::count(client.parents, server) > 0)
        min_rate_hz += client.role == Role::kRadio ? costs.radio : costs.relay;
    }
    const double rate_hz = min_rate_hz * random.draw_element({1.0, 1.0, 1.5, 2.5, 6.0});
    schedule.nodes[server].keys +=
        fmt::format(", max_exchange_rate_hz = {}", std::max(rate_hz, kMinCapacityHz));
  }
}

}  // namespace synctree::lab
