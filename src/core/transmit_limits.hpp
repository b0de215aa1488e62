// The bounds within which a TDD radio may transmit.
#pragma once

namespace synctree {

inline constexpr double kMaxTransmitBoundNs = 1500;
inline constexpr double kMaxTransmitFrequencyPpb = 100;

}  // namespace synctree
