#include "selection/first_lock.hpp"

#include <algorithm>

namespace synctree {
namespace {

/// An outdated report circles in a ring until it has this many hops. Time takes longer than a
/// horizon to pass as many relays.
constexpr std::uint8_t kMaxAwaitedHopCount = 32;
/// Most bursts end within this time. It starts at the first vote, so that it adds nothing to a long
/// frequency check or a long wait for the majority.
constexpr Duration kAccuracyTimeout = 5s;

bool is_voting(const Candidate* candidate) {
  return candidate->is_answering() &&
         candidate->get_bound().get_falseticker_reason() != FalsetickerReason::kBrokenLimits;
}

/// A parent is also pending from its grant until its first reply.
bool is_pending(MonotonicTime now, const Candidate& candidate) {
  return candidate.get_condition() == SourceCondition::kDenied ||
         (!candidate.is_answering() && candidate.get_session().get_service().is_granted(now));
}

AwaitedRelay get_awaited_relay(const Candidate& candidate) {
  return candidate.is_link_only()
             ? candidate.get_session().get_link_reply().value().status.awaited_relay
             : AwaitedRelay{};
}

}  // namespace

bool FirstLockGate::update_readiness(MonotonicTime now, const CandidateList& candidates,
                                     bool (Candidate::*is_ready)() const) {
  const bool has_ready_source = std::ranges::any_of(candidates, is_ready);
  // The wait for the other votes runs beside the first source's frequency check.
  if (has_ready_source || std::ranges::count(candidates, now, &Candidate::get_narrow_vote_time) > 0)
    wait_start_ = std::min(wait_start_, now);
  record_comparisons(now, candidates);
  if (!has_ready_source) return false;
  // A vote that a queue has widened again supports only the sources that were narrow beside it.
  const auto narrow_count = std::ranges::count_if(candidates, [&](const Candidate* voter) {
    return std::ranges::any_of(candidates, [&](const Candidate* source) {
      return (source->*is_ready)() &&
             ((voter->*is_ready)() || comparisons_.contains({voter, source}));
    });
  });
  const auto voting_count = std::ranges::count_if(candidates, is_voting);
  // A parent that waits for this node cannot vote before this node has locked.
  const auto pending_count = std::ranges::count_if(candidates, [&](const Candidate* candidate) {
    return is_pending(now, *candidate) && get_awaited_relay(*candidate).identity != identity_;
  });
  return (2 * narrow_count > voting_count && 2 * narrow_count >= voting_count + pending_count) ||
         now >= wait_start_ + kHorizon;
}

bool FirstLockGate::awaits_accuracy(MonotonicTime now) const {
  return wait_start_ > now - kAccuracyTimeout;
}

void FirstLockGate::record_comparisons(MonotonicTime now, const CandidateList& candidates) {
  const auto has_vote = [&](const Candidate* source) {
    return std::ranges::count(candidates, source) > 0 &&
           source->get_narrow_vote_time() >= wait_start_;
  };
  std::erase_if(comparisons_,
                [&](const auto& pair) { return !has_vote(pair.first) || !has_vote(pair.second); });
  for (const Candidate* voter : candidates) {
    for (const Candidate* source : candidates) {
      if (voter != source && voter->get_narrow_vote_time() == now &&
          source->get_narrow_vote_time() == now)
        comparisons_.emplace(voter, source);
    }
  }
}

bool may_gain_weight(MonotonicTime now, const Candidate& standby, const Candidate& active) {
  if (is_pending(now, standby)) return true;
  if (!standby.is_available() || standby.get_bound().is_suspect()) return false;
  const ParentReply& reply = standby.get_reply();
  return reply.status.grandmaster.identity == active.get_reply().status.grandmaster.identity;
}

AwaitedRelay find_awaited_relay(MonotonicTime now, const CandidateList& candidates,
                                ClockIdentity identity) {
  AwaitedRelay awaited;
  if (const auto voting_count = std::ranges::count_if(candidates, is_voting); voting_count > 0) {
    const auto pending_count = std::ranges::count_if(
        candidates, [now](const Candidate* candidate) { return is_pending(now, *candidate); });
    awaited = {pending_count > voting_count ? identity : AwaitedRelay::kUnblocked, 0};
  }
  for (const Candidate* candidate : candidates) {
    AwaitedRelay upstream = get_awaited_relay(*candidate);
    if (upstream.hop_count++ < kMaxAwaitedHopCount) awaited = std::min(awaited, upstream);
  }
  return awaited;
}

}  // namespace synctree
