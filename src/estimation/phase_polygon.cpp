#include "estimation/phase_polygon.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace synctree::estimation {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
/// A shallower cut is skipped: it gains nothing, and rounding would set its edges' directions.
constexpr double kMinCutNs = 0.25;

/// Returns how far drift and wander can move the phase from its slow rate's line.
double compute_growth(const OscillatorLimits& limits, double elapsed_s) {
  const double distance_s = std::abs(elapsed_s);
  return (limits.max_wander_ppb + limits.max_drift_ppb_per_s * distance_s / 2) * distance_s;
}

}  // namespace

PhaseBox PhaseBox::extrapolate(double other_time_s, const OscillatorLimits& limits) const {
  const double elapsed_s = other_time_s - time_s;
  const auto [least_ns, most_ns] =
      std::minmax({rate_ppb.low * elapsed_s, rate_ppb.high * elapsed_s});
  return {other_time_s,
          (phase_ns + Interval{least_ns, most_ns}).widen(compute_growth(limits, elapsed_s)),
          rate_ppb.widen(limits.max_drift_ppb_per_s * std::abs(elapsed_s))};
}

PhasePolygon::PhasePolygon(const OscillatorLimits& limits, const PhaseBox& box)
    : limits_(limits), box_(box) {
  assign_box_vertices();
}

bool PhasePolygon::apply_sample(Direction direction, Sample sample, double min_delay_ns) {
  const double elapsed_s = sample.time_s - box_.time_s;
  const double limit_ns = sample.delay_ns - min_delay_ns;
  const double growth_ns = compute_growth(limits_, elapsed_s);
  // The polygon grows toward a later sample; an earlier sample's constraint is relaxed instead.
  HalfPlane half_plane{get_sign(direction), elapsed_s,
                       elapsed_s > 0 ? limit_ns - growth_ns : limit_ns + growth_ns};
  if (std::ranges::all_of(
          vertices_, [&](Point vertex) { return half_plane.compute_excess(vertex) < kMinCutNs; })) {
    return true;
  }
  if (elapsed_s > 0) half_plane = {get_sign(direction), 0, limit_ns};
  Outline outline = clip_outline(advance_outline(elapsed_s), half_plane);
  if (outline.size() < 3) return false;
  store_outline(outline, std::max(sample.time_s, box_.time_s));
  return true;
}

bool PhasePolygon::apply_window(Window window, const PerDirection<double>& min_delays_ns) {
  bool is_consistent = true;
  while (!window[kDownstream].empty() || !window[kUpstream].empty()) {
    const bool is_upstream_next =
        window[kDownstream].empty() ||
        (!window[kUpstream].empty() && window[kUpstream][0].time_s < window[kDownstream][0].time_s);
    const Direction direction = is_upstream_next ? kUpstream : kDownstream;
    is_consistent &= apply_sample(direction, window[direction][0], min_delays_ns[direction]);
    window[direction] = window[direction].subspan(1);
  }
  return is_consistent;
}

PhasePolygon::Outline PhasePolygon::advance_outline(double elapsed_s) const {
  Outline outline(vertices_.begin(), vertices_.end());
  if (elapsed_s <= 0) return outline;
  for (Point& vertex : outline) vertex.phase_ns += vertex.rate_ppb * elapsed_s;
  // Constant drift reaches the ends of a segment. Drift that changes sign leaves that segment by
  // at most drift_ppb * elapsed_s / 4 in phase.
  const double drift_ppb = limits_.max_drift_ppb_per_s * elapsed_s;
  const double wander_ns = (limits_.max_wander_ppb + drift_ppb / 4) * elapsed_s;
  return add_segment(add_segment(outline, {drift_ppb * elapsed_s / 2, drift_ppb}), {wander_ns, 0});
}

// The Minkowski sum moves each edge to the end of the segment that its outward normal faces.
PhasePolygon::Outline PhasePolygon::add_segment(const Outline& outline, Point half_segment) {
  const auto compute_side = [&](Point from, Point to) {
    const double cross = half_segment.phase_ns * (to.rate_ppb - from.rate_ppb) -
                         half_segment.rate_ppb * (to.phase_ns - from.phase_ns);
    return static_cast<int>(cross > 0) - static_cast<int>(cross < 0);
  };
  Outline result;
  const auto append_vertex = [&](Point vertex, int side) {
    result.push_back({vertex.phase_ns + side * half_segment.phase_ns,
                      vertex.rate_ppb + side * half_segment.rate_ppb});
  };
  int incoming = compute_side(outline.back(), outline.front());
  for (std::size_t index = 0; index < outline.size(); ++index) {
    const Point vertex = outline[index];
    const int outgoing = compute_side(vertex, outline[index + 1 < outline.size() ? index + 1 : 0]);
    if (incoming != 0 || outgoing == 0) append_vertex(vertex, incoming);
    if (outgoing != 0 && outgoing != incoming) append_vertex(vertex, outgoing);
    incoming = outgoing;
  }
  return result;
}

PhasePolygon::Outline PhasePolygon::clip_outline(const Outline& outline,
                                                 const HalfPlane& half_plane) {
  Outline result;
  Point previous = outline.back();
  double previous_excess = half_plane.compute_excess(previous);
  for (const Point vertex : outline) {
    const double excess = half_plane.compute_excess(vertex);
    if (excess * previous_excess < 0) {
      const double fraction = previous_excess / (previous_excess - excess);
      result.push_back({previous.phase_ns + fraction * (vertex.phase_ns - previous.phase_ns),
                        previous.rate_ppb + fraction * (vertex.rate_ppb - previous.rate_ppb)});
    }
    if (excess <= 0) result.push_back(vertex);
    previous = vertex;
    previous_excess = excess;
  }
  return result;
}

// Extends the two neighbours of an edge until they meet, for the edge where that adds least area.
bool PhasePolygon::remove_cheapest_edge(Outline& outline) {
  const auto subtract = [](Point left, Point right) {
    return Point{left.phase_ns - right.phase_ns, left.rate_ppb - right.rate_ppb};
  };
  const auto compute_cross = [](Point left, Point right) {
    return left.phase_ns * right.rate_ppb - left.rate_ppb * right.phase_ns;
  };
  const std::size_t count = outline.size();
  const auto wrap_index = [&](std::size_t index) { return index < count ? index : index - count; };
  double best_area = kInfinity;
  std::size_t best_index = 0;
  Point best_apex{};
  for (std::size_t index = 0; index < count; ++index) {
    const Point start = outline[wrap_index(index + 1)];
    const Point end = outline[wrap_index(index + 2)];
    const Point before = subtract(start, outline[index]);
    const Point edge = subtract(end, start);
    const Point after = subtract(outline[wrap_index(index + 3)], end);
    const double turn = compute_cross(before, after);
    if (turn <= 0) continue;
    const double extension = compute_cross(edge, after) / turn;
    const double area = std::abs(extension * compute_cross(before, edge));
    if (extension < 0 || area >= best_area) continue;
    best_area = area;
    best_index = index;
    best_apex = {start.phase_ns + extension * before.phase_ns,
                 start.rate_ppb + extension * before.rate_ppb};
  }
  if (best_area == kInfinity) return false;
  outline[wrap_index(best_index + 1)] = best_apex;
  outline.erase(outline.begin() + static_cast<std::ptrdiff_t>(wrap_index(best_index + 2)));
  return true;
}

void PhasePolygon::store_outline(Outline& outline, double time_s) {
  box_ = {time_s, {kInfinity, -kInfinity}, {kInfinity, -kInfinity}};
  for (const Point vertex : outline) {
    box_.phase_ns = box_.phase_ns.compute_hull({vertex.phase_ns, vertex.phase_ns});
    box_.rate_ppb = box_.rate_ppb.compute_hull({vertex.rate_ppb, vertex.rate_ppb});
  }
  while (outline.size() > kMaxVertexCount) {
    if (!remove_cheapest_edge(outline)) {
      assign_box_vertices();
      return;
    }
  }
  vertices_.assign(outline.begin(), outline.end());
}

void PhasePolygon::assign_box_vertices() {
  vertices_ = {{box_.phase_ns.low, box_.rate_ppb.low},
               {box_.phase_ns.high, box_.rate_ppb.low},
               {box_.phase_ns.high, box_.rate_ppb.high},
               {box_.phase_ns.low, box_.rate_ppb.high}};
}

}  // namespace synctree::estimation
