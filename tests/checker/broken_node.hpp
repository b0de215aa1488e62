// Real nodes with a defect inserted between the node and its output.
#pragma once

#include "lab/simulator/node_process.hpp"

namespace synctree::lab {

/// Every member is optional.
struct Defect {
  std::function<void(ClockRecord&)> corrupt_record;
  std::function<void(const NodeConfig&, NodeOutput&)> act_at_start;
  /// Sees each incoming packet, and returns false to drop it.
  std::function<bool(Instant, const IncomingPacket&)> filter_packet;
  std::function<void(const OutgoingPacket&)> observe_sent_packet;
  std::function<void(TimestampToken, OscillatorTime)> observe_timestamp;
  std::function<void(std::vector<std::uint8_t>&)> corrupt_payload;
  std::function<void(std::vector<std::uint8_t>&)> corrupt_frame;
};

class DefectiveOutput : public NodeOutput {
 public:
  DefectiveOutput(Defect defect, NodeOutput& output)
      : defect_(std::move(defect)), output_(output) {}

  void send_packet(const OutgoingPacket& packet) override {
    if (defect_.observe_sent_packet) defect_.observe_sent_packet(packet);
    std::vector<std::uint8_t> payload(packet.payload.begin(), packet.payload.end());
    if (defect_.corrupt_payload) defect_.corrupt_payload(payload);
    OutgoingPacket corrupted = packet;
    corrupted.payload = payload;
    output_.send_packet(corrupted);
  }
  void send_frame(const OutgoingFrame& frame) override {
    std::vector<std::uint8_t> payload(frame.payload.begin(), frame.payload.end());
    if (defect_.corrupt_frame) defect_.corrupt_frame(payload);
    output_.send_frame({frame.port_index, frame.destination, payload, frame.token});
  }
  bool publish_record(const ClockRecord& record) override {
    ClockRecord corrupted = record;
    if (defect_.corrupt_record) defect_.corrupt_record(corrupted);
    return output_.publish_record(corrupted);
  }
  void report_event(const NodeEvent& event) override { output_.report_event(event); }
  [[nodiscard]] const Defect& get_defect() const { return defect_; }

 private:
  Defect defect_;
  NodeOutput& output_;
};

/// The output is a base class so that it is constructed before the node.
class BrokenProcess : private DefectiveOutput, public NodeProcess {
 public:
  BrokenProcess(const NodeConfig& config, const NodeStartup& startup, NodeOutput& output,
                const Defect& defect)
      : DefectiveOutput(defect, output), NodeProcess(config, startup, *this) {
    if (defect.act_at_start) defect.act_at_start(config, output);
  }

  void handle_packet(Instant now, const IncomingPacket& packet) override {
    if (get_defect().filter_packet && !get_defect().filter_packet(now, packet)) return;
    NodeProcess::handle_packet(now, packet);
  }
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time) override {
    if (get_defect().observe_timestamp) get_defect().observe_timestamp(token, transmit_time);
    NodeProcess::handle_timestamp(token, transmit_time);
  }
};

inline ProcessFactory break_node(NodeIndex broken_node, const Defect& defect) {
  return [=](NodeIndex node, const NodeConfig& config, const NodeStartup& startup,
             NodeOutput& output) -> std::unique_ptr<NodeProcess> {
    return std::make_unique<BrokenProcess>(config, startup, output,
                                           node == broken_node ? defect : Defect{});
  };
}

}  // namespace synctree::lab
