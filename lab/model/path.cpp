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

double draw_route_delay_ns(const EcmpRoutes& ecmp, RandomStream& random) {
  if (ecmp.count == 0) return 0;
  const std::uint64_t route_index = random.draw_bits() % (ecmp.count + 1);
  return route_index == ecmp.count ? 0 : ecmp.extra_delays_ns[route_index];
}

}  // namespace

PacketClass classify_packet(std::span<const std::uint8_t> payload) {
  if (payload.empty()) return PacketClass::kTiming;
  const auto type = static_cast<MessageType>(payload[0] & 0x0F);
  if (type == MessageType::kAnnounce) return PacketClass::kAnnounce;
  return type == MessageType::kSignaling ? PacketClass::kSignaling : PacketClass::kTiming;
}

double PathDescription::compute_floor_ns(ScenarioTime time, std::size_t size) const {
  double shifted_floor_ns = floor_ns;
  for (const DelayShift& shift : shifts) {
    shifted_floor_ns += shift.delay_ns * (compute_ramp_share(shift.span.start, shift.ramp, time) -
                                          compute_ramp_share(shift.span.end, shift.ramp, time));
  }
  const std::size_t extra_size = std::max(size, kBareEventMessageSize) - kBareEventMessageSize;
  return std::max(shifted_floor_ns, 0.0) + ns_per_byte * static_cast<double>(extra_size);
}

Transit Path::draw_transit(ScenarioTime egress_time, PacketClass packet_class,
                           std::uint64_t packet_key, std::size_t size) {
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
  const double floor_ns = description_.compute_floor_ns(egress_time, size);
  const JitterContext context{egress_time, description_.seed, description_.trace_delays_ns};
  for (std::uint32_t copy_index = 0; copy_index < transit.copy_count; ++copy_index) {
    double queueing_ns = draw_jitter_ns(impairments->jitter, context, random);
    for (BurstWindow& burst : description_.bursts) {
      if (!burst.span.contains(egress_time)) continue;
      queueing_ns += burst.process.draw_delay_ns(egress_time, random);
    }
    double delay_ns = floor_ns + draw_route_delay_ns(description_.ecmp, random) + queueing_ns;
    if (packet_class != PacketClass::kTiming &&
        random.draw_bernoulli(faults.control_delay_probability)) {
      delay_ns += random.draw_uniform(faults.control_delay_s) * 1e9;
    }
    if (copy_index > 0) delay_ns += random.draw_uniform(faults.duplicate_delay_s) * 1e9;
    transit.delays[copy_index] = round_to_duration(delay_ns);
    transit.corrections_ns[copy_index] = queueing_ns * description_.correction_scale;
  }
  return transit;
}

}  // namespace synctree::lab
