// The newest report of each client of a server.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/container_hash/hash.hpp>
#include <functional>
#include <mutex>
#include <string>
#include <unordered_map>

#include "telemetry/report.hpp"

namespace synctree {

/// A report of this age or more is stale. A standby at the lowest rates sends one in half of it.
inline constexpr Duration kMaxReportAge = 10s;
inline constexpr Duration kReportRetention = 5min;

struct StoredSection {
  Section bytes;
  std::uint32_t generation = 0;
  MonotonicTime receive_time;
};

struct StoredReport {
  IpAddress address{};
  ClockIdentity identity = 0;
  /// By index. An empty one has not arrived.
  boost::container::small_vector<StoredSection, 1> sections;
};

/// Thread-safe. The serving threads write it, and never wait for a reader.
class ReportStore {
 public:
  static constexpr std::size_t kShardCount = 256;
  /// Twice the default limit on clients in all.
  static constexpr std::size_t kMaxShardSize = 512;

  /// `address` and `identity` are those of the grant, so no report can name another client. Drops
  /// a malformed section, one for a full shard, and one whose shard another thread has locked.
  void add_section(MonotonicTime now, const IpAddress& address, ClockIdentity identity,
                   std::span<const std::uint8_t> section);
  /// Visits each report that has a valid state section from within `kReportRetention`.
  void visit_reports(MonotonicTime now,
                     const std::function<void(const StoredReport&)>& visitor) const;

  /// Replaces the sections about the server's own third-party clients.
  void set_own_sections(MonotonicTime now, std::vector<Section> sections);
  [[nodiscard]] std::vector<StoredSection> get_own_sections() const;

 private:
  using Key = std::pair<IpAddress, ClockIdentity>;
  struct Shard {
    std::mutex mutex;
    std::unordered_map<Key, StoredReport, boost::hash<Key>> reports;
    MonotonicTime next_expiry_time = MonotonicTime::min();
  };

  mutable std::array<Shard, kShardCount> shards_;
  mutable std::mutex own_mutex_;
  std::vector<StoredSection> own_sections_;
};

/// Returns the table of `GET /reports`: the state of each client, and the sections about third
/// parties. With `includes_details`, the client's other sections of its generation replace those.
[[nodiscard]] std::string format_report_table(const ReportStore& store, MonotonicTime now,
                                              bool includes_details);

}  // namespace synctree
