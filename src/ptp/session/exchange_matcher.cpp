#include "ptp/session/exchange_matcher.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace synctree {
namespace {

constexpr Duration kFollowUpTimeout = 500ms;

RemoteTime get_remote_time(const Message& message) {
  return message.raw_timestamp.value_or(RemoteTime{message.timestamp.time_since_epoch()});
}

}  // namespace

RemoteTime get_request_receive_time(const Message& reply) {
  return reply.reply ? reply.reply->request_receive_time
                     : get_remote_time(reply) - reply.get_correction();
}

void ExchangeMatcher::PendingSample::add_local_time(OscillatorTime time, Duration correction,
                                                    Direction direction, SampleList& samples) {
  if (has_local_time) return;
  has_local_time = true;
  local_time = time;
  remote_time += correction;
  residence_time += abs(correction);
  if (has_remote_time) samples.push_back({direction, local_time, remote_time, residence_time});
}

void ExchangeMatcher::PendingSample::add_remote_time(RemoteTime time, Duration correction_magnitude,
                                                     Direction direction, SampleList& samples) {
  if (has_remote_time) return;
  has_remote_time = true;
  remote_time += time.time_since_epoch();
  residence_time += correction_magnitude;
  if (has_local_time) samples.push_back({direction, local_time, remote_time, residence_time});
}

void ExchangeMatcher::reserve_requests(std::size_t request_count) {
  // A power of two keeps the indices consecutive when sequenceId wraps.
  reserved_count_ = std::max(reserved_count_, std::bit_ceil(request_count));
  if (reserved_count_ > requests_.size()) resize_requests(reserved_count_);
}

void ExchangeMatcher::resize_requests(std::size_t request_count) {
  for (const Request& request : std::exchange(requests_, std::vector<Request>(request_count))) {
    if (!request.sequence_id) continue;
    Request& entry = requests_[to_index(*request.sequence_id)];
    if (!entry.sequence_id || entry.send_time < request.send_time) entry = request;
  }
}

void ExchangeMatcher::add_request(MonotonicTime now, std::uint16_t sequence_id) {
  const Request& oldest = requests_[to_index(sequence_id)];
  // The next reply can still complete the newest answered request.
  if (oldest.sequence_id && oldest.send_time >= answered_send_time_ &&
      now < oldest.send_time + kLeaseDuration) {
    resize_requests(2 * requests_.size());
  } else if (requests_.size() > reserved_count_ && last_send_time_ == answered_send_time_) {
    resize_requests(reserved_count_);  // Each exchange prefetches the whole array.
  }
  last_send_time_ = now;
  requests_[to_index(sequence_id)] = {.send_time = now, .sequence_id = sequence_id};
}

ExchangeMatcher::Request* ExchangeMatcher::find_request(std::uint16_t sequence_id) {
  Request& request = requests_[to_index(sequence_id)];
  return request.sequence_id == sequence_id ? &request : nullptr;
}

std::optional<MonotonicTime> ExchangeMatcher::find_unanswered_request(
    std::uint16_t sequence_id) const {
  const Request& request = requests_[to_index(sequence_id)];
  if (request.sequence_id != sequence_id || request.upstream.has_remote_time) return std::nullopt;
  return request.send_time;
}

SampleList ExchangeMatcher::add_transmit_time(std::uint16_t sequence_id, OscillatorTime time) {
  SampleList samples;
  if (Request* request = find_request(sequence_id)) {
    request->upstream.add_local_time(time, {}, Direction::kUpstream, samples);
  }
  return samples;
}

SampleList ExchangeMatcher::add_reply(const Message& reply,
                                      std::optional<OscillatorTime> receive_time) {
  SampleList samples;
  Request* request = find_request(reply.sequence_id);
  if (request == nullptr) return samples;
  answered_send_time_ = std::max(answered_send_time_, request->send_time);
  const Duration residence_time =
      reply.reply ? reply.reply->request_residence_time : abs(reply.get_correction());
  request->upstream.add_remote_time(get_request_receive_time(reply), residence_time,
                                    Direction::kUpstream, samples);
  if (!reply.reply) return samples;

  request->reply_generation = reply.reply->generation;
  if (receive_time) {
    request->downstream.add_local_time(*receive_time, reply.get_correction(),
                                       Direction::kDownstream, samples);
  }
  Request* previous = find_request(reply.reply->previous_sequence_id);
  if (reply.reply->previous_transmit_time && previous != nullptr && previous != request &&
      previous->downstream.has_local_time &&
      previous->reply_generation == request->reply_generation) {
    previous->downstream.add_remote_time(*reply.reply->previous_transmit_time, {},
                                         Direction::kDownstream, samples);
  }
  return samples;
}

void ExchangeMatcher::check_repeated_reply(const Message& reply) {
  Request* request = find_request(reply.sequence_id);
  if (reply.reply && request != nullptr && request->upstream.has_remote_time &&
      request->upstream.remote_time != reply.reply->request_receive_time) {
    request->downstream = {};
  }
}

SampleList ExchangeMatcher::add_sync(MonotonicTime now, const Message& message,
                                     std::optional<OscillatorTime> receive_time) {
  // Some servers share one sequenceId counter among clients, so it cannot index the array.
  auto* sync = std::ranges::find_if(syncs_, [&](const Sync& candidate) {
    return candidate.sequence_id == message.sequence_id && now < candidate.expiry;
  });
  if (sync == syncs_.end()) {
    sync = std::ranges::min_element(syncs_, {}, &Sync::expiry);
    *sync = {.expiry = now + kFollowUpTimeout, .sequence_id = message.sequence_id};
  }

  SampleList samples;
  PendingSample& pending = sync->downstream;
  if (message.type == MessageType::kFollowUp) {
    pending.add_remote_time(get_remote_time(message) + message.get_correction(),
                            abs(message.get_correction()), Direction::kDownstream, samples);
  } else if (receive_time) {
    pending.add_local_time(*receive_time, message.get_correction(), Direction::kDownstream,
                           samples);
    if (!message.two_step) {
      pending.add_remote_time(get_remote_time(message), {}, Direction::kDownstream, samples);
    }
  }
  return samples;
}

void ExchangeMatcher::discard_remote_times() {
  syncs_ = {};
  for (Request& request : requests_) {
    if (request.upstream.has_remote_time) request = {};
  }
}

}  // namespace synctree
