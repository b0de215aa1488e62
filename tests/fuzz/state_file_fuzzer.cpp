// The parser either rejects its input, or returns a frequency in range that survives a round trip.
#include <cmath>
#include <cstdint>
#include <cstdlib>

#include "store/state_file.hpp"
#include "util/input_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr double kMaxOffsetPpb = 100'000;
  synctree::SavedState state;
  try {
    state = synctree::parse_state_file({reinterpret_cast<const char*>(data), size}, kMaxOffsetPpb);
  } catch (const synctree::InputError&) {
    return 0;
  }
  if (!(std::abs(state.frequency_ppb) <= kMaxOffsetPpb)) std::abort();
  // These describe the file that was read, and a save creates another.
  state.is_copy = state.has_current_measurements = false;
  if (synctree::parse_state_file(format_state_file(state), kMaxOffsetPpb) != state) std::abort();
  return 0;
}
