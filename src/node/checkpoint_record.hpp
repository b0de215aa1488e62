// What a restarted process recovers, beside its clock page, without a disk.
#pragma once

#include "bound/source_bank.hpp"
#include "clock/clock_record.hpp"
#include "node/node_config.hpp"

namespace synctree {

/// It belongs to the clock page that has the same two epochs.
struct CheckpointRecord {
  std::uint32_t page_epoch = 0;
  std::uint32_t oscillator_epoch = 0;
  BankRecord bank;

  friend bool operator==(const CheckpointRecord&, const CheckpointRecord&) = default;
};

/// Returns the bank of `stored` if that belongs to `page`, or else what `page` alone says.
/// `page` must have locked.
[[nodiscard]] BankRecord recover_bank(MonotonicTime now, const ClockRecord& page,
                                      const std::optional<CheckpointRecord>& stored,
                                      const NodeConfig& config);

}  // namespace synctree
