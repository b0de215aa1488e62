// Keeps, across a restart, whether a synchronized system clock confirmed or refuted the pulses.
#pragma once

#include <optional>
#include <string>

#include "clock/page/page_file.hpp"
#include "core/time.hpp"

namespace synctree {

/// Without its section of the page's file, the next process repeats the check.
class SecondVerdictStore {
 public:
  /// The pulses' UTC minus the system clock; empty if unknown.
  using Verdict = std::optional<std::chrono::seconds>;

  SecondVerdictStore(PageFile& file, const std::string& socket_path);

  /// Returns a refusal of the previous process, or its recent confirmation of both offsets, once.
  /// `raw_tai_offset` is TAI minus CLOCK_MONOTONIC_RAW, so none of an earlier boot matches.
  [[nodiscard]] Verdict take_verdict(Duration raw_tai_offset, int utc_offset_s);
  void store_verdict(Verdict verdict, Duration raw_tai_offset, int utc_offset_s);
  /// Returns whether this or a previous process had pulses, and the last one was not confirmed.
  [[nodiscard]] bool has_unconfirmed_pulses() const { return has_unconfirmed_pulses_; }

 private:
  PageFile& file_;
  bool has_unconfirmed_pulses_ = false;
  Verdict loaded_verdict_;
  Duration loaded_offset_{};
  int loaded_utc_offset_s_ = 0;
  Duration loaded_time_{};
  Verdict stored_verdict_;
  Duration next_store_time_{};
};

}  // namespace synctree
