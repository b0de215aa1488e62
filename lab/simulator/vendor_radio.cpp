#include "lab/simulator/vendor_radio.hpp"

#include <algorithm>
#include <cmath>

#include "lab/model/transparent_clock.hpp"

namespace synctree::lab {
namespace {

/// G.8275.1 keeps each interval between requests within 30% of the mean.
constexpr Interval kRequestIntervalRatio{0.7, 1.3};
constexpr Interval kSampleIntervalS{0.8 / 16, 1.0 / 16};
/// The trace names the parent for this long after a Delay_Resp.
constexpr Duration kParentTimeout = 1s;

}  // namespace

VendorRadio::VendorRadio(const SimulationContext& context, NodeIndex node)
    : context_(context),
      node_(node),
      parent_(context.scenario.nodes[node].parents.front()),
      random_(context.scenario.derive_node_seed(node, "host")),
      oscillator_(describe_oscillator(context.scenario, node)),
      down_path_(describe_path(context.scenario, parent_.link, parent_.node)),
      up_path_(describe_path(context.scenario, parent_.link, node)),
      transitions_(list_transitions(context.scenario, node)) {
  std::ranges::reverse(transitions_);
}

void VendorRadio::transmit_frame(Path& path, ScenarioTime egress_time,
                                 std::span<const std::uint8_t> message, std::vector<Frame>& queue) {
  const Transit transit = path.draw_transit(egress_time, message);
  for (std::uint32_t index = 0; index < transit.copy_count; ++index) {
    const ScenarioTime time = egress_time + transit.delays[index];
    Frame& frame = *queue.insert(std::ranges::upper_bound(queue, time, {}, &Frame::arrival_time),
                                 {time, {message.begin(), message.end()}});
    correct_event_message(frame.message, transit.corrections_ns[index]);
  }
}

void VendorRadio::send_to_radio(ScenarioTime egress_time, std::span<const std::uint8_t> message) {
  transmit_frame(down_path_, egress_time, message, incoming_frames_);
}

void VendorRadio::advance_time(ScenarioTime end_time) {
  auto frame = incoming_frames_.begin();
  while (true) {
    const ScenarioTime transition_time = transitions_.empty() ? kNever : transitions_.back().time;
    const ScenarioTime arrival_time =
        frame == incoming_frames_.end() ? kNever : frame->arrival_time;
    const ScenarioTime time =
        std::min({transition_time, arrival_time, request_time_, sample_time_});
    if (time >= end_time) break;
    if (time == transition_time) {
      apply_transition(transitions_.back());
      transitions_.pop_back();
    } else if (time == arrival_time) {
      receive_frame(*frame++);
    } else if (time == request_time_) {
      send_request(time);
    } else {
      take_sample(time);
    }
  }
  incoming_frames_.erase(incoming_frames_.begin(), frame);
}

void VendorRadio::apply_transition(const Transition& transition) {
  if (transition.type == TransitionType::kStart) {
    client_.emplace(to_clock_identity(node_), clock_);
  } else if (transition.type == TransitionType::kCrash) {
    client_.reset();
  } else if (transition.type == TransitionType::kPowerCycle) {
    clock_ = {};
    ++power_cycle_count_;
  }
  is_paused_ = transition.type == TransitionType::kPause;
}

void VendorRadio::receive_frame(const Frame& frame) {
  if (!client_ || is_paused_) return;
  const std::span message(frame.message);
  if (claims_.observe_message(0, frame.arrival_time, message)) {
    context_.checker.observe_class_claim(node_, claims_.find_end_time());
  } else if (completes_exchange(message)) {
    context_.checker.observe_exchanges(node_, parent_.node);
    parent_expiry_ = frame.arrival_time + kParentTimeout;
  }
  client_->handle_message(oscillator_.stamp_packet(frame.arrival_time), message);
}

void VendorRadio::send_request(ScenarioTime time) {
  request_time_ += from_seconds(to_seconds(StandardClient::kRequestInterval) *
                                random_.draw_uniform(kRequestIntervalRatio));
  if (!client_ || is_paused_) return;
  const auto request =
      client_->make_request(oscillator_.stamp_packet(time, TimestampKind::kTransmit));
  if (!request) return;
  if (time >= context_.scenario.warmup) ++sent_count_;
  transmit_frame(up_path_, time, *request, sent_frames_);
}

void VendorRadio::take_sample(ScenarioTime time) {
  sample_time_ += from_seconds(random_.draw_uniform(kSampleIntervalS));
  const OscillatorTime now = oscillator_.read_time(time);
  // It publishes no state and no bound, so it counts as free-running.
  const ClockReading reading{.time = clock_.read_time(now),
                             .bound_ns = INFINITY,
                             .parent = time < parent_expiry_ ? to_clock_identity(parent_.node) : 0};
  context_.checker.observe_sample(node_, {time, now, reading, power_cycle_count_});
}

}  // namespace synctree::lab
