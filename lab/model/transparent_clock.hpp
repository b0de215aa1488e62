// How end-to-end transparent clocks fill correctionField (IEEE 1588-2019 10.2).
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace synctree::lab {

/// A one-step clock: adds `correction_ns` to `payload` if that is a Sync or Delay_Req.
void correct_event_message(std::span<std::uint8_t> payload, double correction_ns);

/// A two-step clock, as seen from a server's port. It leaves event messages unchanged, and adds
/// their residence times to the Follow_Up or Delay_Resp with the same sequenceId, if there is one.
class TwoStepTransparentClock {
 public:
  /// Call it for each message that the server receives.
  void record_request(std::span<const std::uint8_t> payload, double correction_ns);
  /// Call it for each message that the server sends.
  void forward_message(std::span<std::uint8_t> payload, double correction_ns);

 private:
  /// The corrections of the most recent event messages of one type.
  class CorrectionTable {
   public:
    void store_correction(std::span<const std::uint8_t> event_message, double correction_ns);
    void apply_correction(std::span<std::uint8_t> general_message);

   private:
    struct Entry {
      std::uint16_t sequence_id = 0;
      double correction_ns = 0;
    };
    std::array<Entry, 16> entries_;
  };

  CorrectionTable syncs_;
  CorrectionTable requests_;
};

}  // namespace synctree::lab
