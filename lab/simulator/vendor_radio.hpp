// A simulated vendor radio, and both directions of its only link.
#pragma once

#include <vector>

#include "lab/checker/class_claims.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/model/path.hpp"
#include "lab/model/timeline.hpp"
#include "lab/simulator/simulation_context.hpp"
#include "lab/simulator/standard_client.hpp"

namespace synctree::lab {

/// The host of its parent advances it, so it needs no mailbox and no window.
class VendorRadio {
 public:
  struct Frame {
    ScenarioTime arrival_time;
    std::vector<std::uint8_t> message;
  };

  VendorRadio(const SimulationContext& context, NodeIndex node);
  VendorRadio(const VendorRadio&) = delete;
  VendorRadio& operator=(const VendorRadio&) = delete;

  /// `egress_time` must not precede the `end_time` of the last `advance_time`.
  void send_to_radio(ScenarioTime egress_time, std::span<const std::uint8_t> message);
  /// Does all that is due before `end_time`.
  void advance_time(ScenarioTime end_time);
  /// Returns the frames on their way to the parent, by arrival. The caller removes them.
  [[nodiscard]] std::vector<Frame>& get_sent_frames() { return sent_frames_; }
  [[nodiscard]] std::uint64_t get_sent_count() const { return sent_count_; }

 private:
  static void transmit_frame(Path& path, ScenarioTime egress_time,
                             std::span<const std::uint8_t> message, std::vector<Frame>& queue);
  void apply_transition(const Transition& transition);
  void receive_frame(const Frame& frame);
  void send_request(ScenarioTime time);
  void take_sample(ScenarioTime time);

  const SimulationContext& context_;
  NodeIndex node_;
  ParentLink parent_;
  RandomStream random_;
  Oscillator oscillator_;
  Path down_path_;
  Path up_path_;
  std::vector<Transition> transitions_;  ///< The next one is last.
  std::vector<Frame> incoming_frames_;   ///< By arrival.
  std::vector<Frame> sent_frames_;
  ScenarioTime request_time_{};
  ScenarioTime sample_time_{};
  ScenarioTime parent_expiry_{};
  std::uint64_t sent_count_ = 0;  ///< After the warm-up.
  std::uint32_t power_cycle_count_ = 0;
  bool is_paused_ = false;
  SteeredClock clock_;
  std::optional<StandardClient> client_;
  ClassClaims claims_;
};

}  // namespace synctree::lab
