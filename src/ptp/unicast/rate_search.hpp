// Finds a message rate that a third-party server grants. A denial does not state its cause.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

namespace synctree {

/// All rates are values of logInterMessagePeriod. Each search tries the preferred rate, the rate
/// last granted, the slower rates and then the faster rates, and repeats until a grant.
class RateSearch {
 public:
  void set_range(int preferred, int fastest, int slowest) {
    const auto clamped = static_cast<std::int8_t>(std::clamp(preferred, fastest, slowest));
    fastest_ = static_cast<std::int8_t>(fastest);
    slowest_ = static_cast<std::int8_t>(slowest);
    if (std::exchange(preferred_, clamped) == clamped) return;
    is_outdated_ = true;
    end_search();
  }

  /// Returns the rate to request. Unless `is_due`, it risks no further denial.
  [[nodiscard]] std::int8_t start_request(bool is_due) {
    is_outdated_ = false;
    requested_ =
        is_due || !has_denial_ ? candidate_.value_or(preferred_) : granted_.value_or(preferred_);
    return requested_;
  }

  void add_denial() {
    if (is_outdated_) return;
    has_denial_ = true;
    if (!candidate_) {
      origin_ = cursor_ = requested_;
      if (is_changing_rate()) {
        candidate_ = granted_;
        return;
      }
    }
    int next = cursor_ >= origin_ ? cursor_ + 1 : cursor_ - 1;
    if (next > slowest_) next = origin_ - 1;
    candidate_ = cursor_ = next < fastest_ ? origin_ : static_cast<std::int8_t>(next);
  }

  /// Returns false if the preferred rate is worth another request: it has changed, or this is the
  /// first grant of another rate. A server that was not ready, or a delayed request, can cause
  /// that.
  [[nodiscard]] bool add_grant(std::int8_t log_interval) {
    const auto previous = std::exchange(granted_, std::clamp(log_interval, fastest_, slowest_));
    end_search();
    is_outdated_ |= granted_ != preferred_ && granted_ != previous;
    return !is_outdated_;
  }

  void end_search() { candidate_.reset(); }

  [[nodiscard]] bool has_preferred_rate() const { return granted_ == preferred_; }
  [[nodiscard]] bool is_searching() const { return candidate_.has_value(); }
  [[nodiscard]] bool is_changing_rate() const { return granted_ && granted_ != requested_; }
  [[nodiscard]] std::int8_t get_requested() const { return requested_; }
  [[nodiscard]] std::optional<std::int8_t> get_granted() const { return granted_; }

 private:
  std::int8_t preferred_ = 0;
  std::int8_t fastest_ = 0;
  std::int8_t slowest_ = 0;
  std::int8_t requested_ = 0;
  std::int8_t origin_ = 0;  ///< The first denied rate of the search.
  std::int8_t cursor_ = 0;
  std::optional<std::int8_t> candidate_;  ///< Set during a search.
  std::optional<std::int8_t> granted_;
  bool is_outdated_ = false;  ///< The preferred rate is to be requested.
  bool has_denial_ = false;
};

}  // namespace synctree
