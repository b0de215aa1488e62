#include "lab/runner/lease_renewer.hpp"

#include "daemon/control/reference_client.hpp"
#include "lab/model/scenario_time.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kRequestTimeout = 500ms;
constexpr Duration kRetryInterval = 10ms;
/// Outlasts any stall of the lab that does not void the run. A loss is reported by revocation.
constexpr LeaseRequest kLease{.duration = 5s, .utc_offset_s = kUtcOffset / 1s};

}  // namespace

LeaseRenewer::LeaseRenewer(std::string control_socket_path, PulseDelayReader read_pulse_delay,
                           PulseSource read_pulse)
    : client_(std::move(control_socket_path), kRequestTimeout),
      read_pulse_delay_(std::move(read_pulse_delay)),
      read_pulse_(std::move(read_pulse)),
      thread_([this](const std::stop_token& stop_token) { renew_lease(stop_token); }) {}

void LeaseRenewer::set_reference(bool has_reference) {
  {
    const std::scoped_lock lock(mutex_);
    has_reference_ = has_reference;
  }
  resend_state();
}

void LeaseRenewer::resend_state() {
  const std::scoped_lock lock(mutex_);
  is_send_due_ = true;
  condition_.notify_one();
}

void LeaseRenewer::renew_lease(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const bool has_reference = has_reference_;
    is_send_due_ = false;
    lock.unlock();
    const Duration interval = send_state(has_reference) ? read_pulse_delay_() : kRetryInterval;
    lock.lock();
    condition_.wait_for(lock, stop_token, interval, [this] { return is_send_due_; });
  }
}

bool LeaseRenewer::send_state(bool has_reference) const try {
  if (has_reference && read_pulse_) {
    send_reference_pulse(client_, read_pulse_());
  } else if (has_reference) {
    LeaseRequest lease = kLease;
    lease.confirmed_duration = read_pulse_delay_();
    renew_reference_lease(client_, lease);
  } else {
    revoke_reference_lease(client_);
  }
  return true;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace synctree::lab
