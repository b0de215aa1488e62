#include "proof/premises.hpp"

#include <algorithm>
#include <utility>

namespace synctree {

std::optional<Revocation> ParentPremises::update_premises(const Premises& premises) {
  const Premises earlier = std::exchange(last, premises);
  const EditTime earlier_time_ms =
      std::exchange(known_time_ms, std::max(known_time_ms, premises.edit_time_ms));
  const bool has_restarted = premises.process_id != earlier.process_id;
  Revocation revocation;
  if (premises.revocation_count != (has_restarted ? 0 : earlier.revocation_count)) {
    revocation.origin = RevocationOrigin::kParent;
  } else if (has_restarted && earlier.limit_digest != premises.limit_digest &&
             earlier.limit_digest != premises.implied_digest) {
    revocation.origin = RevocationOrigin::kLocal;
  } else if (premises.revocation_time_ms != earlier.revocation_time_ms &&
             premises.revocation_time_ms > earlier_time_ms) {
    revocation.origin = RevocationOrigin::kEditTime;
  } else {
    return std::nullopt;
  }
  const std::uint32_t shift = premises.shift_sum - std::exchange(shift_base, premises.shift_sum);
  // A parent that has not noticed its own edit has not added its shift either.
  if (revocation.origin != RevocationOrigin::kLocal)
    revocation.shift_ns = std::min(revocation.shift_ns, shift * kShiftUnitNs);
  const int exponent = std::min<int>(premises.max_shift_exponent, kMaxShiftExponent);
  if (exponent > 0 && (revocation.shift_ns == kMaxDeclarationErrorNs ||
                       premises.max_shift_exponent != earlier.max_shift_exponent))
    revocation.shift_ns = std::max(kMaxDeclarationErrorNs, std::ldexp(1e9, exponent));
  return revocation;
}

}  // namespace synctree
