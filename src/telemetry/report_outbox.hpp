// The sections of a node's report that each parent has yet to get.
#pragma once

#include <bitset>

#include "telemetry/report.hpp"

namespace synctree {

/// Use it only on the thread that sends the node's requests.
class ReportOutbox {
 public:
  /// A parent that stays keeps its pending sections.
  void set_parents(std::span<const Endpoint> endpoints);
  /// Replaces the section `index`, and makes it pending for every parent unless it is empty.
  void post_section(std::size_t index, Section section);
  /// Returns the next pending section for `parent`, or an empty span. Sections take turns, so that
  /// the state cannot starve the others on a slow link. It is valid until `post_section`.
  [[nodiscard]] std::span<const std::uint8_t> take_section(const Endpoint& parent);

 private:
  struct Recipient {
    Endpoint endpoint;
    std::bitset<kMaxSectionCount> pending_sections;
    bool has_sent_state = false;   ///< The last section was the state.
    std::size_t detail_index = 0;  ///< Of the last other section.
  };

  std::vector<Recipient> recipients_;
  std::array<Section, kMaxSectionCount> sections_;
};

}  // namespace synctree
