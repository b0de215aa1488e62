// The clock page protocol: one writer, any number of readers that never block or write.
// models/clock_page.pml is its Spin model.
#pragma once

#include <array>
#include <atomic>
#include <concepts>
#include <cstddef>
#include <optional>

#include "clock/clock_record.hpp"
#include "core/prefetch.hpp"

namespace synctree {

template <typename Function>
concept OscillatorReader = std::same_as<std::invoke_result_t<Function&>, OscillatorTime>;

enum class ReadStatus : std::uint8_t {
  kOk,
  kUndecidedUpdate,  ///< The writer stopped inside an update whose activation time has passed.
  kOscillatorReset,  ///< The oscillator is discontinuous with the record in force.
  kRetired,          ///< The page was replaced by a new file.
};

/// An oscillator reading and the record that was in force at that reading.
struct ClockSample {
  OscillatorTime oscillator_time;
  std::uint64_t generation = 0;  ///< Generation of `record`.
  ClockRecord record;
  bool has_locked_successor = false;  ///< The next record is committed, and `has_locked`.

  [[nodiscard]] ClockReading compute_reading() const {
    return record.compute_reading(oscillator_time);
  }
};

/// A commit must precede the activation by this much. It covers a processor that executes a
/// reader's generation check ahead of its clock read, and clock skew between processors.
inline constexpr Duration kCommitMargin = 100us;

/// The last `kSlotCount - 1` committed records. Generation 0 is the default, free-running record.
template <std::size_t kSlotCount>
class RecordRing {
  static_assert(kSlotCount >= 3, "readers use two slots while the writer fills a third");

 public:
  /// Marks `record` as pending, rereads the oscillator, and commits only if it is still early.
  /// The newest committed record must be active already.
  [[nodiscard]] bool publish_record(const ClockRecord& record,
                                    OscillatorReader auto&& read_oscillator) {
    const std::uint64_t generation = generation_.load(std::memory_order_relaxed) + 1;
    std::atomic_thread_fence(std::memory_order_release);
    slots_[generation % kSlotCount] = record;
    pending_activation_.store(record.activation_time, std::memory_order_release);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    const bool early = read_oscillator() < record.activation_time - kCommitMargin;
    if (early) generation_.store(generation, std::memory_order_release);
    clear_pending_update();
    return early;
  }

  /// A writer that takes over from a dead one calls this first.
  void clear_pending_update() { pending_activation_.store(kNoUpdate, std::memory_order_release); }

  /// Returns false if the generation or the pending mark has a value that no writer stores.
  [[nodiscard]] bool has_possible_header() const {
    constexpr std::uint64_t kMaxGeneration = std::uint64_t{1} << 40U;
    return pending_activation_.load() != OscillatorTime{} && get_generation() < kMaxGeneration;
  }

  /// Sets the epoch and the checksum of generation 0. Call it before the ring is visible.
  void set_initial_epoch(std::uint32_t epoch) {
    slots_[0].epoch = epoch;
    slots_[0].checksum = slots_[0].compute_checksum(0);
  }

  /// Makes every later read return `kRetired`.
  void retire() { pending_activation_.store(kRetiredMarker); }
  [[nodiscard]] bool is_retired() const { return pending_activation_.load() == kRetiredMarker; }

  /// Fills `sample` if the result is `kOk`. `read_oscillator` may be called more than once; it must
  /// return a fresh reading each time, and `sample` uses the last.
  [[nodiscard]] ReadStatus read_sample(OscillatorReader auto&& read_oscillator,
                                       ClockSample& sample) const {
    for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
      const std::uint64_t newest = get_generation();
      const OscillatorTime now = read_oscillator();
      const bool active = newest == 0 || now >= slots_[newest % kSlotCount].activation_time;
      sample.oscillator_time = now;
      sample.generation = active ? newest : newest - 1;
      sample.has_locked_successor = !active && slots_[newest % kSlotCount].has_locked;
      // As in a sequence lock, a torn copy is discarded by the generation check.
      sample.record = slots_[sample.generation % kSlotCount];
      std::atomic_thread_fence(std::memory_order_acquire);
      const OscillatorTime pending = pending_activation_.load(std::memory_order_acquire);
      if (get_generation() != newest) continue;
      if (now >= pending && pending != sample.record.activation_time) [[unlikely]] {
        if (pending == kRetiredMarker) return ReadStatus::kRetired;
        continue;
      }
      const bool reset = now < sample.record.activation_time && sample.record.has_locked;
      return reset ? ReadStatus::kOscillatorReset : ReadStatus::kOk;
    }
    return ReadStatus::kUndecidedUpdate;
  }

  /// Returns the generation of the newest committed record, which may not be active yet.
  [[nodiscard]] std::uint64_t get_generation() const {
    return generation_.load(std::memory_order_acquire);
  }

  /// Only for the writer, which cannot see a torn record.
  [[nodiscard]] const ClockRecord& get_newest_record() const {
    return slots_[get_generation() % kSlotCount];
  }

  /// Returns a committed record; empty if `generation` is overwritten or not yet committed.
  /// Generations g - 1 and g, at the activation time of g, are the two sides of an update.
  [[nodiscard]] std::optional<ClockRecord> read_record(std::uint64_t generation) const {
    if (generation > get_generation()) return std::nullopt;
    const ClockRecord record = slots_[generation % kSlotCount];
    std::atomic_thread_fence(std::memory_order_acquire);
    if (get_generation() - generation > kSlotCount - 2) return std::nullopt;
    return record;
  }

  void prefetch_record(std::uint64_t generation) const {
    prefetch_object(generation_);
    prefetch_object(slots_[generation % kSlotCount]);
  }

 private:
  static constexpr OscillatorTime kNoUpdate = OscillatorTime::max();
  static constexpr OscillatorTime kRetiredMarker = OscillatorTime::min();
  /// A running writer decides within one clock read, so this many outlast it.
  static constexpr int kMaxReadAttempts = 32;
  static_assert(std::atomic<OscillatorTime>::is_always_lock_free);

  std::atomic<std::uint64_t> generation_{0};
  std::atomic<OscillatorTime> pending_activation_{kNoUpdate};
  std::array<ClockRecord, kSlotCount> slots_{};
};

}  // namespace synctree
