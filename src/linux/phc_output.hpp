// Runs the physical output stage on a Linux PHC.
#pragma once

#include <ctime>
#include <functional>

#include "clock/page/page_writer.hpp"
#include "clock/phc_steering.hpp"
#include "linux/event_loop.hpp"
#include "node/node_config.hpp"

namespace synctree {

/// Returns `config` with limits that also cover the errors of rebuilding raw time.
[[nodiscard]] NodeConfig add_steering_errors(NodeConfig config, double phc_resolution_ppb);

class PhcOutput final : private PhcDevice, public ClockPublisher {
 public:
  using ResultCallback = std::function<void(const SteeringResult&)>;

  /// `clock_id` is a PHC that is open for writing.
  PhcOutput(EventLoop& loop, clockid_t clock_id, PageWriter& page,
            const OscillatorLimits& oscillator, ResultCallback callback);
  ~PhcOutput() override;

  [[nodiscard]] bool publish_record(const ClockRecord& record) override;

 private:
  PhcTime read_time() override;
  double read_adjustment_ppb() override;
  void set_adjustment(double adjustment_ppb) override;
  void step_time(Duration step) override;

  clockid_t clock_id_;
  PageWriter& page_;
  PhcSteering steering_;
  Timer timer_;
};

}  // namespace synctree
