// Conditions that need an operator. The status lists those that are raised.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace synctree {

enum class Alarm : std::uint8_t {
  kCannotLock,
  kClientsPreempted,
  kClockPageLost,
  kDuplicateIdentity,
  kFloorLowered,
  kFrequencyReferenceContradicted,
  kLeapTableOutdated,
  kLockDelayed,
  kStateFileOutdated,
  kUtcOffsetConflict,
  kUtcOffsetUnknown
};
inline constexpr std::array kAlarmNames{
    "cannot_lock",         "clients_preempted", "clock_page_lost",
    "duplicate_identity",  "floor_lowered",     "frequency_reference_contradicted",
    "leap_table_outdated", "lock_delayed",      "state_file_outdated",
    "utc_offset_conflict", "utc_offset_unknown"};

class AlarmSet {
 public:
  /// Raises `alarm`, or clears it if `message` is absent. Logs each change.
  void update_alarm(Alarm alarm, const std::optional<std::string>& message);

  /// Returns the message of each raised alarm, by its name.
  [[nodiscard]] const std::map<std::string, std::string>& get_messages() const { return messages_; }

 private:
  std::map<std::string, std::string> messages_;
};

}  // namespace synctree
