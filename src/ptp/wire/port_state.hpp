// The values of portState in IEEE 1588-2019 table 20.
#pragma once

#include <cstdint>

namespace synctree {

enum class PortState : std::uint8_t {
  kFaulty = 2,
  kDisabled = 3,
  kListening = 4,
  kServer = 6,
  kPassive = 7,
  kUncalibrated = 8,
  kClient = 9,
};

}  // namespace synctree
