// How a source combiner gets a time that its checkpoint does not support: rules 5 and 7.
#include "integrity/source_combiner.hpp"

namespace synctree {
namespace {

bool is_corroborated(const SourceRecord& source) {
  const Refusal* const refusal = source.find_refusal();
  return refusal != nullptr && refusal->is_corroborated;
}

}  // namespace

// Rule 7.
void SourceCombiner::apply_majority(Instant now) {
  std::vector<SourceBound*> voters;
  std::vector<Vote> votes;
  ReferenceTime origin;
  for (SourceBound* source : sources_) {
    source->has_link_fault_ = false;
    source->record_.is_first_set = source->break_time_ <= now.monotonic - kHorizon;
    if (!source->is_answering_ || !source->polygon_) {
      source->discard_set();
      continue;
    }
    if (!source->record_.is_first_set) continue;
    const TimeSet set = source->polygon_->compute_box(now.oscillator);
    if (voters.empty()) origin = set.compute_midpoint().time;
    voters.push_back(source);
    const TimeSet followed_set = source->record_.followed_set.value_or(set);
    votes.push_back({set.compute_error_ns(origin),
                     source->served_.branch,
                     {source->record_.key, source->set_start_},
                     source->is_suspect(),
                     followed_set.extrapolate(now.oscillator).compute_error_ns(origin),
                     source->record_.grandmaster});
  }
  conflicts_.review_votes(votes);
  const std::optional<Interval> majority_ns = find_majority(votes);
  has_majority_ = majority_ns || voters.empty();
  for (std::size_t index = 0; index < voters.size(); ++index) {
    SourceBound& voter = *voters[index];
    voter.follows_majority_ = majority_ns && majority_ns->overlaps(votes[index].followed_time_ns);
    if (majority_ns && votes[index].supports(*majority_ns)) {
      // A lone vote is its own majority, which is no evidence against a refusal. A conflicting
      // source has a horizon to vote again, from when both can have a grandmaster.
      const bool awaits_conflicting_source = is_single_vote(votes) &&
                                             voter.record_.find_refusal() != nullptr &&
                                             voter.suspicion_time_ > now.monotonic - kHorizon;
      if (awaits_conflicting_source && !voter.has_chain_) voter.suspicion_time_ = now.monotonic;
      if (!voter.has_missed_checkpoint() && !awaits_conflicting_source) voter.clear_suspicion();
    } else {
      voter.refuse_set(now.monotonic, std::nullopt, true);
    }
  }
}

// A change of route can move all links alike, but only as far as it changes their floors.
bool SourceCombiner::may_be_rerouted(const SourceBound& suspect) const {
  if (!suspect.record_.earlier_floors_ns || !history_) return false;
  const double change_ns =
      suspect.record_.earlier_floors_ns->shift(-suspect.record_.floor_ns).get_magnitude();
  return suspect.get_set()
      .value()
      .compute_offset_ns(history_->get_checkpoint().set)
      .widen(change_ns)
      .contains(0);
}

// A relay that first locked after the checkpoint only repeats its grandmaster.
bool SourceCombiner::is_independent_source(MonotonicTime now, const SourceBound& source) const {
  // Only a majority of first sets outweighs a truechimer that contradicted them.
  if (is_corroborated(source.record_) && !source.record_.is_first_set) return false;
  return history_ && now - std::chrono::seconds{source.served_.lock_age_s + 1LL} <
                         history_->get_checkpoint().time;
}

const SourceBound* SourceCombiner::find_adoptable_suspect() const {
  const auto suspect = std::ranges::find_if(sources_, [&](const SourceBound* source) {
    return source->is_current() && may_adopt(*source);
  });
  if (suspect == sources_.end()) return nullptr;
  // Without a checkpoint, nothing speaks for a refused source against one that was not refused.
  const bool has_conflicting_source =
      !history_ && std::ranges::any_of(sources_, [&](const SourceBound* source) {
        return source->is_current() && !source->has_missed_checkpoint() &&
               !source->get_set().value().overlaps((*suspect)->get_set().value());
      });
  return has_conflicting_source ? nullptr : *suspect;
}

// A truechimer may be too wide either to lock the node or to clear anyone.
bool SourceCombiner::is_adoption_timeout_running() const {
  const SourceBound* const suspect = find_adoptable_suspect();
  if (suspect == nullptr) return false;
  return !history_ || std::ranges::none_of(sources_, [&](const SourceBound* source) {
    return source->is_current() && !source->is_suspect() &&
           (source->is_usable_ || !source->get_set().value().overlaps(suspect->get_set().value()));
  });
}

// Rule 5. Sets that restarted at a fault can miss a checkpoint from before it only after they were
// cleared. Their agreement counts from their start.
bool SourceCombiner::has_agreed_for_horizon(MonotonicTime now) const {
  if (agreement_start_ <= now - kHorizon) return true;
  const auto was_cleared = [](const SourceBound* source) {
    return source->clear_time_ > source->set_start_;
  };
  return agreement_start_ <= now && history_ && std::ranges::any_of(sources_, was_cleared) &&
         std::ranges::all_of(sources_, [&](const SourceBound* source) {
           return !source->is_current() || (source->set_start_ <= now - kHorizon &&
                                            source->break_time_ > history_->get_checkpoint().time);
         });
}

// Rule 5, and the majority of first sets of rule 7.
void SourceCombiner::update_adoption(Instant now) {
  const int truechimer_count = count_current(false);
  const int suspect_count = count_current(true);
  std::optional<TimeSet> common;
  std::optional<TimeSet> hull;
  ClockIdentity grandmaster = 0;
  int voter_count = 0;
  bool spans_grandmasters = false;
  bool are_all_relays = true;
  bool excludes_rerouting = false;
  int independent_count = 0;
  bool is_confirmed = false;
  for (const SourceBound* source : sources_) {
    const SourceRecord& voter = source->record_;
    if (!source->can_vote(truechimer_count > 0) || !may_adopt(*source)) continue;
    const TimeSet set = voter.set.value().extrapolate(now.oscillator);
    if (voter_count++ == 0) {
      common = set;
      grandmaster = voter.grandmaster;
    }
    if (common) common = common->intersect(set);
    hull = hull.value_or(set).compute_hull(set);
    spans_grandmasters |= voter.grandmaster != grandmaster;
    are_all_relays &= voter.steps_removed > 0;
    agreement_start_ = std::max(agreement_start_, source->set_start_);
    if (may_be_rerouted(*source)) continue;
    excludes_rerouting = true;
    if (is_independent_source(now.monotonic, *source)) {
      ++independent_count;
      is_confirmed |= source->served_.is_confirmed && !is_corroborated(voter);
    }
  }
  const bool is_agreed =
      common && excludes_rerouting &&
      (spans_grandmasters || (are_all_relays && independent_count > 0)) &&
      (truechimer_count == 0 || 2 * voter_count > truechimer_count + suspect_count);
  const bool was_published = agreed_set_.has_value();
  agreed_set_ = is_agreed && spans_grandmasters && truechimer_count == 0 ? hull : std::nullopt;
  if (was_published && !agreed_set_) state_.count_withdrawal();
  update_timer(agreement_start_, now.monotonic, is_agreed);
  update_timer(timeout_start_, now.monotonic, is_adoption_timeout_running());
  if (has_agreed_for_horizon(now.monotonic) &&
      (spans_grandmasters || is_confirmed || independent_count > 1)) {
    adopt_set(now.monotonic, hull.value(), truechimer_count > 0);
  } else if (timeout_start_ <= now.monotonic - kAdoptionTimeout) {
    adopt_suspect(now);
  }
}

bool SourceCombiner::adopt_suspect(Instant now) {
  const SourceBound* const suspect = find_adoptable_suspect();
  if (suspect == nullptr) return false;
  adopt_set(now.monotonic, suspect->get_set().value().extrapolate(now.oscillator), true);
  return true;
}

void SourceCombiner::adopt_set(MonotonicTime now, const TimeSet& set, bool is_revocation) {
  if (!history_) state_.first_lock_time = now;
  if (is_revocation) {
    state_.revocation_time = now;
    state_.count_withdrawal();
    edits_->add_shift(history_
                          ? set.compute_offset_ns(history_->get_checkpoint().set).get_magnitude()
                          : kMaxDeclarationErrorNs);
    edits_->add_revocation(RevocationOrigin::kLocal);
  } else if (history_ && withdrawal_time_ < history_->get_checkpoint().time) {
    // A second withdrawal would only restart the clients' horizons.
    state_.count_withdrawal();
  }
  history_.emplace(Checkpoint{set, now});
  agreed_set_.reset();
  edit_step_.discard_step();
  ++adoption_count_;
  for (SourceBound* source : sources_) {
    source->record_.is_first_set = false;
    source->record_.contradicted_set.reset();
    source->set_disagreement({});
    source->detector_.restore_step({});
    if (!source->is_answering_ || !source->polygon_) {
      // Its set is as old as the checkpoint that has just proved wrong.
      source->discard_set();
      source->discard_calibrations();
      if (source->is_suspect()) source->end_refusal();
    } else if (set.overlaps(source->get_set().value())) {
      source->clear_suspicion();
      source->record_.is_used = true;
    } else {
      if (source->record_.find_refusal() != nullptr) source->record_.state = Refused{};
      source->refuse_set(now, set);
      source->discard_calibrations();
    }
  }
}

}  // namespace synctree
