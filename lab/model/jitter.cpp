#include "lab/model/jitter.hpp"

#include <cmath>

namespace synctree::lab {
namespace {

constexpr double kMaxSlotFrequencyError = 5e-6;

double draw_mixed_queueing_ns(const Jitter& jitter, RandomStream& random) {
  double delay_ns = 0;
  for (std::uint32_t index = 0; index < jitter.switch_count; ++index) {
    while (random.draw_bernoulli(jitter.load)) {
      const auto classes = std::span(jitter.frame_classes).first(jitter.frame_class_count);
      const auto frame =
          std::ranges::upper_bound(classes, random.draw_unit(), {}, &FrameClass::cumulative_share);
      delay_ns += frame->frame_ns * random.draw_unit();
      if (jitter.model == JitterModel::kPriority) break;
    }
  }
  return delay_ns;
}

double draw_queueing_ns(const Jitter& jitter, RandomStream& random) {
  if (jitter.frame_class_count > 0) return draw_mixed_queueing_ns(jitter, random);
  // A uniform draw below `load` queues one frame. Given that, it is uniform below `load`, so it
  // also gives the remaining share of that frame.
  double draw_sum = 0;
  for (std::uint32_t remaining_count = jitter.switch_count; remaining_count > 0;) {
    const double draw = random.draw_unit();
    const bool is_queued = draw < jitter.load;
    draw_sum += draw * static_cast<double>(is_queued);
    remaining_count -= static_cast<std::uint32_t>(!is_queued || jitter.model != JitterModel::kFifo);
  }
  return jitter.load == 0 ? 0 : draw_sum * jitter.scale_ns / jitter.load;
}

/// Returns the fractional part of `cycle_count`, in [0, 1].
double compute_cycle_phase(double cycle_count) { return cycle_count - std::floor(cycle_count); }

double compute_slot_wait_ns(const Jitter& jitter, const JitterContext& context) {
  RandomStream path_random(context.path_seed);
  const double initial_phase = path_random.draw_unit();
  const double period_ns =
      jitter.period_ns * (1 + path_random.draw_symmetric(kMaxSlotFrequencyError));
  const double phase =
      compute_cycle_phase(initial_phase + to_nanoseconds(context.time) / period_ns);
  return phase <= jitter.open_ratio ? 0 : (1 - phase) * period_ns;
}

double read_trace_delay_ns(const Jitter& jitter, const JitterContext& context) {
  const std::uint64_t first_line = RandomStream(context.path_seed).draw_bits() % jitter.trace_size;
  const auto elapsed_line_count =
      static_cast<std::uint64_t>(std::max(to_nanoseconds(context.time), 0.0) / jitter.period_ns);
  return context
      .trace_delays_ns[jitter.trace_offset + (first_line + elapsed_line_count) % jitter.trace_size];
}

}  // namespace

double draw_jitter_ns(const Jitter& jitter, const JitterContext& context, RandomStream& random) {
  switch (jitter.model) {
    case JitterModel::kExponential:
      return random.draw_exponential(jitter.scale_ns);
    case JitterModel::kGamma:
      return random.draw_gamma(jitter.shape, jitter.scale_ns);
    case JitterModel::kUniform:
      return random.draw_uniform(jitter.range_ns);
    case JitterModel::kPriority:
    case JitterModel::kFifo:
      return draw_queueing_ns(jitter, random);
    case JitterModel::kSlotted:
      return compute_slot_wait_ns(jitter, context);
    case JitterModel::kTrace:
      return read_trace_delay_ns(jitter, context);
    case JitterModel::kNone:
      break;
  }
  return 0;
}

}  // namespace synctree::lab
