#include "daemon/output/response_queue.hpp"

#include <utility>

namespace synctree {
namespace {

constexpr Duration kRetryInterval = 2ms;  // pmc exits after 100 ms without a response.
constexpr Duration kBacklogTimeout = 1s;
constexpr std::size_t kMaxClientCount = 16;
constexpr std::size_t kMaxResponseCount = 8 * kMaxEthernetPortCount;

}  // namespace

ResponseQueue::ResponseQueue(EventLoop& loop, Sender send_datagram)
    : send_datagram_(std::move(send_datagram)), timer_(loop, [this] { send_backlogs(); }) {}

void ResponseQueue::send_responses(const std::string& address, std::vector<Datagram> responses) {
  for (Datagram& response : responses) {
    auto backlog = backlogs_.find(address);
    if (backlog == backlogs_.end()) {
      if (send_datagram_(address, response) || backlogs_.size() == kMaxClientCount) continue;
      if (backlogs_.empty()) timer_.set_period(kRetryInterval);
      backlog =
          backlogs_.emplace(address, Backlog{{}, read_monotonic_time() + kBacklogTimeout}).first;
    }
    if (backlog->second.responses.size() < kMaxResponseCount)
      backlog->second.responses.push_back(std::move(response));
  }
}

void ResponseQueue::send_backlogs() {
  const MonotonicTime now = read_monotonic_time();
  for (auto& [address, backlog] : backlogs_) {
    // The path may belong to another process by now.
    if (now >= backlog.expiry) backlog.responses.clear();
    while (!backlog.responses.empty() && send_datagram_(address, backlog.responses.front()))
      backlog.responses.pop_front();
  }
  std::erase_if(backlogs_, [](const auto& entry) { return entry.second.responses.empty(); });
  if (backlogs_.empty()) timer_.cancel();
}

}  // namespace synctree
