#include "lab/sweep/random_classes.hpp"

#include <fmt/format.h>

#include <numbers>

#include "lab/model/oscillator.hpp"

namespace synctree::lab {
namespace {

/// Each member is the upper limit of a draw.
struct OscillatorGrade {
  const char* name;
  double offset_ppb;
  double white_fm_ppb;
  double random_walk_ppb;
  double wobble_ppb;
  double temperature_ppb_per_c;
};

struct LinkGrade {
  const char* name;
  Interval jitter_scale_ns;
  double max_asymmetry_ns;
  bool is_lossy = false;
};

std::string draw_reference(RandomChoices& random, std::size_t index) {
  const double max_error_ns = random.draw_element({10.0, 40.0, 100.0});
  return fmt::format(
      "\n[oscillator.reference-{}]\nphase_offset_ns = {:.0f}\ndeclared = {{ max_offset_ppb = 10, "
      "max_drift_ppb_per_s = 0, max_wander_ppb = {}, max_error_ns = {} }}\n",
      index, random.draw_symmetric(max_error_ns), kReferenceWanderPpb, max_error_ns);
}

std::string draw_oscillator(RandomChoices& random, const OscillatorGrade& grade) {
  const auto draw_share = [&](double limit) { return random.draw_uniform({limit / 10, limit}); };
  const double white_ppb = draw_share(grade.white_fm_ppb);
  const double walk_ppb = draw_share(grade.random_walk_ppb);
  const double wobble_ppb = draw_share(grade.wobble_ppb);
  const double ppb_per_c = draw_share(grade.temperature_ppb_per_c);
  const double min_period_s = random.draw_element({60.0, 100.0, 300.0});
  const double drift_ppb_per_s =
      walk_ppb + 2 * std::numbers::pi * (wobble_ppb / min_period_s + ppb_per_c / kAmbientPeriodS) +
      ppb_per_c * kMaxRampCPerMin / to_seconds(1min);
  // The least margin covers ageing and the rounding of the printed values.
  const double margin = random.draw_element({1.01, 1.01, 1.5});
  return fmt::format(
      "\n[oscillator.{}]\noffset_ppb = {}\nageing_ppb_per_day = 1\nwhite_fm_ppb = {:.4g}\n"
      "random_walk_ppb = {:.4g}\nwobble_ppb = {:.4g}\nwobble_period_s = [{}, {}]\n"
      "wobble_in_phase = {}\ntemperature_ppb_per_c = {:.4g}\nambient_swing_c = 1\n"
      "declared = {{ max_offset_ppb = {:.0f}, max_drift_ppb_per_s = {:.4g}, "
      "max_wander_ppb = {:.4g} }}\n",
      grade.name, grade.offset_ppb, white_ppb, walk_ppb, wobble_ppb, min_period_s, 2 * min_period_s,
      random.draw_bernoulli(0.3), ppb_per_c, grade.offset_ppb * 1.1, drift_ppb_per_s * margin,
      kWhiteFmClipSigmas * white_ppb * margin);
}

/// Every model leaves about a tenth of the packets or more within `scale_ns` / 5 of the floor.
std::string draw_jitter(RandomChoices& random, double scale_ns) {
  switch (random.draw_integer(0, 4)) {
    case 0:
      return fmt::format(R"({{ model = "exponential", mean_ns = {:.0f} }})", scale_ns);
    case 1: {
      const double shape = random.draw_uniform({0.5, 2.5});
      return fmt::format(R"({{ model = "gamma", shape = {:.2f}, scale_ns = {:.0f} }})", shape,
                         scale_ns / (shape * shape));
    }
    case 2:
      return fmt::format(R"({{ model = "uniform", range_ns = [0, {:.0f}] }})", scale_ns);
    default: {
      const char* model = random.draw_element({"fifo", "priority"});
      const std::size_t switch_count = random.draw_integer(1, 8);
      const double idle_probability = random.draw_uniform({0.12, 0.7});
      return fmt::format(R"({{ model = "{}", switches = {}, frame_ns = {}, load = {:.3f} }})",
                         model, switch_count, random.draw_element({1200, 12000}),
                         1 - std::pow(idle_probability, 1 / static_cast<double>(switch_count)));
    }
  }
}

std::string draw_packet_faults(RandomChoices& random) {
  std::string text = fmt::format("loss = {:.4f}\n", random.draw_log_uniform({0.002, 0.05}));
  text += fmt::format("duplicate = {:.3f}\n", random.draw_log_uniform({0.002, 0.2}));
  text += fmt::format("signaling_loss = {:.2f}\n", random.draw_uniform({0, 0.3}));
  return text + fmt::format("control_delay = {{ probability = {:.2f}, range_s = [0.1, 5] }}\n",
                            random.draw_uniform({0, 0.3}));
}

std::string draw_link(RandomChoices& random, const LinkGrade& grade) {
  const bool declares_floor = random.draw_bernoulli(0.25);
  const double floor_ns = std::round(random.draw_log_uniform({kMinFloorNs, 300'000}));
  const double asymmetry_ns = std::round(random.draw_uniform({0, grade.max_asymmetry_ns}));
  std::string text =
      fmt::format("\n[link.{0}]\nfloor_ns = [{1}, {2}]\nasymmetry_ns = [-{3}, {3}]\n", grade.name,
                  floor_ns, floor_ns * (declares_floor ? 1 : 4), asymmetry_ns);
  for (const char* direction : {"down", "up"}) {
    const double scale_ns = random.draw_log_uniform(grade.jitter_scale_ns);
    text += fmt::format("jitter_{} = {}\n", direction, draw_jitter(random, scale_ns));
  }
  text +=
      grade.is_lossy || random.draw_bernoulli(0.2) ? draw_packet_faults(random) : "loss = 0.0005\n";
  return text +
         fmt::format("declared = {{ max_asymmetry_ns = {}{} }}\n",
                     asymmetry_ns + random.draw_element({0, 10, 40}),
                     declares_floor ? fmt::format(", min_round_trip_ns = {}", 2 * floor_ns) : "");
}

std::string draw_fixed_model_links(RandomChoices& random) {
  const std::size_t switch_count = random.draw_integer(4, 10);
  return fmt::format(R"(
[link.direct]
floor_ns = [100, 200]
asymmetry_ns = [-90, 90]
jitter_down = {{ model = "exponential", mean_ns = 200 }}
jitter_up = {{ model = "exponential", mean_ns = 50 }}

[link.undeclared]
floor_ns = [20000, 60000]
asymmetry_ns = [-15000, 15000]
jitter_down = {{ model = "exponential", mean_ns = 1000 }}
jitter_up = {{ model = "exponential", mean_ns = 1000 }}

[link.congested]
floor_ns = [50000, 400000]
asymmetry_ns = [-50, 50]
jitter_down = {{ model = "fifo", switches = {0}, frame_ns = 12000, load = {1:.2f} }}
jitter_up = {{ model = "fifo", switches = {0}, frame_ns = 12000, load = 0.3 }}
declared = {{ max_asymmetry_ns = 60 }}
)",
                     switch_count, random.draw_uniform({0.5, 0.9}));
}

std::string draw_bursts(RandomChoices& random) {
  const double max_delay_ns = random.draw_element({2e4, 2e5, 2e6, 2e6});
  const double mean_on_s = random.draw_uniform({0.2, 3});
  return fmt::format(R"(
[burst.exponential]
delay_ns = [0, {:.0f}]
on_s = {{ model = "exponential", mean = {:.2f}, max = 15 }}
off_s = {{ model = "exponential", mean = {:.2f}, min = 0.5 }}

[burst.pareto]
delay_ns = [0, 2000000]
on_s = {{ model = "pareto", min = 0.3, shape = {:.2f}, max = 15 }}
off_s = {{ model = "pareto", min = 1.5, shape = 1.5, max = 60 }}

[burst.saturated]
delay_ns = [0, 2000000]

[burst.standing]
delay_ns = [200000, 2000000]
)",
                     max_delay_ns, mean_on_s, 2 * mean_on_s, random.draw_uniform({1.1, 2}));
}

}  // namespace

std::string draw_classes(RandomChoices& random) {
  std::string text;
  for (std::size_t index = 0; index < kMaxGrandmasterCount; ++index) {
    text += draw_reference(random, index);
  }
  for (const OscillatorGrade& grade : {OscillatorGrade{"ocxo", 1000, 0.05, 0.02, 2, 0.5},
                                       OscillatorGrade{"tcxo", 4600, 0.6, 0.15, 5, 10},
                                       OscillatorGrade{"xo", 25'000, 3, 0.6, 10, 30}}) {
    text += draw_oscillator(random, grade);
  }
  for (const LinkGrade& grade :
       {LinkGrade{"core", {50, 1000}, 30}, LinkGrade{"metro", {300, 1500}, 60},
        LinkGrade{"access", {500, 5000}, 200}, LinkGrade{"lossy", {300, 1500}, 60, true}}) {
    text += draw_link(random, grade);
  }
  text += draw_fixed_model_links(random);
  return text + draw_bursts(random);
}

}  // namespace synctree::lab
