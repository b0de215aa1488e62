#include "node/saved_state.hpp"

#include <algorithm>

#include "source/local_reference.hpp"

namespace synctree {
namespace {

/// A floor that is lower by this much adds half of it to the bound after a power cycle.
constexpr double kMinFloorGainNs = 500;

bool has_new_edit(const std::optional<EditRecord>& stored, const std::optional<EditRecord>& edits) {
  return edits && (stored ? edits != stored : edits->edit_time_ms != 0);
}

}  // namespace

bool SavedState::is_outdated_by(const SavedState& state) const {
  const auto is_survey_discarded = [&](const auto& entry) {
    const auto survey = state.surveys_ns.find(entry.first);
    return survey == state.surveys_ns.end() || survey->second.high < entry.second.low;
  };
  const auto is_route_discarded = [&](const auto& entry) {
    const auto routes = state.calibrations.find(entry.first);
    return !entry.second.empty() && (routes == state.calibrations.end() || routes->second.empty() ||
                                     !entry.second.front().overlaps(routes->second.front()));
  };
  // A legacy file matches any configuration, including one that is corrected later.
  return is_legacy_file || std::ranges::any_of(surveys_ns, is_survey_discarded) ||
         std::ranges::any_of(calibrations, is_route_discarded) ||
         (state.evidence && state.evidence->outdates(evidence)) || has_new_edit(edits, state.edits);
}

bool SavedState::lacks_route_of(const SavedState& state) const {
  return std::ranges::any_of(state.calibrations, [&](const auto& entry) {
    const auto stored = calibrations.find(entry.first);
    return stored == calibrations.end() || stored->second.empty() ||
           stored->second.front().compute_asymmetry_ns().get_width() >
               2 * entry.second.front().compute_asymmetry_ns().get_width();
  });
}

bool SavedState::lacks_survey_of(const SavedState& state) const {
  return std::ranges::any_of(state.surveys_ns, [&](const auto& entry) {
    const auto stored = surveys_ns.find(entry.first);
    return stored == surveys_ns.end() || entry.second.low > stored->second.low + kMinFloorGainNs;
  });
}

SavedState SavedState::restrict_to(const Declarations& declared) const {
  if (is_copy && !has_current_measurements)
    return {.frequency_ppb = frequency_ppb,
            .declarations = declared,
            .evidence = evidence,
            .edits = edits,
            .is_copy = true};
  SavedState state = *this;
  state.declarations = declared;
  if (!declarations) return state;
  const Declarations& earlier = *declarations;
  const auto is_link_withdrawn = [&](const auto& entry) {
    return !declared.implies_link(earlier, entry.first);
  };
  std::erase_if(state.surveys_ns, is_link_withdrawn);
  std::erase_if(state.calibrations, is_link_withdrawn);
  for (auto& entry : state.calibrations) {
    const auto discard_if_withdrawn = [&](std::uint64_t source_key) {
      if (!declared.implies_source(earlier, source_key))
        erase_dependent_routes(entry.second, source_key);
    };
    if (earlier.max_reference_error_ns) discard_if_withdrawn(LocalReference::kSourceKey);
    for (const auto& [address, parent] : earlier.parents) {
      if (address != entry.first) discard_if_withdrawn(parent.source_key);
    }
  }
  return state;
}

std::optional<SavedState> SaveSchedule::select_state(MonotonicTime now, ExportedState exported) {
  is_file_outdated_ |= stored_state_.is_outdated_by(exported.state);
  if (pending_state_) {
    is_pending_outdated_ |= pending_state_->is_outdated_by(exported.state);
    is_file_outdated_ |= is_pending_outdated_;
    return std::nullopt;
  }
  if (exported.is_frequency_measured && now >= save_time_) {
    save_time_ = now + save_interval_;
    save_interval_ = std::min(2 * save_interval_, kMaxSaveInterval);
  } else if (!is_file_outdated_ && !stored_state_.lacks_route_of(exported.state) &&
             !stored_state_.lacks_survey_of(exported.state)) {
    return std::nullopt;
  }
  if (!exported.is_frequency_measured) exported.state.frequency_ppb = stored_state_.frequency_ppb;
  return pending_state_ = std::move(exported.state);
}

void SaveSchedule::record_result(bool has_saved) {
  if (has_saved) {
    stored_state_ = pending_state_.value();
    is_file_outdated_ = is_pending_outdated_;
  }
  pending_state_.reset();
  is_pending_outdated_ = false;
}

}  // namespace synctree
