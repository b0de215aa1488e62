// One node's time error and bound over a run, reduced to one read for each period.
#pragma once

#include <cmath>
#include <utility>
#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// One read. Single precision, because the checker keeps a history of every node.
struct ErrorPoint {
  float time_s = 0;
  float error_ns = 0;
  float bound_ns = 0;

  [[nodiscard]] std::pair<bool, float> get_severity() const {
    return {std::abs(error_ns) > bound_ns, std::abs(error_ns)};
  }
};

/// Returns the period of a history that is drawn as a chart.
[[nodiscard]] inline Duration compute_chart_period(const Scenario& scenario) {
  constexpr int kChartPointCount = 250;
  return std::max<Duration>(scenario.duration / kChartPointCount, 250ms);
}

/// Keeps the most severe read of each period.
class ErrorHistory {
 public:
  explicit ErrorHistory(Duration period) : period_(period) {}

  void record_read(ScenarioTime time, double error_ns, double bound_ns) {
    const ErrorPoint point{static_cast<float>(to_seconds(time)), static_cast<float>(error_ns),
                           static_cast<float>(bound_ns)};
    if (time >= period_end_) {
      if (period_end_ > -kNever) earlier_.push_back(current_);
      period_end_ = (time / period_ + 1) * period_;
      current_ = point;
    } else if (point.get_severity() > current_.get_severity()) {
      current_ = point;
    }
  }

  [[nodiscard]] std::vector<ErrorPoint> list_points() const {
    if (period_end_ == -kNever) return {};
    std::vector<ErrorPoint> points(earlier_.size() + 1, current_);
    std::ranges::copy(earlier_, points.begin());
    return points;
  }

  void transfer_members(auto& archive) { archive.transfer_values(period_end_, current_, earlier_); }

 private:
  Duration period_;
  ScenarioTime period_end_ = -kNever;
  ErrorPoint current_;
  std::vector<ErrorPoint> earlier_;
};

}  // namespace synctree::lab
