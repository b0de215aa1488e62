// synctree-packet-io: the daemon's relay node on an alternative packet path.
// It prints "locked" when it can serve. See journal/packet-io.md.
#include <CLI/CLI.hpp>
#include <iostream>
#include <map>
#include <random>
#include <thread>

#include "daemon/config/command_line.hpp"
#include "daemon/config/daemon_config.hpp"
#include "linux/loop/event_loop.hpp"
#include "udp_path.hpp"

namespace synctree::bench {
namespace {

class PathOutput final : public NodeOutput {
 public:
  explicit PathOutput(UdpPath& path) : path_(path) {}
  void send_packet(const OutgoingPacket& packet) override { path_.send_packet(packet); }
  bool publish_record(const ClockRecord& /*record*/) override { return true; }
  void report_event(const NodeEvent& event) override {
    std::cout << to_string(event.state) << std::endl;
  }

 private:
  UdpPath& path_;
};

[[noreturn]] void run_relay(const DaemonConfig& config, UdpPath& path) {
  PathOutput output(path);
  Node node(config.node, {path.oscillator.read_instant(), std::random_device{}()}, output);
  while (true) {
    const MonotonicTime poll_time = read_monotonic_time();
    for (bool has_backlog = true; has_backlog;) {
      has_backlog = path.receive_packets(Channel::kEvent, node) == kBatchCapacity;
      has_backlog |= path.receive_packets(Channel::kGeneral, node) == kBatchCapacity;
      const Instant now = path.oscillator.read_instant();
      if (node.get_next_timeout() <= now.monotonic) node.handle_timeout(now);
      has_backlog |= node.get_next_timeout() <= now.monotonic;
      path.flush_packets(Channel::kEvent);
      path.receive_timestamps(node);
      path.flush_packets(Channel::kGeneral);
    }
    std::this_thread::sleep_for(poll_time + config.runtime.poll_interval - read_monotonic_time());
  }
}

int run_command(int argc, char** argv) {
  const std::map<std::string, std::function<PathPointer(const RuntimeConfig&)>> factories{
      {"udp", [](const RuntimeConfig& config) { return std::make_unique<UdpPath>(config); }},
      {"unbatched", create_unbatched_path},
      {"one_step", create_one_step_path},
      {"segmentation", create_segmentation_path},
      {"io_uring", create_io_uring_path},
      {"af_packet", create_af_packet_path},
      {"af_packet_ring", create_receive_ring_path},
      {"af_xdp", create_af_xdp_path},
      {"kernel_replies", create_kernel_reply_path}};
  std::string path_name;
  std::string config_path;
  CLI::App app("Runs a relay on an alternative packet path, in the capacity benchmark's testbed.");
  app.add_option("path", path_name)->required()->check(CLI::IsMember(factories));
  app.add_option("--config", config_path, "A synctreed configuration file")->required();
  app.callback([&] {
    const DaemonConfig config = load_config(config_path);
    run_relay(config, *factories.at(path_name)(config.runtime));
  });
  return run_command_line(app, argc, argv);
}

}  // namespace
}  // namespace synctree::bench

int main(int argc, char** argv) { return synctree::bench::run_command(argc, argv); }
