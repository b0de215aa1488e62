#include "ptp/client/announce_record.hpp"

#include <boost/endian/conversion.hpp>

#include "bound/compose.hpp"
#include "core/clock_accuracy.hpp"

namespace synctree {
namespace {

// Three missed messages at the requested rate of one a second, and one for jitter.
constexpr Duration kAnnounceTimeout = 4s;

/// A parent that does not announce the PTP timescale stamps with UTC.
Duration get_tai_offset(const GrandmasterData& grandmaster) {
  const TimeProperties& properties = grandmaster.time_properties;
  return std::chrono::seconds{properties.ptp_timescale ? 0 : properties.current_utc_offset};
}

}  // namespace

void AnnounceRecord::store_announce(MonotonicTime now, const Message& announce) {
  // A clock may step when it changes class or timescale.
  if (epoch_ == 0 || announce.grandmaster.quality.clock_class != grandmaster_.quality.clock_class ||
      get_tai_offset(announce.grandmaster) != get_tai_offset(grandmaster_)) {
    ++epoch_;
    epoch_start_ = now;
  }
  grandmaster_ = announce.grandmaster;
  path_trace_.assign(announce.path_trace.begin(), announce.path_trace.end());
  propagated_tlvs_.assign(announce.propagated_tlvs.begin(), announce.propagated_tlvs.end());
  expiry_ = now + kAnnounceTimeout;
}

bool AnnounceRecord::has_in_path(ClockIdentity identity) const {
  for (std::size_t end = sizeof identity; end <= path_trace_.size(); end += sizeof identity) {
    if (boost::endian::load_big_u64(&path_trace_[end - sizeof identity]) == identity) return true;
  }
  return false;
}

std::optional<double> AnnounceRecord::find_max_error_ns(const ThirdPartyLimits& limits) const {
  if (grandmaster_.steps_removed > 0) {
    return limits.no_synctree_ancestor ? limits.max_error_ns : std::nullopt;
  }
  return limits.max_error_ns ? limits.max_error_ns
                             : decode_clock_accuracy(grandmaster_.quality.clock_accuracy);
}

SourceStatus AnnounceRecord::derive_status(MonotonicTime now, RemoteTime receive_time,
                                           const ThirdPartyLimits& limits) const {
  const DisciplinedClock clock{.limits = limits.clock,
                               .max_error_ns = find_max_error_ns(limits).value_or(0),
                               .tai_offset = get_tai_offset(grandmaster_)};
  const OscillatorTime parent_time{receive_time.time_since_epoch()};
  SourceStatus status;
  status.served.time = clock.compute_set(parent_time, now - epoch_start_);
  status.served.lock_age_s = static_cast<std::uint32_t>((now - epoch_start_) / 1s);
  status.estimate = status.served.time.compute_midpoint();
  status.label = {status.estimate.time, grandmaster_.steps_removed};
  status.grandmaster = grandmaster_;
  status.grandmaster.time_properties.ptp_timescale = true;
  status.chain_expiry = parent_time + kLeaseDuration;
  status.oscillator_epoch = epoch_;
  return status;
}

}  // namespace synctree
