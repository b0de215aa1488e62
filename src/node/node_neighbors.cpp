// Joins the node to its `NeighborService`, which exists only while a neighbour or a client needs
// it.
#include "node/node_implementation.hpp"

namespace synctree {

void Node::Implementation::configure_neighbors() {
  if (config_.role != Role::kRadio || (!neighbors_ && config_.neighbors.empty())) return;
  if (!neighbors_)
    neighbors_ = std::make_unique<NeighborService>(parents_.value().get_candidates(), port_);
  neighbors_->set_neighbors(config_.neighbors);
}

void Node::Implementation::update_neighbors(Instant now) {
  if (!parents_) return;
  const auto make_context = [&] {
    return NeighborContext{
        now, oscillator_epoch_, edits_.get_premises(), state_.target.parent,
        [this](const Candidate& parent) { return parents_.value().find_holdover_offset(parent); }};
  };
  if (!server_) {
    if (neighbors_->update_neighbors(make_context(), clock_))
      output_.publish_neighbors(neighbors_->get_records());
    parents_->set_needs_standbys(neighbors_->needs_standbys());
    return;
  }
  const MonotonicTime demand_expiry = server_->get_anchors().get_demand_expiry();
  parents_->set_client_offset(server_->get_anchors().get_offsets().find_median(now.monotonic));
  if (now.monotonic < demand_expiry) {
    if (!neighbors_)
      neighbors_ = std::make_unique<NeighborService>(parents_->get_candidates(), port_);
    neighbors_->update_table(make_context(), demand_expiry, snapshot_.anchor_table);
  } else if (neighbors_) {
    neighbors_.reset();
    snapshot_.anchor_table.reset();
  }
}

void Node::record_anchor_demand(MonotonicTime expiry) {
  if (implementation_->server_) implementation_->server_->get_anchors().record_demand(expiry);
}

void Node::add_holdover_offset(MonotonicTime now, const HoldoverOffset& offset) {
  if (implementation_->server_)
    implementation_->server_->get_anchors().get_offsets().add_offset(now, offset);
}

}  // namespace synctree
