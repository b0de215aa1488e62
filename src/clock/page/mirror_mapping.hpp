// A reader's mapping of the `PageMirror` of the page's present writer. It needs no C++ runtime.
#pragma once

#include <sys/types.h>

#include "clock/clock_page.hpp"

namespace synctree {

/// A running daemon publishes about eight records a second.
inline constexpr Duration kMaxMirrorAge = 250ms;

[[nodiscard]] constexpr int get_segment_id(std::uint64_t key) {
  return static_cast<int>(static_cast<std::uint32_t>(key));
}

/// Attaches the segment that `key` names with the shmat `flags`. Returns null unless `owner` has
/// created it, and its newest record has that key.
[[nodiscard]] ClockPage* attach_mirror(std::uint64_t key, uid_t owner, int flags);

/// Thread-safe and async-signal-safe.
class MirrorMapping {
 public:
  /// `owner` owns the page's file.
  explicit MirrorMapping(uid_t owner);
  MirrorMapping(const MirrorMapping&) = delete;
  MirrorMapping& operator=(const MirrorMapping&) = delete;
  ~MirrorMapping();

  /// Its address never changes. It is null without memory, and all zeros before the first mirror.
  [[nodiscard]] const ClockPage* get_page() const { return page_; }
  [[nodiscard]] bool is_attached() const { return attached_key_.load() != 0; }

  /// Returns whether `sample`, which is from the mirror, shows that its writer runs and still
  /// writes the reader's file.
  [[nodiscard]] bool is_current(const ClockSample& sample) const {
    return sample.record.mirror_key == attached_key_.load() &&
           sample.oscillator_time - sample.record.activation_time < kMaxMirrorAge;
  }

  /// Maps the mirror that `sample`, which is from the file, names. It keeps errno.
  void follow_sample(const ClockSample& sample) const;

 private:
  uid_t owner_;
  ClockPage* page_ = nullptr;
  mutable std::atomic<std::uint64_t> attempt_id_{0};
  mutable std::atomic<std::uint64_t> attached_key_{0};
};

}  // namespace synctree
