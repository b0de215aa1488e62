// A simulated host's state file, which holds the frequency hint.
#pragma once

#include <cmath>
#include <optional>

#include "clock/frequency_hint.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

class SimulatedDisk {
 public:
  void save_hint(double frequency_ppb) {
    frequency_ppb_ = frequency_ppb;
    if (!first_frequency_ppb_) first_frequency_ppb_ = frequency_ppb;
  }

  /// Applies the `disk` key of a crash. The daemon treats a corrupt file as an absent one.
  void apply_disk_state(DiskState disk) {
    if (disk == DiskState::kKept) return;
    frequency_ppb_ = disk == DiskState::kStale ? first_frequency_ppb_.value_or(0) : 0;
  }

  /// Returns 0 without a usable hint.
  [[nodiscard]] double load_hint_ppb(const OscillatorLimits& limits) const {
    return std::abs(frequency_ppb_) <= compute_max_hint_ppb(limits) ? frequency_ppb_ : 0;
  }

 private:
  double frequency_ppb_ = 0;
  std::optional<double> first_frequency_ppb_;
};

}  // namespace synctree::lab
