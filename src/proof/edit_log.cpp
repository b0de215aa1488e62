#include "proof/edit_log.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace synctree {

EditLog::EditLog(const std::optional<EditRecord>& record, EditTime configured_time_ms,
                 std::uint64_t random_seed)
    : record_(
          record.value_or(EditRecord{.shift_sum = static_cast<std::uint32_t>(random_seed >> 32U)})),
      process_id_(static_cast<std::uint32_t>(random_seed)),
      issued_time_ms_(record_.edit_time_ms) {
  // A stored record may be damaged.
  for (EditTime* time_ms : {&record_.revocation_time_ms, &record_.edit_time_ms})
    *time_ms = std::clamp<EditTime>(*time_ms, 0, kMaxEditTime);
  if (std::exchange(record_.configured_time_ms, configured_time_ms) != configured_time_ms)
    raise_times(configured_time_ms);
}

void EditLog::raise_times(EditTime revocation_time_ms) {
  record_.revocation_time_ms =
      std::max(record_.revocation_time_ms, std::min(revocation_time_ms, kMaxEditTime));
  record_.edit_time_ms = std::max(record_.edit_time_ms, record_.revocation_time_ms);
}

void EditLog::declare_limits(std::uint32_t limit_digest, EditTime configured_time_ms) {
  record_.configured_time_ms = configured_time_ms;
  if (limit_digest != record_.limit_digest)
    implied_digest_ = std::exchange(record_.limit_digest, limit_digest);
}

void EditLog::merge_times(const Premises& parent) {
  if (!is_future_edit(parent.revocation_time_ms, now_)) raise_times(parent.revocation_time_ms);
  if (!is_future_edit(parent.edit_time_ms, now_))
    record_.edit_time_ms = std::max(record_.edit_time_ms, parent.edit_time_ms);
}

void EditLog::add_shift(double shift_ns) {
  record_.shift_sum += static_cast<std::uint32_t>(
      std::ceil(std::min(shift_ns, kMaxDeclarationErrorNs) / kShiftUnitNs));
  // After a snapshot, the same increment would repeat a sum that the clients have seen, which
  // means no shift. The sum of two such increments stays below the modulus.
  constexpr std::uint32_t kRandomShiftRange = 1U << 27U;
  if (shift_ns >= kMaxDeclarationErrorNs) record_.shift_sum += process_id_ % kRandomShiftRange;
  if (shift_ns <= kMaxDeclarationErrorNs) return;
  while (record_.max_shift_exponent < kMaxShiftExponent &&
         std::ldexp(1e9, record_.max_shift_exponent) < shift_ns)
    ++record_.max_shift_exponent;
}

void EditLog::add_revocation(RevocationOrigin origin) {
  revocation_count_ = static_cast<std::uint8_t>(1 + revocation_count_ % UINT8_MAX);
  // The count ends with the process, so a time must tell a client that misses it.
  if (origin == RevocationOrigin::kEditTime ||
      (origin == RevocationOrigin::kParent && record_.revocation_time_ms > issued_time_ms_))
    return;
  implied_digest_ = 0;
  raise_times(record_.edit_time_ms + 1);
  // After a loss of files, that time can precede those that the clients have seen.
  if (!now_) raise_times(record_.configured_time_ms);
  record_.is_undated = true;
}

void EditLog::update_time(std::optional<EditTime> now) {
  now_ = now;
  // A time in the future would hide every edit until then, and may have hidden one already.
  if (is_future_edit(record_.edit_time_ms, now)) {
    const bool was_revocation = is_future_edit(record_.revocation_time_ms, now);
    if (was_revocation) record_.revocation_time_ms = 0;
    record_.edit_time_ms = record_.revocation_time_ms;
    if (was_revocation) add_revocation(RevocationOrigin::kLocal);
  }
  if (now && std::exchange(record_.is_undated, false)) raise_times(*now);
  if (now >= record_.configured_time_ms)
    record_.edit_time_ms = std::max(record_.edit_time_ms, record_.configured_time_ms);
  issued_time_ms_ = record_.edit_time_ms;
}

}  // namespace synctree
