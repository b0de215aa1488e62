#include "lab/checker/failure_log.hpp"

#include <algorithm>

#include "lab/checker/excuses.hpp"

namespace synctree::lab {

void FailureLog::merge_failure(Promise promise, ScenarioTime time, fmt::string_view format,
                               fmt::format_args arguments) {
  ++failure_count_;
  const auto last = std::find_if(failures_.rbegin(), failures_.rend(), [&](const Failure& failure) {
    return failure.promise == promise;
  });
  if (last != failures_.rend() && !has_excuse_boundary(*scenario_, last->time, time)) {
    ++last->count;
    last->last_time = std::max(last->last_time, time);
    return;
  }
  failures_.push_back({promise, node_, time, fmt::vformat(format, arguments)});
}

}  // namespace synctree::lab
