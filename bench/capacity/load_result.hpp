// What the generator's clients observed.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/time.hpp"

namespace synctree::bench {

struct LoadResult {
  std::uint64_t granted_count = 0;   ///< Clients with a grant at the end of the warm-up.
  std::uint64_t exchange_count = 0;  ///< Complete exchanges of those clients.
  std::uint64_t min_client_exchange_count = UINT64_MAX;
  std::uint64_t denial_count = 0;
  std::uint64_t cancelled_count = 0;  ///< Of `granted_count`, after the warm-up.
  std::uint64_t invalid_reply_count = 0;
  std::uint64_t flood_request_count = 0;
  std::vector<float> latencies_ms;
  std::vector<float> sync_delays_us;  ///< Receive time minus the server's transmit timestamp.
  double max_schedule_lag_s = 0;      ///< How far the generator itself fell behind.
  double cpu_time_s = 0;              ///< Of the whole generator.

  void add_client(std::uint64_t client_exchange_count) {
    ++granted_count;
    exchange_count += client_exchange_count;
    min_client_exchange_count = std::min(min_client_exchange_count, client_exchange_count);
  }
  void add_latency(std::chrono::duration<float, std::milli> latency) {
    latencies_ms.push_back(latency.count());
  }
  void add_sync_delay(std::chrono::duration<float, std::micro> delay) {
    sync_delays_us.push_back(delay.count());
  }

  void merge_result(const LoadResult& other) {
    granted_count += other.granted_count;
    exchange_count += other.exchange_count;
    min_client_exchange_count =
        std::min(min_client_exchange_count, other.min_client_exchange_count);
    denial_count += other.denial_count;
    cancelled_count += other.cancelled_count;
    invalid_reply_count += other.invalid_reply_count;
    flood_request_count += other.flood_request_count;
    latencies_ms.insert(latencies_ms.end(), other.latencies_ms.begin(), other.latencies_ms.end());
    sync_delays_us.insert(sync_delays_us.end(), other.sync_delays_us.begin(),
                          other.sync_delays_us.end());
    max_schedule_lag_s = std::max(max_schedule_lag_s, other.max_schedule_lag_s);
  }
};

}  // namespace synctree::bench
