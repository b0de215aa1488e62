// Fuzzes a serving G.8275.1 port. No frame may change what the port announces, or go uncounted.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>
#include <numeric>

#include "tests/multicast/port_harness.hpp"

namespace synctree::test {
namespace {

void fuzz_port(std::span<const std::uint8_t> input) {
  PortHarness harness;
  harness.configs[0].domain = kDefaultDomain;  // That of the sample packets.
  harness.apply_configs();
  FuzzedDataProvider sizes(input.data(), input.size());
  std::uint64_t frame_count = 0;
  // The first frame is the whole input, so that a sample packet is a seed.
  for (auto payload = input; !payload.empty(); ++frame_count) {
    harness.deliver_payload(payload);
    harness.run_for(10ms);
    payload = payload.subspan(sizes.ConsumeIntegralInRange<std::size_t>(
        std::min<std::size_t>(payload.size(), 32), payload.size()));
  }
  const EthernetPortStatus status = harness.get_status();
  const std::uint64_t valid_count =
      std::reduce(status.received_counts.begin(), status.received_counts.end());
  if (valid_count + status.counters.malformed_count + status.counters.wrong_domain_count !=
      frame_count) {
    std::abort();
  }
  for (const SentFrame& frame : harness.frames) {
    const Message message = frame.decode_payload();
    if (message.type == MessageType::kAnnounce &&
        message.grandmaster != harness.snapshot.status.grandmaster) {
      std::abort();
    }
  }
}

}  // namespace
}  // namespace synctree::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  synctree::test::fuzz_port({data, size});
  return 0;
}
