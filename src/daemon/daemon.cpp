#include "daemon/daemon.hpp"

#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "clock/page/page_writer.hpp"
#include "core/text_format.hpp"
#include "daemon/config/config_reload.hpp"
#include "daemon/config/lock_feasibility.hpp"
#include "daemon/control/reference_client.hpp"
#include "daemon/event_log.hpp"
#include "daemon/metrics/ethernet_json.hpp"
#include "daemon/metrics/limits_json.hpp"
#include "daemon/metrics/neighbor_status.hpp"
#include "daemon/metrics/status_json.hpp"
#include "daemon/metrics/steered_status.hpp"
#include "daemon/output/system_clock_status.hpp"
#include "daemon/recall_request.hpp"
#include "daemon/service_manager.hpp"
#include "linux/posix_clock.hpp"
#include "ptp/wire/link_keys.hpp"

namespace synctree {
namespace {

// Encoding this many clients takes well under a server's poll interval.
constexpr std::size_t kClientsPerChunk = 128;

ReplyGenerator make_reply(const Json& reply) {
  return make_reply_generator(serialize_json(reply) + '\n');
}

ReplyGenerator make_error_reply(const std::exception& error) {
  Json reply{{"error", error.what()}};
  if (dynamic_cast<const InputError*>(&error) != nullptr) reply["invalid_config"] = true;
  return make_reply(reply);
}

ReplyGenerator make_deferred_reply(const std::shared_ptr<ReplyGenerator>& reply) {
  return [reply] { return *reply ? (*reply)() : std::nullopt; };
}

ReplyGenerator make_clients_reply(std::vector<ClientStatus> clients) {
  if (clients.empty()) return make_reply({{"result", Json::array()}});
  return [clients = std::move(clients), index = std::size_t{0}]() mutable {
    std::string chunk;
    const std::size_t end_index = std::min(index + kClientsPerChunk, clients.size());
    for (; index < end_index; ++index) {
      chunk += index == 0 ? R"({"result":[)" : ",";
      chunk += serialize_json(encode_client(clients[index]));
      if (index + 1 == clients.size()) chunk += "]}\n";
    }
    return chunk;
  };
}

std::int64_t get_integer(const Json& request, const char* key, std::int64_t min, std::int64_t max) {
  const Json& value = request.at(key);
  if (!value.is_number_integer() || value < min || value > max) {
    throw ControlError(fmt::format("{} must be an integer from {} to {}, got {}", key, min, max,
                                   serialize_json(value)));
  }
  return value;
}

UtcReport read_utc_report(const Json& request) {
  UtcReport report{.leap_s = static_cast<int>(get_integer(request, "leap_s", -1, 1)),
                   .origin = UtcOrigin::kCaller};
  if (request.contains("utc_offset_s")) {
    report.utc_offset_s = get_integer(request, "utc_offset_s", 0, kMaxUtcOffsetS);
  }
  return report;
}

PulseReport read_pulse(const Json& request) {
  const UtcReport report = read_utc_report(request);
  PulseReport pulse{Duration{get_integer(request, "clock_time_ns", 0, kMaxPulseTime.count())},
                    Duration{get_integer(request, "true_time_ns", 0, kMaxPulseTime.count())},
                    request.at("is_phc").get<bool>(), report.utc_offset_s, report.leap_s};
  if (request.contains("phc_index"))
    pulse.phc_index = get_integer(request, "phc_index", 0, INT_MAX);
  pulse.is_receiver_offset = request.value("is_receiver_offset", false);
  pulse.has_changed_second = request.value("has_changed_second", false);
  pulse.has_late_sentence = request.value("has_late_sentence", false);
  pulse.has_system_clock_moved = request.value("has_system_clock_moved", false);
  pulse.is_steered = request.value("is_steered", false);
  pulse.has_unknown_servo = request.value("has_unknown_servo", false);
  return pulse;
}

std::optional<Duration> find_duration(const Json& request, const char* key,
                                      Duration max_magnitude) {
  if (!request.contains(key)) return std::nullopt;
  return Duration{get_integer(request, key, -max_magnitude.count(), max_magnitude.count())};
}

void log_warning(std::string_view event_name, std::string_view cause) {
  log_event(LogLevel::kWarning, event_name, {{"cause", cause}});
}

}  // namespace

Daemon::Daemon(EventLoop& loop, std::string config_path)
    : config_path_(std::move(config_path)),
      config_(load_config(config_path_)),
      loop_(loop),
      signal_watcher_(loop_, [this](int signal_number) { handle_signal(signal_number); }),
      fast_path_manager_(loop_, config_),
      stored_state_(load_saved_state(config_)),
      port_state_timer_(loop_,
                        [this] {
                          if (management_socket_) management_socket_->poll_port_state();
                        }),
      runtime_(
          loop_, config_.runtime, config_.node,
          [this](const NodeEvent& event) {
            log_node_event(event);
            report_service_.request_update();
            port_state_timer_.set_deadline({});
          },
          stored_state_.restrict_to(make_declarations(config_)),
          [this](std::string_view event_name, std::string_view cause) {
            log_warning(event_name, cause);
            port_state_timer_.set_deadline({});
          },
          fast_path_manager_.get_fast_path()),
      config_reloader_(loop_, config_path_),
      health_monitor_(loop_, runtime_, alarms_),
      state_saver_(loop_, runtime_, config_, alarms_, stored_state_),
      control_server_(loop_, config_.control_socket_path,
                      [this](std::string_view line) { return handle_request(line); }) {
  fast_path_manager_.take_over_filter();
  for (const std::string& name : config_.runtime.list_interface_names()) {
    interface_monitors_.emplace_back(loop_, runtime_, name);
  }
  monitor_parent_interfaces();
  if (config_.node.role != Role::kRadio)
    lost_grant_canceller_.emplace(loop_, runtime_, config_.state_file_path + ".clients");
  if (!config_.management_socket_path.empty()) {
    management_socket_.emplace(
        loop_, config_.management_socket_path, runtime_.get_page_writer().get_file(), [this] {
          return ManagedNode{config_.node, get_node_status(), config_.runtime.interface_name,
                             runtime_.find_phc_index(), config_.runtime.steer_phc};
        });
  }
  if (!config_.chrony_socket_path.empty()) {
    chrony_output_.emplace(loop_, runtime_, config_.chrony_socket_path);
  }
  if (config_.metrics_endpoint) {
    metrics_exporter_.emplace(*config_.metrics_endpoint, config_.control_socket_path,
                              report_service_.get_store());
  }
  log_event(LogLevel::kInfo, "started",
            {{"version", SYNCTREE_VERSION},
             {"role", to_string(config_.node.role)},
             {"identity", format_identity(config_.node.port.identity)},
             {"address", format_endpoint(config_.runtime.bind_endpoint)},
             {"state", to_string(runtime_.get_status().clock.state)}});
  alarms_.update_alarm(Alarm::kCannotLock, check_lock_feasibility(config_).error);
  if (config_.node.role == Role::kGrandmaster || config_.node.has_local_reference)
    reference_monitor_.emplace(loop_, runtime_, config_, alarms_, leap_table_monitor_);
}

void Daemon::run() {
  const ServiceNotifier notifier(loop_);
  loop_.run();
  runtime_.cancel_grants();
  state_saver_.flush_state();
  log_event(LogLevel::kInfo, "stopped", Json::object());
}

void Daemon::handle_signal(int signal_number) {
  if (signal_number != SIGHUP) return loop_.stop();
  reload_config();
}

ReplyGenerator Daemon::handle_request(std::string_view request_line) {
  try {
    const Json request = Json::parse(request_line);
    if (request.at("version") != kControlProtocolVersion) {
      throw ControlError(fmt::format("the control protocol version must be {}, got {}",
                                     kControlProtocolVersion, serialize_json(request["version"])));
    }
    const std::string command = request.at("command");
    if (command == "clients") return make_clients_reply(runtime_.list_clients());
    if (command == "reload") return reload_config();
    if (command == "reset-clock" || command == "adopt") {
      command == "adopt" ? adopt_suspect() : reset_clock();
      const auto reply = std::make_shared<ReplyGenerator>();
      confirm_after_save(reply);
      return make_deferred_reply(reply);
    }
    return make_reply({{"result", execute_command(command, request)}});
  } catch (const std::exception& error) {
    return make_error_reply(error);
  }
}

Json Daemon::execute_command(const std::string& command, const Json& request) {
  if (command == "status") return get_status();
  if (command == "performance") return performance_records_.encode_records();
  if (command == "monitor") return client_reporter_.encode_clients();
  if (command == "monotonic-time") return read_monotonic_time().time_since_epoch().count();
  if (command == "clock-offset") return get_leased_reference().measure_clock_offset().count();
  if (command == "drain" || command == "undrain") {
    set_draining(command == "drain");
  } else if (command == "recall") {
    if (!lost_grant_canceller_) throw ControlError("a radio has no unicast clients to recall");
    lost_grant_canceller_->recall_clients(read_recalled_clients(request, config_.node.server));
  } else if (command == "renew-reference") {
    renew_reference(request);
  } else if (command == "frequency-report") {
    add_frequency_report(request);
  } else if (command == "reference-pulse") {
    get_leased_reference().add_pulse(read_pulse(request));
  } else if (command == "revoke-reference") {
    get_leased_reference().refuse_pulse(find_duration(request, "offset_ns", kMaxPulseTime),
                                        find_duration(request, "clock_time_ns", kMaxPulseTime));
  } else {
    throw ControlError(fmt::format("unknown command {:?}", command));
  }
  return Json::object();
}

void Daemon::add_frequency_report(const Json& request) {
  if (!config_.node.frequency_reference)
    throw ControlError("the configuration has no [frequency_reference]");
  const auto read_time = [&](const char* key) {
    return MonotonicTime{Duration{get_integer(request, key, -kMaxPulseTime.count(),
                                              read_monotonic_time().time_since_epoch().count())}};
  };
  const FrequencyReport report{read_time("start_ns"), read_time("end_ns")};
  runtime_.call_node([&](Node& node, Instant now) { node.add_frequency_report(now, report); });
}

NodeStatus Daemon::get_node_status() {
  NodeStatus node_status = runtime_.get_status();
  if (config_.runtime.steer_phc) {
    const auto read_phc = [this] { return PhcTime{read_clock(runtime_.get_clock_id())}; };
    include_phc_deviation(runtime_.get_page_writer().get_page(), read_phc, node_status);
  }
  return node_status;
}

Json Daemon::get_status() {
  health_monitor_.run_checks();
  const NodeStatus node_status = get_node_status();
  Json status = encode_status(node_status, runtime_.get_counters());
  status["phase_budget_ns"] = config_.node.phase_budget_ns;
  status["max_clients"] = config_.node.role == Role::kRadio ? 0 : config_.node.server.max_clients;
  const std::optional<AuthenticationConfig>& keys = config_.node.port.authentication;
  status["authentication"] = !keys ? "off" : keys->enforce ? "enforced" : "permissive";
  status["active_key_id"] = keys ? Json(keys->active_key_id) : Json();
  const LinkKeys* links = keys ? keys->association.link_keys.get() : nullptr;
  status["revocation_id"] = links && links->revocation_id ? Json(links->revocation_id) : Json();
  status["system_clock"] = encode_system_clocks(measure_system_clock(runtime_));
  status["ethernet_ports"] = encode_ethernet_ports(node_status.ethernet_ports);
  status["monitor"] = client_reporter_.encode_summary();
  status["neighbors"] = encode_neighbors(runtime_.get_page_writer(), runtime_.get_clock_id());
  status["limits"] = encode_limits(config_);
  status["config"] = encode_config_digest(config_.digest);
  status["alarms"] = alarms_.get_messages();
  status["counters"]["dropped_log_line_count"] = get_dropped_log_line_count();
  status["fast_path"] = fast_path_manager_.get_fast_path() != nullptr;
  status["version"] = SYNCTREE_VERSION;
  return status;
}

void Daemon::update_report(ReportPublisher& publisher, MonotonicTime now) {
  const NodeStatus status = get_node_status();
  publisher.update_report(now, config_, status, runtime_.get_counters(), alarms_.get_messages());
  performance_records_.add_sample(now, status);
}

ReplyGenerator Daemon::reload_config() {
  const auto reply = std::make_shared<ReplyGenerator>();
  config_reloader_.request_config([this, reply](std::future<DaemonConfig> config) {
    try {
      apply_config(config.get());
      confirm_after_save(reply);
    } catch (const std::exception& error) {
      log_event(LogLevel::kWarning, "reload_failed", {{"error", error.what()}});
      *reply = make_error_reply(error);
    }
    control_server_.resume_replies();
  });
  return make_deferred_reply(reply);
}

void Daemon::confirm_after_save(const std::shared_ptr<ReplyGenerator>& reply) {
  state_saver_.request_update([this, reply] {
    *reply = make_reply({{"result", Json::object()}});
    control_server_.resume_replies();
  });
}

void Daemon::apply_config(DaemonConfig loaded) {
  DaemonConfig next = prepare_reload(config_, std::move(loaded), config_path_);
  next.node.leap_table = config_.node.leap_table;
  report_service_.attach_config(next.node);
  runtime_.reconfigure(next.node);
  config_ = std::move(next);
  leap_table_monitor_.request_update();
  client_reporter_.request_update();
  monitor_parent_interfaces();
  log_event(LogLevel::kInfo, "reloaded", {{"path", config_path_}});
  alarms_.update_alarm(Alarm::kCannotLock, check_lock_feasibility(config_).error);
}

void Daemon::monitor_parent_interfaces() {
  parent_interface_monitors_.clear();
  for (const ParentConfig& parent : config_.node.parents) {
    if (!parent.ethernet && !parent.interface_name.empty())
      parent_interface_monitors_.emplace_back(loop_, runtime_, parent.interface_name);
  }
  for (const NeighborConfig& neighbor : config_.node.neighbors) {
    if (!neighbor.interface_name.empty())
      parent_interface_monitors_.emplace_back(loop_, runtime_, neighbor.interface_name);
  }
}

void Daemon::reset_clock() {
  log_event(LogLevel::kWarning, "clock_reset", Json::object());
  runtime_.call_node([](Node& node, Instant now) {
    node.clear_evidence();
    node.discard_calibrations();
    node.reset_clock(now);
  });
  runtime_.get_page_writer().allow_step();
  if (reference_monitor_) reference_monitor_->reset_second_count();
}

void Daemon::adopt_suspect() {
  runtime_.call_node([](Node& node, Instant now) {
    if (node.adopt_suspect(now)) return;
    throw ControlError(
        "adopt requires a falseticker that answers, and that contradicted an earlier lock");
  });
}

void Daemon::set_draining(bool draining) {
  if (draining && config_.node.role == Role::kRadio &&
      !config_.node.has_ethernet_port(EthernetRole::kServer))
    throw ControlError("a radio has no clients to drain");
  if (runtime_.get_status().draining == draining) return;
  runtime_.call_node([=](Node& node, Instant /*now*/) { node.set_draining(draining); });
  log_event(LogLevel::kInfo, draining ? "drain_started" : "drain_ended", Json::object());
}

void Daemon::renew_reference(const Json& request) {
  if (config_.node.has_local_reference)
    throw ControlError("a local reference takes pulses, and no lease");
  ReferenceMonitor& reference = get_leased_reference();
  const Duration now = read_monotonic_time().time_since_epoch();
  const Duration max_expiry = now + kMaxLeaseDuration;
  const Duration expiry{get_integer(request, "expiry_ns", 0, max_expiry.count())};
  const Duration issue_time = find_duration(request, "issue_time_ns", max_expiry).value_or(now);
  const Duration confirmed_expiry =
      find_duration(request, "confirmed_expiry_ns", max_expiry).value_or(issue_time);
  reference.renew_lease(
      {MonotonicTime{issue_time}, MonotonicTime{confirmed_expiry}, MonotonicTime{expiry}},
      read_utc_report(request));
}

ReferenceMonitor& Daemon::get_leased_reference() {
  if (!reference_monitor_ || config_.reference.is_polled()) {
    throw ControlError(R"(only a grandmaster with reference.source = "lease" takes a lease, )"
                       R"(and a relay or radio needs [reference] for pulses)");
  }
  return *reference_monitor_;
}

}  // namespace synctree
