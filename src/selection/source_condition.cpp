#include "selection/source_condition.hpp"

#include <array>
#include <cstddef>

namespace synctree {
namespace {

struct ConditionText {
  const char* name;
  const char* description;
};

constexpr std::array<ConditionText, static_cast<std::size_t>(SourceCondition::kUsable) + 1> kTexts{{
    {"no_response", "no parent answers"},
    {"denied",
     "the parent denies the grant: it is full, draining, not locked yet, or does not offer the "
     "message rate"},
    {"undeclared_third_party",
     "the third-party parent needs max_error_ns and, if it is a relay, no_synctree_ancestor"},
    {"ambiguous_timescale",
     "the parent announces neither TAI nor UTC with a valid offset, or contradicts "
     "third_party.timescale or the leap table; correct the parent, that key or tzdata"},
    {"impossible_date", "the source's date precedes this version, or its UTC offset is impossible"},
    {"synchronization_uncertain", "the parent sets synchronizationUncertain"},
    {"reference_lost", "the grandmaster is not on its reference"},
    {"clock_class_rejected", "the parent's clockClass is not in accepted_clock_classes"},
    {"loop_rule", "the parent may take its time from this node"},
    {"stale_chain", "the parent has no fresh chain to a healthy grandmaster"},
    {"grandmaster_holdover", "the grandmaster has lost its reference, and is followed in holdover"},
    {"disputed", "the source contradicts the checkpoint, the other sources or the declared limits"},
    {"checking_frequency", "the source's frequency is not measured precisely enough yet"},
    {"bound_over_budget", "the error bound is not safely within the phase budget"},
    {"usable", "the source is usable"},
}};

}  // namespace

const char* to_string(SourceCondition condition) {
  return kTexts.at(static_cast<std::size_t>(condition)).name;
}

const char* describe_condition(SourceCondition condition) {
  return kTexts.at(static_cast<std::size_t>(condition)).description;
}

UnlockReason to_unlock_reason(SourceCondition condition) {
  switch (condition) {
    case SourceCondition::kNoResponse:
    case SourceCondition::kDenied:
      return UnlockReason::kNoSource;
    case SourceCondition::kReferenceLost:
    case SourceCondition::kGrandmasterHoldover:
      return UnlockReason::kReferenceLost;
    case SourceCondition::kStaleChain:
      return UnlockReason::kStaleChain;
    case SourceCondition::kDisputed:
      return UnlockReason::kDisputed;
    case SourceCondition::kCheckingFrequency:
      return UnlockReason::kCheckingFrequency;
    case SourceCondition::kBoundOverBudget:
      return UnlockReason::kBoundOverBudget;
    case SourceCondition::kUsable:
      return UnlockReason::kNone;
    default:
      return UnlockReason::kSourceRejected;
  }
}

}  // namespace synctree
