#include "lab/shared_state/shared_state.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <algorithm>
#include <boost/align/align_up.hpp>
#include <stdexcept>
#include <vector>

namespace synctree::lab {
namespace {

constexpr std::uint64_t kFormatVersion = 0x53544C4142000003;  // "STLAB", version 3.
constexpr std::size_t kCacheLineSize = 64;

}  // namespace

// The file holds a `Header`, a `NodeSlot` for each node, a block for each node of this host, and
// `Scenario::trace_delays_ns`. A block has a `NodeEntry`, the exchange counts and the description.
struct alignas(kCacheLineSize) SharedState::Header {
  std::uint64_t format_version = kFormatVersion;
  std::uint32_t node_count = 0;
  std::size_t trace_offset = 0;
  std::size_t trace_line_count = 0;
  RunSettings settings;
  std::atomic<Duration> start_host_time;
  std::atomic<Duration> realtime_offset;
  std::atomic<std::uint32_t> attached_count;
};

struct SharedState::NodeSlot {
  NodeSettings settings;
  std::size_t entry_offset = 0;
};

struct alignas(kCacheLineSize) SharedState::NodeEntry {
  WireCounters counters;
  std::uint32_t link_count = 0;
  std::uint32_t description_size = 0;
  ClockSteering steering;
  ClockSteering system_steering;

  [[nodiscard]] std::atomic<std::uint32_t>* get_exchange_counts() {
    return reinterpret_cast<std::atomic<std::uint32_t>*>(this + 1);
  }
  [[nodiscard]] std::uint8_t* get_description() {
    return reinterpret_cast<std::uint8_t*>(get_exchange_counts() + link_count);
  }
};

SharedState::SharedState(const std::filesystem::path& path, const Scenario& scenario,
                         const AddressPlan& addresses, std::span<const NodeSettings> node_settings)
    : file_(open_file(path, O_RDWR | O_CREAT | O_EXCL, 0600)) {
  check_system_call(::flock(file_.get(), LOCK_EX), "cannot lock " + path.string());
  const auto node_count = static_cast<std::uint32_t>(scenario.nodes.size());
  std::vector<std::vector<std::uint8_t>> descriptions(node_count);
  std::vector<std::size_t> block_offsets{
      boost::alignment::align_up(sizeof(Header) + node_count * sizeof(NodeSlot), kCacheLineSize)};
  for (NodeIndex node = 0; node < node_count; ++node) {
    std::size_t block_size = 0;
    if (node_settings[node].placement != Placement::kOtherHost) {
      descriptions[node] = serialize_node(describe_node(scenario, node));
      block_size = sizeof(NodeEntry) + descriptions[node].size() +
                   scenario.nodes[node].links.size() * sizeof(std::uint32_t);
    }
    block_offsets.push_back(block_offsets.back() +
                            boost::alignment::align_up(block_size, kCacheLineSize));
  }
  const std::span<const double> traces = scenario.trace_delays_ns;
  const std::size_t file_size = block_offsets.back() + traces.size_bytes();
  // Allocating now turns a full file system into an error instead of a later SIGBUS.
  check_system_call(::fallocate(file_.get(), 0, 0, static_cast<off_t>(file_size)),
                    "cannot allocate " + path.string());
  map_file(file_size);
  std::ranges::copy(traces, reinterpret_cast<double*>(memory_.data() + block_offsets.back()));

  new (&get_header())
      Header{.node_count = node_count,
             .trace_offset = block_offsets.back(),
             .trace_line_count = traces.size(),
             .settings = {addresses,
                          scenario.timestamping,
                          {scenario.transmit_timestamp_slots, scenario.transmit_timestamp_loss,
                           scenario.transmit_timestamp_delay_ns},
                          scenario.nic}};
  for (NodeIndex node = 0; node < node_count; ++node) {
    new (&get_slot(node)) NodeSlot{node_settings[node], block_offsets[node]};
    if (!is_local(node)) continue;
    NodeEntry& entry = *new (&get_entry(node)) NodeEntry;
    entry.link_count = static_cast<std::uint32_t>(scenario.nodes[node].links.size());
    entry.description_size = static_cast<std::uint32_t>(descriptions[node].size());
    std::ranges::copy(descriptions[node], entry.get_description());
  }
}

SharedState::SharedState(const std::filesystem::path& path) : file_(open_file(path, O_RDWR)) {
  map_file(std::filesystem::file_size(path));
  if (get_header().format_version != kFormatVersion) {
    ::munmap(memory_.data(), memory_.size());
    throw std::runtime_error(path.string() + " is not a lab state file of this version");
  }
}

SharedState::~SharedState() { ::munmap(memory_.data(), memory_.size()); }

void SharedState::start_scenario(Duration host_time) {
  get_header().start_host_time = host_time;
  check_system_call(::flock(file_.get(), LOCK_UN), "cannot unlock the lab state file");
  file_ = {};
}

void SharedState::advance_time(Duration step) {
  get_header().start_host_time = get_header().start_host_time.load() - step;
}

void SharedState::wait_for_start() {
  ++get_header().attached_count;
  check_system_call(TEMP_FAILURE_RETRY(::flock(file_.get(), LOCK_SH)),
                    "cannot lock the lab state file");
  check_system_call(::flock(file_.get(), LOCK_UN), "cannot unlock the lab state file");
  file_ = {};
}

std::uint32_t SharedState::get_attached_count() const { return get_header().attached_count; }

void SharedState::set_realtime_offset(Duration offset) {
  // A store would invalidate a cache line that every process reads for each packet.
  if (get_header().realtime_offset.load() != offset) get_header().realtime_offset = offset;
}

ScenarioTime SharedState::convert_host_time(Duration host_time) const {
  return host_time - get_header().start_host_time.load();
}

ScenarioTime SharedState::convert_kernel_timestamp(Duration timestamp) const {
  return convert_host_time(timestamp - get_header().realtime_offset.load());
}

std::uint32_t SharedState::get_node_count() const { return get_header().node_count; }

const RunSettings& SharedState::get_run_settings() const { return get_header().settings; }

const NodeSettings& SharedState::get_node_settings(NodeIndex node) const {
  return get_slot(node).settings;
}

NodeDescription SharedState::load_description(NodeIndex node) const {
  NodeEntry& entry = get_entry(node);
  const Header& header = get_header();
  const auto* traces = reinterpret_cast<const double*>(memory_.data() + header.trace_offset);
  return deserialize_node({entry.get_description(), entry.description_size},
                          {traces, header.trace_line_count})
      .value();
}

WireCounters& SharedState::get_wire_counters(NodeIndex node) const {
  return get_entry(node).counters;
}

std::span<std::atomic<std::uint32_t>> SharedState::get_exchange_counts(NodeIndex node) const {
  return {get_entry(node).get_exchange_counts(), get_entry(node).link_count};
}

ClockSteering& SharedState::get_clock_steering(NodeIndex node) const {
  return get_entry(node).steering;
}

ClockSteering& SharedState::get_system_steering(NodeIndex node) const {
  return get_entry(node).system_steering;
}

void SharedState::map_file(std::size_t size) {
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot map the lab state file");
  memory_ = {static_cast<std::uint8_t*>(address), size};
}

SharedState::Header& SharedState::get_header() const {
  return *reinterpret_cast<Header*>(memory_.data());
}

SharedState::NodeSlot& SharedState::get_slot(NodeIndex node) const {
  return reinterpret_cast<NodeSlot*>(&memory_[sizeof(Header)])[node];
}

SharedState::NodeEntry& SharedState::get_entry(NodeIndex node) const {
  return *reinterpret_cast<NodeEntry*>(&memory_[get_slot(node).entry_offset]);
}

}  // namespace synctree::lab
