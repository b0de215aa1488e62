// Runs the physical output stage on a Linux PHC.
#pragma once

#include <ctime>
#include <functional>

#include "clock/page/page_writer.hpp"
#include "clock/phc_steering.hpp"
#include "linux/event_loop.hpp"
#include "linux/oscillator.hpp"
#include "node/node_config.hpp"

namespace synctree {

/// Times a few adjustments that keep the frequency of the PHC, which is open for writing.
[[nodiscard]] PhcLimits measure_phc_limits(const Oscillator& phc, const RuntimeConfig& config);

/// Returns `config` with limits that also cover the errors of rebuilding raw time.
[[nodiscard]] NodeConfig add_steering_errors(NodeConfig config, const PhcLimits& limits);

class PhcOutput final : private PhcDevice, public ClockPublisher {
 public:
  using ResultCallback = std::function<void(const SteeringResult&)>;

  struct Settings {
    const Oscillator& phc;  ///< Open for writing.
    std::string interface_name;
    OscillatorLimits oscillator;
    PhcLimits limits;
  };

  PhcOutput(EventLoop& loop, PageWriter& page, const Settings& settings,
            ResultCallback report_result, WarningCallback report_warning);
  ~PhcOutput() override;

  [[nodiscard]] bool publish_record(const ClockRecord& record) override;

 private:
  PhcTime read_time() override;
  double read_adjustment_ppb() override;
  void set_adjustment(double adjustment_ppb) override;
  void step_time(Duration step) override;
  void update_steering();

  clockid_t clock_id_;
  PageWriter& page_;
  PhcSteering steering_;
  ResultCallback report_result_;
  WarningCallback report_warning_;
  std::string watched_interface_name_;  ///< Empty unless a link change clears the adjustment.
  bool has_carrier_ = true;
  int failure_count_ = 0;  ///< Of consecutive updates.
  Timer timer_;
};

}  // namespace synctree
