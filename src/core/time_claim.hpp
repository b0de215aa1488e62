// A client's time on the oscillator of a relay that serves none yet.
#pragma once

#include <cstdint>

#include "core/interval.hpp"
#include "core/time.hpp"

namespace synctree {

/// The relay objects if its own set contradicts the claim. See src/integrity/README.md.
struct TimeClaim {
  std::uint32_t oscillator_epoch = 0;  ///< The relay's.
  RemoteTime anchor;
  ReferenceTime origin;
  Interval error_ns;  ///< Contains (true time - `origin`) at `anchor`.
  /// The client would refuse a set that misses this range, so that set needs no objection.
  Interval accepted_ns;

  friend bool operator==(const TimeClaim&, const TimeClaim&) = default;
};

}  // namespace synctree
