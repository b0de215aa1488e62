#include "node/checkpoint_record.hpp"

#include "node/source.hpp"

namespace synctree {

BankRecord recover_bank(MonotonicTime now, const ClockRecord& page,
                        const std::optional<CheckpointRecord>& stored, const NodeConfig& config) {
  const OscillatorLimits limits = compute_relative_limits(config.oscillator);
  if (stored && stored->page_epoch == page.epoch &&
      stored->oscillator_epoch == page.oscillator_epoch &&
      stored->bank.checkpoint.set.get_limits() == limits && stored->bank.checkpoint.time <= now) {
    return stored->bank;
  }
  const auto make_set = [&](Interval error_ns, Interval rate_ppb) {
    return TimeSet{page.activation_time, page.base_time, error_ns, rate_ppb, limits,
                   page.get_assurance()};
  };
  const TimeSet published = make_set(page.error_ns, page.slow_rate_ppb);
  if (!page.has_legacy_dispute()) return {{published, now}};
  // Any source may have been the suspect.
  BankRecord bank{
      {make_set(page.legacy_checkpoint_error_ns, page.legacy_checkpoint_rate_ppb), now}};
  for (const ParentConfig& parent : config.parents) {
    bank.sources.push_back({.key = compute_source_key(parent.endpoint),
                            .set = published,
                            .falseticker_reason = FalsetickerReason::kBrokenLimits,
                            .is_first_set = false});
  }
  return bank;
}

}  // namespace synctree
