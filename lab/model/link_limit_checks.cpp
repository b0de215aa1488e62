#include "lab/model/link_limit_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <tuple>

#include "lab/model/addressing.hpp"
#include "lab/model/jitter_tail.hpp"
#include "lab/model/path_limits.hpp"
#include "lab/model/standing_queues.hpp"

namespace synctree::lab {
namespace {

/// Results that many links share.
struct SurveyCache {
  /// By link class, whether the direction is downstream, and window.
  std::map<std::tuple<ClassIndex, bool, Duration>, JitterTail> tails;
  /// By server and link class, for links whose queues depend on nothing else.
  std::map<std::pair<NodeIndex, ClassIndex>, QueueFreeTime> queue_free_times;
};

class LinkChecker {
 public:
  LinkChecker(const Scenario& scenario, LinkIndex link, const PathLimits& limits,
              double delay_asymmetry_ns, LimitLog& log)
      : scenario_(scenario),
        entry_(scenario.links[link]),
        link_(scenario, link),
        limits_(limits),
        delay_asymmetry_ns_(delay_asymmetry_ns),
        log_(log) {}

  void check_limits(SurveyCache& cache) {
    const std::vector<FloorVertex> vertices = list_floor_vertices(link_, scenario_.duration);
    // A capped survey can be too high only while the round trip is below its cap.
    const auto rests_on_survey = [&](const FloorVertex& vertex) {
      return (limits_.max_asymmetry_ns || limits_.max_asymmetry_change_ns) &&
             limits_.floor_window_s &&
             vertex.get_round_trip_ns() <
                 limits_.get_survey_cap_ns() - LimitLog::kRoundingTolerance;
    };
    for (std::size_t index = 0; index < vertices.size(); ++index) {
      const FloorVertex& vertex = vertices[index];
      const std::string cause =
          vertex.shift_time ? fmt::format("shift_delay at {:g} s", to_seconds(*vertex.shift_time))
                            : kClassCause;
      const bool is_last = index + 1 == vertices.size();
      check_floors(vertex, make_scope(cause, is_last ? kNever : vertices[index + 1].time));
      for (const FloorVertex& earlier : std::span(vertices).first(index))
        check_route_change(earlier, vertex, make_scope(cause));
      if (rests_on_survey(vertex) && index > 0) {
        log_.check_maximum(make_scope(cause, vertex.time), "survey.route_shortening_ns", 0,
                           vertices[index - 1].get_round_trip_ns() - vertex.get_round_trip_ns());
      }
    }
    if (link_.down.correction_scale != 0) {
      log_.check_maximum(make_scope(kClassCause), "declared.max_correction_error_ppm",
                         limits_.max_correction_error_ppm,
                         std::abs(link_.down.correction_scale - 1) * 1e6);
    }
    if (scenario_.nodes[entry_.server].third_party) check_announce_delay();
    if (std::ranges::any_of(vertices, rests_on_survey))
      check_survey(from_seconds(*limits_.floor_window_s), cache);
  }

 private:
  [[nodiscard]] LimitLog::Scope make_scope(std::string_view cause,
                                           ScenarioTime end_time = kNever) const {
    return {"link", scenario_.link_classes[entry_.link_class].name, cause, end_time};
  }

  /// Only Announce tells that a third party has lost its reference, so it must not arrive late.
  void check_announce_delay() {
    std::vector<ImpairmentOverride> periods = link_.down.overrides;
    periods.push_back({.span = {-kNever}, .impairments = link_.down.impairments});
    for (const ScenarioEvent& event : scenario_.list_events(scenario_.nodes[entry_.server])) {
      if (event.action != EventAction::kReferenceLoss) continue;
      const std::string cause =
          fmt::format("reference_loss at {:g} s", to_seconds(event.span.start));
      for (const ImpairmentOverride& period : periods) {
        const PacketFaults& faults = period.impairments.faults;
        const double delay_s =
            faults.control_delay_probability > 0 ? faults.control_delay_s.high : 0;
        const TimeSpan late_span{period.span.start, period.span.end + from_seconds(delay_s)};
        if (!late_span.contains(event.span.start)) continue;
        log_.check_maximum(make_scope(cause, event.span.start + from_seconds(delay_s)),
                           "third_party.announce_delay_s", 0, delay_s);
      }
    }
  }

  void check_floors(FloorVertex floors, const LimitLog::Scope& scope) {
    floors.down_ns += compute_min_jitter_ns(link_.down) - delay_asymmetry_ns_;
    floors.up_ns += compute_min_jitter_ns(link_.up) + delay_asymmetry_ns_;
    if (limits_.min_round_trip_ns) {
      log_.check_minimum(scope, "declared.min_round_trip_ns", *limits_.min_round_trip_ns,
                         floors.get_round_trip_ns());
    }
    if (!limits_.max_asymmetry_ns) return;
    // A proven or capped link assumes only a lower limit on each delay, which a longer route cannot
    // break.
    if (limits_.min_round_trip_ns && (!limits_.floor_window_s || limits_.cooling_allowance_ns)) {
      const double round_trip_ns =
          std::min(*limits_.min_round_trip_ns + limits_.cooling_allowance_ns.value_or(0),
                   floors.get_round_trip_ns());
      const double min_delay_ns = round_trip_ns / 2 - *limits_.max_asymmetry_ns;
      if (std::min(floors.down_ns, floors.up_ns) >= min_delay_ns - LimitLog::kRoundingTolerance)
        return;
    }
    log_.check_maximum(scope, "declared.max_asymmetry_ns", *limits_.max_asymmetry_ns,
                       std::abs(floors.down_ns - floors.up_ns) / 2);
  }

  // Without a stable route, a calibration is only a lower limit on each delay. A direction that
  // shortens breaks it only if the other one hides that from the round trip.
  void check_route_change(const FloorVertex& before, const FloorVertex& after,
                          const LimitLog::Scope& scope) {
    const double down_ns = after.down_ns - before.down_ns;
    const double up_ns = after.up_ns - before.up_ns;
    const std::optional<double> max_change_ns = limits_.max_round_trip_change_ns;
    if (max_change_ns) {
      log_.check_maximum(scope, "declared.max_round_trip_change_ns", *max_change_ns,
                         std::abs(down_ns + up_ns));
    }
    if (!limits_.max_asymmetry_change_ns || (!max_change_ns && down_ns * up_ns >= 0)) return;
    log_.check_maximum(scope, "declared.max_asymmetry_change_ns", *limits_.max_asymmetry_change_ns,
                       std::abs(down_ns - up_ns) / 2);
  }

  void check_survey(Duration window, SurveyCache& cache) {
    double free_ratio = check_tails(entry_.link_class, window, make_scope(kClassCause), cache);
    for (const ImpairmentOverride& change : link_.down.overrides) {
      if (change.span.start >= scenario_.duration) continue;
      const std::string cause = fmt::format("set_link at {:g} s", to_seconds(change.span.start));
      free_ratio = std::max(free_ratio, check_tails(change.link_class, window,
                                                    make_scope(cause, change.span.end), cache));
    }
    const QueueFreeTime time = find_queue_free_time(window, free_ratio, cache);
    log_.check_maximum(make_scope("standing queues", time.excess_end_time),
                       "declared.floor_window_s", to_seconds(window),
                       to_seconds(time.longest_window));
  }

  /// Returns the queue-free share of a window that a survey needs with the jitter of `link_class`.
  /// A tail that is too thin needs enough of it for `kMinUnqueuedPacketCount`.
  double check_tails(ClassIndex link_class, Duration window, const LimitLog::Scope& scope,
                     SurveyCache& cache) {
    const LinkClass& model = scenario_.link_classes[link_class];
    double free_ratio = kMinQueueFreeRatio;
    for (const bool is_downstream : {true, false}) {
      const auto [entry, is_new] = cache.tails.try_emplace({link_class, is_downstream, window});
      JitterTail& tail = entry->second;
      if (is_new) {
        tail = compute_jitter_tail(scenario_, is_downstream ? model.jitter_down : model.jitter_up,
                                   window);
      }
      if (tail.exponent <= kMaxTailExponent) continue;
      const double unqueued_count =
          tail.unqueued_ratio * kSurveyPacketCount / (link_.down.ecmp.count + 1);
      if (unqueued_count >= kMinUnqueuedPacketCount) {
        free_ratio = std::max(free_ratio, kMinUnqueuedPacketCount / unqueued_count);
      } else {
        log_.check_maximum(scope, "survey.tail_exponent", kMaxTailExponent, tail.exponent);
      }
    }
    return free_ratio;
  }

  QueueFreeTime find_queue_free_time(Duration window, double free_ratio, SurveyCache& cache) const {
    const auto measure_time = [&] {
      return measure_queue_free_time(link_, window, free_ratio, scenario_.duration);
    };
    if (entry_.mutual || !link_.down.overrides.empty()) return measure_time();
    const auto [entry, is_new] =
        cache.queue_free_times.try_emplace({entry_.server, entry_.link_class});
    if (is_new) entry->second = measure_time();
    return entry->second;
  }

  const Scenario& scenario_;
  const ScenarioLink& entry_;
  LinkDescription link_;
  PathLimits limits_;
  double delay_asymmetry_ns_;  ///< As seen from the client end.
  LimitLog& log_;
};

}  // namespace

void check_link_limits(const Scenario& scenario, LimitLog& log) {
  SurveyCache cache;
  for (LinkIndex link = 0; link < scenario.links.size(); ++link) {
    if (scenario.links[link].joins_neighbors) continue;
    LinkChecker(scenario, link, compute_path_limits(scenario, link),
                get_delay_asymmetry_ns(scenario, link, scenario.links[link].server), log)
        .check_limits(cache);
  }
}

void check_parent_limits(const Scenario& scenario, NodeIndex node, const ParentConfig& parent,
                         LimitLog& log) {
  const LinkIndex link =
      scenario.find_link(node, AddressPlan{}.to_node_index(parent.endpoint.address)).value();
  const double sign = scenario.links[link].client == node ? 1 : -1;
  SurveyCache cache;
  LinkChecker(scenario, link, parent.path, sign * parent.delay_asymmetry_ns, log)
      .check_limits(cache);
}

}  // namespace synctree::lab
