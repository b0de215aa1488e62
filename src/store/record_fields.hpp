// The names under which both stores keep the members of a node's records. To store another member,
// add its name here. A stored record that lacks it gives the default value.
#pragma once

#include <boost/preprocessor/seq/for_each.hpp>
#include <boost/preprocessor/stringize.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <type_traits>

#include "node/checkpoint_record.hpp"

#define SYNCTREE_VISIT_FIELD(r, value, name) visit(BOOST_PP_STRINGIZE(name), (value).name);

/// Defines `visit_fields`, which calls `visit(name, member)` for each member of a `Type`. The
/// structured binding does not compile if a member is left out.
#define SYNCTREE_DEFINE_FIELDS(Type, ...)                                                      \
  template <typename Value>                                                                    \
  requires std::is_same_v<std::remove_const_t<Value>, Type>                                    \
  void visit_fields(Value& record, const auto& visit) {                                        \
    [[maybe_unused]] const auto& [__VA_ARGS__] = record;                                       \
    BOOST_PP_SEQ_FOR_EACH(SYNCTREE_VISIT_FIELD, record, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__)) \
  }

namespace synctree {

/// The stored form of a `TimeSet`.
struct TimeSetFields {
  OscillatorTime anchor;
  ReferenceTime origin;
  Interval error_ns;
  Interval rate_ppb;
  OscillatorLimits limits;
  Assurance assurance = Assurance::kUnknown;

  [[nodiscard]] static TimeSetFields from_set(const TimeSet& set) {
    return {set.get_anchor(),   set.get_origin(), set.compute_error_ns(set.get_origin()),
            set.get_rate_ppb(), set.get_limits(), set.get_assurance()};
  }
  [[nodiscard]] TimeSet to_set() const {
    return {anchor, origin, error_ns, rate_ppb, limits, assurance};
  }
};

SYNCTREE_DEFINE_FIELDS(Interval, low, high)
SYNCTREE_DEFINE_FIELDS(OscillatorLimits, max_offset_ppb, max_drift_ppb_per_s, max_wander_ppb)
SYNCTREE_DEFINE_FIELDS(TimeSetFields, anchor, origin, error_ns, rate_ppb, limits, assurance)
SYNCTREE_DEFINE_FIELDS(PathLimits, max_asymmetry_ns, min_round_trip_ns, floor_window_s,
                       max_correction_error_ppm, max_asymmetry_change_ns, max_round_trip_change_ns,
                       cooling_allowance_ns)
SYNCTREE_DEFINE_FIELDS(ThirdPartyLimits, max_error_ns, no_synctree_ancestor, tai_offset_s, clock,
                       holdover_budget_ns, max_steering_ppb)
SYNCTREE_DEFINE_FIELDS(ParentDeclarations, source_key, interface_name, path, delay_asymmetry_ns,
                       third_party)
SYNCTREE_DEFINE_FIELDS(Declarations, port, oscillator, max_timestamp_error_ns,
                       max_reference_error_ns, parents)
SYNCTREE_DEFINE_FIELDS(DriverLimits, resolution_ppb, keeps_adjustment)
SYNCTREE_DEFINE_FIELDS(FrequencyReferenceLimits, frequency, max_detection_s)
SYNCTREE_DEFINE_FIELDS(SourceLimits, oscillator, max_timestamp_error_ns, path, delay_asymmetry_ns,
                       max_error_ns, max_steering_ppb, allows_holdover, tai_offset_s, remote_clock,
                       holdover_budget_ns, no_synctree_ancestor, driver, frequency_reference)
SYNCTREE_DEFINE_FIELDS(Premises, process_id, revocation_count, limit_digest, implied_digest,
                       revocation_time_ms, edit_time_ms, shift_sum, max_shift_exponent,
                       is_version_1)
SYNCTREE_DEFINE_FIELDS(ParentPremises, last, known_time_ms, shift_base)
SYNCTREE_DEFINE_FIELDS(EditRecord, limit_digest, revocation_time_ms, edit_time_ms,
                       configured_time_ms, shift_sum, is_undated, max_shift_exponent)
SYNCTREE_DEFINE_FIELDS(Refusal, offset_ns, margin_ns, has_new_margin, is_adoptable, is_corroborated,
                       has_jumped, conflicting_keys, explained_ns)
SYNCTREE_DEFINE_FIELDS(LoweredFloor, min_round_trip_ns, max_round_trip_ns)
SYNCTREE_DEFINE_FIELDS(SourceEvidence, key, limits, premises, refusal, lowered_floor, has_answered)
SYNCTREE_DEFINE_FIELDS(Truechimer, is_disagreeing, disagreement_ns)
SYNCTREE_DEFINE_FIELDS(Suspect, expected_set, reverted_refusal)
SYNCTREE_DEFINE_FIELDS(DisputedRates, checkpoint_ppb, refused_ppb)
SYNCTREE_DEFINE_FIELDS(Refused, refusal, is_outvoted, refused_set, expected_set, disputed_rates)
SYNCTREE_DEFINE_FIELDS(MeasuredStep, size_ns, time)
SYNCTREE_DEFINE_FIELDS(SourceRecord, key, limits, premises, lowered_floor, has_answered, state, set,
                       grandmaster, steps_removed, withdrawal_count, is_first_set,
                       trusts_parent_suspect, is_used, is_revoked, has_open_refutation, chain_time,
                       floor_change_time, floor_ns, earlier_floors_ns, inherited_hull, followed_set,
                       contradicted_set, step)
SYNCTREE_DEFINE_FIELDS(CombinerEvidence, withdrawal_count, sources, reset_count)
SYNCTREE_DEFINE_FIELDS(CombinerState, first_lock_time, grandmaster, steps_removed, withdrawal_count,
                       revocation_time, reset_count)
SYNCTREE_DEFINE_FIELDS(Checkpoint, set, time)
SYNCTREE_DEFINE_FIELDS(CombinerRecord, checkpoint, state, sources, syntonized_set)
SYNCTREE_DEFINE_FIELDS(ArchivedSample, local_time, remote_time, residence_time_ns,
                       steering_error_ns)
SYNCTREE_DEFINE_FIELDS(LinkSamples, parent, port_number, oscillator_epoch, remote_oscillator,
                       max_sample_error_ns, floor_ns, downstream, upstream)
SYNCTREE_DEFINE_FIELDS(CheckpointRecord, page_epoch, oscillator_epoch, combiner, store_time, edits,
                       surveys_ns, declarations, samples)

/// A `SourceState` is stored as an object with one of these keys.
inline constexpr std::array kSourceStateNames{"truechimer", "suspect", "refused"};

template <typename Value>
concept Record = requires(Value& value) {
  visit_fields(value, 0);
};

}  // namespace synctree
