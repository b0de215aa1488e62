// A scenario with every `count`, name and pattern resolved. docs/scenarios.md defines the keys.
#pragma once

#include <algorithm>
#include <array>
#include <boost/range/adaptor/transformed.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/data_sets.hpp"
#include "core/interval.hpp"
#include "core/limits.hpp"
#include "core/time.hpp"
#include "lab/model/nic_profile.hpp"
#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

using NodeIndex = std::uint32_t;   ///< Into `Scenario::nodes`.
using LinkIndex = std::uint32_t;   ///< Into `Scenario::links`.
using ClassIndex = std::uint32_t;  ///< Into one of the scenario's class vectors.

/// The constant error of a node's packet timestamps.
struct TimestampBias {
  double transmit_ns = 0;
  double receive_ns = 0;
};

struct OscillatorClass {
  std::string name;
  double offset_ppb = 0;
  double ageing_ppb_per_day = 0;
  double temperature_ppb_per_c = 0;
  double white_fm_ppb = 0;
  double random_walk_ppb = 0;
  double wobble_ppb = 0;
  Interval wobble_period_s;
  bool wobble_in_phase = false;
  double ambient_swing_c = 0;
  double phase_offset_ns = 0;
  double constant_offset_ppb = 0;
  double square_drift_ppb_per_s = 0;
  Interval square_drift_period_s;
  double square_wander_ppb = 0;
  Interval square_wander_period_s;
  TimestampBias timestamp_bias;
  OscillatorLimits declared;
  std::optional<double> declared_max_error_ns;
  std::optional<double> declared_max_steering_ppb;
  double declared_healthy_holdover_ns = 0;
  std::optional<double> declared_max_detection_s;  ///< Of a frequency reference.

  /// A grandmaster's page must allow for this frequency error between two updates, so a larger
  /// one would leave no lock.
  [[nodiscard]] double get_max_unreferenced_offset_ppb() const {
    return std::min(declared.max_offset_ppb, declared_max_steering_ppb.value_or(20'000.0));
  }
};

enum class JitterModel : std::uint8_t {
  kNone,
  kExponential,
  kGamma,
  kUniform,
  kPriority,
  kFifo,
  kSlotted,
  kTrace
};

/// One frame size of the cross traffic at a switch.
struct FrameClass {
  float frame_ns = 0;
  float cumulative_share = 0;  ///< Of the load, for this class and those before it.
};

struct Jitter {
  JitterModel model = JitterModel::kNone;
  std::uint32_t switch_count = 0;  ///< Priority and FIFO.
  double scale_ns = 0;             ///< The key `mean_ns`, `scale_ns` or `frame_ns`.
  double load = 0;                 ///< Priority and FIFO.
  double shape = 0;                ///< Gamma.
  Interval range_ns;               ///< Uniform.
  double period_ns = 0;            ///< Slotted: the cycle. Trace: the time of one line.
  double open_ratio = 0;           ///< Slotted.
  std::uint32_t trace_offset = 0;  ///< Into `Scenario::trace_delays_ns`.
  std::uint32_t trace_size = 0;
  std::uint32_t frame_class_count = 0;  ///< Priority and FIFO; 0 if every frame takes `scale_ns`.
  std::array<FrameClass, 3> frame_classes;
};

/// Probabilities for each packet, in either direction.
struct PacketFaults {
  double loss = 0;
  double duplicate = 0;
  double signaling_loss = 0;
  double control_delay_probability = 0;
  Interval control_delay_s;
  Interval duplicate_delay_s;  ///< The further delay of the second copy.
};

/// The routes besides the shortest. Each packet takes any route with equal probability.
struct EcmpRoutes {
  std::uint32_t count = 0;
  std::array<float, 7> extra_delays_ns{};
};

struct TransparentClock {
  bool two_step = false;
  Interval frequency_error_ppm;
};

/// What the scenario key `commissioned` does to the links of a class.
enum class Commissioning : std::uint8_t { kFixedRoute, kChangingRoute, kCappedSurvey, kNone };

struct LinkClass {
  std::string name;
  Interval floor_ns;
  Interval asymmetry_ns;
  Jitter jitter_down;
  Jitter jitter_up;
  PacketFaults faults;
  Interval shared_asymmetry_ns;
  double ns_per_byte = 0;
  EcmpRoutes ecmp;
  std::optional<TransparentClock> transparent_clock;
  PathLimits declared;                     ///< `compute_path_limits` returns what a node is told.
  double declared_delay_asymmetry_ns = 0;  ///< As the client end is told.
  Commissioning commissioning = Commissioning::kFixedRoute;
};

enum class PeriodModel : std::uint8_t { kExponential, kPareto };

/// The distribution of a burst process's on or off periods.
struct PeriodDistribution {
  PeriodModel model = PeriodModel::kExponential;
  double min_s = 0;
  double max_s = 1e8;
  double mean_s = 0;  ///< Exponential.
  double shape = 0;   ///< Pareto.
};

enum class BurstShape : std::uint8_t { kRandom, kPinned, kGrowing, kSawtooth, kSteps };

struct BurstParameters {
  Interval delay_ns;
  bool always_on = true;
  PeriodDistribution on_period;
  PeriodDistribution off_period;
  BurstShape shape = BurstShape::kRandom;
  std::uint32_t level_count = 0;  ///< Steps.
  Duration shape_period{};        ///< Sawtooth and steps.
  double growth_ns_per_s = 0;     ///< Growing.
  Duration alternation{};  ///< The time for each direction; 0 if the burst does not alternate.
};

struct BurstClass {
  std::string name;
  BurstParameters parameters;
};

struct ParentLink {
  NodeIndex node = 0;
  LinkIndex link = 0;
};

struct ScenarioNode {
  std::string name;
  Role role = Role::kRadio;
  ClassIndex oscillator_class = 0;
  std::vector<ParentLink> parents;  ///< Most preferred first.
  std::vector<LinkIndex> links;     ///< Every link that ends at this node, ordered by peer.
  std::optional<ClassIndex> burst_down;
  std::optional<ClassIndex> burst_up;
  std::uint32_t max_clients = 4096;  ///< After `radio_scale`.
  std::optional<double> max_exchange_rate_hz;
  Interval start_s;  ///< `NodeTimeline` has the drawn boot time.
  bool lock_required = true;
  bool third_party = false;           ///< Serves only the standard exchange, without synctree TLVs.
  bool ethernet = false;              ///< A third party that serves on G.8275.1 ports.
  std::vector<std::uint32_t> events;  ///< Ascending indices of the events that name this node.
  std::optional<double> gnss_error_ns;            ///< Of the local reference of a relay or radio.
  std::optional<ClassIndex> frequency_reference;  ///< An oscillator class.
  bool is_vendor_radio = false;          ///< A standard G.8275.1 client of its only parent.
  std::vector<NodeIndex> vendor_radios;  ///< Ascending. The node has a G.8275.1 port for each.
  std::vector<NodeIndex> neighbors;      ///< In the order of the radio's configuration.

  [[nodiscard]] bool is_synctree_radio() const { return role == Role::kRadio && !is_vendor_radio; }
  [[nodiscard]] bool has_ethernet_ports() const {
    return is_vendor_radio || !vendor_radios.empty();
  }
  /// Returns whether `early_service` applies.
  [[nodiscard]] bool serves_after_lock() const {
    return role == Role::kRelay || (role == Role::kRadio && !vendor_radios.empty());
  }
};

struct ScenarioLink {
  NodeIndex client = 0;
  NodeIndex server = 0;
  ClassIndex link_class = 0;
  bool mutual = false;           ///< `server` also lists `client` as a parent.
  bool joins_neighbors = false;  ///< Both ends are radios, and exchange only general messages.

  [[nodiscard]] NodeIndex get_peer(NodeIndex node) const {
    return node == client ? server : client;
  }
};

enum class EventAction : std::uint8_t {
  kCrash,
  kPause,
  kPartition,
  kLinkFlap,
  kSetLink,
  kSetBurst,
  kShiftDelay,
  kPhaseStep,
  kFrequencyStep,
  kFrequencyRamp,
  kTemperatureRamp,
  kReferenceLoss,
  kFrequencyReferenceLoss,
  kReconfigure,
  kDeleteFiles,
  kRestoreFiles,
};

enum class DiskState : std::uint8_t { kKept, kStale, kCorrupt, kEmpty };
enum class NodeFile : std::uint8_t { kState, kCheckpoint, kPage };
enum class PartitionDirection : std::uint8_t { kBoth, kIn, kOut };
enum class Timestamping : std::uint8_t { kHardware, kKernel };

/// Each returns the value's spelling in a scenario file.
[[nodiscard]] const char* to_string(EventAction action);
[[nodiscard]] const char* to_string(DiskState disk);
[[nodiscard]] const char* to_string(NodeFile file);
[[nodiscard]] const char* to_string(PartitionDirection direction);
[[nodiscard]] const char* to_string(Timestamping timestamping);
using synctree::to_string;

[[nodiscard]] constexpr bool is_silent_fault(EventAction action) {
  return action == EventAction::kPhaseStep || action == EventAction::kFrequencyStep ||
         action == EventAction::kFrequencyRamp;
}

/// What a `reconfigure` event changes in a node's configuration.
struct ConfigEdit {
  // For the parents in the event's `peers`. The numbers are added.
  bool removes_parents = false;
  bool is_commissioned = false;
  double max_asymmetry_ns = 0;
  double max_asymmetry_change_ns = 0;
  double max_round_trip_change_ns = 0;
  double min_round_trip_ns = 0;
  double floor_window_s = 0;
  double delay_asymmetry_ns = 0;
  double local_priority = 0;

  double max_error_ns = 0;  ///< Added for the node's reference, and for third parties in `peers`.

  // A reload cannot change these.
  double max_timestamp_error_ns = 0;           ///< Added.
  OscillatorLimits oscillator_scale{1, 1, 1};  ///< Factors.
};

/// Members that `action` does not use keep their defaults.
struct ScenarioEvent {
  EventAction action = EventAction::kCrash;
  TimeSpan span;                           ///< Ends at `kNever` without `duration_s`.
  std::vector<std::string> node_patterns;  ///< As written, for reports.
  std::vector<NodeIndex> nodes;            ///< Ascending.

  DiskState disk = DiskState::kKept;
  bool power_cycle = false;
  bool is_orderly = false;                      ///< The daemon exits on SIGTERM.
  std::optional<std::vector<NodeIndex>> peers;  ///< Ascending; absent means all.
  PartitionDirection direction = PartitionDirection::kBoth;
  ClassIndex link_class = 0;
  std::optional<ClassIndex> burst_down;  ///< Absent leaves that direction unchanged.
  std::optional<ClassIndex> burst_up;
  double down_ns = 0;
  double up_ns = 0;
  Duration ramp{};
  double step_ns = 0;
  double step_ppb = 0;
  double ppb_per_s = 0;
  double c_per_min = 0;
  bool spoofs_gnss = false;  ///< The silent fault is in the local reference, not the oscillator.
  ConfigEdit edit;
  std::vector<NodeFile> files;
  ScenarioTime backup_time{};
  bool is_snapshot = false;  ///< The restored state file is not recognizable as a copy.

  /// Returns whether the event needs the signals or files of a synctreed.
  [[nodiscard]] bool needs_daemon() const {
    return action == EventAction::kReconfigure || !files.empty() || is_orderly;
  }
  [[nodiscard]] bool has_peer(NodeIndex peer) const {
    return !peers || std::ranges::binary_search(*peers, peer);
  }
};

/// Holds no draws, so `seed` may be changed after loading.
struct Scenario {
  std::string name;    ///< The file name without directory and extension.
  std::string source;  ///< The keys after `extends` and `--set`, in a canonical form.
  Duration duration{};
  Duration warmup{};
  std::uint64_t seed = 1;
  double radio_rate_hz = 16;
  double relay_rate_hz = 32;
  double radio_scale = 1;
  double phase_budget_ns = 5000;  ///< Of every node, and the limit of the `accuracy` promise.
  Timestamping timestamping = Timestamping::kHardware;
  bool steer_phc = false;  ///< Relays and radios steer their PHCs, and a live run checks those.
  double timestamp_quantum_ns = 8;
  double timestamp_noise_ns = 4;
  Interval initial_offset_ns{-5e8, 5e8};
  bool edit_times = true;      ///< Each `reconfigure` event also sets `limits_edit_time_ms`.
  bool short_exchange = true;  ///< False makes every node use the standard exchange.
  NicModel nic = NicModel::kIdeal;
  /// Transmit timestamps that a node's NIC can have pending at once; 0 is unlimited.
  std::uint32_t transmit_timestamp_slots = 0;
  double transmit_timestamp_loss = 0;
  Interval transmit_timestamp_delay_ns;  ///< From egress until the timestamp can be read.
  std::optional<std::uint32_t> max_radio_processes;  ///< `run` only.
  std::optional<std::uint16_t> metrics_port;         ///< `run` only.
  bool authentication = false;
  bool commissioned = false;
  double round_trip_slack_ns = 50;
  double round_trip_slack_ppm = 0;
  std::optional<double> peer_floor_window_s;

  std::vector<double> trace_delays_ns;  ///< The lines of every `trace` jitter, concatenated.
  std::vector<OscillatorClass> oscillator_classes;
  std::vector<LinkClass> link_classes;
  std::vector<BurstClass> burst_classes;
  std::vector<ScenarioNode> nodes;  ///< In file order, and then the vendor radios.
  std::vector<ScenarioLink> links;
  std::vector<ScenarioEvent> events;  ///< Ordered by start, then by file order.

  /// Leaves out the vendor radios.
  [[nodiscard]] std::uint32_t count_nodes(Role role) const;
  [[nodiscard]] std::uint32_t count_vendor_radios() const;

  [[nodiscard]] double get_rate_hz(NodeIndex node) const {
    return nodes[node].role == Role::kRadio ? radio_rate_hz : relay_rate_hz;
  }

  [[nodiscard]] bool has_steered_phc(NodeIndex node) const {
    return steer_phc && nodes[node].role != Role::kGrandmaster && !nodes[node].gnss_error_ns &&
           !nodes[node].is_vendor_radio;
  }

  /// Returns a view of the events that name `node`, ordered by start.
  [[nodiscard]] auto list_events(const ScenarioNode& node) const {
    return boost::adaptors::transform(
        node.events, [this](std::uint32_t index) -> const ScenarioEvent& { return events[index]; });
  }
  /// Returns the ascending indices of the nodes whose name matches one of the fnmatch `patterns`.
  [[nodiscard]] std::vector<NodeIndex> match_nodes(const std::vector<std::string>& patterns) const;
  /// For a linked `peer`, the result is the index of that link in `nodes[node].links`.
  [[nodiscard]] std::uint32_t count_peers_below(NodeIndex node, NodeIndex peer) const;
  [[nodiscard]] std::optional<LinkIndex> find_link(NodeIndex node, NodeIndex peer) const;
  /// Depends on the node's name and not on its index, so adding nodes changes no other draw.
  [[nodiscard]] std::uint64_t derive_node_seed(NodeIndex node, std::string_view stream_name) const;
};

}  // namespace synctree::lab
