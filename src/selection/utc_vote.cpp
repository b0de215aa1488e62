#include "selection/utc_vote.hpp"

#include <boost/container/small_vector.hpp>

#include "core/leap_second.hpp"

namespace synctree {
namespace {

using ReportList = boost::container::small_vector<TimeProperties, 16>;

/// After a partition, the parents time out one by one. The last one must not decide alone.
bool has_vote(const Candidate& candidate, const ParentReply& active) {
  const std::optional<ParentReply>& reply = candidate.get_session().get_reply();
  return candidate.is_answering() || (candidate.get_condition() <= SourceCondition::kDenied &&
                                      reply && reply->warning == TimeWarning::kNone &&
                                      reply->request_time + kMaxUtcReportAge > active.request_time);
}

}  // namespace

TimeProperties vote_on_time_properties(const ParentReply& active, const CandidateList& candidates,
                                       Role role) {
  const GrandmasterData& active_data = active.status.grandmaster;
  ReportList upstream_reports;
  ReportList reports;
  for (const Candidate* candidate : candidates) {
    if (!has_vote(*candidate, active)) continue;
    const GrandmasterData& data = candidate->get_reply().status.grandmaster;
    // A candidate in holdover has older data than a locked one.
    if (data.quality.clock_class > active_data.quality.clock_class) continue;
    const bool is_upstream =
        role == Role::kRadio || data.steps_removed <= active_data.steps_removed;
    if (is_upstream) upstream_reports.push_back(data.time_properties);
    if (is_upstream || data.identity != active_data.identity)
      reports.push_back(data.time_properties);
  }
  const auto run_vote = [&](const ReportList& list) {
    return vote_on_utc(active_data.time_properties, {list.data(), list.size()},
                       active.status.estimate.time);
  };
  // A candidate farther from its grandmaster may count this relay's vote in turn. It can only make
  // the offset invalid, which is no vote, so a cycle cannot keep an old offset valid.
  TimeProperties result = run_vote(upstream_reports);
  if (reports.size() == upstream_reports.size()) return result;
  const TimeProperties majority = run_vote(reports);
  result.current_utc_offset_valid &=
      majority.current_utc_offset_valid && majority.current_utc_offset == result.current_utc_offset;
  return result;
}

}  // namespace synctree
