#include "path/floor_survey.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace synctree {
namespace {

/// P(queueing < x) may fall as fast as x to this power.
constexpr double kTailExponent = 4;
/// That of each direction with a thin tail: the switches in the reference network of ITU-T G.8261.
constexpr double kThinTailExponent = 10;
/// The probability that the margin from one rank and block size is too small, at that exponent.
constexpr double kMissProbability = 1e-6;
/// Fewer equal gaps can all be from the longer of two parallel routes.
constexpr std::size_t kMinRank = 20;
constexpr std::size_t kMaxRank = 32;
/// Equal gaps may differ by the timestamp resolution, taken as this share of a sample's error.
constexpr double kResolutionShare = 0.25;
// A silence that is longer than both of these may hide the time without a queue.
// One lost reply removes two exchanges, because each reply completes the one before it.
constexpr int kMaxSilentExchangeCount = 10;
constexpr double kMaxSilentWindowShare = 0.01;
/// A margin falls fastest until the highest rank is in the lowest third of the largest blocks.
constexpr std::size_t kConvergedExchangeCount = 3 * kMaxRank * 256;
constexpr std::size_t kCandidatesPerSurvey = 4;
/// A link tests candidates all day, so a longer route needs this many times the evidence.
constexpr std::size_t kRiseConfirmationFactor = 4;
constexpr std::size_t kExchangesPerFloorUpdate = 16;
/// After this share of a window without a round trip near the floor, the route may have lengthened.
constexpr double kRiseWindowShare = 0.03;

// With x(k) the k-th lowest queueing delay, (x(1) / x(k))^exponent is Beta(1, k - 1) at any scale.
// So P(x(1) > factor * (x(k) - x(1))) = (1 - (factor / (1 + factor))^exponent)^(k - 1).
std::array<double, kTailRank + 1> compute_margin_factors(double exponent) {
  std::array<double, kTailRank + 1> factors{};
  for (std::size_t rank = kMinRank; rank <= kTailRank; ++rank) {
    const double quantile = 1 - std::pow(kMissProbability, 1 / static_cast<double>(rank - 1));
    factors[rank] = 1 / (std::pow(quantile, -1 / exponent) - 1);
  }
  return factors;
}

// If each direction has that exponent, their sum has twice it. A wide margin covers that too.
double compute_margin_ns(std::size_t rank, double spread_ns) {
  static const std::array factors{compute_margin_factors(kTailExponent),
                                  compute_margin_factors(2 * kTailExponent)};
  return std::max(factors[0][rank] * spread_ns, factors[1][rank] * spread_ns - kNearFloorNs);
}

double get_thin_tail_factor(std::size_t rank, std::ptrdiff_t direction_count) {
  static const std::array factors{compute_margin_factors(kThinTailExponent),
                                  compute_margin_factors(2 * kThinTailExponent)};
  return direction_count > 0 ? factors[direction_count - 1][rank] : 0;
}

}  // namespace

void FloorSurvey::Survey::count_exchange(double elapsed_s, bool continues_run, double window_s) {
  if (exchange_count++ > 0 && continues_run) {
    duration_s += elapsed_s;
    run_duration_s += elapsed_s;
  } else {
    run_duration_s = 0;
    uncounted_exchange_count = 0;
  }
  // The exchanges must be spread over the window, so that enough of them meet no queue.
  uncounted_exchange_count += std::clamp(elapsed_s * kSurveyExchangeCount / window_s, 0.0, 1.0);
  if (run_duration_s >= window_s)
    counted_exchange_count += std::exchange(uncounted_exchange_count, 0);
}

void FloorSurvey::Survey::add_round_trip(std::size_t size_index, RoundTrip round_trip) {
  if (kBlockSizes[size_index] > exchange_count) return;
  lowest_gap_ns = std::min(lowest_gap_ns, round_trip.gap_ns);
  // The bias of one exchange is mostly its unknown rate, which the larger blocks resolve.
  if (size_index > 0) {
    lowest_unbiased_gap_ns =
        std::min(lowest_unbiased_gap_ns, round_trip.gap_ns - round_trip.bias_ns);
  }
  std::vector<RoundTrip>& lowest = lowest_round_trips[size_index];
  if (lowest.size() == kMaxRank) {
    if (round_trip.gap_ns >= lowest.back().gap_ns) return;
    lowest.pop_back();
  }
  lowest.insert(std::ranges::upper_bound(lowest, round_trip.gap_ns, {}, &RoundTrip::gap_ns),
                round_trip);
}

bool FloorSurvey::Survey::is_complete() const {
  return counted_exchange_count >= kSurveyExchangeCount;
}

double FloorSurvey::Survey::compute_floor_ns(double resolution_ns, bool covers_hidden_queue) const {
  double tail_spread_ns = 0;
  double thin_spread_ns = 0;
  for (const DelayTail& tail : tails) {
    const double spread_ns = tail.compute_spread_ns(lowest_gap_ns);
    tail_spread_ns = std::max(tail_spread_ns, spread_ns);
    if (tail.is_thin()) thin_spread_ns = std::max(thin_spread_ns, spread_ns);
  }
  const auto thin_count = count_thin_tails();
  double margin_ns = kInfinity;
  for (const std::vector<RoundTrip>& lowest : lowest_round_trips) {
    double bias_ns = 0;
    for (std::size_t rank = 1; rank <= lowest.size(); ++rank) {
      bias_ns = std::max(bias_ns, lowest[rank - 1].bias_ns);
      const double spread_ns = std::max(lowest[rank - 1].gap_ns - lowest_gap_ns, resolution_ns);
      if (rank < kMinRank) continue;
      const double thin_margin_ns =
          std::min(get_thin_tail_factor(rank, thin_count) * spread_ns,
                   get_thin_tail_factor(kTailRank, thin_count) * thin_spread_ns);
      margin_ns = std::min(margin_ns, std::max({compute_margin_ns(rank, spread_ns), thin_margin_ns,
                                                covers_hidden_queue ? tail_spread_ns : 0}) +
                                          bias_ns);
    }
  }
  return std::max(lowest_gap_ns - margin_ns, 0.0);
}

FloorSurvey::FloorSurvey(const DelayLimits& delays)
    : path_(delays.get_path()),
      window_s_(path_.floor_window_s.value_or(to_seconds(kHorizon))),
      sample_error_ns_(delays.get_sample_error_ns()) {
  set_cap(delays);
}

// The link scales a floor from the parent's clock to true time.
void FloorSurvey::set_cap(const DelayLimits& delays) {
  cap_ns_ = delays.get_path().get_survey_cap_ns() / delays.get_duration_scale();
  floor_ns_ = std::min(floor_ns_, cap_ns_);
}

void FloorSurvey::visit_surveys(auto visit) {
  if (current_) visit(*current_);
  std::ranges::for_each(candidates_, visit);
}

void FloorSurvey::limit_lowest_gaps(double gap_ns) {
  visit_surveys(
      [&](Survey& survey) { survey.lowest_gap_ns = std::min(survey.lowest_gap_ns, gap_ns); });
}

SurveyEvent FloorSurvey::add_exchange(const PerDirection<Sample>& samples, Duration period,
                                      const OscillatorLimits& limits) {
  count_exchange(samples[kUpstream].local_time, period);
  const ExchangeBlocks::RoundTrips round_trips = blocks_.add_exchange(samples, path_, limits);
  // Delay_Resp meets the open slot of a link even if a periodic Sync never does.
  limit_lowest_gaps(to_nanoseconds(samples[kDownstream].response_time));

  bool is_lowered = false;
  for (std::size_t index = 0; index < round_trips.size(); ++index) {
    const RoundTrip round_trip = round_trips[index];
    const double limit_ns = get_gap_limit_ns();
    if (limit_ns > 0 && round_trip.gap_ns + 2 * sample_error_ns_ < limit_ns) {
      if (try_lower_floor(round_trip.gap_ns)) {
        is_lowered = true;
      } else if (highest_floor_ns_ > 0 || current_) {
        return SurveyEvent::kRefutedFloor;
      } else {
        // Nothing has rested on the stored floor yet.
        stored_range_ns_.reset();
        recent_falls_.clear();
      }
    }
    lowest_gap_ns_ = std::min(lowest_gap_ns_, round_trip.gap_ns);
    visit_surveys([&](Survey& survey) { survey.add_round_trip(index, round_trip); });
    const std::optional<Interval> range_ns = export_range_ns();
    // A larger block can have its gap from before the last round trip near the floor.
    if (range_ns && round_trip.gap_ns < range_ns->high + kNearFloorNs &&
        kBlockSizes[index] <= queued_exchange_count_) {
      queued_exchange_count_ = 0;
      queued_duration_s_ = 0;
      std::erase_if(candidates_, [](const Survey& candidate) { return candidate.needs_rise; });
    }
  }
  if (round_trips.size() == kBlockSizes.size()) update_tails();
  if (is_lowered) return SurveyEvent::kLoweredFloor;
  return blocks_.get_exchange_count() % kExchangesPerFloorUpdate == 0 ? update_floor()
                                                                      : SurveyEvent::kNone;
}

// The wide margin after a fall must not hide the next ones from their sum.
double FloorSurvey::get_gap_limit_ns() const {
  const double stored_floor_ns = stored_range_ns_ && !current_ ? stored_range_ns_->low : 0;
  return std::max({highest_floor_ns_, stored_floor_ns,
                   recent_falls_.empty() ? 0 : recent_falls_.back().gap_ns});
}

// The gap counts as one more sample, so the margin is a multiple of the fall until enough follow.
bool FloorSurvey::try_lower_floor(double gap_ns) {
  const double limit_ns = get_gap_limit_ns();
  const double first_floor_ns = recent_falls_.empty() ? limit_ns : recent_falls_.front().floor_ns;
  const double min_gap_ns =
      std::max(first_floor_ns, limit_ns) - kMaxRecentFallNs - 2 * sample_error_ns_;
  if (gap_ns >= limit_ns || gap_ns < min_gap_ns) return false;
  recent_falls_.push_back({limit_ns, gap_ns});
  lowest_gap_ns_ = std::min(lowest_gap_ns_, gap_ns);
  limit_lowest_gaps(gap_ns);
  // A stored floor has no samples that would give the fall a margin.
  if (stored_range_ns_ && gap_ns < stored_range_ns_->low)
    stored_range_ns_ =
        current_ ? std::nullopt
                 : std::optional{Interval{std::max(min_gap_ns, 0.0), std::max(gap_ns, 0.0)}};
  if (highest_floor_ns_ > 0) highest_floor_ns_ = floor_ns_ = compute_floor_ns();
  return true;
}

void FloorSurvey::update_tails() {
  for (const Direction direction : kDirections) {
    const DelayTail tail(blocks_.get_packet_gaps_ns(direction),
                         kResolutionShare * sample_error_ns_);
    visit_surveys([&](Survey& survey) {
      if (survey.exchange_count >= kBlockSizes.back()) survey.tails[direction].merge(tail);
    });
  }
}

void FloorSurvey::count_exchange(OscillatorTime time, Duration period) {
  const std::optional<OscillatorTime> previous_time = std::exchange(previous_time_, time);
  const double elapsed_s = to_seconds(time - previous_time.value_or(time));
  // If the rate changes, a slow part must not hide the time without a queue from a fast one.
  run_max_silence_s_ = std::max(run_max_silence_s_, elapsed_s);
  run_min_period_ = std::min(run_min_period_, period);
  const bool continues_run =
      previous_time &&
      run_max_silence_s_ <= std::max(kMaxSilentExchangeCount * to_seconds(run_min_period_),
                                     kMaxSilentWindowShare * window_s_);
  if (!continues_run) {
    run_max_silence_s_ = 0;
    run_min_period_ = period;
  }
  start_candidate(elapsed_s);
  queued_duration_s_ += elapsed_s;
  ++queued_exchange_count_;
  for (Fall& fall : recent_falls_) fall.age_s += continues_run ? elapsed_s : 0;
  std::erase_if(recent_falls_, [&](const Fall& fall) {
    return fall.age_s >= std::max(window_s_, kMinFallDurationS);
  });
  visit_surveys(
      [&](Survey& survey) { survey.count_exchange(elapsed_s, continues_run, window_s_); });
}

void FloorSurvey::start_candidate(double elapsed_s) {
  const double rise_delay_s = kRiseWindowShare * window_s_;
  const bool has_left_floor = path_.floor_window_s && floor_ns_ > 0 &&
                              queued_duration_s_ < rise_delay_s &&
                              queued_duration_s_ + elapsed_s >= rise_delay_s;
  const bool is_due =
      candidates_.empty() ||
      (candidates_.back().exchange_count >= kSurveyExchangeCount / kCandidatesPerSurvey &&
       candidates_.back().duration_s >= window_s_ / kCandidatesPerSurvey);
  if (!is_due && !has_left_floor) return;
  // Candidates accumulate while outages keep every run short.
  if (candidates_.size() == 2 * kCandidatesPerSurvey) candidates_.pop_back();
  candidates_.emplace_back().needs_rise = !is_due;
}

SurveyEvent FloorSurvey::update_floor() {
  SurveyEvent event = SurveyEvent::kNone;
  const double resolution_ns = kResolutionShare * sample_error_ns_;
  for (Survey& candidate : candidates_) {
    // A survey that lies above the current one is measuring a longer route. It is kept until its
    // tails have enough packets to confirm that.
    const bool is_above = current_ && path_.floor_window_s && floor_ns_ < cap_ns_ &&
                          std::min(candidate.compute_floor_ns(resolution_ns, false),
                                   candidate.lowest_unbiased_gap_ns) > current_->lowest_gap_ns;
    if (!is_above) {
      candidate.rise_count = 0;
    } else if (candidate.rise_count == 0) {
      candidate.rise_count = candidate.exchange_count;
    }
  }
  const auto successor = std::ranges::find_if(candidates_, [&](const Survey& candidate) {
    if (!candidate.is_complete() || !current_) return candidate.is_complete();
    // One of a day's many candidates can miss a thin tail by chance.
    const std::size_t first_count = candidate.count_thin_tails() < current_->count_thin_tails()
                                        ? std::max(candidate.rise_count, kSurveyExchangeCount)
                                        : candidate.rise_count;
    return candidate.rise_count > 0 &&
           candidate.exchange_count >= kRiseConfirmationFactor * first_count &&
           candidate.compute_floor_ns(resolution_ns) > current_->lowest_gap_ns;
  });
  if (successor != candidates_.end()) {
    if (current_ || (stored_range_ns_ && successor->compute_floor_ns(resolution_ns) >
                                             stored_range_ns_->high + 2 * sample_error_ns_))
      event = SurveyEvent::kLongerRoute;
    if (event == SurveyEvent::kLongerRoute) {
      recent_falls_.clear();
      shorter_range_ns_ = export_range_ns();
    }
    current_ = std::move(*successor);
    candidates_.erase(candidates_.begin(), successor + 1);
  }
  std::erase_if(candidates_, [](const Survey& candidate) {
    return candidate.is_complete() && candidate.rise_count == 0;
  });
  if (!candidates_.empty() &&
      candidates_[0].exchange_count >= kSurveyExchangeCount / kCandidatesPerSurvey) {
    candidate_margin_ns_ =
        candidates_[0].lowest_gap_ns - candidates_[0].compute_floor_ns(resolution_ns);
  }
  floor_ns_ = compute_floor_ns();
  highest_floor_ns_ = std::max(highest_floor_ns_, floor_ns_);
  return event;
}

double FloorSurvey::compute_floor_ns() const {
  double floor_ns = current_ ? current_->compute_floor_ns(kResolutionShare * sample_error_ns_) : 0;
  if (stored_range_ns_) {
    const Interval near_ns{stored_range_ns_->low, stored_range_ns_->high + kNearFloorNs};
    if (near_ns.widen(2 * sample_error_ns_).contains(lowest_gap_ns_))
      floor_ns = std::max(floor_ns, std::min(near_ns.low, lowest_gap_ns_));
  }
  return std::min(floor_ns, cap_ns_);
}

double FloorSurvey::compute_candidate_floor_ns() const {
  if (candidates_.empty()) return 0;
  return candidates_[0].compute_floor_ns(kResolutionShare * sample_error_ns_);
}

double FloorSurvey::compute_progress() const {
  if (current_ || floor_ns_ > 0) return 1;
  if (candidates_.empty()) return 0;
  const Survey& oldest = candidates_.front();
  const double exchange_count = oldest.counted_exchange_count + oldest.uncounted_exchange_count;
  return std::min({0.99, exchange_count / kSurveyExchangeCount, oldest.run_duration_s / window_s_});
}

double FloorSurvey::compute_useful_rate_hz() const {
  // At its cap, a survey only watches for a fall.
  if (floor_ns_ >= cap_ns_) return 0;
  // More exchanges narrow a margin until it is of the order of the timestamp errors.
  const double min_margin_ns = 4 * sample_error_ns_;
  if (current_ && current_->lowest_gap_ns - floor_ns_ > min_margin_ns &&
      current_->exchange_count < kConvergedExchangeCount)
    return kInfinity;
  if (compute_progress() == 1) {
    if (!path_.floor_window_s || std::isfinite(cap_ns_) ||
        queued_duration_s_ <= kRiseWindowShare * window_s_)
      return 0;
    if (queued_duration_s_ <= window_s_ / kCandidatesPerSurvey) {
      // Jitter alone also keeps the round trips from the floor for so short a time.
      const bool has_risen = std::ranges::any_of(
          candidates_, [](const Survey& candidate) { return candidate.rise_count > 0; });
      return has_risen ? kSurveyExchangeCount / window_s_ : 0;
    }
  }
  return candidate_margin_ns_ > min_margin_ns ? kInfinity : kSurveyExchangeCount / window_s_;
}

std::optional<Interval> FloorSurvey::export_range_ns() const {
  if (!current_ || floor_ns_ == 0) return stored_range_ns_;
  return Interval{std::min(floor_ns_, current_->lowest_gap_ns), current_->lowest_gap_ns};
}

}  // namespace synctree
