#include "integrity/bank_record.hpp"

#include <tuple>

namespace synctree {

bool BankEvidence::outdates(const std::optional<BankEvidence>& stored) const {
  if (!stored) {
    // The counts matter only from the first lock on, which is saved anyway.
    return std::ranges::any_of(sources, [](const SourceEvidence& source) {
      return source.refusal || source.lowered_floor;
    });
  }
  // The offset of a refusal can change with every exchange, which would wear out a flash memory.
  const auto get_stable_fields = [](const SourceEvidence& source) {
    return std::tuple{source.key,
                      source.has_answered,
                      source.limits,
                      source.revocation_count.value_or(0),
                      source.limit_summary.value_or(LimitSummary{}).digest,
                      source.refusal.has_value(),
                      source.lowered_floor.has_value()};
  };
  return withdrawal_count != stored->withdrawal_count ||
         revocation_count != stored->revocation_count ||
         !std::ranges::equal(sources, stored->sources, {}, get_stable_fields, get_stable_fields);
}

BankEvidence BankRecord::export_evidence() const {
  BankEvidence evidence{state.withdrawal_count, state.revocation_count};
  evidence.sources.reserve(sources.size());
  for (const SourceRecord& source : sources) evidence.sources.push_back(source.export_evidence());
  return evidence;
}

BankRecord BankRecord::from_evidence(const BankEvidence& evidence) {
  BankRecord record{.state = {.withdrawal_count = evidence.withdrawal_count,
                              .revocation_count = evidence.revocation_count}};
  for (const SourceEvidence& source : evidence.sources)
    record.sources.push_back(SourceRecord::from_evidence(source));
  return record;
}

}  // namespace synctree
