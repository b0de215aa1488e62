#include "tests/lab_device/device_fixture.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/errqueue.h>
#include <linux/net_tstamp.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "lab/runner/address_block.hpp"
#include "lab/runner/node_programs.hpp"
#include "lab/shared_state/true_time.hpp"

namespace synctree::lab {
namespace {

SharedState& get_shared_state() {
  static SharedState state(std::getenv(kStatePathVariable));
  return state;
}

template <typename Value>
Value read_control_value(cmsghdr* control) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

}  // namespace

bool enter_device_process(const TestScenario& test_scenario, SteerableClock steerable_clock) {
  if (std::getenv(kStatePathVariable) != nullptr) {
    constexpr unsigned kTimeoutS = 60;
    ::alarm(kTimeoutS);
    return true;
  }
  const Scenario scenario = test_scenario.parse_text();
  const AddressBlock addresses(scenario.nodes.size());
  const RunDirectory directory(scenario);
  const std::vector<NodeSettings> settings{
      {kGrandmasterNode}, {kFirstRelayNode, steerable_clock}, {kFirstRelayNode}, {kRadioNode}};
  SharedState state(directory.get_shared_state_path(), scenario, addresses.get_plan(), settings);
  state.set_realtime_offset(read_realtime_offset());
  state.start_scenario(read_clock(CLOCK_MONOTONIC));

  std::filesystem::create_symlink(DEVICE_LIBRARY_PATH, directory.get_device_path());
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  const Command command{
      {"/proc/self/exe", fmt::format("--gtest_filter={}.{}", test.test_suite_name(), test.name())},
      build_environment(directory, kFirstRelayNode)};
  const ChildProcess child(command, STDIN_FILENO, STDOUT_FILENO);
  siginfo_t status{};
  ::waitid(P_PID, child.get_pid(), &status, WEXITED | WNOWAIT);
  EXPECT_EQ(child.describe_exit(), "exited with status 0");
  return false;
}

ScenarioTime read_scenario_time() {
  timespec host_time{};
  ::syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &host_time);
  return get_shared_state().convert_host_time(to_duration(host_time));
}

void shift_kernel_timestamps(Duration shift) {
  timespec realtime{};
  timespec monotonic{};
  ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &realtime);
  ::syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &monotonic);
  get_shared_state().set_realtime_offset(to_duration(realtime) - to_duration(monotonic) - shift);
}

clockid_t open_hardware_clock(NodeIndex node) {
  const std::string path = fmt::format("/dev/ptp{}", node);
  return ~check_system_call(::open(path.c_str(), O_RDWR), path) << 3 | 3;
}

sockaddr_in make_event_address(NodeIndex node) {
  const AddressPlan& plan = get_shared_state().get_run_settings().addresses;
  return {AF_INET, htons(plan.event_port), {htonl(plan.first_address + node)}};
}

EventSocket::EventSocket(NodeIndex node) : socket_(::socket(AF_INET, SOCK_DGRAM, 0)) {
  const int flags = SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE |
                    SOF_TIMESTAMPING_RAW_HARDWARE | SOF_TIMESTAMPING_TX_SOFTWARE |
                    SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE |
                    SOF_TIMESTAMPING_OPT_ID | SOF_TIMESTAMPING_OPT_TSONLY;
  check_system_call(::setsockopt(socket_.get(), SOL_SOCKET, SO_TIMESTAMPING, &flags, sizeof flags),
                    "setsockopt");
  const sockaddr_in address = make_event_address(node);
  check_system_call(
      ::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
}

void EventSocket::send_payload(NodeIndex destination, const std::string& payload) const {
  const sockaddr_in address = make_event_address(destination);
  check_system_call(::sendto(socket_.get(), payload.data(), payload.size(), 0,
                             reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "sendto");
}

std::optional<ReceivedMessage> EventSocket::receive_message(int flags) const {
  ReceivedMessage result{std::string(2048, '\0')};
  iovec buffer{result.payload.data(), result.payload.size()};
  alignas(cmsghdr) std::array<char, 256> controls{};
  msghdr message{&result.source, sizeof result.source, &buffer, 1, &controls, sizeof controls};
  const ssize_t size = ::recvmsg(socket_.get(), &message, flags);
  if (size < 0) return std::nullopt;
  EXPECT_EQ(result.payload.find_first_not_of('\0', size), std::string::npos)
      << "the device wrote past the payload";
  result.payload.resize(size);
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_IP) {
      result.packet_id = read_control_value<sock_extended_err>(control).ee_data;
    } else {
      const auto timestamps = read_control_value<scm_timestamping>(control);
      result.software_time = to_duration(timestamps.ts[0]);
      result.hardware_time = to_duration(timestamps.ts[2]);
    }
  }
  return result;
}

}  // namespace synctree::lab
