#include "lab/model/path.hpp"

#include <algorithm>

#include "ptp/wire/message.hpp"

namespace synctree::lab {
namespace {

/// Returns the completed share of a ramp that starts at `start`.
double compute_ramp_share(ScenarioTime start, Duration ramp, ScenarioTime time) {
  if (time < start) return 0;
  return time - start >= ramp ? 1 : to_nanoseconds(time - start) / to_nanoseconds(ramp);
}

double draw_queueing_ns(const Jitter& jitter, RandomStream& random) {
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

}  // namespace

PacketClass classify_packet(std::span<const std::uint8_t> payload) {
  if (payload.empty()) return PacketClass::kTiming;
  const auto type = static_cast<MessageType>(payload[0] & 0x0F);
  if (type == MessageType::kAnnounce) return PacketClass::kAnnounce;
  return type == MessageType::kSignaling ? PacketClass::kSignaling : PacketClass::kTiming;
}

double draw_jitter_ns(const Jitter& jitter, RandomStream& random) {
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
    case JitterModel::kNone:
      break;
  }
  return 0;
}

double PathDescription::compute_floor_ns(ScenarioTime time) const {
  double shifted_floor_ns = floor_ns;
  for (const DelayShift& shift : shifts) {
    shifted_floor_ns += shift.delay_ns * (compute_ramp_share(shift.span.start, shift.ramp, time) -
                                          compute_ramp_share(shift.span.end, shift.ramp, time));
  }
  return std::max(shifted_floor_ns, 0.0);
}

Transit Path::draw_transit(ScenarioTime egress_time, PacketClass packet_class,
                           std::uint64_t packet_key) {
  if (is_within_any(description_.partitions, egress_time)) return {};
  const Impairments* impairments = &description_.impairments;
  for (const ImpairmentOverride& candidate : description_.overrides) {
    if (candidate.span.contains(egress_time)) impairments = &candidate.impairments;
  }
  const PacketFaults& faults = impairments->faults;
  RandomStream random(
      derive_seed(description_.seed + packet_key, static_cast<std::uint64_t>(egress_time.count())));
  if (random.draw_bernoulli(faults.loss)) return {};
  if (packet_class == PacketClass::kSignaling && random.draw_bernoulli(faults.signaling_loss)) {
    return {};
  }

  Transit transit{.copy_count = random.draw_bernoulli(faults.duplicate) ? 2U : 1U};
  const double floor_ns = description_.compute_floor_ns(egress_time);
  for (Duration& delay : std::span(transit.delays).first(transit.copy_count)) {
    double delay_ns = floor_ns + draw_jitter_ns(impairments->jitter, random);
    for (BurstWindow& burst : description_.bursts) {
      if (burst.span.contains(egress_time) && burst.process.is_on(egress_time)) {
        delay_ns += random.draw_uniform(burst.process.get_delay_ns());
      }
    }
    if (packet_class != PacketClass::kTiming &&
        random.draw_bernoulli(faults.control_delay_probability)) {
      delay_ns += random.draw_uniform(faults.control_delay_s) * 1e9;
    }
    delay = round_to_duration(delay_ns);
  }
  return transit;
}

}  // namespace synctree::lab
