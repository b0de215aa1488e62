#include "lab/device/device.hpp"

#include <cstdio>
#include <cstdlib>
#include <stdexcept>

#include "core/text_format.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree::lab {
namespace {

/// The device is never destroyed, because exit handlers and other threads still call into it.
Device* create_device() try {
  const char* state_path = std::getenv(kStatePathVariable);
  if (state_path == nullptr) {
    throw std::runtime_error(std::string(kStatePathVariable) + " is not set");
  }
  const char* node_text = std::getenv(kPrimaryNodeVariable);
  if (node_text == nullptr) return new Device(state_path, std::nullopt);
  return new Device(state_path, parse_integer<NodeIndex>(node_text).value_or(kMaxNodeCount));
} catch (const std::exception& error) {
  std::fprintf(stderr, "synctree-lab device: %s\n", error.what());
  std::_Exit(EXIT_FAILURE);
}

/// Holds the program back until the scenario starts.
[[gnu::constructor]] void initialize_device() {
  if (std::getenv(kLateStartVariable) == nullptr) static_cast<void>(get_device());
}

}  // namespace

std::optional<NodeIndex> parse_node_name(std::string_view prefix, std::string_view name) {
  return name.starts_with(prefix) ? parse_integer<NodeIndex>(name.substr(prefix.size()))
                                  : std::nullopt;
}

SimulatedNode::SimulatedNode(const SharedState& state, NodeDescription description)
    : index(description.node),
      port(state, index, std::move(description.incoming_paths),
           description.oscillator.parameters.noise_seed),
      clocks(state, index, std::move(description.oscillator)) {}

Device::Device(const char* state_path, std::optional<NodeIndex> primary_node)
    : state_(state_path), primary_index_(primary_node) {
  state_.wait_for_start();
  if (primary_node) {
    primary_node_ = find_node(*primary_node);
    if (primary_node_ == nullptr) {
      throw std::runtime_error(std::string(kPrimaryNodeVariable) +
                               " must be a node of this host, below " +
                               std::to_string(state_.get_node_count()));
    }
  }
}

ScenarioTime Device::read_true_time() const {
  timespec host_time{};
  SYNCTREE_HOST(clock_gettime)(CLOCK_MONOTONIC, &host_time);
  return state_.convert_host_time(to_duration(host_time));
}

SimulatedNode* Device::find_node(NodeIndex node) {
  if (node >= state_.get_node_count() || !state_.is_local(node)) return nullptr;
  if (primary_index_ && state_.get_node_settings(node).primary_node !=
                            state_.get_node_settings(*primary_index_).primary_node) {
    return nullptr;
  }
  const std::scoped_lock lock(mutex_);
  if (const auto position = nodes_.find(node); position != nodes_.end()) return &position->second;
  NodeDescription description = state_.load_description(node);
  if (primary_index_) {
    // A process that the runner kills late must not stamp packets with the phase of the next boot.
    const ScenarioTime now = read_true_time();
    std::erase_if(description.oscillator.event_terms, [now](const PhaseTerm& term) {
      return term.is_power_on && term.span.start > now;
    });
  }
  return &nodes_.try_emplace(node, state_, std::move(description)).first->second;
}

SimulatedNode* Device::find_named_node(std::string_view prefix, std::string_view name) {
  const std::optional<NodeIndex> node = parse_node_name(prefix, name);
  return node ? find_node(*node) : nullptr;
}

Duration Device::read_process_clock(ClockKind clock) const {
  const ScenarioTime now = read_true_time();
  if (primary_node_ != nullptr) return primary_node_->clocks.read_clock(clock, now);
  if (clock == ClockKind::kMonotonic) return kMonotonicOrigin + now;
  return to_reference_time(now).time_since_epoch() - kUtcOffset;
}

Duration Device::to_true_duration(Duration timeout) const {
  if (timeout <= Duration::zero()) return {};
  timeout = std::min(timeout, kNever);
  if (primary_node_ == nullptr) return timeout;
  return primary_node_->clocks.to_true_duration(read_true_time(), timeout);
}

Device& get_device() {
  static Device* const device = create_device();
  return *device;
}

}  // namespace synctree::lab
