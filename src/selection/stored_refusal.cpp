#include "selection/stored_refusal.hpp"

namespace synctree {

void StoredRefusal::restore(const Dispute& dispute) {
  dispute_ = dispute;
  is_restored_ = has_value();
}

void StoredRefusal::apply_restored(MonotonicTime now, Source& source,
                                   const OscillatorLimits& limits) {
  if (is_restored_ && source.has_offer() &&
      source.get_reply().identity.clock_identity == dispute_.grandmaster) {
    HeldClock held_clock(limits);
    held_clock.reset(dispute_.held_time);
    source.get_fault_history().refuse_offer(now, dispute_.refused_time, held_clock);
    is_restored_ = false;
  }
}

void StoredRefusal::update(const SourceList& sources) {
  bool is_confirmed = false;
  for (const auto& source : sources) {
    if (!source->is_available()) continue;
    if (source->get_fault_history().is_contradicted() ||
        (source->is_grandmaster_contradicted() && source->is_precise())) {
      is_restored_ &= source->get_grandmaster() == dispute_.grandmaster;
      dispute_.refused_time = source->get_time();
      dispute_.grandmaster = source->get_grandmaster();
      return;
    }
    is_confirmed |=
        source->confirms_held_clock() && source->get_grandmaster() == dispute_.grandmaster;
  }
  if (is_confirmed) *this = {};
}

}  // namespace synctree
