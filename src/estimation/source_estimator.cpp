#include "estimation/source_estimator.hpp"

namespace synctree {

TimeEstimate SourceEstimator::compute_estimate(const LinkSet& link_set, Duration asymmetry,
                                               const TimeEstimate& parent, bool is_parent_steered) {
  link_.set_damped(is_parent_steered);
  LinkEstimate link = link_.compute_estimate(link_set.shift_time(-asymmetry));
  if (is_parent_steered) link = damper_.damp_estimate(link, link_.compute_bandwidth());
  link = link_set.clamp(link.time + asymmetry, link.rate_ppb);
  return {link.anchor, parent.extrapolate(OscillatorTime{link.time.time_since_epoch()}).time,
          link.rate_ppb + parent.rate_ppb + link.rate_ppb * parent.rate_ppb * 1e-9};
}

}  // namespace synctree
