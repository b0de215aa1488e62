#include "lab/model/transparent_clock.hpp"

#include <boost/endian/conversion.hpp>
#include <cmath>
#include <utility>

#include "ptp/wire/codec.hpp"
#include "ptp/wire/layout.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kSequenceIdOffset = 30;
constexpr double kCorrectionUnitsPerNs = 1 << 16;

bool is_message(std::span<const std::uint8_t> payload, MessageType type) {
  return payload.size() >= layout::kHeaderSize && has_message_type(payload, type);
}

std::uint16_t read_sequence_id(std::span<const std::uint8_t> message) {
  return boost::endian::load_big_u16(&message[kSequenceIdOffset]);
}

void add_correction(std::span<std::uint8_t> message, double correction_ns) {
  std::uint8_t* const field = &message[layout::kCorrectionOffset];
  const auto units = static_cast<std::uint64_t>(std::llrint(correction_ns * kCorrectionUnitsPerNs));
  boost::endian::store_big_u64(field, boost::endian::load_big_u64(field) + units);
}

}  // namespace

void correct_event_message(std::span<std::uint8_t> payload, double correction_ns) {
  if (is_message(payload, MessageType::kSync) || is_message(payload, MessageType::kDelayReq)) {
    add_correction(payload, correction_ns);
  }
}

void TwoStepTransparentClock::record_request(std::span<const std::uint8_t> payload,
                                             double correction_ns) {
  if (is_message(payload, MessageType::kDelayReq)) {
    requests_.store_correction(payload, correction_ns);
  }
}

void TwoStepTransparentClock::forward_message(std::span<std::uint8_t> payload,
                                              double correction_ns) {
  if (is_message(payload, MessageType::kSync)) syncs_.store_correction(payload, correction_ns);
  if (is_message(payload, MessageType::kFollowUp)) syncs_.apply_correction(payload);
  if (is_message(payload, MessageType::kDelayResp)) requests_.apply_correction(payload);
}

void TwoStepTransparentClock::CorrectionTable::store_correction(
    std::span<const std::uint8_t> event_message, double correction_ns) {
  const std::uint16_t sequence_id = read_sequence_id(event_message);
  entries_[sequence_id % entries_.size()] = {sequence_id, correction_ns};
}

void TwoStepTransparentClock::CorrectionTable::apply_correction(
    std::span<std::uint8_t> general_message) {
  const std::uint16_t sequence_id = read_sequence_id(general_message);
  Entry& entry = entries_[sequence_id % entries_.size()];
  if (entry.sequence_id != sequence_id) return;
  add_correction(general_message, std::exchange(entry.correction_ns, 0));
}

}  // namespace synctree::lab
