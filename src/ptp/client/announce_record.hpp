// A parent's latest Announce, and the source status that it implies for a third-party parent.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "ptp/client/parent_config.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

class AnnounceRecord {
 public:
  void store_announce(MonotonicTime now, const Message& announce);

  [[nodiscard]] bool is_current(MonotonicTime now) const { return now < expiry_; }
  [[nodiscard]] bool has_in_path(ClockIdentity identity) const;
  /// Returns the limit on a third-party parent's time error; empty if it lacks a declaration.
  [[nodiscard]] std::optional<double> find_max_error_ns(const ThirdPartyLimits& limits) const;
  /// Returns the status of a third-party parent that received a request at `receive_time`.
  [[nodiscard]] SourceStatus derive_status(MonotonicTime now, RemoteTime receive_time,
                                           const ThirdPartyLimits& limits) const;

  [[nodiscard]] const std::vector<std::uint8_t>& get_path_trace() const { return path_trace_; }
  [[nodiscard]] const std::vector<std::uint8_t>& get_propagated_tlvs() const {
    return propagated_tlvs_;
  }

 private:
  GrandmasterData grandmaster_;
  std::vector<std::uint8_t> path_trace_;
  std::vector<std::uint8_t> propagated_tlvs_;
  MonotonicTime expiry_ = MonotonicTime::min();
  MonotonicTime epoch_start_;
  std::uint32_t epoch_ = 0;
};

}  // namespace synctree
