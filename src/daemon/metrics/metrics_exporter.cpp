#include "daemon/metrics/metrics_exporter.hpp"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include <nlohmann/json.hpp>

#include "core/text_format.hpp"
#include "daemon/metrics/metrics_text.hpp"
#include "daemon/metrics/report_summary.hpp"
#include "linux/posix_clock.hpp"
#include "linux/udp/socket_address.hpp"

namespace synctree {
namespace {

constexpr Duration kStatusTimeout = 2s;

FileDescriptor bind_tcp_socket(const Endpoint& endpoint) {
  const std::string description = "cannot serve metrics on " + format_endpoint(endpoint);
  const sa_family_t family = get_address_family(endpoint.address);
  FileDescriptor bound(check_system_call(
      socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), description));
  const auto set_option = [&](int level, int name, int value) {
    check_system_call(setsockopt(bound.get(), level, name, &value, sizeof value), description);
  };
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  if (family == AF_INET6) set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  const auto address = SocketAddress::create(family, endpoint, Channel::kEvent);
  check_system_call(bind(bound.get(), &address.generic, address.get_size()), description);
  return bound;
}

std::string format_response(
    std::string_view status, std::string_view body,
    std::string_view content_type = "text/plain; version=0.0.4; charset=utf-8") {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, content_type, body.size(), body);
}

}  // namespace

MetricsExporter::MetricsExporter(const Endpoint& listen_endpoint,
                                 const std::string& control_socket_path, const ReportStore* reports)
    : reports_(reports),
      client_(control_socket_path, kStatusTimeout),
      server_(loop_, bind_tcp_socket(listen_endpoint), "\r\n\r\n",
              [this](std::string_view request) {
                return make_reply_generator(build_response(request));
              }),
      stop_event_(check_system_call(eventfd(0, EFD_CLOEXEC), "eventfd")) {
  loop_.watch_descriptor(stop_event_.get(), [this] { loop_.stop(); });
  thread_ = std::jthread([this] { loop_.run(); });
}

MetricsExporter::~MetricsExporter() { eventfd_write(stop_event_.get(), 1); }

std::string MetricsExporter::build_response(std::string_view request) const {
  if (request.starts_with("GET /metrics")) {
    Json status = query_status();
    if (reports_ != nullptr && !status.is_null())
      status["reports"] = summarize_reports(*reports_, read_monotonic_time());
    return format_response("200 OK", format_metrics(status));
  }
  const bool includes_details = request.starts_with("GET /reports?details ");
  if (reports_ != nullptr && (includes_details || request.starts_with("GET /reports "))) {
    return format_response("200 OK",
                           format_report_table(*reports_, read_monotonic_time(), includes_details),
                           "application/octet-stream");
  }
  return format_response("404 Not Found",
                         "The requests are GET /metrics and, on a server, GET /reports.\n");
}

Json MetricsExporter::query_status() const {
  try {
    return client_.send_request("status");
  } catch (const std::runtime_error&) {
    return nullptr;
  }
}

}  // namespace synctree
