#include "synctreectl/ptp4l_notes.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <string>
#include <vector>

namespace synctree {
namespace {

struct Note {
  std::string_view name_prefixes;  ///< Separated by spaces.
  std::string_view text;
};

constexpr auto kNotes = std::to_array<Note>({
    {"pi_ servo_ clock_servo step_ first_step max_frequency sanity_freq delay_filter tsproc_mode "
     "freq_est initial_delay write_phase ntpshm_ refclock_",
     "there is no servo to tune; declare the limits in [oscillator]"},
    {"clockClass clockAccuracy offsetScaledLogVariance timeSource clock_class_threshold",
     "the class and the accuracy follow the node's state and bound"},
    {"logAnnounce logSync logMinDelayReq announceReceipt syncReceipt logQuery operLog",
     "G.8275.1 fixes the rates, and unicast ones are negotiated; see rate_hz"},
    {"priority1 priority2 dataset_comparison BMCA G.8275. maxStepsRemoved gmCapable",
     "parents are selected by bound, class and local_priority"},
    {"logging_level verbose use_syslog summary_interval message_tag",
     "events go to standard error; see [metrics]"},
    {"hybrid_e2e inhibit_ udp_ttl udp6_scope",
     "over UDP, only negotiated unicast is sent and received"},
    {"ingressLatency egressLatency",
     "only an Ethernet port has it; for a parent, use delay_asymmetry_ns"},
    {"path_trace_enabled twoStepFlag", "every Announce has PATH_TRACE, and Sync is two-step"},
    {"p2p_ logMinPdelay neighborProp min_neighbor asCapable follow_up_info cmlds transportSpecific",
     "peer delay and IEEE 802.1AS are not supported"},
    {"tx_timestamp_timeout fault_", "a lost timestamp or link puts no port into a fault state"},
    {"utc_offset kernel_leap leapfile", "the leap table gives the UTC offset"},
    {"unicast_req_duration", "see grant_duration_s"},
    {"unicast_ L2", "an Ethernet port sends only multicast"},
    {"boundary_clock_jbod", "all ports must share one PHC"},
});

}  // namespace

std::string_view explain_unused_option(std::string_view name) {
  for (const Note& note : kNotes) {
    std::vector<std::string> prefixes;
    boost::split(prefixes, note.name_prefixes, boost::is_space());
    if (std::ranges::any_of(prefixes, [&](const auto& prefix) { return name.starts_with(prefix); }))
      return note.text;
  }
  return "it has no equivalent";
}

}  // namespace synctree
