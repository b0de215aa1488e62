#include "proof/phase_envelope.hpp"

#include <algorithm>
#include <array>
#include <cassert>
#include <limits>

namespace synctree {
namespace {

using Line = PhaseEnvelope::Line;
using Vertex = PhaseEnvelope::Vertex;

/// With rounding, a line can cross every edge.
constexpr std::size_t kMaxClippedCount = 2 * PhaseEnvelope::kMaxVertexCount;

double compute_height_ns(Vertex vertex, Line line) {
  return vertex.phase_ns - vertex.rate_ppb * line.age_s - line.intercept_ns;
}

/// Returns the point of an edge at which a linear function is zero, from its values at both ends.
Vertex find_root(Vertex first, double first_value, Vertex second, double second_value) {
  const double fraction = first_value / (first_value - second_value);
  return {first.rate_ppb + fraction * (second.rate_ppb - first.rate_ppb),
          first.phase_ns + fraction * (second.phase_ns - first.phase_ns)};
}

/// Calls `visit` with each vertex and each crossing of `line`, and its height above that line.
void visit_points(const auto& vertices, Line line, auto visit) {
  double previous_ns = 0;
  for (std::size_t index = 0; index < vertices.size(); ++index) {
    const double height_ns = compute_height_ns(vertices[index], line);
    if (height_ns * previous_ns < 0) {
      visit(find_root(vertices[index - 1], previous_ns, vertices[index], height_ns), 0.0);
    }
    visit(vertices[index], height_ns);
    previous_ns = height_ns;
  }
}

/// Extends the two neighbours of an edge until they meet, for the edge where that adds least area.
/// The new vertex is above both neighbours' lines, so rounding of their slopes loses no point.
void remove_edge(auto& vertices) {
  std::array<double, kMaxClippedCount> slopes_s;  // NOLINT(*-member-init): set before each use.
  for (std::size_t index = 0; index + 1 < vertices.size(); ++index) {
    const double width_ppb = vertices[index + 1].rate_ppb - vertices[index].rate_ppb;
    if (width_ppb <= 0) {
      vertices[index + 1].phase_ns =
          std::max(vertices[index].phase_ns, vertices[index + 1].phase_ns);
      vertices.erase(vertices.nth(index));
      return;
    }
    slopes_s[index] = (vertices[index + 1].phase_ns - vertices[index].phase_ns) / width_ppb;
  }
  double best_area = std::numeric_limits<double>::infinity();
  std::size_t best_index = 1;
  double best_run_ppb = 0;
  for (std::size_t index = 1; index + 2 < vertices.size(); ++index) {
    const double width_ppb = vertices[index + 1].rate_ppb - vertices[index].rate_ppb;
    const double first_turn_s = std::max(slopes_s[index - 1] - slopes_s[index], 1e-12);
    const double second_turn_s = std::max(slopes_s[index] - slopes_s[index + 1], 1e-12);
    const double run_ppb = width_ppb * second_turn_s / (first_turn_s + second_turn_s);
    if (const double area = width_ppb * run_ppb * first_turn_s; area < best_area) {
      best_area = area;
      best_index = index;
      best_run_ppb = run_ppb;
    }
  }
  const Vertex start = vertices[best_index];
  const Vertex end = vertices[best_index + 1];
  const double rate_ppb = std::min(start.rate_ppb + best_run_ppb, end.rate_ppb);
  vertices[best_index] = {
      rate_ppb, std::max(start.phase_ns + slopes_s[best_index - 1] * (rate_ppb - start.rate_ppb),
                         end.phase_ns + slopes_s[best_index + 1] * (rate_ppb - end.rate_ppb))};
  vertices.erase(vertices.nth(best_index + 1));
}

void limit_vertex_count(auto& vertices) {
  while (vertices.size() > PhaseEnvelope::kMaxVertexCount) remove_edge(vertices);
}

}  // namespace

double PhaseEnvelope::compute_support_ns(double age_s) const {
  double support_ns = compute_height_ns(vertices_.back(), {0, age_s});
  if (age_s <= 0) return support_ns;
  for (const Vertex vertex : vertices_) {
    support_ns = std::max(support_ns, compute_height_ns(vertex, {0, age_s}));
  }
  return support_ns;
}

std::optional<Interval> PhaseEnvelope::find_rates_above(Line line) const {
  std::optional<Interval> rate_ppb;
  visit_points(vertices_, line, [&](Vertex point, double height_ns) {
    const Interval point_ppb{point.rate_ppb, point.rate_ppb};
    if (height_ns >= 0) rate_ppb = point_ppb.compute_hull(rate_ppb.value_or(point_ppb));
  });
  return rate_ppb;
}

void PhaseEnvelope::shift_phase(double offset_ns) {
  for (Vertex& vertex : vertices_) vertex.phase_ns += offset_ns;
}

// For a given final rate, the phase is highest if the rate fell throughout. The rates above those
// are reached from the last vertex, under a parabola that its two end tangents replace.
void PhaseEnvelope::advance_time(double elapsed_s, const OscillatorLimits& limits) {
  assert(elapsed_s > 0);
  const double drift_ppb = limits.max_drift_ppb_per_s * elapsed_s;
  const double max_rate_ppb = vertices_.back().rate_ppb;
  for (Vertex& vertex : vertices_) {
    vertex.phase_ns += (vertex.rate_ppb + limits.max_wander_ppb - drift_ppb / 2) * elapsed_s;
    vertex.rate_ppb -= drift_ppb;
  }
  const double max_phase_ns = vertices_.back().phase_ns + drift_ppb * elapsed_s;
  vertices_.push_back({max_rate_ppb, max_phase_ns});
  vertices_.push_back({max_rate_ppb + drift_ppb, max_phase_ns});
  limit_vertex_count(vertices_);
}

void PhaseEnvelope::clip_phase(Line line) {
  assert(line.age_s >= 0);
  boost::container::static_vector<Vertex, kMaxClippedCount> clipped;
  const auto lower_end = [&](Vertex end) {
    if (compute_height_ns(end, line) <= 0) return;
    clipped.push_back({end.rate_ppb, line.intercept_ns + end.rate_ppb * line.age_s});
  };
  lower_end(vertices_.front());
  visit_points(vertices_, line, [&](Vertex point, double height_ns) {
    if (height_ns <= 0) clipped.push_back(point);
  });
  lower_end(vertices_.back());
  limit_vertex_count(clipped);
  vertices_.assign(clipped.begin(), clipped.end());
}

void PhaseEnvelope::clip_rates(Interval rate_ppb) {
  if (!rate_ppb.overlaps(get_rate_ppb())) return;
  const auto cut_edge = [](Vertex outside, Vertex inside, double limit_ppb) {
    return Vertex{limit_ppb, find_root(inside, inside.rate_ppb - limit_ppb, outside,
                                       outside.rate_ppb - limit_ppb)
                                 .phase_ns};
  };
  while (vertices_.end()[-2].rate_ppb > rate_ppb.high) vertices_.pop_back();
  if (vertices_.back().rate_ppb > rate_ppb.high) {
    vertices_.back() = cut_edge(vertices_.back(), vertices_.end()[-2], rate_ppb.high);
  }
  while (vertices_[1].rate_ppb < rate_ppb.low) vertices_.erase(vertices_.begin());
  if (vertices_[0].rate_ppb < rate_ppb.low) {
    vertices_[0] = cut_edge(vertices_[0], vertices_[1], rate_ppb.low);
  }
}

}  // namespace synctree
