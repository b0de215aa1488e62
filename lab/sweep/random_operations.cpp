// Each draw is a statement of its own, as in random_classes.cpp.
#include "lab/sweep/random_operations.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "lab/sweep/random_classes.hpp"
#include "lab/sweep/random_events.hpp"

namespace synctree::lab {
namespace {

using enum EventAction;

bool has_key(std::string_view table, std::string_view key) {
  return table.find(key) != std::string_view::npos;
}

/// Each operation applies to one node at one time, and often to those of an earlier event.
class OperationGenerator {
 public:
  OperationGenerator(RandomChoices& random, Schedule& schedule)
      : random_(random), schedule_(schedule) {}

  void draw_target() {
    node_ = random_.draw_integer(0, schedule_.nodes.size() - 1);
    time_s_ = draw_event_span(random_, schedule_).start_s;
    if (schedule_.events.empty() || random_.draw_bernoulli(0.4)) return;
    const ScheduleEvent other = random_.draw_element(schedule_.events);
    if (random_.draw_bernoulli(0.6)) node_ = *other.targets.begin();
    const double inner_time_s = random_.draw_uniform({other.start_s, other.get_last_edge_s()});
    draw_time_near(random_.draw_element({other.start_s, inner_time_s, other.get_last_edge_s()}));
  }

  void add_operation() {
    using Self = OperationGenerator;
    // The lab's third party is a synctree node, whose files and checks a real one lacks.
    if (is_third_party()) return add_restart();
    (this->*random_.draw_element({&Self::add_reload, &Self::add_reload, &Self::add_reload,
                                  &Self::add_edit_with_restart, &Self::add_restart,
                                  &Self::add_file_operation, &Self::add_file_operation,
                                  &Self::add_phc_reset, &Self::add_phc_reset,
                                  &Self::add_paused_reference_loss}))();
  }

  void add_corrected_limit() {
    while (is_third_party()) draw_target();
    const double correction_s = add_false_edit();
    for (int count = random_.draw_element({0, 0, 1, 2}); count > 0; --count) {
      if (random_.draw_bernoulli(0.5))
        node_ = random_.draw_integer(node_, schedule_.nodes.size() - 1);
      draw_time_near(correction_s);
      add_operation();
    }
  }

 private:
  [[nodiscard]] const ScheduleNode& get_node() const { return schedule_.nodes[node_]; }
  [[nodiscard]] bool is_grandmaster() const { return get_node().role == Role::kGrandmaster; }
  [[nodiscard]] bool is_third_party() const { return has_key(get_node().keys, "third_party"); }
  [[nodiscard]] bool has_receiver() const { return has_key(get_node().keys, "gnss_error_ns"); }

  double draw_signed(Interval magnitudes) {
    const double magnitude = random_.draw_rounded(magnitudes);
    return random_.draw_element({-magnitude, magnitude});
  }

  void draw_time_near(double time_s) {
    time_s_ = std::max(0.0, time_s + (random_.draw_bernoulli(0.2) ? 0 : draw_signed({0.005, 20})));
  }

  std::string draw_parent() {
    return fmt::format(R"(, peers = ["{}"])",
                       schedule_.nodes[random_.draw_element(get_node().parents)].name);
  }

  std::string draw_peers() { return random_.draw_bernoulli(0.6) ? draw_parent() : ""; }

  static std::string format_addition(std::string_view key, double value) {
    return fmt::format(", add = {{ {} = {} }}", key, value);
  }

  std::string draw_oscillator_scale(Interval factors) {
    const char* key =
        random_.draw_element({"max_offset_ppb", "max_drift_ppb_per_s", "max_wander_ppb"});
    return fmt::format(", scale = {{ {} = {} }}", key, random_.draw_rounded(factors));
  }

  void add_event(EventAction action, double start_s, std::optional<double> duration_s,
                 std::string keys = "") {
    schedule_.events.push_back({.action = action,
                                .start_s = start_s,
                                .duration_s = duration_s,
                                .targets = {node_},
                                .keys = std::move(keys)});
  }

  /// Crashes or pauses the node from before `time_s` until after it.
  void add_stop(EventAction action, double time_s) {
    const Interval margins_s{
        0.01, random_.draw_element({1.0, 5.0, schedule_.profile.max_event_duration_s / 2})};
    const double start_s = std::max(0.0, time_s - random_.draw_rounded(margins_s));
    const double end_s = time_s + random_.draw_rounded(margins_s);
    const bool is_orderly = action == kCrash && random_.draw_bernoulli(0.5);
    add_event(action, start_s, end_s - start_s, is_orderly ? ", orderly = true" : "");
  }

  void add_restart() {
    add_stop(kCrash, time_s_);
    if (random_.draw_bernoulli(0.2)) schedule_.events.back().keys += ", power_cycle = true";
  }

  void draw_process_state() {
    if (random_.draw_bernoulli(0.7))
      add_stop(random_.draw_element({kCrash, kCrash, kPause}), time_s_);
  }

  /// An edit from the boot on is only undone, so that a limit narrows or a parent is added.
  ScheduleEvent add_edit(std::string keys, bool must_end = false) {
    std::optional<double> duration_s = draw_event_span(random_, schedule_).duration_s;
    if (must_end && !duration_s) duration_s = schedule_.profile.max_event_duration_s;
    if (!must_end && random_.draw_bernoulli(0.3)) duration_s.reset();
    const bool is_from_boot = random_.draw_bernoulli(must_end ? 0.6 : 0.3);
    add_event(kReconfigure, is_from_boot ? 0 : time_s_, is_from_boot ? time_s_ : duration_s,
              std::move(keys));
    return schedule_.events.back();
  }

  void add_restarts(const ScheduleEvent& edit) {
    if (edit.start_s > 0) add_stop(kCrash, edit.start_s);
    if (edit.duration_s) add_stop(kCrash, edit.get_last_edge_s());
  }

  [[nodiscard]] bool can_remove_parent() const {
    const auto removal_count =
        std::ranges::count_if(schedule_.events, [&](const ScheduleEvent& event) {
          return event.targets.contains(node_) && has_key(event.keys, "remove");
        });
    return removal_count + 1 < std::ssize(get_node().parents);
  }

  std::string draw_parent_edit() {
    if (can_remove_parent() && random_.draw_bernoulli(0.4))
      return draw_parent() + ", remove = true";
    const double change_ns = random_.draw_rounded({5, 3000});
    std::vector<std::string> edits{
        format_addition("max_asymmetry_ns", change_ns),
        fmt::format(", add = {{ max_asymmetry_ns = {}, delay_asymmetry_ns = {} }}", change_ns,
                    random_.draw_element({-change_ns, change_ns})),
        format_addition("min_round_trip_ns", -change_ns), format_addition("min_round_trip_ns", 20),
        format_addition("local_priority", random_.draw_element({-1, 1}))};
    if (const std::optional<double> window_s = schedule_.profile.floor_window_s)
      edits.insert(edits.end(), {", commissioned = true",
                                 format_addition("floor_window_s", std::round(*window_s / 5))});
    for (const char* key : {"max_asymmetry_change_ns", "max_round_trip_change_ns"}) {
      if (has_key(get_node().link, key)) edits.push_back(format_addition(key, change_ns));
    }
    if (has_receiver() || schedule_.profile.has_third_parties)
      edits.push_back(format_addition("max_error_ns", change_ns));
    const std::string peers = draw_peers();
    return peers + random_.draw_element(edits);
  }

  void add_reload() {
    const ScheduleEvent edit =
        add_edit(is_grandmaster() ? format_addition("max_error_ns", random_.draw_rounded({5, 3000}))
                                  : draw_parent_edit());
    if (random_.draw_bernoulli(0.15)) add_restarts(edit);
  }

  void add_edit_with_restart() {
    add_restarts(
        add_edit(random_.draw_bernoulli(0.5)
                     ? format_addition("max_timestamp_error_ns", random_.draw_rounded({1, 500}))
                     : draw_oscillator_scale({1.1, 5})));
  }

  /// Returns the time of the correction.
  double add_false_edit() {
    const bool needs_restart = random_.draw_bernoulli(0.2);
    const bool has_restart = needs_restart || random_.draw_bernoulli(0.3);
    std::string keys;
    std::string widening_keys;
    if (needs_restart) {
      keys = random_.draw_bernoulli(0.5)
                 ? format_addition("max_timestamp_error_ns", -random_.draw_rounded({10, 200}))
                 : draw_oscillator_scale({0.01, 0.7});
    } else if (is_grandmaster() || (has_receiver() && random_.draw_bernoulli(0.5))) {
      keys = format_addition("max_error_ns", -random_.draw_rounded({30, 500}));
    } else if (keys = draw_peers(); random_.draw_bernoulli(0.6)) {
      const double error_ns = draw_signed({50, 50'000});
      widening_keys = keys + format_addition("max_asymmetry_ns", std::abs(error_ns));
      keys += format_addition("delay_asymmetry_ns", error_ns);
    } else {
      const double error_ns = random_.draw_rounded({50, 5000});
      keys += random_.draw_element({format_addition("max_asymmetry_ns", -error_ns),
                                    format_addition("min_round_trip_ns", error_ns)});
    }
    const ScheduleEvent edit = add_edit(keys, true);
    if (!widening_keys.empty() && random_.draw_bernoulli(0.5)) {
      // The error stays, and a wider limit admits it.
      schedule_.events.back().duration_s.reset();
      add_event(kReconfigure, edit.get_last_edge_s(), std::nullopt, widening_keys);
    }
    if (has_restart) add_restarts(edit);
    return edit.get_last_edge_s();
  }

  void add_file_operation() {
    std::string keys = fmt::format(
        ", files = [{}]",
        random_.draw_element({R"("state")", R"("checkpoint")", R"("page")",
                              R"("state", "checkpoint")", R"("state", "page")",
                              R"("checkpoint", "page")", R"("state", "checkpoint", "page")"}));
    const bool is_restored = random_.draw_bernoulli(0.5);
    if (is_restored)
      keys += fmt::format(", backup_s = {:.3f}",
                          std::max(0.0, time_s_ - random_.draw_rounded({1, time_s_ + 1})));
    add_event(is_restored ? kRestoreFiles : kDeleteFiles, time_s_, std::nullopt, keys);
    // Only a start reads the files.
    add_stop(kCrash, time_s_ + (random_.draw_bernoulli(0.7) ? 0 : random_.draw_rounded({0.1, 20})));
  }

  void add_phc_reset() {
    const double min_step_ns = is_grandmaster() ? 1e6 : 1e4;
    const double max_step_ns = random_.draw_element({100 * min_step_ns, 4e10});
    const double step_ns =
        random_.draw_bernoulli(0.2) ? -37e9 : draw_signed({min_step_ns, max_step_ns});
    // No servo steps a grandmaster's PHC back before its next pulse.
    const double duration_s = random_.draw_rounded({is_grandmaster() ? 1 : 0.001, 20});
    add_event(kLinkFlap, time_s_, duration_s, fmt::format(", step_ns = {}", step_ns));
    draw_process_state();
  }

  void add_paused_reference_loss() {
    if (!has_receiver()) node_ = random_.draw_integer(0, schedule_.grandmaster_count - 1);
    const double max_offset_ppb =
        OscillatorClass{.declared = {get_node().max_offset_ppb}}.get_max_unreferenced_offset_ppb();
    const double step_ppb = random_.draw_element({-max_offset_ppb, max_offset_ppb});
    add_event(kReferenceLoss, time_s_, draw_event_span(random_, schedule_).duration_s,
              fmt::format(", step_ppb = {}", step_ppb));
    add_stop(kPause, time_s_);
  }

  RandomChoices& random_;
  Schedule& schedule_;
  std::size_t node_ = 0;
  double time_s_ = 0;
};

void add_late_duplicates(RandomChoices& random, std::string& link) {
  std::string keys =
      fmt::format("{{ duplicate_delay_s = [0, {}], ", random.draw_rounded({1e-4, 30}));
  if (!has_key(link, "duplicate"))
    keys += fmt::format("duplicate = {}, ", random.draw_rounded({0.005, 0.5}));
  boost::replace_first(link, "{ ", keys);
}

void add_known_asymmetry(RandomChoices& random, std::string& link) {
  // Only a link with such a limit has a floor of `kMinFloorNs`.
  if (!has_key(link, "declared")) return;
  const double asymmetry_ns = std::round(random.draw_symmetric(kMinFloorNs / 2));
  boost::replace_first(
      link, "declared = { ",
      fmt::format("shared_asymmetry_ns = {0}, declared = {{ delay_asymmetry_ns = {0}, ",
                  asymmetry_ns));
}

}  // namespace

void add_operations(RandomChoices& random, Schedule& schedule) {
  for (ScheduleNode& node : schedule.nodes) {
    if (node.link.empty()) continue;
    if (random.draw_bernoulli(0.15)) add_late_duplicates(random, node.link);
    if (random.draw_bernoulli(0.15)) add_known_asymmetry(random, node.link);
  }
  OperationGenerator generator(random, schedule);
  for (std::size_t count = random.draw_integer(0, 5); count > 0; --count) {
    generator.draw_target();
    generator.add_operation();
  }
}

void add_corrected_limit(RandomChoices& random, Schedule& schedule) {
  OperationGenerator generator(random, schedule);
  generator.draw_target();
  generator.add_corrected_limit();
}

void draw_snapshots(RandomChoices& random, Schedule& schedule) {
  for (ScheduleEvent& event : schedule.events) {
    if (event.action == kRestoreFiles && random.draw_bernoulli(0.5))
      event.keys += ", snapshot = true";
  }
}

}  // namespace synctree::lab
