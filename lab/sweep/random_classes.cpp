// Each draw is a statement of its own, because the order in which arguments are evaluated depends
// on the compiler.
#include "lab/sweep/random_classes.hpp"

#include <fmt/format.h>

#include <numbers>

#include "lab/model/oscillator.hpp"
#include "lab/model/path.hpp"
#include "ptp/wire/message.hpp"

namespace synctree::lab {
namespace {

/// Each member is the upper limit of a draw.
struct OscillatorGrade {
  double offset_ppb;
  double white_fm_ppb;
  double random_walk_ppb;
  double wobble_ppb;
  double temperature_ppb_per_c;
};

constexpr OscillatorGrade kOcxo{1000, 0.05, 0.02, 2, 0.5};
constexpr OscillatorGrade kTcxo{4600, 0.6, 0.15, 5, 10};
constexpr OscillatorGrade kCrystal{25'000, 3, 0.6, 10, 30};
constexpr OscillatorGrade kUncompensatedCrystal{80'000, 30, 2, 100, 150};
constexpr double kAgeingPpbPerDay = 1;

struct OscillatorDraw {
  std::string keys;
  OscillatorLimits limits;
};

OscillatorDraw draw_noisy_oscillator(RandomChoices& random, const ScheduleProfile& profile,
                                     const OscillatorGrade& grade) {
  const auto draw_share = [&](double limit) { return random.draw_rounded({limit / 10, limit}); };
  const double white_ppb = draw_share(grade.white_fm_ppb);
  const double walk_ppb = draw_share(grade.random_walk_ppb);
  const double wobble_ppb = draw_share(grade.wobble_ppb);
  const double ppb_per_c = draw_share(grade.temperature_ppb_per_c);
  const double period_s = random.draw_element({60.0, 100.0, 300.0, 700.0});
  const double trend_ppb_per_s =
      ppb_per_c * kMaxRampCPerMin / to_seconds(1min) + kAgeingPpbPerDay / to_seconds(24h);
  return {fmt::format("offset_ppb = {}, ageing_ppb_per_day = {}, white_fm_ppb = {}, "
                      "random_walk_ppb = {}, wobble_ppb = {}, wobble_period_s = {}, "
                      "wobble_in_phase = {}, temperature_ppb_per_c = {}, ambient_swing_c = 1",
                      grade.offset_ppb, kAgeingPpbPerDay, white_ppb, walk_ppb, wobble_ppb, period_s,
                      random.draw_bernoulli(0.3), ppb_per_c),
          {grade.offset_ppb + kRandomWalkLimitPpb + wobble_ppb + ppb_per_c +
               trend_ppb_per_s * profile.max_duration_s,
           walk_ppb + trend_ppb_per_s +
               2 * std::numbers::pi * (wobble_ppb / period_s + ppb_per_c / kAmbientPeriodS),
           kWhiteFmClipSigmas * white_ppb}};
}

/// The drift and the wander are square waves between their limits.
OscillatorDraw draw_extreme_oscillator(RandomChoices& random, const ScheduleProfile& profile,
                                       const OscillatorGrade& grade) {
  const double drift_ppb_per_s =
      random.draw_rounded({grade.random_walk_ppb / 20, 10 * grade.random_walk_ppb});
  const double wander_ppb = random.draw_rounded({grade.white_fm_ppb / 5, 3 * grade.white_fm_ppb});
  const double drift_period_s = random.draw_rounded({4, profile.is_long ? 4000.0 : 1000.0});
  const double wander_period_s = random.draw_rounded({2, 1000});
  const double offset_ppb = random.draw_element({-grade.offset_ppb, grade.offset_ppb});
  const double sign = random.draw_element({-1, 1});
  return {fmt::format("constant_offset_ppb = {}, square_drift_ppb_per_s = {}, "
                      "square_drift_period_s = {}, square_wander_ppb = {}, "
                      "square_wander_period_s = {}",
                      offset_ppb, sign * drift_ppb_per_s, drift_period_s, sign * wander_ppb,
                      wander_period_s),
          {grade.offset_ppb + drift_ppb_per_s * drift_period_s / 2, drift_ppb_per_s, wander_ppb}};
}

std::string draw_timestamp_bias(RandomChoices& random, const ScheduleProfile& profile) {
  if (profile.uses_basic_keys || !random.draw_bernoulli(profile.limit_sign == 0 ? 0.05 : 0.5)) {
    return "";
  }
  // Every node is told the largest bias of any node, so they all share one magnitude.
  constexpr int kBiasNs = 40;
  const int transmit_ns = random.draw_element({-kBiasNs, kBiasNs});
  return fmt::format(", timestamp_bias_ns = {{ transmit = {}, receive = {} }}", transmit_ns,
                     random.draw_element({-kBiasNs, kBiasNs}));
}

std::string draw_switch_jitter(RandomChoices& random) {
  const char* model = random.draw_element({"fifo", "priority"});
  const std::size_t switch_count = random.draw_integer(1, random.draw_element({3, 3, 10}));
  const int frame_ns = random.draw_element({120, 1200, 12000});
  return fmt::format(R"({{ model = "{}", switches = {}, frame_ns = {}, load = {:.2f} }})", model,
                     switch_count, frame_ns,
                     random.draw_uniform({0.05, random.draw_element({0.6, 0.6, 0.95})}));
}

std::string draw_jitter(RandomChoices& random, const ScheduleProfile& profile, double scale_ns) {
  if (!profile.uses_basic_keys && random.draw_bernoulli(0.04)) {
    const double period_ns =
        random.draw_element({125e3, 500e3, 1e6, 2e6, 2.5e6, 5e6, 10e6, 15.625e6});
    return fmt::format(R"({{ model = "slotted", period_ns = {}, open_ratio = {} }})", period_ns,
                       random.draw_rounded({profile.floor_window_s ? 0.1 : 0.02, 0.8}));
  }
  switch (random.draw_integer(0, scale_ns < 100 ? 2 : 4)) {
    case 0:
      return fmt::format(R"({{ model = "exponential", mean_ns = {:.0f} }})", scale_ns);
    case 1: {
      const double shape = std::min(4.0, random.draw_uniform({0.5, 5}));
      return fmt::format(R"({{ model = "gamma", shape = {:.2f}, scale_ns = {:.1f} }})", shape,
                         scale_ns / (shape * shape));
    }
    case 2:
      return fmt::format(R"({{ model = "uniform", range_ns = [0, {:.0f}] }})", scale_ns);
    default:
      return draw_switch_jitter(random);
  }
}

std::string draw_packet_faults(RandomChoices& random) {
  if (!random.draw_bernoulli(0.25)) return random.draw_element({"", ", loss = 0.0005"});
  std::string text = fmt::format(", loss = {}", random.draw_rounded({0.002, 0.1}));
  text += fmt::format(", duplicate = {}", random.draw_rounded({0.002, 0.2}));
  text += fmt::format(", signaling_loss = {:.2f}", random.draw_uniform({0, 0.3}));
  return text + fmt::format(", control_delay = {{ probability = {:.2f}, range_s = [0.1, 5] }}",
                            random.draw_uniform({0, 0.3}));
}

std::string draw_path_devices(RandomChoices& random, double ns_per_byte) {
  std::string text;
  if (ns_per_byte > 0) text += fmt::format(", ns_per_byte = {}", ns_per_byte);
  if (random.draw_bernoulli(0.06)) {
    text += fmt::format(", ecmp_ns = [{}]", random.draw_rounded({200, 50'000}));
  }
  if (random.draw_bernoulli(0.08)) {
    const bool is_two_step = random.draw_bernoulli(0.5);
    text += fmt::format(", transparent_clock = {{ two_step = {}, frequency_error_ppm = {} }}",
                        is_two_step, random.draw_element({-100, -5, 0, 5, 100}));
  }
  return text;
}

std::string draw_round_trip_keys(RandomChoices& random, const ScheduleProfile& profile,
                                 double round_trip_ns, LinkExcess excess) {
  round_trip_ns += excess.round_trip_ns > 0 || profile.limit_sign != 0
                       ? excess.round_trip_ns
                       : -random.draw_element({0, 20, 50, 50, 200, 1000});
  std::string keys;
  if (profile.survey_cap != SurveyCap::kNone) {
    const double allowance_ns = random.draw_rounded({10, 2000});
    keys = fmt::format(", cooling_allowance_ns = {}", allowance_ns);
    if (profile.survey_cap == SurveyCap::kAtFloor && excess.round_trip_ns == 0)
      round_trip_ns -= allowance_ns;
  }
  return keys + fmt::format(", min_round_trip_ns = {}", round_trip_ns);
}

}  // namespace

std::string draw_reference(RandomChoices& random, const ScheduleProfile& profile,
                           double max_offset_ppb, double excess_error_ns) {
  const double max_error_ns = random.draw_element({10, 40, 40, 100, 250});
  double error_ns = profile.limit_sign == 0 ? std::round(random.draw_symmetric(max_error_ns))
                                            : -profile.limit_sign * max_error_ns;
  if (excess_error_ns > 0) error_ns = std::copysign(max_error_ns + excess_error_ns, error_ns);
  const double wander_ppb = random.draw_element({0.02, 2.5, 2.5});
  return fmt::format(
      "{{ phase_offset_ns = {}{}, declared = {{ max_offset_ppb = {}, max_drift_ppb_per_s = 0, "
      "max_wander_ppb = {}, max_error_ns = {} }} }}",
      error_ns, draw_timestamp_bias(random, profile), max_offset_ppb, wander_ppb, max_error_ns);
}

std::string draw_oscillator(RandomChoices& random, const ScheduleProfile& profile, Role role,
                            double understatement) {
  OscillatorGrade grade = random.draw_bernoulli(role == Role::kRelay ? 0.8 : 0.2) ? kOcxo : kTcxo;
  if (random.draw_bernoulli(0.12)) grade = random.draw_element({kCrystal, kUncompensatedCrystal});
  auto [keys, limits] = profile.limit_sign == 0 || profile.uses_basic_keys
                            ? draw_noisy_oscillator(random, profile, grade)
                            : draw_extreme_oscillator(random, profile, grade);
  limits.*random.draw_element({&OscillatorLimits::max_offset_ppb,
                               &OscillatorLimits::max_drift_ppb_per_s,
                               &OscillatorLimits::max_wander_ppb}) /= understatement;
  // The least margin covers the rounding of the printed values.
  const double margin = profile.limit_sign == 0 && random.draw_bernoulli(0.3) ? 1.2 : 1.00001;
  return fmt::format(
      "{{ {}{}, declared = {{ max_offset_ppb = {:.7g}, max_drift_ppb_per_s = {:.7g}, "
      "max_wander_ppb = {:.7g} }} }}",
      keys, draw_timestamp_bias(random, profile), margin * limits.max_offset_ppb,
      margin * limits.max_drift_ppb_per_s, margin * limits.max_wander_ppb);
}

std::string draw_link(RandomChoices& random, const ScheduleProfile& profile, LinkExcess excess) {
  std::string impairments;
  const double max_scale_ns = profile.limit_sign == 0 ? random.draw_element({1000, 3000, 20'000})
                                                      : random.draw_element({10, 10, 1000});
  for (const char* direction : {"down", "up"}) {
    const double scale_ns = random.draw_log_uniform({max_scale_ns / 20, max_scale_ns});
    impairments +=
        fmt::format(", jitter_{} = {}", direction, draw_jitter(random, profile, scale_ns));
  }
  impairments += draw_packet_faults(random);
  const double ns_per_byte = !profile.uses_basic_keys && random.draw_bernoulli(0.2)
                                 ? random.draw_element({1, 8, 16, 80})
                                 : 0;
  if (!profile.uses_basic_keys) impairments += draw_path_devices(random, ns_per_byte);
  if (excess.asymmetry_ns + excess.round_trip_ns == 0 && random.draw_bernoulli(0.08)) {
    const double floor_ns = random.draw_element({150, 150, 150, 1000, 30'000});
    const double share = profile.limit_sign == 0 ? random.draw_symmetric(1) : profile.limit_sign;
    return fmt::format("{{ floor_ns = {}, asymmetry_ns = {:.0f}{} }}", floor_ns, share * floor_ns,
                       impairments);
  }

  const double floor_ns = excess.asymmetry_ns + random.draw_rounded({kMinFloorNs, 2e6});
  const double max_asymmetry_ns = random.draw_element({0, 10, 30, 60, 100, 300});
  std::string asymmetry = fmt::format("[-{0}, {0}]", max_asymmetry_ns);
  if (profile.limit_sign != 0 || excess.asymmetry_ns > 0) {
    const double sign = profile.limit_sign == 0 ? random.draw_element({-1, 1}) : profile.limit_sign;
    asymmetry = fmt::to_string(sign * (max_asymmetry_ns + excess.asymmetry_ns));
  }
  std::string declared = fmt::format("max_asymmetry_ns = {}", max_asymmetry_ns);
  if (profile.floor_window_s) {
    declared += fmt::format(", floor_window_s = {}", *profile.floor_window_s);
  }
  const bool declares_round_trip =
      profile.floor_window_s ? random.draw_bernoulli(0.25) : !profile.is_commissioned;
  const bool is_capped = profile.survey_cap != SurveyCap::kNone;
  if (declares_round_trip || is_capped || excess.round_trip_ns > 0) {
    const double padding_ns =
        profile.has_third_parties ? 0 : ns_per_byte * (kEventMessageSize - kBareEventMessageSize);
    declared += draw_round_trip_keys(random, profile, 2 * (floor_ns + padding_ns), excess);
  }
  return fmt::format("{{ floor_ns = {}, asymmetry_ns = {}{}, declared = {{ {} }} }}", floor_ns,
                     asymmetry, impairments, declared);
}

double draw_queue_delay_ns(RandomChoices& random) {
  return random.draw_rounded({random.draw_element({100.0, 5000.0}), 5e6});
}

std::string draw_queue_keys(RandomChoices& random, const ScheduleProfile& profile,
                            double delay_ns) {
  if (profile.uses_basic_keys || random.draw_bernoulli(0.6)) {
    const double narrow_spread_ns = std::min(delay_ns, random.draw_rounded({10, 10'000}));
    const double spread_ns = random.draw_element({0.0, narrow_spread_ns, 0.9 * delay_ns, delay_ns});
    return fmt::format("delay_ns = [{:.0f}, {:.0f}]", delay_ns - spread_ns, delay_ns);
  }
  const std::string_view shape =
      random.draw_element({"pinned", "growing", "growing", "sawtooth", "steps"});
  std::string keys = fmt::format(R"(delay_ns = [{:.0f}, {:.0f}], shape = "{}")",
                                 random.draw_element({0.0, 0.0, delay_ns / 2}), delay_ns, shape);
  if (shape == "growing") {
    keys += fmt::format(", growth_ns_per_s = {:.4g}", delay_ns / random.draw_rounded({1, 1000}));
  } else if (shape != "pinned") {
    keys += fmt::format(", period_s = {}", random.draw_rounded({0.05, 60}));
  }
  if (shape == "steps") keys += fmt::format(", level_count = {}", random.draw_integer(2, 6));
  return keys;
}

std::string draw_burst(RandomChoices& random, const ScheduleProfile& profile) {
  const std::string keys = draw_queue_keys(random, profile, draw_queue_delay_ns(random));
  const double max_on_s =
      profile.floor_window_s ? *profile.floor_window_s / 2 : random.draw_element({15, 15, 15, 300});
  const double on_s = max_on_s * random.draw_rounded({0.002, 0.3});
  const double off_s = on_s * random.draw_rounded({random.draw_element({0.07, 1.0, 1.0}), 8});
  if (random.draw_bernoulli(0.3)) {
    return fmt::format(
        R"({{ {}, on_s = {{ model = "pareto", min = {:.3g}, shape = {:.2f}, max = {} }}, )"
        R"(off_s = {{ model = "pareto", min = {:.3g}, shape = 1.5 }} }})",
        keys, on_s / 3, random.draw_uniform({1.1, 2}), max_on_s, off_s / 3);
  }
  return fmt::format(R"({{ {}, on_s = {{ model = "exponential", mean = {:.3g}, max = {} }}, )"
                     R"(off_s = {{ model = "exponential", mean = {:.3g}, min = {:.3g} }} }})",
                     keys, on_s, max_on_s, 0.75 * off_s, 0.25 * off_s);
}

}  // namespace synctree::lab
