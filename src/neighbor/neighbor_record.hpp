// What a radio knows of one neighbour's clock. It stays true as it ages, and needs no C++ runtime.
#pragma once

#include <array>
#include <optional>
#include <type_traits>

#include "clock/page_sample.hpp"

namespace synctree {

inline constexpr std::size_t kMaxNeighborCount = 32;
inline constexpr std::size_t kMaxNeighborNameSize = 63;

enum class NeighborCondition : std::uint8_t {
  kNoMessage,
  kNeighborWithoutTime,
  kNoRelation,  ///< This radio has no time, or no set that relates the two oscillators.
  kCommitted,
  kExpired,  ///< The commitment has ended, and the bound grows at both slew caps.
};

[[nodiscard]] constexpr const char* to_string(NeighborCondition condition) {
  constexpr std::array kNames{"no_message", "neighbor_without_time", "no_relation", "committed",
                              "expired"};
  return kNames[static_cast<std::size_t>(condition)];
}

struct NeighborReading {
  NeighborCondition condition = NeighborCondition::kNoMessage;
  /// Contains the neighbour's time minus this radio's. Set from `kCommitted` on.
  std::optional<Interval> offset_ns;

  [[nodiscard]] double get_bound_ns() const {
    return offset_ns ? offset_ns->get_magnitude() : HUGE_VAL;
  }
};

/// An array of these is a section of the page's file: a change needs another section.
struct NeighborRecord {
  /// The neighbour's clock was within 100 ppm of true time when it committed, and still is.
  static constexpr double kExpiredGrowthPpb = 2 * 100'000 * 1.03;

  std::array<char, kMaxNeighborNameSize + 1> name{};
  ClockIdentity identity = 0;
  /// The neighbour's published time against the local oscillator, if it stayed committed.
  TimeSet clock;
  OscillatorTime expiry;      ///< The commitment lasts at least until this time.
  ReferenceTime commit_time;  ///< The neighbour's time when it committed.
  std::uint32_t neighbor_epoch = 0;
  /// `clock` applies only to this radio's records with these two epochs.
  std::uint32_t page_epoch = 0;
  std::uint32_t oscillator_epoch = 0;
  NeighborCondition condition = NeighborCondition::kNoMessage;  ///< Never `kExpired`.
  bool needs_true_time = false;  ///< No common relay gave a narrower set.
  std::array<std::uint8_t, 2> reserved{};

  [[nodiscard]] NeighborReading compute_reading(const PageSample& sample) const {
    const ClockRecord& record = sample.record;
    if (condition != NeighborCondition::kCommitted) return {condition};
    if (!record.has_locked || record.epoch != page_epoch ||
        record.oscillator_epoch != oscillator_epoch)
      return {NeighborCondition::kNoRelation};
    const OscillatorTime now = sample.oscillator_time;
    // The reading's bound also covers a steered PHC, and a jump that the daemon has not seen.
    const double own_error_ns =
        std::fdim(sample.compute_reading().bound_ns, record.compute_bound_ns(now)) +
        ClockRecord::kRoundingMarginNs;
    const double overdue_s = std::fdim(to_seconds(now - expiry), 0);
    const double growth_ns = (kExpiredGrowthPpb + 2 * record.max_wander_ppb) * overdue_s;
    return {overdue_s > 0 ? NeighborCondition::kExpired : NeighborCondition::kCommitted,
            clock.extrapolate(now)
                .compute_error_ns(record.compute_time(now))
                .widen(own_error_ns + growth_ns)};
  }
};

static_assert(std::is_trivially_copyable_v<NeighborRecord> && sizeof(NeighborRecord) == 184);

}  // namespace synctree
