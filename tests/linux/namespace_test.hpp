// Runs a test in its own network namespace.
#pragma once

#include <bpf/bpf.h>
#include <gtest/gtest-spi.h>

#include <fstream>

#include "loopback.hpp"

namespace synctree {

inline constexpr int kEthernetMtu = 1500;

/// Prints the failed expectations of `test`, and exits with their number.
[[noreturn]] inline void run_and_exit(const std::function<void()>& test) {
  testing::TestPartResultArray failures;
  const testing::ScopedFakeTestPartResultReporter reporter(&failures);
  test();
  for (int index = 0; index < failures.size(); ++index)
    std::cerr << failures.GetTestPartResult(index);
  std::_Exit(std::min(failures.size(), 100));
}

/// Runs `test` in a child process that has CAP_NET_RAW over its own loopback interface.
inline void expect_success_in_namespace(const std::function<void()>& test) {
  const auto run_test = [&] {
    const uid_t user_id = ::geteuid();
    enter_network_namespace(kEthernetMtu);
    // Only the namespace's root keeps its capabilities in the programs that it runs.
    ASSERT_TRUE(std::ofstream("/proc/self/uid_map") << "0 " << user_id << " 1" << std::flush);
    test();
  };
  EXPECT_EXIT(run_and_exit(run_test), testing::ExitedWithCode(0), "");
}

/// Skips its tests unless the process may load BPF programs, which excludes a user namespace.
class BpfTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!FileDescriptor(bpf_map_create(BPF_MAP_TYPE_LRU_HASH, nullptr, 4, 4, 1, nullptr)).is_open())
      GTEST_SKIP() << "needs root";
  }

  /// Runs `test` in a child process, whose loopback interface is its own.
  static void expect_success_with_bpf(const std::function<void()>& test) {
    const auto run_test = [&] {
      enter_network_namespace(kEthernetMtu, 0);
      // A raw frame has no cached route, so the kernel validates its loopback addresses.
      for (const std::string name : {"route_localnet", "accept_local"}) {
        ASSERT_TRUE(std::ofstream("/proc/sys/net/ipv4/conf/lo/" + name) << 1 << std::flush) << name;
      }
      test();
    };
    EXPECT_EXIT(run_and_exit(run_test), testing::ExitedWithCode(0), "");
  }
};

}  // namespace synctree
