// The floor of a link: its survey, and what follows when round trips refute it.
#include <utility>

#include "path/link_bound.hpp"

namespace synctree {

double LinkBound::get_floor_ns() const {
  return std::max(
      declared_floor_ns_,
      survey_ ? std::min(survey_->get_floor_ns() * delays_.get_duration_scale(), max_floor_ns_)
              : 0);
}

// A phase step within an exchange imitates one low round trip, but not two. A frequency step
// imitates any number, so the two must be low together at every rate.
bool LinkBound::handle_low_round_trip(const LowExchange& exchange) {
  const Sample& origin = exchange.samples[0];
  const std::unique_ptr<LowExchange> previous =
      std::exchange(low_exchange_, std::make_unique<LowExchange>(exchange));
  if (!previous || !is_within_horizon(origin.local_time, previous->samples[0].local_time))
    return true;
  const double max_round_trip_ns = delays_.compute_max_round_trip_ns(
      std::max({exchange.round_trip_ns, previous->round_trip_ns,
                fit_pair_gap_ns(previous->samples, exchange.samples)}));
  if (max_round_trip_ns >= get_min_round_trip_ns()) return false;
  low_exchange_.reset();
  // No floor explains a negative round trip.
  if (max_round_trip_ns < 0) {
    break_link();
  } else {
    lower_or_refute_floor(origin.local_time, max_round_trip_ns);
  }
  return true;
}

double LinkBound::fit_pair_gap_ns(const PerDirection<Sample>& first,
                                  const PerDirection<Sample>& second) const {
  const std::array block{make_exchange(first, second[0], delays_.get_path()),
                         make_exchange(second, second[0], delays_.get_path())};
  return fit_round_trip(block, drop_offset_limit(limits_)).gap_ns;
}

// A floor that is too high by less than one exchange can show breaks the link again and again.
// Two pairs of such exchanges show it at every rate, and no single step lowers both.
void LinkBound::review_breaking_exchange(const PerDirection<Sample>& samples) {
  const OscillatorTime time = samples[0].local_time;
  std::vector<PerDirection<Sample>>& exchanges = breaking_exchanges_;
  std::erase_if(exchanges, [&](const PerDirection<Sample>& earlier) {
    return earlier[0].local_time == time || !is_within_horizon(time, earlier[0].local_time);
  });
  exchanges.push_back(samples);
  if (exchanges.size() < 4) return;
  const double max_round_trip_ns = delays_.compute_max_round_trip_ns(std::max(
      fit_pair_gap_ns(exchanges[0], exchanges[1]), fit_pair_gap_ns(exchanges[2], exchanges[3])));
  exchanges.clear();
  if (max_round_trip_ns >= 0 && max_round_trip_ns < get_min_round_trip_ns())
    lower_or_refute_floor(time, max_round_trip_ns);
}

void LinkBound::lower_or_refute_floor(OscillatorTime time, double max_round_trip_ns) {
  check_calibrated_round_trip(max_round_trip_ns);
  if (max_round_trip_ns >= get_floor_ns()) return;
  if (survey_ && max_round_trip_ns >= declared_floor_ns_ &&
      survey_->try_lower_floor(max_round_trip_ns * delays_.get_duration_scale() -
                               2 * delays_.get_sample_error_ns())) {
    lower_floor();
  } else {
    refute_floor(time, max_round_trip_ns);
  }
}

void LinkBound::refute_floor(OscillatorTime time, double max_round_trip_ns) {
  ++refutation_count_;
  const std::optional<LinkSet> earlier_set =
      surveyed_set_ ? surveyed_set_->get_earlier_set() : compute_set(time);
  // The calibration may rest on the same false limit.
  if (max_round_trip_ns < declared_floor_ns_) discard_calibrations(std::nullopt);
  change_floor();
  restart_survey(max_round_trip_ns);
  if (!earlier_set) return;
  has_open_refutation_ = true;
  refuted_floor_ =
      std::make_unique<RefutedFloor>(RefutedFloor{*earlier_set, *earlier_set, kUnlimitedNs});
}

void LinkBound::restart_survey(double max_round_trip_ns) {
  if (max_round_trip_ns < declared_floor_ns_) {
    declared_floor_ns_ = 0;
    reset_phase();
  }
  if (max_round_trip_ns < delays_.get_path().min_round_trip_ns.value_or(0))
    lowered_floor_ = {delays_.get_path().min_round_trip_ns.value_or(0), max_round_trip_ns};
  // Without a window, no higher round trip can show that the floor has risen again.
  if (!delays_.get_path().floor_window_s)
    max_floor_ns_ = max_round_trip_ns - 4 * delays_.get_sample_error_ns();
  const std::optional<Interval> shorter_range_ns =
      survey_ ? survey_->get_shorter_range_ns() : std::nullopt;
  survey_ = std::make_unique<FloorSurvey>(delays_);
  survey_->restore_range(shorter_range_ns);
  restart_surveyed_sets();
}

void LinkBound::restore_refutation(const std::optional<LoweredFloor>& lowered_floor, bool is_open) {
  if (lowered_floor && lowered_floor->min_round_trip_ns == delays_.get_path().min_round_trip_ns)
    restart_survey(lowered_floor->max_round_trip_ns);
  has_open_refutation_ = is_open && survey_;
}

void LinkBound::clear_refutation() {
  declared_floor_ns_ = delays_.get_path().min_round_trip_ns.value_or(0);
  max_floor_ns_ = std::numeric_limits<double>::infinity();
  lowered_floor_.reset();
  has_open_refutation_ = false;
  if (!delays_.get_path().floor_window_s) survey_.reset();
  reset_phase();
}

void LinkBound::change_floor() {
  ++floor_change_count_;
  if (!calibration_) return;
  calibration_->roll_back();
  lowest_round_trip_ns_.reset();
}

// A tracked route needs a narrow set, so it continues from the one that covers the fall.
void LinkBound::lower_floor() {
  if (!route_) return restart_surveyed_sets();
  widen_surveyed_set(survey_->get_recent_fall_ns());
}

// The set's far edge gives a delay that no request's queueing affects.
bool LinkBound::detect_slot_wait(const Sample& sample) {
  return survey_ && sample.transmit_jitter_ns &&
         slot_waits_.add_sync(
             proven_set_.value().compute_slack_ns(delays_.make_constraint(sample, 0)).high,
             *sample.transmit_jitter_ns);
}

void LinkBound::survey_exchange(const PerDirection<Sample>& samples, double round_trip_ns) {
  const Sample& reply = samples[kDownstream];
  const bool had_stable_route = find_stable_route().has_value();
  const SurveyEvent event = survey_->add_exchange(samples, exchange_period_, limits_);
  if (event == SurveyEvent::kLongerRoute) change_floor();
  if (event == SurveyEvent::kLoweredFloor) lower_floor();
  if (event == SurveyEvent::kRefutedFloor) refute_floor(reply.local_time, get_floor_ns());
  if (had_stable_route && !find_stable_route()) withdraw_calibration();
  if (survey_->compute_progress() == 1) {
    refuted_floor_.reset();
    has_open_refutation_ = false;
  }
  if (!refuted_floor_ || round_trip_ns > refuted_floor_->lowest_round_trip_ns) return;
  const auto compute_limit_ns = [&](Direction direction) {
    return -delays_.make_constraint(reply, delays_.compute_min_delay_ns(direction, round_trip_ns))
                .limit_ns;
  };
  const double min_delay_ns = compute_limit_ns(kDownstream);
  refuted_floor_->lowest_round_trip_ns = round_trip_ns;
  refuted_floor_->lower_set = {
      reply.local_time,
      reply.remote_time,
      {min_delay_ns, std::max(round_trip_ns - compute_limit_ns(kUpstream), min_delay_ns)},
      refuted_floor_->earlier_set.extrapolate(reply.local_time).get_rate_ppb(),
      limits_};
}

void LinkBound::restore_survey(std::optional<Interval> range_ns) {
  if (survey_) survey_->restore_range(range_ns);
}

std::optional<LinkSet> LinkBound::compute_cover(OscillatorTime time) const {
  if (!refuted_floor_) {
    // A route that shortened in one direction moved the set. Its return looks like a queue.
    const bool may_have_returned =
        is_floor_lowered() && !is_within_horizon(time, short_exchange_time_);
    const double shortening_ns =
        may_have_returned
            ? std::fdim(delays_.get_path().min_round_trip_ns.value_or(0), get_floor_ns())
            : 0;
    const double fall_ns = survey_ ? survey_->get_recent_fall_ns() : 0;
    // After a jump or a restart, only the whole set is known to contain both sides of a refutation.
    const std::optional<LinkSet> set =
        may_have_returned || fall_ns > 0 || has_open_refutation_ ? compute_set(time) : std::nullopt;
    return set ? std::optional{set->cover_jump(shortening_ns / 2 + fall_ns)} : std::nullopt;
  }
  const LinkSet cover =
      refuted_floor_->lower_set.extrapolate(time).compute_hull(refuted_floor_->earlier_set);
  const std::optional<LinkSet> set = compute_set(time);
  return set ? cover.intersect(*set).value_or(*set) : cover;
}

}  // namespace synctree
