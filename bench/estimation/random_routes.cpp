#include "bench/estimation/random_routes.hpp"

#include <fmt/format.h>

#include "lab/model/declared_limits.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/sweep/random_classes.hpp"

namespace synctree::bench {
namespace {

constexpr double kFirstEventS = 120;
constexpr double kMaxEventDurationS = 65;
constexpr double kLongRampS = 10;

/// Each event starts within seconds of an edge of the previous one.
class EventGenerator {
 public:
  explicit EventGenerator(lab::RandomChoices& random) : random_(random) {}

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
  Interval span_s_{kFirstEventS, kFirstEventS};
};

std::string draw_events(lab::RandomChoices& random, bool is_asymmetry_declared) {
  EventGenerator generator(random);
  std::string text = "event = [\n";
  if (random.draw_bernoulli(0.1)) text += generator.draw_interruption();
  text += generator.draw_route_change(is_asymmetry_declared);
  if (is_asymmetry_declared && random.draw_bernoulli(0.1))
    text += generator.draw_route_change(true);
  if (random.draw_bernoulli(0.1)) text += generator.draw_interruption();
  return text + "]\n";
}

/// After a restart, only a node's held clock can tell a route that is longer than declared from a
/// standing queue.
bool needs_held_clock(const lab::Scenario& scenario) {
  return scenario.link_classes[scenario.links[0].link_class].declared_min_round_trip_ns &&
         std::ranges::count(scenario.events, lab::EventAction::kCrash,
                            &lab::ScenarioEvent::action) > 0;
}

}  // namespace

std::string generate_route_scenario(std::uint64_t seed) {
  lab::RandomChoices random(lab::derive_seed(seed, 0));
  const std::string classes = draw_classes(random);
  const bool is_relay = random.draw_bernoulli(0.4);
  const char* oscillator = is_relay ? "ocxo" : random.draw_element({"tcxo", "tcxo", "tcxo", "xo"});
  const std::string_view link =
      is_relay ? random.draw_element({"core", "core", "core", "metro", "metro", "lossy", "direct"})
               : random.draw_element({"access", "access", "access", "metro", "lossy", "direct"});
  const char* burst_down = random.draw_element({"exponential", "pareto", ""});
  const char* burst_up = random.draw_element({"exponential", "pareto", "", "", ""});
  const auto format_burst = [](std::string_view key, std::string_view burst) {
    return burst.empty() ? "" : fmt::format(R"(, {} = "{}")", key, burst);
  };
  const std::string header =
      fmt::format(R"(duration_s = 260
warmup_s = {}
radio_rate_hz = {}
node = [
{{ name = "server", role = "grandmaster", oscillator = "ocxo"{}{} }},
{{ name = "client", role = "radio", oscillator = "{}", link = "{}", parents = ["server"] }},
]
)",
                  kFirstEventS, is_relay ? 32 : 16, format_burst("burst_down", burst_down),
                  format_burst("burst_up", burst_up), oscillator, link);
  while (true) {
    std::string text =
        fmt::format("{}{}{}", header, draw_events(random, link != "direct"), classes);
    const lab::Scenario scenario = lab::parse_scenario(text);
    if (find_broken_limits(scenario).empty() && !needs_held_clock(scenario)) return text;
  }
}

}  // namespace synctree::bench
