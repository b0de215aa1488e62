// What a node measured when a source contradicted its time. Only evidence against that measurement
// ends the refusal; sets that have merely grown until they overlap do not.
#pragma once

#include <set>

#include "proof/clock_set.hpp"

namespace synctree {

struct Refusal {
  /// The source's time minus true time, when that was farthest from 0. Empty if it is unknown.
  std::optional<Interval> offset_ns;
  double margin_ns = 0;  ///< The width that limits and floors added to the source's set then.
  bool has_new_margin = false;  ///< A limit was revoked or a floor has changed.
  bool is_adoptable = false;    ///< Rule 5 would adopt this source alone.
  /// A truechimer's later packets contradicted the source too, so the node did not jump itself.
  bool is_corroborated = false;
  bool has_jumped =
      false;  ///< The source contradicted itself, so no other source's edit clears it.
  /// The truechimers that contradicted it, unless an edit of theirs explains that.
  std::set<std::uint64_t> conflicting_keys;
  double explained_ns = 0;  ///< How far edits can have moved either side since.

  /// Notes how `set`, whose margin is `set_margin_ns`, differs from `trusted`.
  void record_offset(const TimeSet& set, double set_margin_ns, const TimeSet& trusted) {
    const Interval new_offset_ns = set.compute_offset_ns(trusted);
    const double gap_ns = new_offset_ns.clamp(0);
    if (gap_ns * get_gap_ns() >= 0 && std::abs(gap_ns) <= std::abs(get_gap_ns())) return;
    offset_ns = new_offset_ns;
    margin_ns = set_margin_ns;
  }

  /// Returns the offset of the least magnitude, or 0 if it is unknown.
  [[nodiscard]] double get_gap_ns() const { return offset_ns.value_or(Interval{}).clamp(0); }

  /// Returns whether a step of at least `step_ns` removes half of the gap or more.
  [[nodiscard]] bool is_reverted_by(double step_ns) const {
    return step_ns != 0 && (step_ns + get_gap_ns() / 2) * get_gap_ns() <= 0;
  }

  /// Returns `refused` less the offset: what the source would give after a complete repair.
  [[nodiscard]] std::optional<TimeSet> compute_repaired_set(const TimeSet& refused,
                                                            double floor_ns) const {
    if (!offset_ns) return std::nullopt;
    // The offset and `refused` include the same asymmetry and reference error, which cancel.
    const double common_ns = std::clamp(margin_ns + floor_ns, 0.0, 2 * refused.get_radius_ns());
    return refused.shift_time(round_to_duration(-offset_ns->get_midpoint()))
        .cover_jump(std::fdim(offset_ns->get_width() / 2, common_ns));
  }

  /// Returns whether `set` agrees with `trusted`, and cannot have any value of `offset_ns`.
  [[nodiscard]] bool is_refuted_by(const TimeSet& set, const TimeSet& trusted) const {
    return offset_ns && set.overlaps(trusted) &&
           !set.compute_offset_ns(trusted).overlaps(*offset_ns);
  }

  /// An offset hardly larger than the sets cannot be refuted as a whole. Returns whether a
  /// `trusted` set of a comparable width agrees with `set`, and excludes the middle of `offset_ns`.
  [[nodiscard]] bool is_outweighed_by(const TimeSet& set, const TimeSet& trusted) const {
    constexpr double kMaxWidthRatio = 4;
    return trusted.get_radius_ns() <= kMaxWidthRatio * set.get_radius_ns() &&
           set.overlaps(trusted) &&
           !(offset_ns && set.compute_offset_ns(trusted).contains(offset_ns->get_midpoint()));
  }

  /// Returns whether there would have been no contradiction with `new_margin_ns`.
  [[nodiscard]] bool is_explained_by(double new_margin_ns) const {
    return offset_ns && new_margin_ns - margin_ns >= std::abs(get_gap_ns());
  }

  friend bool operator==(const Refusal&, const Refusal&) = default;
};

}  // namespace synctree
