// Keeps the refusal of a grandmaster for the clock page, so that it outlasts a restart.
#pragma once

#include "core/restored_time.hpp"
#include "selection/source.hpp"

namespace synctree {

class StoredRefusal {
 public:
  /// Takes the refusal, if any, from a continued clock page.
  void restore(const Dispute& dispute);
  /// Passes a restored refusal to `source`, if that is the grandmaster's first offer.
  void apply_restored(MonotonicTime now, Source& source, const OscillatorLimits& limits);
  /// Records a refusal by the assessed `sources`. It ends when that grandmaster is usable again.
  void update(const SourceList& sources);

  [[nodiscard]] bool has_value() const { return dispute_.grandmaster != 0; }
  [[nodiscard]] Dispute describe_dispute(const TimeMap& held_time) const {
    return {held_time, has_value() ? dispute_.refused_time : held_time, dispute_.grandmaster};
  }

 private:
  bool is_restored_ = false;
  Dispute dispute_;
};

}  // namespace synctree
