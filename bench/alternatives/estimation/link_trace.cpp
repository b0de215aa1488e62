#include "bench/alternatives/estimation/link_trace.hpp"

#include "lab/model/oscillator.hpp"
#include "lab/model/path.hpp"

namespace synctree::bench {
namespace {

constexpr Duration kUpstreamOffset = 3ms;
constexpr Duration kReadOffset = 7ms;

}  // namespace

LinkTrace generate_trace(const lab::Scenario& scenario, lab::LinkIndex link) {
  const lab::ScenarioLink& ends = scenario.links[link];
  const lab::LinkClass& link_class = scenario.link_classes[ends.link_class];
  const auto get_limits = [&](lab::NodeIndex node) {
    return scenario.oscillator_classes[scenario.nodes[node].oscillator_class].declared;
  };
  const auto to_remote = [](OscillatorTime time) { return RemoteTime{time.time_since_epoch()}; };
  lab::Oscillator client(describe_oscillator(scenario, ends.client));
  lab::Oscillator server(describe_oscillator(scenario, ends.server));
  lab::Path downstream(describe_path(scenario, link, ends.server));
  lab::Path upstream(describe_path(scenario, link, ends.client));
  const double downstream_ns = downstream.get_description().floor_ns;
  const double upstream_ns = upstream.get_description().floor_ns;
  LinkTrace trace{{link_class.declared, get_limits(ends.client), get_limits(ends.server),
                   2 * compute_max_timestamp_error_ns(scenario)},
                  (downstream_ns - upstream_ns) / 2};
  trace.limits.path.min_round_trip_ns = downstream_ns + upstream_ns;
  trace.limits.path.floor_window_s.reset();
  const bool is_radio = scenario.nodes[ends.client].role == Role::kRadio;
  const Duration period =
      from_seconds(1 / (is_radio ? scenario.radio_rate_hz : scenario.relay_rate_hz));
  for (lab::ScenarioTime time{}; time < scenario.duration; time += period) {
    const lab::ScenarioTime request_time = time + kUpstreamOffset;
    const lab::Transit sync = downstream.draw_transit(time, lab::PacketClass::kTiming);
    const lab::Transit request = upstream.draw_transit(request_time, lab::PacketClass::kTiming);
    if (sync.copy_count == 0 || request.copy_count == 0) continue;
    const lab::ScenarioTime read_time = time + kReadOffset;
    trace.exchanges.push_back(
        {to_remote(server.stamp_packet(time)), client.stamp_packet(time + sync.delays[0]),
         client.stamp_packet(request_time),
         to_remote(server.stamp_packet(request_time + request.delays[0])), read_time,
         client.read_time(read_time), to_remote(server.read_time(read_time))});
  }
  return trace;
}

}  // namespace synctree::bench
