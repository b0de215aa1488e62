// Without a grandmaster, the relay with the highest label is the root on which the others hold
// over. See journal/common-holdover.md.
#pragma once

#include "selection/candidate.hpp"

namespace synctree {

/// Returns whether `label` is so old at `time` that no failover is about to renew it.
[[nodiscard]] inline bool is_frozen(const Label& label, ReferenceTime time) {
  return label.origin_time < time - 3 * kLeaseDuration;
}

/// Returns whether `candidate` has a much narrower bound than `incumbent`, or a comparable one and
/// a higher root. Both must be available, and without a chain to a grandmaster.
[[nodiscard]] inline bool has_better_holdover(const Candidate& candidate,
                                              const Candidate& incumbent) {
  constexpr double kMaxBoundRatio = 1.2;
  constexpr double kNarrowerBoundRatio = 0.6;
  const ParentReply& reply = candidate.get_reply();
  const bool has_higher_root =
      reply.status.label.origin_time > incumbent.get_reply().status.label.origin_time;
  return candidate.get_bound().is_truechimer() && candidate.get_bound().owns_lease() &&
         !reply.is_third_party && !reply.status.served.followed_time &&
         is_frozen(reply.status.label, reply.status.estimate.time) &&
         candidate.get_bound_ns() <=
             (has_higher_root ? kMaxBoundRatio : kNarrowerBoundRatio) * incumbent.get_bound_ns();
}

/// Returns whether `label` is so old at `time` that a relay without a parent claims the root.
[[nodiscard]] inline bool is_claim_due(const Label& label, ReferenceTime time) {
  return is_frozen(label, time + kLeaseDuration);
}

/// Returns the label with which a relay without a parent claims the root at `time`. Relays that
/// lose one grandmaster have equal labels, so none could follow another. The claim orders them by
/// depth and then by `identity`. If the relay `had_parent` when the claim was due, it makes none
/// once `label` is frozen: that would put it above that parent, to which it could then not return.
/// Otherwise it claims even after a pause, because its clients have claimed meanwhile.
[[nodiscard]] inline std::optional<Label> find_root_claim(const Label& label, ReferenceTime time,
                                                          std::uint64_t identity, bool had_parent) {
  constexpr int kMaxDepth = 64;
  constexpr int kIdentityCount = 9973;  // A prime. All claims lead by less than 1 ms.
  if (label.hop_count >= kMaxDepth || !is_claim_due(label, time) ||
      (had_parent && is_frozen(label, time)))
    return std::nullopt;
  const Duration lead{(kMaxDepth - label.hop_count) * kIdentityCount +
                      static_cast<int>(identity % kIdentityCount)};
  return Label{label.origin_time + lead, label.hop_count};
}

}  // namespace synctree
