// Frees capacity on a full server by asking radios that have another parent to use it.
#pragma once

#include "unicast/grantee.hpp"

namespace synctree {

/// A denied radio may have no other parent, while a grantee has a usable standby. So a server that
/// keeps denying active radios sets the draining flag in the replies to a growing share of its
/// radios. Those that move become standbys, which it can preempt. The others keep their service.
class ClientShedder {
 public:
  /// Records that an active radio was denied for lack of capacity.
  void add_denial(MonotonicTime now) {
    if (now >= last_denial_time_ + kDenialTimeout) first_denial_time_ = now;
    last_denial_time_ = now;
  }

  [[nodiscard]] bool should_move(MonotonicTime now, const Grantee& grantee) const {
    return now < last_denial_time_ + kDenialTimeout &&
           grantee.rank <= AdmissionRank::kActiveRadio &&
           last_denial_time_ - first_denial_time_ >=
               kStartDelay + kGroupInterval * (grantee.slot_index % kGroupCount);
  }

 private:
  /// A radio without a parent retries at least once per second. This allows for one lost request.
  static constexpr Duration kDenialTimeout = 2s;
  /// Such a radio asks all its candidates, and by now it has a grant from any that has capacity.
  static constexpr Duration kStartDelay = 1s;
  static constexpr Duration kGroupInterval = 125ms;
  static constexpr std::uint32_t kGroupCount = 16;

  MonotonicTime first_denial_time_ = MonotonicTime::min();
  MonotonicTime last_denial_time_ = MonotonicTime::min();
};

}  // namespace synctree
