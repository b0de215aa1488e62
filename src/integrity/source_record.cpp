#include "integrity/source_record.hpp"

namespace synctree {

std::optional<TimeSet> SourceRecord::get_expected_set() const {
  if (const auto* const refused = find_state<Refused>()) return refused->expected_set;
  if (const auto* const suspect = find_state<Suspect>()) return suspect->expected_set;
  return std::nullopt;
}

void SourceRecord::discard_expected_set() {
  if (auto* const refused = find_state<Refused>()) refused->expected_set.reset();
  if (auto* const suspect = find_state<Suspect>()) suspect->expected_set.reset();
}

void SourceRecord::convert_sets(const std::function<TimeSet(const TimeSet&)>& convert_set) {
  const auto convert_each = [&](auto&... sets) {
    ((sets ? void(sets = convert_set(*sets)) : void()), ...);
  };
  convert_each(set, inherited_hull, followed_set, contradicted_set);
  if (auto* const refused = find_state<Refused>())
    convert_each(refused->refused_set, refused->expected_set);
  if (auto* const suspect = find_state<Suspect>()) convert_each(suspect->expected_set);
}

SourceEvidence SourceRecord::export_evidence() const {
  SourceEvidence evidence{key, limits, premises, std::nullopt, lowered_floor, has_answered};
  if (const auto* const refused = find_state<Refused>();
      refused != nullptr && !refused->is_outvoted && !refused->refusal.is_adoptable)
    evidence.refusal = refused->refusal;
  return evidence;
}

SourceRecord SourceRecord::from_evidence(const SourceEvidence& evidence) {
  SourceRecord record{.key = evidence.key,
                      .limits = evidence.limits,
                      .premises = evidence.premises,
                      .lowered_floor = evidence.lowered_floor,
                      .has_answered = evidence.has_answered,
                      .is_used = evidence.has_answered};
  if (evidence.refusal) {
    Refused refused{*evidence.refusal};
    refused.refusal.is_corroborated = true;
    record.state = refused;
  }
  return record;
}

}  // namespace synctree
