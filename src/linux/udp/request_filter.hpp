// Loads request_filter.bpf.c, and keeps it attached to the server's interface.
#pragma once

#include <memory>
#include <vector>

#include "linux/runtime_config.hpp"
#include "util/file_descriptor.hpp"

struct bpf_object;

namespace synctree {

/// The filter is a cls_bpf filter, because Linux has tcx links only since 6.6. It therefore
/// outlives a process that is killed, but passes every packet once the workers' leases have
/// expired.
class RequestFilter {
 public:
  /// Each ring holds the requests that a full core receives in about 40 ms. Further ones take the
  /// UDP socket.
  static constexpr std::uint32_t kRingSize = 4U << 20U;

  /// Needs CAP_BPF and CAP_NET_ADMIN, and throws std::system_error if the kernel refuses. Leaves an
  /// existing filter for the same endpoint in place, because its process may still own the ports.
  RequestFilter(const RuntimeConfig& config, std::uint32_t permit_capacity);
  RequestFilter(const RequestFilter&) = delete;
  RequestFilter& operator=(const RequestFilter&) = delete;
  ~RequestFilter();

  /// Replaces the filter of an earlier process, or one that the kernel removed with its queueing
  /// discipline. Call once the ports are bound, and then periodically.
  void restore_attachment();

  [[nodiscard]] int get_permit_map() const { return find_map("permits"); }
  [[nodiscard]] int get_lease_map() const { return find_map("leases"); }
  [[nodiscard]] int get_ring_map(std::uint32_t worker_index) const {
    return rings_.at(worker_index).get();
  }

 private:
  [[nodiscard]] int find_map(const char* name) const;
  [[nodiscard]] bool is_attached() const;
  /// Returns 0 or a negative error number.
  int attach_program(std::uint32_t flags);

  RuntimeConfig config_;
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
  std::vector<FileDescriptor> rings_;
  std::uint32_t attached_program_id_ = 0;
};

/// Removes the filter for the endpoint of `config`, if there is one. Call with the ports bound.
void remove_request_filter(const RuntimeConfig& config);

}  // namespace synctree
