#include "bench/estimation/link_cases.hpp"

#include <fmt/format.h>

#include <array>

#include "bench/estimation/link_classes.hpp"
#include "lab/scenario_file/scenario_file.hpp"

namespace synctree::bench {
namespace {

constexpr std::string_view kDownstreamBursts = R"(, burst_down = "long")";

constexpr auto kCases = std::to_array<LinkCase>({
    {.name = "steady/fibre", .link = "fibre", .client = "ocxo", .rate_hz = 32},
    {.name = "steady/microwave", .link = "microwave", .client = "ocxo", .rate_hz = 32},
    {.name = "steady/chain-relay",
     .link = "shared",
     .client = "ocxo",
     .bursts = kDownstreamBursts,
     .duration_s = 2400,
     .warmup_s = 800},
    {.name = "steady/chain-radio",
     .link = "shared",
     .client = "wobbling",
     .bursts = kDownstreamBursts,
     .duration_s = 2400,
     .warmup_s = 800},
    {.name = "steady/access", .link = "access"},
    {.name = "steady/congested", .link = "congested"},
    {.name = "steady/gamma2", .link = "gamma2"},
    {.name = "steady/gamma4", .link = "gamma4"},
    {.name = "steady/gamma8", .link = "gamma8"},
    {.name = "steady/mixed", .link = "mixed", .duration_s = 2400},
    {.name = "steady/mixed-steep", .link = "mixed-steep", .duration_s = 2400},
    {.name = "steady/uniform", .link = "uniform"},
    {.name = "steady/priority8", .link = "priority8"},
    {.name = "steady/priority5", .link = "priority5"},
    {.name = "steady/fifo8", .link = "fifo8"},
    {.name = "steady/fifo5", .link = "fifo5"},
    {.name = "steady/undeclared", .link = "undeclared"},
    {.name = "steady/declared", .link = "declared"},
    {.name = "steady/standby", .link = "access", .rate_hz = 1},
    {.name = "steady/fast", .link = "access", .rate_hz = 128},
    {.name = "steady/crystal", .link = "access", .client = "crystal"},
    {.name = "steady/loose-limits", .link = "access", .client = "loose", .server = "loose"},
    {.name = "steady/loose-shared",
     .link = "shared",
     .client = "loose",
     .server = "loose",
     .duration_s = 1600,
     .warmup_s = 800},
    {.name = "steady/zero-drift", .link = "access", .client = "constant", .server = "constant"},
    {.name = "steady/tight-limits", .link = "fibre", .client = "tight", .server = "constant"},
    {.name = "steady/heavy-tail",
     .link = "access",
     .bursts = R"(, burst_down = "pareto", burst_up = "pareto")"},
    {.name = "steady/temperature",
     .link = "access",
     .client = "crystal",
     .event = R"(action = "temperature_ramp", c_per_min = 2)"},
    {.name = "load/step", .link = "access", .event = R"(action = "set_link", link = "fifo5")"},
    {.name = "load/saturated", .link = "fibre", .event = R"(action = "set_link", link = "fifo8")"},
    {.name = "load/gamma", .link = "fibre", .event = R"(action = "set_link", link = "gamma2")"},
    {.name = "load/long-burst",
     .link = "access",
     .event = R"(action = "set_burst", burst_down = "constant")"},
    {.name = "route/standing-queue",
     .link = "access",
     .event = R"(action = "set_burst", burst_down = "standing")"},
    {.name = "route/on-off-queue",
     .link = "access",
     .event = R"(action = "set_burst", burst_up = "narrow")"},
    {.name = "route/one-way-longer",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = 20000, up_ns = 0)"},
    {.name = "route/one-way-shorter",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = 0, up_ns = -20000)"},
    {.name = "route/one-way-small",
     .link = "fibre",
     .event = R"(action = "shift_delay", down_ns = -400, up_ns = 0)"},
    {.name = "route/both-longer",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = 50000, up_ns = 50000)"},
    {.name = "route/both-shorter",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = -30000, up_ns = -30000)"},
    {.name = "route/both-small",
     .link = "fibre",
     .event = R"(action = "shift_delay", down_ns = 300, up_ns = 300)"},
    {.name = "route/unequal",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = 30000, up_ns = 10000)"},
    {.name = "route/one-way-ramp",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = 20000, up_ns = 0, ramp_s = 30)"},
    {.name = "route/both-ramp",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = -20000, up_ns = -20000, ramp_s = 30)"},
    {.name = "route/both-slow-ramp",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = 6000, up_ns = 6000, ramp_s = 200)",
     .event_s = 250,
     .duration_s = 800},
    {.name = "route/one-way-slow-ramp",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = 3000, up_ns = 0, ramp_s = 200)",
     .event_s = 250,
     .duration_s = 800},
    {.name = "route/shared-one-way",
     .link = "shared",
     .bursts = kDownstreamBursts,
     .event = R"(action = "shift_delay", down_ns = 20000, up_ns = 0)"},
    {.name = "route/shared-both",
     .link = "shared",
     .bursts = kDownstreamBursts,
     .event = R"(action = "shift_delay", down_ns = -20000, up_ns = -20000)"},
    {.name = "route/standby",
     .link = "access",
     .event = R"(action = "shift_delay", down_ns = 20000, up_ns = 0)",
     .rate_hz = 2},
    {.name = "route/undeclared",
     .link = "undeclared",
     .event = R"(action = "shift_delay", down_ns = 20000, up_ns = 0)"},
    {.name = "route/declared",
     .link = "declared",
     .event = R"(action = "shift_delay", down_ns = 20000, up_ns = 0)"},
    {.name = "fault/phase", .link = "access", .event = R"(action = "phase_step", step_ns = 20000)"},
    {.name = "fault/phase-small",
     .link = "fibre",
     .event = R"(action = "phase_step", step_ns = -600)"},
    {.name = "fault/phase-second",
     .link = "access",
     .event = R"(action = "phase_step", step_ns = -1e9)"},
    {.name = "fault/phase-37-seconds",
     .link = "access",
     .event = R"(action = "phase_step", step_ns = 37e9)"},
    {.name = "fault/phase-shared",
     .link = "shared",
     .event = R"(action = "phase_step", step_ns = 8000)"},
    {.name = "fault/phase-undeclared",
     .link = "undeclared",
     .event = R"(action = "phase_step", step_ns = 150000)"},
    {.name = "fault/phase-gamma",
     .link = "gamma2",
     .event = R"(action = "phase_step", step_ns = -10000)"},
    {.name = "fault/phase-brief",
     .link = "access",
     .event = R"(action = "phase_step", step_ns = 20000)",
     .event_s = 1},
    {.name = "fault/phase-standby",
     .link = "access",
     .event = R"(action = "phase_step", step_ns = 20000)",
     .rate_hz = 2},
    {.name = "fault/phase-no-bursts",
     .link = "fibre",
     .bursts = "",
     .event = R"(action = "phase_step", step_ns = 20000)",
     .rate_hz = 32},
    {.name = "fault/frequency",
     .link = "access",
     .event = R"(action = "frequency_step", step_ppb = 500)"},
    {.name = "fault/frequency-small",
     .link = "fibre",
     .event = R"(action = "frequency_step", step_ppb = -30)"},
    {.name = "fault/frequency-large",
     .link = "access",
     .event = R"(action = "frequency_step", step_ppb = 200000)"},
    {.name = "fault/frequency-shared",
     .link = "shared",
     .event = R"(action = "frequency_step", step_ppb = -300)"},
    {.name = "fault/ramp",
     .link = "access",
     .event = R"(action = "frequency_ramp", ppb_per_s = 10)"},
    {.name = "fault/ramp-slow",
     .link = "fibre",
     .event = R"(action = "frequency_ramp", ppb_per_s = 1)"},
});

}  // namespace

std::span<const LinkCase> get_link_cases() { return kCases; }

LinkCase find_link_case(std::string_view name) {
  const auto* const found = std::ranges::find(kCases, name, &LinkCase::name);
  if (found == kCases.end()) throw std::out_of_range(fmt::format("no link case is named {}", name));
  return *found;
}

lab::Scenario make_scenario(const LinkCase& link_case) {
  std::string text =
      fmt::format(R"(
duration_s = {}
warmup_s = {}
radio_rate_hz = {}
node = [
  {{ name = "server", role = "grandmaster", oscillator = "{}" {} }},
  {{ name = "client", role = "radio", oscillator = "{}", link = "{}", parents = ["server"] }},
]
)",
                  link_case.duration_s, link_case.warmup_s, link_case.rate_hz, link_case.server,
                  link_case.bursts, link_case.client, link_case.link);
  if (!link_case.event.empty()) {
    const bool is_on_server = link_case.event.find("set_burst") != std::string_view::npos;
    text += fmt::format(R"(event = [{{ at_s = 200, duration_s = {}, nodes = ["{}"], {} }}])",
                        link_case.event_s, is_on_server ? "server" : "client", link_case.event);
  }
  return lab::parse_scenario(text.append(kClasses));
}

}  // namespace synctree::bench
