// The performance monitoring records of IEEE 1588-2019 annex J, from one sample a second.
#pragma once

#include <array>
#include <deque>
#include <limits>

#include "node/node_status.hpp"
#include "util/json.hpp"

namespace synctree {

/// It does no I/O and reads no clock. Periods start with the first sample.
class PerformanceRecords {
 public:
  /// Call it at least once a second. Only a locked node's values count.
  void add_sample(MonotonicTime now, const NodeStatus& status);
  /// Returns the 15-minute records from index 0, and the 24-hour ones from 97, each newest first.
  [[nodiscard]] Json encode_records() const;

 private:
  struct Statistics {
    void add_value(double value);
    [[nodiscard]] Json encode_values() const;

    std::uint32_t count = 0;
    double mean = 0;
    double squared_deviation_sum = 0;
    double minimum = std::numeric_limits<double>::infinity();
    double maximum = -minimum;
  };

  struct Record {
    MonotonicTime start_time;
    bool has_gap = false;
    Duration locked_duration{};
    Statistics bound_ns;
    Statistics offset_ns;
    Statistics mean_path_delay_ns;
    PerDirection<Statistics> delays_ns;
  };

  struct Series {
    Duration period;
    std::size_t first_index;
    std::size_t max_count;
    std::deque<Record> records;
  };

  static void add_values(Record& record, const NodeStatus& status);

  std::array<Series, 2> series_{{{15min, 0, 97}, {24h, 97, 2}}};
  std::optional<MonotonicTime> sample_time_;
};

}  // namespace synctree
