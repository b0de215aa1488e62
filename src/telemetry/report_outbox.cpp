#include "telemetry/report_outbox.hpp"

#include <algorithm>

namespace synctree {

void ReportOutbox::set_parents(std::span<const Endpoint> endpoints) {
  std::vector<Recipient> recipients;
  for (const Endpoint& endpoint : endpoints) {
    const auto known = std::ranges::find(recipients_, endpoint, &Recipient::endpoint);
    recipients.push_back(known == recipients_.end() ? Recipient{endpoint} : *known);
  }
  recipients_ = std::move(recipients);
}

void ReportOutbox::post_section(std::size_t index, Section section) {
  for (Recipient& recipient : recipients_) recipient.pending_sections[index] = !section.empty();
  sections_.at(index) = std::move(section);
}

std::span<const std::uint8_t> ReportOutbox::take_section(const Endpoint& parent) {
  const auto recipient = std::ranges::find(recipients_, parent, &Recipient::endpoint);
  if (recipient == recipients_.end() || recipient->pending_sections.none()) return {};
  auto& pending = recipient->pending_sections;
  // The state has every second turn at least, so its age does not grow with the number of parents.
  const bool has_detail = (pending >> 1U).any();
  if (pending[kStateSectionIndex] && !(recipient->has_sent_state && has_detail)) {
    pending.reset(kStateSectionIndex);
    recipient->has_sent_state = true;
    return sections_[kStateSectionIndex];
  }
  std::size_t& index = recipient->detail_index;
  do {
    index = index % (kMaxSectionCount - 1) + 1;
  } while (!pending[index]);
  pending.reset(index);
  recipient->has_sent_state = false;
  return sections_[index];
}

}  // namespace synctree
