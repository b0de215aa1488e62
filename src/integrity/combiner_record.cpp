#include "integrity/combiner_record.hpp"

#include <tuple>

namespace synctree {

bool CombinerEvidence::outdates(const std::optional<CombinerEvidence>& stored) const {
  if (!stored) {
    // The withdrawals matter only from the first lock on, which is saved anyway.
    return reset_count != 0 || std::ranges::any_of(sources, [](const SourceEvidence& source) {
             return source.refusal || source.lowered_floor;
           });
  }
  // The offset of a refusal can change with every exchange, which would wear out a flash memory.
  const auto get_stable_fields = [](const SourceEvidence& source) {
    const Premises premises = source.premises.value_or(ParentPremises{}).last;
    return std::tuple{source.key,
                      source.has_answered,
                      source.limits,
                      premises.revocation_count,
                      premises.limit_digest,
                      premises.revocation_time_ms,
                      premises.edit_time_ms,
                      source.refusal.has_value(),
                      source.lowered_floor.has_value()};
  };
  return withdrawal_count != stored->withdrawal_count || reset_count != stored->reset_count ||
         !std::ranges::equal(sources, stored->sources, {}, get_stable_fields, get_stable_fields);
}

CombinerEvidence CombinerRecord::export_evidence() const {
  CombinerEvidence evidence{.withdrawal_count = state.withdrawal_count,
                            .reset_count = state.reset_count};
  evidence.sources.reserve(sources.size());
  for (const SourceRecord& source : sources) evidence.sources.push_back(source.export_evidence());
  return evidence;
}

CombinerRecord CombinerRecord::from_evidence(const CombinerEvidence& evidence) {
  CombinerRecord record{.state = {.withdrawal_count = evidence.withdrawal_count,
                                  .reset_count = evidence.reset_count}};
  for (const SourceEvidence& source : evidence.sources)
    record.sources.push_back(SourceRecord::from_evidence(source));
  return record;
}

}  // namespace synctree
