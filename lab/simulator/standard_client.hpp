// The PTP client of a simulated vendor radio: ITU-T G.8275.1 with one port, a PI servo and no
// packet selection. It shares no code with the product.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "core/data_sets.hpp"
#include "core/time.hpp"

namespace synctree::lab {

/// An oscillator with the step and the rate that a client has applied. It outlives the client.
class SteeredClock {
 public:
  [[nodiscard]] ReferenceTime read_time(OscillatorTime now) const;
  void adjust_clock(OscillatorTime now, double step_ns, double rate_ppb);

 private:
  [[nodiscard]] double compute_offset_ns(OscillatorTime now) const;

  OscillatorTime base_time_;
  double base_offset_ns_ = 0;
  double rate_ppb_ = 0;
};

class StandardClient {
 public:
  using DelayRequest = std::array<std::uint8_t, 44>;

  static constexpr Duration kRequestInterval = Duration{1s} / 16;

  StandardClient(ClockIdentity identity, SteeredClock& clock)
      : identity_(identity), clock_(clock) {}

  /// `receive_time` is the timestamp of `message`.
  void handle_message(OscillatorTime receive_time, std::span<const std::uint8_t> message);
  /// Returns the request that leaves with `transmit_time`, or nothing without a server.
  [[nodiscard]] std::optional<DelayRequest> make_request(OscillatorTime transmit_time);

 private:
  struct EventRecord {
    std::uint16_t sequence_id = 0;
    OscillatorTime local_time;
    double correction_ns = 0;
  };

  /// One message from the server, and the server's time minus the oscillator's at its arrival.
  struct DownSample {
    OscillatorTime local_time;
    double offset_ns = 0;
  };

  [[nodiscard]] bool has_server(OscillatorTime now) const;
  void handle_delay_response(std::span<const std::uint8_t> message);
  void update_servo(const DownSample& sample);

  ClockIdentity identity_;
  SteeredClock& clock_;
  std::array<OscillatorTime, 2> announce_times_{};  ///< The last one is first.
  std::optional<EventRecord> sync_;
  std::array<std::optional<EventRecord>, 4> requests_;
  std::uint16_t request_count_ = 0;
  std::optional<DownSample> first_sample_;
  DownSample last_sample_;
  std::optional<double> frequency_ppb_;  ///< Of the server against the oscillator.
  std::array<double, 9> delays_ns_{};
  std::size_t delay_count_ = 0;
  double delay_ns_ = 0;  ///< The median of `delays_ns_`.
  bool has_stepped_ = false;
};

}  // namespace synctree::lab
