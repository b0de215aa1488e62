// A clock page file in a temporary directory, read through the C API.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "clock/page/oscillator_check.hpp"
#include "clock/page/page_writer.hpp"
#include "synctree/synctree.h"

namespace synctree {

class PageFixture : public testing::Test {
 protected:
  void SetUp() override {
    std::string directory = testing::TempDir() + "synctree-page-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    page_path = directory + "/clock";
  }

  void TearDown() override {
    synctree_close(reader);
    std::filesystem::remove_all(page_path.parent_path());
  }

  [[nodiscard]] OscillatorTime read_oscillator() const {
    const bool realtime = oscillator_kind == OscillatorKind::kRealtime;
    return OscillatorTime{read_posix_clock(realtime ? CLOCK_REALTIME : CLOCK_MONOTONIC_RAW) +
                          writer_clock_offset};
  }

  [[nodiscard]] PageWriter open_writer(std::string_view device_path = "") const {
    return {page_path, oscillator_kind, device_path, [this] { return read_oscillator(); }};
  }

  synctree_result open_reader() {
    synctree_close(reader);
    return synctree_open(page_path.c_str(), &reader);
  }

  synctree_result read_page() { return synctree_read(reader, &reading); }

  std::filesystem::path page_path;
  OscillatorKind oscillator_kind = OscillatorKind::kMonotonicRaw;
  Duration writer_clock_offset{};  ///< Changing it simulates a jump of the oscillator.
  synctree_reader* reader = nullptr;
  synctree_reading reading{};
};

}  // namespace synctree
