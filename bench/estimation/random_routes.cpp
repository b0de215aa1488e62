#include "bench/estimation/random_routes.hpp"

#include <fmt/format.h>

#include "lab/model/declared_limits.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/sweep/random_classes.hpp"

namespace synctree::bench {
namespace {

constexpr double kTrialDurationS = 260;
constexpr double kStartUpDurationS = 55;
constexpr double kMaxEventDurationS = 65;
constexpr double kLongRampS = 10;

/// Each event starts within seconds of an edge of the previous one.
class EventGenerator {
 public:
  EventGenerator(lab::RandomChoices& random, double start_s)
      : random_(random), span_s_{start_s, start_s} {}

  std::string draw_route_change(bool is_asymmetry_declared) {
    double shift_ns = random_.draw_log_uniform({100, 500'000});
    if (is_asymmetry_declared && random_.draw_bernoulli(0.3)) {
      shift_ns = -std::min(shift_ns, lab::kMinFloorNs / 4);
    }
    const double up_ns = random_.draw_element({shift_ns, shift_ns, shift_ns + 20, 0.0});
    const double ramp_s = random_.draw_element({0.0, 0.0, 1.0, kLongRampS});
    return fmt::format(
        R"({{ {}, action = "shift_delay", nodes = ["client"], down_ns = {:.0f}, up_ns = {:.0f}, )"
        "ramp_s = {} }},\n",
        draw_span(is_asymmetry_declared ? kMaxEventDurationS : kLongRampS), shift_ns, up_ns,
        ramp_s);
  }

  /// As in the sweep, the undo is a jump that is large enough to show through any burst.
  std::string draw_oscillator_fault(bool has_burst) {
    const double start_s = span_s_.high + random_.draw_uniform({0, 5});
    const double duration_s = random_.draw_uniform({20, kMaxEventDurationS});
    const double min_jump_ns = has_burst ? 300'000 : 10'000;
    const auto draw_keys = [&](const char* action, const char* key, double min_size,
                               double phase_ns_per_unit) {
      const double size = random_.draw_signed(
          {std::max(min_size, min_jump_ns / phase_ns_per_unit), 1e6 / phase_ns_per_unit});
      return fmt::format(R"(action = "{}", {} = {:.2f})", action, key, size);
    };
    const std::string keys = random_.draw_element(
        {draw_keys("phase_step", "step_ns", 0, 1),
         draw_keys("frequency_step", "step_ppb", 300, duration_s),
         draw_keys("frequency_ramp", "ppb_per_s", 20, duration_s * duration_s / 2)});
    return fmt::format("{{ at_s = {:.3f}, duration_s = {:.3f}, nodes = [\"client\"], {} }},\n",
                       start_s, duration_s, keys);
  }

  std::string draw_interruption() {
    const char* action = random_.draw_element({"crash", "partition"});
    const char* node = random_.draw_element({"client", "server"});
    return fmt::format("{{ {}, action = \"{}\", nodes = [\"{}\"] }},\n",
                       draw_span(kMaxEventDurationS), action, node);
  }

 private:
  std::string draw_span(double max_duration_s) {
    const double edge_s = random_.draw_element({span_s_.low, span_s_.high});
    const double start_s = edge_s + random_.draw_log_uniform({0.01, 5});
    const double min_duration_s = random_.draw_element({0.05, 5.0});
    span_s_ = {start_s, start_s + random_.draw_log_uniform({min_duration_s, max_duration_s})};
    return fmt::format("at_s = {:.3f}, duration_s = {:.3f}", start_s, span_s_.get_width());
  }

  lab::RandomChoices& random_;
  Interval span_s_;
};

std::string draw_route_changes(lab::RandomChoices& random, double start_s,
                               bool is_asymmetry_declared) {
  EventGenerator generator(random, start_s);
  std::string text;
  if (random.draw_bernoulli(0.1)) text += generator.draw_interruption();
  text += generator.draw_route_change(is_asymmetry_declared);
  if (is_asymmetry_declared && random.draw_bernoulli(0.1))
    text += generator.draw_route_change(true);
  if (random.draw_bernoulli(0.1)) text += generator.draw_interruption();
  return text;
}

/// After a restart, only a node's held clock can tell a route that is longer than declared from a
/// standing queue.
bool needs_held_clock(const lab::Scenario& scenario) {
  return scenario.link_classes[scenario.links[0].link_class].declared_min_round_trip_ns &&
         std::ranges::count(scenario.events, lab::EventAction::kCrash,
                            &lab::ScenarioEvent::action) > 0;
}

}  // namespace

std::string generate_route_scenario(std::uint64_t seed, const RouteOptions& options) {
  lab::RandomChoices random(lab::derive_seed(seed, 0));
  const std::string classes = draw_classes(random);
  const bool is_relay = random.draw_bernoulli(0.4) && !options.is_standby;
  const char* oscillator = is_relay ? "ocxo" : random.draw_element({"tcxo", "tcxo", "tcxo", "xo"});
  const std::string_view link =
      is_relay ? random.draw_element({"core", "core", "core", "metro", "metro", "lossy", "direct"})
               : random.draw_element({"access", "access", "access", "metro", "lossy", "direct"});
  const char* burst_down = random.draw_element({"exponential", "pareto", ""});
  const char* burst_up = random.draw_element({"exponential", "pareto", "", "", ""});
  const auto format_burst = [&](std::string_view key, std::string_view burst) {
    if (burst.empty() && options.is_start_up_only) burst = "exponential";
    return burst.empty() ? "" : fmt::format(R"(, {} = "{}")", key, burst);
  };
  const double active_rate_hz = is_relay ? 32 : 16;
  const double rate_hz = options.is_standby ? random.draw_element({1.0, 1.5, 3.0}) : active_rate_hz;
  const std::string bursts =
      format_burst("burst_down", burst_down) + format_burst("burst_up", burst_up);
  const std::string header =
      fmt::format(R"(duration_s = {}
warmup_s = {}
radio_rate_hz = {}
node = [
{{ name = "server", role = "grandmaster", oscillator = "ocxo"{} }},
{{ name = "client", role = "radio", oscillator = "{}", link = "{}", parents = ["server"] }},
]
)",
                  options.is_start_up_only ? kStartUpDurationS : kTrialDurationS,
                  options.is_start_up_only ? kStartUpDurationS - 1 : options.first_event_s, rate_hz,
                  bursts, oscillator, link);
  if (options.is_start_up_only) return header + classes;
  while (true) {
    const std::string events =
        options.has_oscillator_fault
            ? EventGenerator(random, options.first_event_s).draw_oscillator_fault(!bursts.empty())
            : draw_route_changes(random, options.first_event_s, link != "direct");
    std::string text = fmt::format("{}event = [\n{}]\n{}", header, events, classes);
    const lab::Scenario scenario = lab::parse_scenario(text);
    if (find_broken_limits(scenario).empty() && !needs_held_clock(scenario)) return text;
  }
}

}  // namespace synctree::bench
