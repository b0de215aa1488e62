#include "lab/device/node_clocks.hpp"

#include "lab/device/host_calls.hpp"

namespace synctree::lab {
namespace {

constexpr Interval kMonotonicErrorS{0.1, 0.5};
constexpr Interval kSystemClockErrorS{100, 10'000};
/// The kernel's `maxerror` after a step. chronyd uses it to detect support for ADJ_SETOFFSET.
constexpr std::int64_t kUnsynchronizedErrorUs = 16'000'000;
constexpr double kScaledPpmPerPpb = 65.536;

std::vector<TimeSpan> list_link_down_spans(const OscillatorDescription& description) {
  std::vector<TimeSpan> spans;
  for (const PhaseTerm& term : description.event_terms) {
    if (term.is_link_down) spans.push_back(term.span);
  }
  return spans;
}

std::vector<ScenarioTime> list_event_times(const OscillatorDescription& description) {
  std::vector<ScenarioTime> times;
  for (const PhaseTerm& term : description.event_terms) {
    times.insert(times.end(), {term.span.start, term.span.end});
  }
  std::ranges::sort(times);
  return times;
}

}  // namespace

NodeClocks::NodeClocks(const SharedState& state, NodeIndex node, OscillatorDescription description)
    : nic_(get_nic_profile(state.get_run_settings().nic)),
      link_down_spans_(list_link_down_spans(description)),
      event_times_(list_event_times(description)),
      failure_random_(derive_seed(description.parameters.noise_seed, "adjustment failures")),
      oscillator_(std::move(description)),
      steerable_clock_(state.get_node_settings(node).steerable_clock),
      steering_(state.get_clock_steering(node)),
      system_steering_(state.get_system_steering(node)),
      may_steer_system_clock_(std::getenv(kSystemSteeringVariable) != nullptr) {
  const Duration model_origin = oscillator_.read_clocks({}).monotonic.time_since_epoch();
  RandomStream random(static_cast<std::uint64_t>(model_origin.count()));
  monotonic_offset_ =
      kMonotonicOrigin + from_seconds(random.draw_uniform(kMonotonicErrorS)) - model_origin;
  system_offset_ = kScenarioEpoch.time_since_epoch() +
                   from_seconds(random.draw_uniform(kSystemClockErrorS)) - model_origin;
}

Duration NodeClocks::read_clock(ClockKind clock, ScenarioTime time) {
  if (clock == ClockKind::kMonotonic) {
    return oscillator_.read_monotonic_time(time).time_since_epoch() + monotonic_offset_;
  }
  if (!is_oscillator_clock(clock)) {
    return system_steering_.compute_clock_value(time, read_unsteered_system_clock(time));
  }
  const std::scoped_lock lock(mutex_);
  return apply_steering(time, oscillator_.read_time(time));
}

Duration NodeClocks::stamp_packet(ClockKind clock, ScenarioTime time) {
  if (!is_oscillator_clock(clock)) return read_clock(clock, time);
  const std::scoped_lock lock(mutex_);
  return apply_steering(time, oscillator_.stamp_packet(time));
}

Duration NodeClocks::to_true_duration(ScenarioTime time, Duration timeout) {
  const std::scoped_lock lock(mutex_);
  return oscillator_.to_true_duration(time, timeout);
}

int NodeClocks::adjust_clock(ClockKind clock, ScenarioTime time, timex& request) {
  const bool is_query = request.modes == 0 || request.modes == ADJ_OFFSET_SS_READ;
  if (!is_query && !is_steerable(clock)) return fail_with_errno(EPERM);
  // The kernel's phase-locked loop is not modelled.
  if (!is_query && (request.modes & ADJ_OFFSET) != 0 && request.offset != 0) {
    return fail_with_errno(EOPNOTSUPP);
  }

  const timeval now = to_timeval(read_clock(clock, time));
  const std::scoped_lock lock(mutex_);
  double frequency_ppb =
      is_steerable(clock) ? get_steering(clock).get_frequency_ppb() - compute_tick_ppb() : 0;
  if ((request.modes & (ADJ_FREQUENCY | ADJ_TICK | ADJ_SETOFFSET)) != 0) {
    Duration step{};
    if ((request.modes & ADJ_SETOFFSET) != 0) {
      const Duration unit = (request.modes & ADJ_NANO) != 0 ? 1ns : 1us;
      step = std::chrono::seconds{request.time.tv_sec} + request.time.tv_usec * unit;
      if (clock == ClockKind::kHardware) step -= nic_.step_loss;
    }
    if ((request.modes & ADJ_FREQUENCY) != 0) frequency_ppb = request.freq / kScaledPpmPerPpb;
    if ((request.modes & ADJ_TICK) != 0) tick_ = request.tick;
    if (clock == ClockKind::kHardware && check_driver_request(frequency_ppb) < 0) return -1;
    apply_adjustment(clock, time, step, frequency_ppb + compute_tick_ppb());
  }
  request = {
      .modes = request.modes,
      .freq = std::lrint(frequency_ppb * kScaledPpmPerPpb),
      .maxerror = (request.modes & ADJ_MAXERROR) != 0 ? request.maxerror : kUnsynchronizedErrorUs,
      .status = STA_UNSYNC,
      .time = now,
      .tick = tick_};
  return clock == ClockKind::kSystem ? TIME_ERROR : TIME_OK;
}

int NodeClocks::set_clock(ClockKind clock, ScenarioTime time, Duration value) {
  if (!is_steerable(clock)) return fail_with_errno(EPERM);
  const Duration step = value - read_clock(clock, time);
  const std::scoped_lock lock(mutex_);
  apply_adjustment(clock, time, step, get_steering(clock).get_frequency_ppb());
  return 0;
}

bool NodeClocks::has_carrier(ScenarioTime time) const {
  return std::ranges::none_of(link_down_spans_,
                              [time](TimeSpan span) { return span.contains(time); });
}

ScenarioTime NodeClocks::find_last_event(ScenarioTime time) const {
  const auto next = std::ranges::upper_bound(event_times_, time);
  return next == event_times_.begin() ? ScenarioTime{} : *std::prev(next);
}

int NodeClocks::check_driver_request(double frequency_ppb) {
  if (std::abs(frequency_ppb) > nic_.max_adjustment_ppb) return fail_with_errno(ERANGE);
  return failure_random_.draw_bernoulli(nic_.adjustment_failure_probability) ? fail_with_errno(EIO)
                                                                             : 0;
}

void NodeClocks::apply_adjustment(ClockKind clock, ScenarioTime time, Duration step,
                                  double frequency_ppb) {
  if (!is_oscillator_clock(clock)) {
    system_steering_.adjust_clock(time, read_unsteered_system_clock(time), step, frequency_ppb);
    return;
  }
  DriverEffects effects;
  if (nic_.adjustment_step_ppb > 0) {
    effects.truncated_ppb = std::fmod(frequency_ppb, nic_.adjustment_step_ppb);
  }
  for (const TimeSpan& span : link_down_spans_) {
    const ScenarioTime change_time = span.start > time ? span.start : span.end;
    if (nic_.link_change_clears_adjustment && change_time > time) {
      effects.lifetime = std::min(effects.lifetime, change_time - time);
    }
  }
  steering_.adjust_clock(time, oscillator_.read_time(time), step, frequency_ppb, effects);
}

Duration NodeClocks::apply_steering(ScenarioTime time, OscillatorTime oscillator_time) const {
  if (steerable_clock_ == SteerableClock::kNone) return oscillator_time.time_since_epoch();
  return steering_.compute_clock_value(time, oscillator_time);
}

OscillatorTime NodeClocks::read_unsteered_system_clock(ScenarioTime time) {
  return OscillatorTime{oscillator_.read_monotonic_time(time).time_since_epoch() + system_offset_};
}

const ClockSteering& NodeClocks::get_steering(ClockKind clock) const {
  return is_oscillator_clock(clock) ? steering_ : system_steering_;
}

bool NodeClocks::is_oscillator_clock(ClockKind clock) const {
  return clock == ClockKind::kHardware ||
         (clock == ClockKind::kSystem && steerable_clock_ == SteerableClock::kSystemClock);
}

bool NodeClocks::is_steerable(ClockKind clock) const {
  return is_oscillator_clock(clock) ? steerable_clock_ != SteerableClock::kNone
                                    : clock == ClockKind::kSystem && may_steer_system_clock_;
}

double NodeClocks::compute_tick_ppb() const { return (tick_ - kNominalTick) * 1e9 / kNominalTick; }

}  // namespace synctree::lab
