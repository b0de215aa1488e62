// Each draw is a statement of its own, as in random_classes.cpp.
#include "lab/sweep/lifecycle_generator.hpp"

#include <map>
#include <regex>

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/random_frequency.hpp"
#include "lab/sweep/random_overload.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {
namespace {

using enum EventAction;

constexpr double kStartupS = 45;
constexpr double kSettlingS = 60;
/// The shortest outage, and the distance between the events of one operation.
constexpr double kStepS = 0.002;

class LifecycleGenerator {
 public:
  LifecycleGenerator(std::uint64_t seed, LifecycleEdits edits) : random_(seed), edits_(edits) {}

  Schedule draw_schedule() {
    draw_network();
    add_old_edits();
    for (std::size_t count = random_.draw_integer(4, 15); count > 0; --count) {
      add_operation(random_.draw_integer(0, schedule_.nodes.size() - 1));
      time_s_ += random_.draw_element({0.01, 0.1, 1.0, 8.0, 25.0});
    }
    for (std::size_t node = 0; node < schedule_.nodes.size(); ++node) {
      if (!false_edits_[node].empty()) {
        correct_limits(node);
      } else if (crashes_.contains(node)) {
        restart_node(node);
      }
    }
    end_partition();
    schedule_.profile.last_event_start_s = time_s_;
    schedule_.profile.max_event_duration_s = kSettlingS;
    if (random_.draw_bernoulli(0.15)) add_frequency_references(random_, schedule_);
    add_features();
    return schedule_;
  }

 private:
  static void add_declarations(std::string& table, const std::string& keys) {
    static const std::regex kDeclared(R"(declared = \{)");
    table = std::regex_replace(table, kDeclared, fmt::format("$& {},", keys));
  }

  /// Each of these stores or passes on more state that an edit must revoke.
  void add_features() {
    if (random_.draw_bernoulli(0.15)) {
      const char* link_keys = random_.draw_element(
          {"floor_window_s = 5, cooling_allowance_ns = 200", "max_asymmetry_change_ns = 20",
           "max_asymmetry_change_ns = 20, max_round_trip_change_ns = 100"});
      for (ScheduleNode& node : schedule_.nodes) add_declarations(node.link, link_keys);
    }
    schedule_.server_count = schedule_.nodes.size() - 1;
    if (random_.draw_bernoulli(0.1)) {
      add_jamming();
    } else if (random_.draw_bernoulli(0.1)) {
      schedule_.profile.has_third_parties = true;
      schedule_.nodes.front().keys = ", third_party = true, ethernet = true";
    }
    if (random_.draw_bernoulli(0.3)) add_neighbor();
    if (random_.draw_bernoulli(0.1)) add_overload(random_, schedule_);
  }

  /// Adds a radio below one relay, as the neighbour of the radio that the operations can affect.
  void add_neighbor() {
    ScheduleNode radio = schedule_.nodes.back();
    radio.name = "neighbor";
    radio.parents = {random_.draw_integer(schedule_.grandmaster_count, schedule_.server_count - 1)};
    schedule_.nodes.push_back(radio);
    schedule_.settings += "neighbor_pairs = 1\n";
    if (schedule_.events.empty() || random_.draw_bernoulli(0.5)) return;
    // A stopped daemon keeps the other radio's last commitment.
    const double start_s = random_.draw_element(schedule_.events).get_last_edge_s() - 0.1;
    schedule_.events.push_back({.action = random_.draw_element({kCrash, kPause}),
                                .start_s = std::max(start_s, kStartupS),
                                .duration_s = 5,
                                .targets = {schedule_.nodes.size() - 1}});
  }

  /// It ends with the last operation.
  void add_jamming() {
    const double start_s = std::floor(random_.draw_uniform({kStartupS, time_s_}));
    ScheduleEvent jamming{
        .action = kReferenceLoss, .start_s = start_s, .duration_s = time_s_ - start_s};
    for (std::size_t node = 0; node < schedule_.grandmaster_count; ++node) {
      jamming.targets.insert(node);
      add_declarations(schedule_.nodes[node].oscillator,
                       fmt::format("healthy_holdover_ns = {}", random_.draw_element({0, 1000})));
    }
    schedule_.events.push_back(jamming);
  }

  void draw_network() {
    using Parents = std::vector<std::vector<std::size_t>>;
    const auto parents = random_.draw_element<Parents>({
        {{}, {0}, {1}, {2}},                       // Chain.
        {{}, {0}, {0}, {1, 2}, {3}},               // Diamond.
        {{}, {0, 2}, {1, 0}, {2, 1}},              // Ring.
        {{}, {}, {0, 1}, {1, 0}, {2, 3}, {4, 3}},  // Two grandmasters.
    });
    for (const std::vector<std::size_t>& indices : parents) {
      const std::size_t index = schedule_.nodes.size();
      ScheduleNode& node = schedule_.nodes.emplace_back(
          ScheduleNode{.name = fmt::format("node-{}", index), .parents = indices});
      if (indices.empty()) {
        node.role = Role::kGrandmaster;
        node.oscillator =
            "{ declared = { max_offset_ppb = 10, max_drift_ppb_per_s = 0, "
            "max_wander_ppb = 2, max_error_ns = 100 } }";
        ++schedule_.grandmaster_count;
        continue;
      }
      node.role = index + 1 < parents.size() ? Role::kRelay : Role::kRadio;
      node.oscillator =
          "{ offset_ppb = 4000, declared = { max_offset_ppb = 5000, "
          "max_drift_ppb_per_s = 0.3, max_wander_ppb = 2 } }";
      // Only the first level's asymmetry is large enough for a false limit to matter.
      const bool is_first_level =
          std::ranges::any_of(indices, [&](std::size_t parent) { return parents[parent].empty(); });
      const int asymmetry_ns = is_first_level ? random_.draw_element({-1500, 1500}) : 0;
      node.link = fmt::format(
          "{{ floor_ns = 50000, asymmetry_ns = {0}, jitter_down = {2}, jitter_up = {2}, "
          "declared = {{ max_asymmetry_ns = {1}, min_round_trip_ns = 100000 }} }}",
          asymmetry_ns, std::abs(asymmetry_ns) + 20, R"({ model = "exponential", mean_ns = 300 })");
    }
    // A ring's far relay has two asymmetric links in its chain.
    schedule_.settings = "phase_budget_ns = 6000\n";
    if (edits_ == LifecycleEdits::kUndated) schedule_.settings += "edit_times = false\n";
    schedule_.profile.startup_s = kStartupS;
    schedule_.settling_s = kSettlingS;
  }

  /// The nodes of a fleet have edit times from before the schedule, which a lost disk forgets.
  void add_old_edits() {
    for (std::size_t node = 0; node < schedule_.nodes.size(); ++node) {
      if (random_.draw_bernoulli(0.5)) continue;
      schedule_.events.push_back({.action = kReconfigure,
                                  .start_s = 0,
                                  .targets = {node},
                                  .keys = ", add = { max_timestamp_error_ns = 1 }"});
    }
  }

  /// Returns the index of the new event.
  std::size_t add_event(EventAction action, std::size_t node, std::string keys = "") {
    time_s_ += kStepS;
    schedule_.events.push_back(
        {.action = action, .start_s = time_s_, .targets = {node}, .keys = std::move(keys)});
    return schedule_.events.size() - 1;
  }

  void end_event(std::size_t event_index) {
    ScheduleEvent& event = schedule_.events[event_index];
    event.duration_s = time_s_ - event.start_s;
  }

  void end_partition() {
    time_s_ += kStepS;
    if (partition_) end_event(*std::exchange(partition_, {}));
  }

  void crash_node(std::size_t node) {
    if (!crashes_.contains(node)) crashes_[node] = add_event(kCrash, node);
  }

  void restart_node(std::size_t node, bool loses_disk = false) {
    crash_node(node);
    const std::size_t crash = crashes_.extract(node).mapped();
    const std::size_t method = loses_disk ? 1 : random_.draw_integer(0, 6);
    if (method == 0) schedule_.events[crash].keys = ", power_cycle = true";
    if (method == 1) schedule_.events[crash].keys = R"(, power_cycle = true, disk = "empty")";
    if (method == 2) {
      const char* files = random_.draw_element({R"("state")", R"("page")", R"("state", "page")"});
      add_event(kDeleteFiles, node, fmt::format(", files = [{}]", files));
    }
    if ((method == 3 || method == 4) && snapshot_times_s_.contains(node)) {
      const char* files =
          method == 3 ? R"("state", "page")" : random_.draw_element({R"("state")", R"("page")"});
      add_event(kRestoreFiles, node,
                fmt::format(", files = [{}], snapshot = true, backup_s = {:.3f}", files,
                            snapshot_times_s_[node]));
    }
    time_s_ += kStepS;
    end_event(crash);
  }

  /// Calls `edit_config`, which takes effect by a reload or a restart. If all relays lose their
  /// disks meanwhile, only the edit's time reaches the radio.
  void apply_edit(std::size_t node, const auto& edit_config, bool needs_restart = false) {
    std::vector<std::size_t> relays;
    if (random_.draw_bernoulli(0.25)) {
      for (std::size_t index = 0; index < schedule_.nodes.size(); ++index) {
        if (schedule_.nodes[index].role == Role::kRelay) relays.push_back(index);
      }
    }
    for (const std::size_t relay : relays) crash_node(relay);
    if (needs_restart || random_.draw_bernoulli(2.0 / 3)) crash_node(node);
    edit_config();
    for (const std::size_t relay : relays) restart_node(relay, true);
    if (crashes_.contains(node)) restart_node(node);
  }

  void correct_limits(std::size_t node) {
    apply_edit(node, [&] {
      time_s_ += kStepS;
      for (const std::size_t event_index : std::exchange(false_edits_[node], {}))
        end_event(event_index);
    });
  }

  void add_false_edit(std::size_t node, const std::string& change) {
    const std::vector<std::size_t>& parents = schedule_.nodes[node].parents;
    if (parents.empty()) return restart_node(node);
    std::string keys = fmt::format(", add = {{ {} }}", change);
    if (random_.draw_bernoulli(0.3))
      keys +=
          fmt::format(R"(, peers = ["{}"])", schedule_.nodes[random_.draw_element(parents)].name);
    apply_edit(node, [&] { false_edits_[node].push_back(add_event(kReconfigure, node, keys)); });
  }

  /// Widens a limit, or takes back an earlier widening.
  void add_true_edit(std::size_t node) {
    const auto toggle_limit = [&] {
      if (!widenings_.contains(node)) {
        widenings_[node] = add_event(kReconfigure, node,
                                     schedule_.nodes[node].parents.empty()
                                         ? ", add = { max_error_ns = 10 }"
                                         : ", add = { min_round_trip_ns = -10 }");
        return;
      }
      time_s_ += kStepS;
      end_event(widenings_.extract(node).mapped());
    };
    if (random_.draw_bernoulli(0.5)) return apply_edit(node, toggle_limit);
    apply_edit(
        node, [&] { add_event(kReconfigure, node, ", add = { max_timestamp_error_ns = 1 }"); },
        true);
  }

  void add_operation(std::size_t node) {
    const bool has_edits = edits_ != LifecycleEdits::kNone;
    const std::size_t operation = random_.draw_integer(0, has_edits ? 7 : 3);
    if (operation == 0) return crash_node(node);
    if (operation == 1) {
      snapshot_times_s_[node] = time_s_;
      return;
    }
    if (operation == 2) return restart_node(node);
    if (operation == 3) {
      const bool had_partition = partition_.has_value();
      end_partition();
      if (!had_partition) partition_ = add_event(kPartition, node);
      return;
    }
    if (operation == 4) return add_false_edit(node, "max_asymmetry_ns = -1500");
    if (operation == 5) {
      const int offset_ns = random_.draw_element({30'000, 30'000, -30'000, 4000});
      return add_false_edit(node, fmt::format("delay_asymmetry_ns = {}", offset_ns));
    }
    operation == 6 ? correct_limits(node) : add_true_edit(node);
  }

  RandomChoices random_;
  LifecycleEdits edits_;
  Schedule schedule_;
  double time_s_ = kStartupS;
  // Each of these holds the indices of events that have not ended, by node.
  std::map<std::size_t, std::size_t> crashes_;
  std::map<std::size_t, std::size_t> widenings_;
  std::map<std::size_t, std::vector<std::size_t>> false_edits_;
  std::optional<std::size_t> partition_;
  std::map<std::size_t, double> snapshot_times_s_;
};

}  // namespace

GeneratedScenario generate_lifecycle(std::uint64_t seed, std::uint64_t index,
                                     const GeneratorOptions& options) {
  return {format_schedule(
      LifecycleGenerator(derive_seed(seed, index), options.lifecycle.value()).draw_schedule())};
}

}  // namespace synctree::lab
