// Loads request_filter.bpf.c, and keeps it attached to the server's interface.
#pragma once

#include <memory>
#include <vector>

#include "linux/runtime_config.hpp"
#include "linux/udp/request_filter_layout.h"
#include "linux/udp/shared_mapping.hpp"

struct bpf_object;

namespace synctree {

/// The filter is a cls_bpf filter, because Linux has tcx links only since 6.6. It therefore
/// outlives a process that is killed, but passes every packet once the workers' leases have
/// expired.
class RequestFilter {
 public:
  /// Each ring holds the requests that a full core receives in about 40 ms, or three times as many
  /// if they are short. Further ones take the UDP socket.
  static constexpr std::uint32_t kRingSize = 4U << 20U;

  /// Needs CAP_BPF and CAP_NET_ADMIN, and throws std::system_error if the kernel refuses. Leaves an
  /// existing filter for the same endpoint in place, because its process may still own the ports.
  explicit RequestFilter(const RuntimeConfig& config);
  RequestFilter(const RequestFilter&) = delete;
  RequestFilter& operator=(const RequestFilter&) = delete;
  ~RequestFilter();

  /// Replaces the filter of an earlier process, or one that the kernel removed with its queueing
  /// discipline. Call once the ports are bound, and then periodically.
  void restore_attachment();

  [[nodiscard]] const FilterSettings& get_settings() const { return settings_; }
  [[nodiscard]] std::span<PermitBucket> get_buckets() const {
    return {&permits_.get_value<PermitBucket>(), settings_.bucket_count};
  }
  [[nodiscard]] WorkerLease& get_lease(std::uint32_t worker_index) const {
    return leases_.get_value<WorkerLease>(worker_index * sizeof(WorkerLease));
  }
  [[nodiscard]] int get_ring_map(std::uint32_t worker_index) const {
    return rings_.at(worker_index).get();
  }

 private:
  using BpfObject = std::unique_ptr<bpf_object, void (*)(bpf_object*)>;

  [[nodiscard]] BpfObject load_program() const;
  [[nodiscard]] int find_map(const char* name) const;
  [[nodiscard]] bool is_attached() const;
  /// Returns 0 or a negative error number.
  int attach_program(std::uint32_t flags);

  RuntimeConfig config_;
  FilterSettings settings_;
  std::vector<FileDescriptor> rings_;
  BpfObject object_;
  SharedMapping permits_;
  SharedMapping leases_;
  std::uint32_t attached_program_id_ = 0;
};

/// Removes the filter for the endpoint of `config`, if there is one. Call with the ports bound.
void remove_request_filter(const RuntimeConfig& config);

}  // namespace synctree
