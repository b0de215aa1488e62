// Alternatives to LinkEstimator. journal/estimator-alternatives.md has their results.
#pragma once

#include <limits>

#include "bench/alternatives/estimation/link_trace.hpp"
#include "estimation/delay_sample.hpp"

namespace synctree::bench {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// The apparent delays of one exchange, relative to the true phase at the first exchange.
struct DelayPair {
  estimation::DelaySample downstream;
  estimation::DelaySample upstream;
};

struct PhaseResult {
  double phase_ns = 0;
  double bound_ns = kInfinity;
};

/// A phase and a rate. The servos start at the true values, which spares them acquisition.
struct LinearClock {
  double time_s = 0;
  double phase_ns = 0;
  double rate_ppb = 0;

  [[nodiscard]] double compute_phase(double other_time_s) const {
    return phase_ns + rate_ppb * (other_time_s - time_s);
  }
  void advance_to(double other_time_s) {
    *this = {other_time_s, compute_phase(other_time_s), rate_ppb};
  }
};

/// Takes the lowest delay of each direction in a window, and steers a PI loop with their
/// difference.
class MinimumFilterServo {
 public:
  MinimumFilterServo(double rate_ppb, double window_s, double gain)
      : window_s_(window_s), gain_(gain), clock_{.rate_ppb = rate_ppb} {}

  PhaseResult update_phase(const DelayPair& pair, double time_s) {
    downstream_ns_ = std::min(
        downstream_ns_, pair.downstream.delay_ns + clock_.compute_phase(pair.downstream.time_s));
    upstream_ns_ =
        std::min(upstream_ns_, pair.upstream.delay_ns - clock_.compute_phase(pair.upstream.time_s));
    if (time_s - clock_.time_s >= window_s_) {
      const double offset_ns = (upstream_ns_ - downstream_ns_) / 2;
      clock_.advance_to(time_s);
      clock_.phase_ns += gain_ * offset_ns;
      clock_.rate_ppb += gain_ * gain_ / 2 * offset_ns / window_s_;
      downstream_ns_ = upstream_ns_ = kInfinity;
    }
    return {clock_.compute_phase(time_s)};
  }

 private:
  double window_s_;
  double gain_;
  LinearClock clock_;
  double downstream_ns_ = kInfinity;
  double upstream_ns_ = kInfinity;
};

/// A Kalman filter on two-way offsets. The excess round trip gates and weights each exchange.
class GatedKalmanFilter {
 public:
  GatedKalmanFilter(double rate_ppb, double gate_ns, double random_walk_ppb)
      : gate_ns_(gate_ns),
        walk_variance_(random_walk_ppb * random_walk_ppb),
        clock_{.rate_ppb = rate_ppb} {}

  PhaseResult update_phase(const DelayPair& pair, double time_s) {
    const double step_s = time_s - clock_.time_s;
    clock_.advance_to(time_s);
    phase_variance_ += (2 * covariance_ + rate_variance_ * step_s) * step_s;
    covariance_ += rate_variance_ * step_s;
    rate_variance_ += walk_variance_ * step_s;

    const double downstream_ns =
        pair.downstream.delay_ns + clock_.compute_phase(pair.downstream.time_s);
    const double upstream_ns = pair.upstream.delay_ns - clock_.compute_phase(pair.upstream.time_s);
    floor_ns_ = std::min(floor_ns_, downstream_ns + upstream_ns);
    const double excess_ns = downstream_ns + upstream_ns - floor_ns_;
    if (excess_ns <= gate_ns_ && time_s > kFloorLearningS) {
      const double variance = phase_variance_ + kNoiseVariance + excess_ns * excess_ns / 12;
      const double offset_ns = (upstream_ns - downstream_ns) / 2;
      clock_.phase_ns += phase_variance_ / variance * offset_ns;
      clock_.rate_ppb += covariance_ / variance * offset_ns;
      rate_variance_ -= covariance_ * covariance_ / variance;
      covariance_ *= 1 - phase_variance_ / variance;
      phase_variance_ *= 1 - phase_variance_ / variance;
    }
    return {clock_.phase_ns};
  }

 private:
  static constexpr double kNoiseVariance = 400;
  static constexpr double kFloorLearningS = 30;

  double gate_ns_;
  double walk_variance_;
  LinearClock clock_;
  double floor_ns_ = kInfinity;
  double phase_variance_ = 1e4;
  double covariance_ = 0;
  double rate_variance_ = 10;
};

}  // namespace synctree::bench
