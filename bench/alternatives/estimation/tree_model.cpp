#include "bench/alternatives/estimation/tree_model.hpp"

#include "bench/alternatives/estimation/estimators.hpp"
#include "estimation/link_estimator.hpp"
#include "path/link_bound.hpp"
#include "util/quantile.hpp"

namespace synctree::bench {
namespace {

constexpr double kSeriesRateHz = 16;
/// What all standbys together may add to the active rate.
constexpr double kRadioStandbyShare = 0.25;
constexpr double kRelayStandbyShare = 1;
/// A steered parent declares its corrections as wander.
constexpr OscillatorLimits kSteeredClock{1000, 0, 100};

/// A node's or a link's error and bound at `kSeriesRateHz`.
struct Series {
  std::vector<double> errors_ns;
  std::vector<double> bounds_ns;
};

std::size_t to_index(lab::ScenarioTime time) {
  return static_cast<std::size_t>(to_seconds(time) * kSeriesRateHz);
}

/// Replaces the parent's oscillator with a clock that slews toward its estimate.
void steer_remote_clock(LinkTrace& trace, const Series& parent) {
  trace.limits.remote_oscillator = kSteeredClock;
  const double scale =
      to_seconds(trace.exchanges.back().true_time - trace.exchanges.front().true_time) /
      to_seconds(trace.exchanges.back().true_remote - trace.exchanges.front().true_remote);
  double error_ns = 0;
  lab::ScenarioTime previous_time{};
  for (Exchange& exchange : trace.exchanges) {
    const double max_slew_ns =
        kSteeredClock.max_wander_ppb * to_seconds(exchange.true_time - previous_time);
    previous_time = exchange.true_time;
    error_ns += std::clamp(parent.errors_ns[to_index(exchange.true_time)] - error_ns, -max_slew_ns,
                           max_slew_ns);
    const RemoteTime raw = exchange.true_remote;
    for (RemoteTime* time : {&exchange.downstream_transmit, &exchange.upstream_receive}) {
      *time = RemoteTime{exchange.true_time} +
              round_to_duration(error_ns + scale * to_nanoseconds(*time - raw));
    }
    exchange.true_remote = RemoteTime{exchange.true_time};
  }
}

double compute_offset_ns(const LinkTrace& trace, RemoteTime remote, OscillatorTime local) {
  return to_nanoseconds(remote - trace.exchanges[0].true_remote -
                        (local - trace.exchanges[0].true_local));
}

/// Returns the error and the bound after each exchange.
template <typename Servo>
std::vector<PhaseResult> run_servo(const LinkTrace& trace, Servo servo) {
  const auto to_time_s = [&](OscillatorTime time) {
    return to_seconds(time - trace.exchanges[0].true_local);
  };
  std::vector<PhaseResult> results(trace.exchanges.size());
  std::ranges::transform(trace.exchanges, results.begin(), [&](const Exchange& exchange) {
    const DelayPair pair{
        {to_time_s(exchange.downstream_receive),
         -compute_offset_ns(trace, exchange.downstream_transmit, exchange.downstream_receive)},
        {to_time_s(exchange.upstream_transmit),
         compute_offset_ns(trace, exchange.upstream_receive, exchange.upstream_transmit)}};
    PhaseResult result = servo.update_phase(pair, to_time_s(exchange.true_local));
    result.phase_ns -= compute_offset_ns(trace, exchange.true_remote, exchange.true_local);
    return result;
  });
  return results;
}

/// Returns the error of the one-sided filter or, without `uses_filter`, of the set's midpoint.
std::vector<PhaseResult> run_link_bound(const LinkTrace& trace, bool uses_filter) {
  LinkBound bound(trace.limits);
  LinkEstimator estimator(trace.limits);
  std::vector<PhaseResult> results(trace.exchanges.size());
  std::ranges::transform(trace.exchanges, results.begin(), [&](const Exchange& exchange) {
    for (const Sample& sample : exchange.get_samples()) {
      bound.add_sample(sample);
      if (uses_filter) estimator.add_sample(sample);
    }
    const std::optional<LinkSet> set = bound.compute_set(exchange.true_local);
    if (!set) return PhaseResult{};
    const RemoteTime time =
        (uses_filter ? estimator.compute_estimate(*set) : set->compute_midpoint()).time;
    return PhaseResult{to_nanoseconds(time - exchange.true_remote),
                       set->compute_error_ns(time).get_magnitude()};
  });
  return results;
}

std::vector<PhaseResult> run_method(const LinkTrace& trace, const Variant& variant) {
  const Exchange& later = trace.exchanges[std::min<std::size_t>(trace.exchanges.size() - 1, 32)];
  const double rate_ppb = compute_offset_ns(trace, later.true_remote, later.true_local) /
                          to_seconds(later.true_local - trace.exchanges[0].true_local);
  const double drift_ppb_per_s =
      compute_relative_limits(trace.limits.local_oscillator, trace.limits.remote_oscillator)
          .max_drift_ppb_per_s;
  switch (variant.method) {
    case Method::kAsymmetryOnly:
      return {trace.exchanges.size(), PhaseResult{-trace.asymmetry_ns}};
    case Method::kMinimumFilter:
      return run_servo(trace, MinimumFilterServo(rate_ppb, variant.window_s, variant.gain));
    case Method::kGatedKalman:
      return run_servo(trace, GatedKalmanFilter(rate_ppb, variant.gate_ns,
                                                variant.random_walk_ratio * drift_ppb_per_s));
    case Method::kPolygonMidpoint:

    case Method::kOneSided:
      break;
  }
  return run_link_bound(trace, variant.method == Method::kOneSided);
}

class TreeEvaluator {
 public:
  TreeEvaluator(const lab::Scenario& scenario, const Variant& variant)
      : scenario_(scenario),
        standby_scenario_(scenario),
        variant_(variant),
        length_(to_index(scenario.duration) + 1) {}

  TreeResult evaluate_nodes() {
    TreeResult result;
    const auto warmup_index = static_cast<std::ptrdiff_t>(to_index(scenario_.warmup));
    for (const lab::ScenarioNode& node : scenario_.nodes) {
      Series series = evaluate_node(node);
      if (node.role == Role::kRadio) {
        result.errors_ns.insert(result.errors_ns.end(), series.errors_ns.begin() + warmup_index,
                                series.errors_ns.end());
        result.bounds_ns.insert(result.bounds_ns.end(), series.bounds_ns.begin() + warmup_index,
                                series.bounds_ns.end());
        series = {};
      }
      nodes_.push_back(std::move(series));
    }
    result.cpu_ns = to_nanoseconds(cpu_time_) / static_cast<double>(exchange_count_);
    return result;
  }

 private:
  Series evaluate_node(const lab::ScenarioNode& node) {
    const lab::OscillatorClass& oscillator = scenario_.oscillator_classes[node.oscillator_class];
    if (node.parents.empty()) {
      return {std::vector(length_, oscillator.phase_offset_ns),
              std::vector(length_, oscillator.declared_max_error_ns.value_or(0))};
    }
    std::vector<Series> offers{evaluate_offer(scenario_, node.parents[0])};
    if (variant_.topology == Topology::kComposed || variant_.topology == Topology::kCascaded) {
      return offers[0];
    }

    const auto standby_count = static_cast<double>(node.parents.size() - 1);
    standby_scenario_.radio_rate_hz = kRadioStandbyShare * scenario_.radio_rate_hz / standby_count;
    standby_scenario_.relay_rate_hz = kRelayStandbyShare * scenario_.relay_rate_hz / standby_count;
    for (const lab::ParentLink parent : std::span(node.parents).subspan(1)) {
      if (!scenario_.links[parent.link].mutual) {
        offers.push_back(evaluate_offer(standby_scenario_, parent));
      }
    }
    if (variant_.topology == Topology::kLowestBound) {
      return *std::ranges::min_element(
          offers, {}, [](const Series& offer) { return compute_quantile(offer.bounds_ns, 0.5); });
    }
    return fuse_offers(offers);
  }

  [[nodiscard]] Series fuse_offers(const std::vector<Series>& offers) const {
    Series fused{std::vector(length_, 0.0), std::vector(length_, 0.0)};
    for (std::size_t index = 0; index < length_; ++index) {
      Interval common_ns{-kInfinity, kInfinity};
      for (const Series& offer : offers) {
        const double error_ns = offer.errors_ns[index];
        fused.errors_ns[index] += error_ns / static_cast<double>(offers.size());
        common_ns = common_ns.intersect(Interval{error_ns, error_ns}.widen(offer.bounds_ns[index]))
                        .value_or(common_ns);
      }
      fused.errors_ns[index] = common_ns.clamp(fused.errors_ns[index]);
      fused.bounds_ns[index] = common_ns.shift(-fused.errors_ns[index]).get_magnitude();
    }
    return fused;
  }

  Series evaluate_offer(const lab::Scenario& scenario, lab::ParentLink parent) {
    Series offer = nodes_.at(parent.node);
    LinkTrace trace = generate_trace(scenario, parent.link);
    if (variant_.topology == Topology::kCascaded &&
        scenario.nodes[parent.node].role != Role::kGrandmaster) {
      steer_remote_clock(trace, offer);
      std::ranges::fill(offer.errors_ns, 0);
    }
    const auto start = std::chrono::steady_clock::now();
    const std::vector<PhaseResult> results = run_method(trace, variant_);
    cpu_time_ += std::chrono::steady_clock::now() - start;
    exchange_count_ += results.size();
    std::size_t exchange_index = 0;
    for (std::size_t index = 0; index < length_; ++index) {
      while (exchange_index + 1 < results.size() &&
             to_index(trace.exchanges[exchange_index + 1].true_time) <= index)
        ++exchange_index;
      offer.errors_ns[index] += results[exchange_index].phase_ns;
      offer.bounds_ns[index] += results[exchange_index].bound_ns;
    }
    return offer;
  }

  const lab::Scenario& scenario_;
  lab::Scenario standby_scenario_;
  Variant variant_;
  std::size_t length_;
  std::vector<Series> nodes_;
  Duration cpu_time_{};
  std::size_t exchange_count_ = 0;
};

}  // namespace

TreeResult evaluate_tree(const lab::Scenario& scenario, const Variant& variant) {
  return TreeEvaluator(scenario, variant).evaluate_nodes();
}

}  // namespace synctree::bench
