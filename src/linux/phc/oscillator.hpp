// The local clock that stamps packets.
#pragma once

#include <ctime>
#include <memory>
#include <optional>

#include "clock/adjustment_log.hpp"
#include "core/data_sets.hpp"
#include "linux/network_interface.hpp"
#include "linux/phc/driver_traits.hpp"
#include "linux/phc/realtime_converter.hpp"
#include "linux/runtime_config.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

enum class PacketDirection : std::uint8_t { kReceive, kTransmit };

/// Never adjusts the clock. Each thread has its own instance.
class Oscillator {
 public:
  Oscillator(const RuntimeConfig& config, Role role);

  /// Makes all times raw times of a PHC that is steered as `log` records.
  void set_adjustment_log(const AdjustmentLog& log) { adjustment_log_ = &log; }

  /// Reads the clock without removing its adjustments.
  [[nodiscard]] OscillatorTime read_device_time() const;
  [[nodiscard]] OscillatorTime read_time() const;
  [[nodiscard]] Instant read_instant() const;

  /// Call after a batch of timestamps is received and before it is converted.
  void prepare_conversion();
  /// Converts a kernel timestamp, or returns nothing if that cannot be done safely. Any
  /// uncertainty makes a receive time later and a transmit time earlier. It thus acts as queueing
  /// delay, which the bound tolerates.
  [[nodiscard]] std::optional<OscillatorTime> convert_timestamp(Duration timestamp,
                                                                PacketDirection direction) const {
    if (adjustment_log_ != nullptr) return adjustment_log_->convert_timestamp(PhcTime{timestamp});
    if (!converter_) return OscillatorTime{timestamp};
    const auto converted = converter_->convert_timestamp(timestamp);
    if (!converted) return std::nullopt;
    return direction == PacketDirection::kReceive ? converted->raw_time + converted->uncertainty
                                                  : converted->raw_time - converted->uncertainty;
  }

  [[nodiscard]] clockid_t get_clock_id() const { return clock_id_; }
  /// Returns the path of the PHC, or an empty string with software timestamps.
  [[nodiscard]] const std::string& get_device_path() const { return device_path_; }
  [[nodiscard]] const PhcAttachment& get_attachment() const { return attachment_; }
  [[nodiscard]] const DriverTraits& get_driver_traits() const { return driver_traits_; }
  [[nodiscard]] std::int32_t get_max_adjustment_ppb() const { return max_adjustment_ppb_; }

 private:
  PhcAttachment attachment_;
  DriverTraits driver_traits_;
  std::int32_t max_adjustment_ppb_ = 0;
  clockid_t clock_id_ = CLOCK_MONOTONIC_RAW;
  std::string device_path_;
  FileDescriptor phc_;
  const AdjustmentLog* adjustment_log_ = nullptr;
  std::unique_ptr<RealtimeConverter> converter_;
};

}  // namespace synctree
