// Fuzzes the answers to NetSync Monitor probes, and the report of their results.
#include <fuzzer/FuzzedDataProvider.h>

#include <cmath>

#include "telemetry/client_report.hpp"
#include "tests/monitor/probed_client.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
  std::ignore = synctree::decode_monitor_response({data, size});
  FuzzedDataProvider input(data, size);
  synctree::test::ProbedClient client({.max_asymmetry_ns = 100, .min_round_trip_ns = 100'000});
  client.run_for(8s);
  client.edit_answer = [&](std::vector<std::uint8_t>& payload) {
    for (int count = input.ConsumeIntegralInRange(0, 4); count > 0; --count)
      payload[input.ConsumeIntegral<std::uint8_t>() % payload.size()] +=
          input.ConsumeIntegral<std::uint8_t>();
  };
  while (input.remaining_bytes() > 0) {
    client.run_for(1s);
    const std::array clients{synctree::MonitoredClient{.measurement = client.measure_error()}};
    const auto result = clients[0].measurement.value_or(synctree::ClientMeasurement{});
    if (!std::isfinite(result.error_ns + result.confirmed_error_ns) ||
        !(result.error_bound_ns >= 0) || synctree::encode_client_sections(clients).at(0).empty())
      std::abort();
  }
  return 0;
}
