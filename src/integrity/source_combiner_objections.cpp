// A false limit on all links of a node shows only at a client with another source, which objects.
// Rules 7 and 8 of integrity/README.md.
#include <utility>

#include "integrity/source_combiner.hpp"

namespace synctree {
namespace {

/// Each change of an objection costs a grant request, so it leaves room for the offset to change.
constexpr double kObjectionMarginRatio = 0.25;

}  // namespace

std::optional<Interval> SourceCombiner::find_contradiction_ns(const SourceBound& source) const {
  const auto find_time = [](const SourceBound& candidate) {
    const SourceRecord& record = candidate.record_;
    if (!candidate.is_answering_ || !candidate.polygon_) return std::optional<TimeSet>{};
    return record.followed_set ? record.followed_set : record.set;
  };
  const std::optional<TimeSet> time = find_time(source);
  std::optional<Interval> hull_ns;
  for (const SourceBound* other : sources_) {
    const std::optional<TimeSet> other_time = find_time(*other);
    // Without a majority, a first lock has only suspects.
    if (!time || !other_time || (other->is_suspect() && (history_ || has_majority_))) continue;
    const Interval offset_ns = Interval{}
                                   .widen(kMaxDeclarationErrorNs)
                                   .clamp(time->compute_offset_ns(*other_time).scale(-1));
    if (!offset_ns.contains(0)) hull_ns = offset_ns.compute_hull(hull_ns.value_or(offset_ns));
  }
  return hull_ns;
}

// A queue widens a set until it overlaps, so an objection outlasts its cause by a horizon.
void SourceCombiner::update_objections(MonotonicTime now) {
  for (SourceBound* source : sources_) {
    const std::optional<Interval> offset_ns =
        has_suspect_ || has_disagreement_ ? find_contradiction_ns(*source) : std::nullopt;
    if (offset_ns) {
      source->objection_expiry_ = now + kHorizon;
      if (!source->objection_ns_.covers(*offset_ns))
        source->objection_ns_ =
            offset_ns->widen(kObjectionMarginRatio * offset_ns->get_magnitude());
    } else if (source->objection_ns_ != Interval{} && now >= source->objection_expiry_) {
      source->objection_ns_ = {};
    }
  }
}

void SourceCombiner::add_objection(Interval offset_ns, const SourceBound* source) {
  objections_ns_.push_back(offset_ns);
  if (source != nullptr && source->awaits_first_set())
    parent_objection_ns_ = std::max(parent_objection_ns_, offset_ns.get_magnitude());
}

// That parent would disagree if it served, as in rules 4 and 7. Two current sources outnumber it.
void SourceCombiner::cover_claim_objections(MonotonicTime now, const TimeSet& own_set,
                                            TimeSet& time) {
  double offset_ns = 0;
  for (const SourceBound* source : sources_)
    offset_ns = std::max(offset_ns, source->claim_objection_.get_offset_ns(now));
  if (offset_ns == 0 || count_current(false) > 1) return;
  time = time.compute_hull(own_set.cover_jump(offset_ns));
  has_alarm_ = true;
}

// A client alone may be the one that is wrong, so its objection counts only with other evidence.
std::optional<TimeSet> SourceCombiner::take_objection_cover(MonotonicTime now,
                                                            const TimeSet& own_set) {
  edit_step_.add_set(now, own_set);
  const double parent_objection_ns = std::exchange(parent_objection_ns_, 0);
  const std::vector<Interval> objections_ns = std::exchange(objections_ns_, {});
  if (objections_ns.empty() || !history_) return std::nullopt;
  std::optional<TimeSet> cover;
  if (const std::optional<Interval> offset_ns = edit_step_.find_offset_ns(now, objections_ns)) {
    cover = own_set.shift_time(round_to_duration(offset_ns->get_midpoint()))
                .cover_jump(offset_ns->get_width() / 2);
  }
  // That parent would have served a contradicting first set, if it had locked before this node.
  if (parent_objection_ns > 0 && count_current(false) <= 1)
    cover = own_set.cover_jump(parent_objection_ns).compute_hull(cover.value_or(own_set));
  return cover;
}

}  // namespace synctree
