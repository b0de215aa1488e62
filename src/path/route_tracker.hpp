// Carries lower limits on the one-way delays from packet to packet, on a link whose route can
// change. docs/error-bound.md has the proof.
#pragma once

#include <boost/circular_buffer.hpp>

#include "path/calibration.hpp"

namespace synctree {

/// A reroute that shortens one direction lengthens the other, or refutes the floor. So a packet
/// with a provably short delay shows that the opposite direction is still long. A limit applies
/// only to the packets between two such proofs.
class RouteTracker {
 public:
  /// At `time`, the floor of one direction was at least `min_delay_ns`.
  struct Proof {
    OscillatorTime time;
    double min_delay_ns = 0;
  };
  struct Criteria {
    /// A proof that is within this of a limit renews the limit.
    double tolerance_ns = 0;
    std::optional<double> calibrated_delay_ns;
  };
  /// The true delay of each of `samples` is at least `min_delay_ns`.
  struct VerifiedSamples {
    std::vector<Sample> samples;
    double min_delay_ns = 0;
  };

  /// Keeps `sample` until a later proof.
  void add_sample(const Sample& sample);
  /// Takes a proof about `direction`. It starts a limit, raises it, renews it or has no effect.
  [[nodiscard]] VerifiedSamples add_proof(Direction direction, Proof proof,
                                          const Criteria& criteria);
  /// Ends each limit whose last proof is a horizon old, or so old that a link with `rate_limits`
  /// cannot renew it. The next proof then starts a lower one.
  void expire_limits(OscillatorTime now, const OscillatorLimits& rate_limits, double tolerance_ns);

  [[nodiscard]] std::optional<double> find_min_delay_ns(Direction direction) const {
    const std::optional<Proof>& limit = limits_[direction];
    return limit ? std::optional{limit->min_delay_ns} : std::nullopt;
  }

 private:
  static constexpr std::size_t kMaxPendingCount = 64;
  using Samples = boost::circular_buffer<Sample>;

  PerDirection<std::optional<Proof>> limits_;  ///< With the time of the last proof.
  PerDirection<Samples> pending_{Samples{kMaxPendingCount}, Samples{kMaxPendingCount}};
};

}  // namespace synctree
