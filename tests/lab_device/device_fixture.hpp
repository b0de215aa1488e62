// Runs a test in a second process that has the device preloaded.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>

#include "lab/shared_state/shared_state.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {

/// Returns true in the preloaded process, which runs both relays and has the clocks of the first.
/// Otherwise repeats the current test there, reports its result and returns false.
[[nodiscard]] bool enter_device_process(const TestScenario& scenario,
                                        SteerableClock steerable_clock = SteerableClock::kNone);

// The remaining declarations are for the preloaded process.

/// Reads true time as the runner does, from the lab's state file.
[[nodiscard]] ScenarioTime read_scenario_time();
/// Makes kernel timestamps read `shift` late, as they do around a step of CLOCK_REALTIME.
void shift_kernel_timestamps(Duration shift);
/// Opens the PHC of `node` for the rest of the process's life.
[[nodiscard]] clockid_t open_hardware_clock(NodeIndex node);

struct ReceivedMessage {
  std::string payload;
  sockaddr_in source{};
  Duration software_time{};
  Duration hardware_time{};
  std::uint32_t packet_id = 0;
};

/// A blocking socket on the event port, with software and hardware timestamps.
class EventSocket {
 public:
  explicit EventSocket(NodeIndex node);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  void send_payload(NodeIndex destination, const std::string& payload) const;
  /// `flags` are those of recvmsg(2).
  [[nodiscard]] std::optional<ReceivedMessage> receive_message(int flags = 0) const;

 private:
  FileDescriptor socket_;
};

[[nodiscard]] sockaddr_in make_event_address(NodeIndex node);

}  // namespace synctree::lab
