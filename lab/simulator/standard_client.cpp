#include "lab/simulator/standard_client.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "lab/checker/class_claims.hpp"
#include "lab/checker/service_detector.hpp"

namespace synctree::lab {
namespace {

constexpr std::uint8_t kDomain = 24;
constexpr std::size_t kDomainOffset = 4;
constexpr std::size_t kSourcePortOffset = 20;
constexpr std::size_t kSequenceIdOffset = 30;
/// Two Announce messages within four intervals qualify a server.
constexpr Duration kQualificationWindow = 500ms;
constexpr Duration kFrequencyMeasurementDuration = 1s;
// A loop bandwidth of about 0.1 Hz, the most that G.8273.2 allows a client.
constexpr double kProportionalGainPerS = 0.6;
constexpr double kIntegralGainPerS2 = 0.05;
constexpr double kMaxRatePpb = 500'000;

double read_correction_ns(std::span<const std::uint8_t> message) {
  return static_cast<double>(boost::endian::load_big_s64(&message[ptp_layout::kCorrectionOffset])) /
         65'536;
}

/// Returns the timestamp of `message` minus `local_time`.
double compute_difference_ns(std::span<const std::uint8_t> message, OscillatorTime local_time) {
  const Duration time =
      std::chrono::seconds{boost::endian::load_big_s48(&message[ptp_layout::kTimestampOffset])} +
      Duration{boost::endian::load_big_u32(&message[ptp_layout::kTimestampOffset + 6])};
  return to_nanoseconds(time - local_time.time_since_epoch());
}

}  // namespace

double SteeredClock::compute_offset_ns(OscillatorTime now) const {
  return base_offset_ns_ + rate_ppb_ * to_seconds(now - base_time_);
}

ReferenceTime SteeredClock::read_time(OscillatorTime now) const {
  return ReferenceTime{now.time_since_epoch() + round_to_duration(compute_offset_ns(now))};
}

void SteeredClock::adjust_clock(OscillatorTime now, double step_ns, double rate_ppb) {
  base_offset_ns_ = compute_offset_ns(now) + step_ns;
  base_time_ = now;
  rate_ppb_ = std::clamp(rate_ppb, -kMaxRatePpb, kMaxRatePpb);
}

bool StandardClient::has_server(OscillatorTime now) const {
  return now - announce_times_[0] < kAnnounceTimeout &&
         announce_times_[0] - announce_times_[1] <= kQualificationWindow;
}

void StandardClient::handle_message(OscillatorTime receive_time,
                                    std::span<const std::uint8_t> message) {
  if (message.size() < ptp_layout::kFirstTlvOffset || message[kDomainOffset] != kDomain) return;
  const unsigned type = ptp_layout::read_message_type(message);
  if (type == ptp_layout::kAnnounce) announce_times_ = {receive_time, announce_times_[0]};
  if (!has_server(receive_time)) return;
  const auto sequence_id =
      static_cast<std::uint16_t>(ptp_layout::read_uint16(message, kSequenceIdOffset));
  if (type == ptp_layout::kDelayResp) return handle_delay_response(message);
  if (type == ptp_layout::kSync) sync_ = {sequence_id, receive_time, read_correction_ns(message)};
  if (type != ptp_layout::kFollowUp || !sync_ || sync_->sequence_id != sequence_id) return;
  update_servo({sync_->local_time, compute_difference_ns(message, sync_->local_time) +
                                       sync_->correction_ns + read_correction_ns(message)});
  sync_.reset();
}

void StandardClient::handle_delay_response(std::span<const std::uint8_t> message) {
  const unsigned sequence_id = ptp_layout::read_uint16(message, kSequenceIdOffset);
  std::optional<EventRecord>& request = requests_[sequence_id % requests_.size()];
  if (!request || request->sequence_id != sequence_id || !frequency_ppb_ ||
      message.size() < ptp_layout::kFirstTlvOffset + ptp_layout::kPortIdentitySize ||
      boost::endian::load_big_u64(&message[ptp_layout::kFirstTlvOffset]) != identity_) {
    return;
  }
  const double up_ns =
      compute_difference_ns(message, request->local_time) - read_correction_ns(message);
  const double down_ns =
      last_sample_.offset_ns +
      *frequency_ppb_ * to_seconds(request->local_time - last_sample_.local_time);
  request.reset();
  delays_ns_[delay_count_++ % delays_ns_.size()] = (up_ns - down_ns) / 2;
  auto copy = delays_ns_;
  const auto delays_ns = std::span(copy).first(std::min(delay_count_, copy.size()));
  const auto median = delays_ns.begin() + std::ssize(delays_ns) / 2;
  std::ranges::nth_element(delays_ns, median);
  delay_ns_ = *median;
}

void StandardClient::update_servo(const DownSample& sample) {
  const Duration interval = sample.local_time - std::exchange(last_sample_, sample).local_time;
  if (!first_sample_) first_sample_ = sample;
  if (!frequency_ppb_) {
    const Duration elapsed = sample.local_time - first_sample_->local_time;
    if (elapsed < kFrequencyMeasurementDuration) return;
    frequency_ppb_ = (sample.offset_ns - first_sample_->offset_ns) / to_seconds(elapsed);
  }
  if (delay_count_ < delays_ns_.size()) return;
  const OscillatorTime now = sample.local_time;
  const double error_ns =
      sample.offset_ns + delay_ns_ -
      to_nanoseconds(clock_.read_time(now).time_since_epoch() - now.time_since_epoch());
  if (!std::exchange(has_stepped_, true))
    return clock_.adjust_clock(now, error_ns, *frequency_ppb_);
  const double interval_s = to_seconds(std::clamp(interval, 0ns, kAnnounceTimeout));
  frequency_ppb_ = std::clamp(*frequency_ppb_ + kIntegralGainPerS2 * error_ns * interval_s,
                              -kMaxRatePpb, kMaxRatePpb);
  clock_.adjust_clock(now, 0, *frequency_ppb_ + kProportionalGainPerS * error_ns);
}

std::optional<StandardClient::DelayRequest> StandardClient::make_request(
    OscillatorTime transmit_time) {
  if (!has_server(transmit_time)) {
    if (has_stepped_) clock_.adjust_clock(transmit_time, 0, frequency_ppb_.value());
    return std::nullopt;
  }
  const std::uint16_t sequence_id = request_count_++;
  requests_[sequence_id % requests_.size()] = {sequence_id, transmit_time};
  DelayRequest request{ptp_layout::kDelayReq, 2, 0, sizeof(DelayRequest), kDomain};
  boost::endian::store_big_u64(&request[kSourcePortOffset], identity_);
  boost::endian::store_big_u16(&request[kSourcePortOffset + sizeof identity_], 1);
  boost::endian::store_big_u16(&request[kSequenceIdOffset], sequence_id);
  request[kSequenceIdOffset + 2] = 1;     // controlField
  request[kSequenceIdOffset + 3] = 0x7F;  // logMessageInterval
  return request;
}

}  // namespace synctree::lab
