#include "synctreectl/ptp4l_import.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "core/data_sets.hpp"
#include "core/text_format.hpp"
#include "synctreectl/ptp4l_notes.hpp"
#include "util/input_file.hpp"
#include "util/json.hpp"

namespace synctree {
namespace {

using Section = Ptp4lConfig::Section;

/// IEEE 1588: a clock with a class up to this never follows another.
constexpr std::int64_t kMaxGrandmasterClass = 127;
constexpr std::int64_t kDefaultPriority = 128;

struct Port {
  Section* section = nullptr;
  bool is_ethernet = false;
  bool is_client = false;
  bool is_server = false;
};

class Importer {
 public:
  explicit Importer(Ptp4lConfig& source) : source_(source), global_(source.get_global()) {
    if (const auto* type = source.find_option(global_, "clock_type");
        type != nullptr && boost::iends_with(type->value, "_TC")) {
      source.throw_error(type->line_number, "a transparent clock is not supported");
    }
    for (Section& section : source.get_ports()) ports_.push_back(classify_port(section));
    if (ports_.empty())
      throw InputError(source.get_path() + ": the file has no port; name one with --interface");
    if (std::ranges::none_of(ports_, &Port::is_client)) {
      role_ = Role::kGrandmaster;
    } else if (std::ranges::any_of(
                   ports_, [](const Port& port) { return port.is_server && !port.is_ethernet; })) {
      role_ = Role::kRelay;
    }
  }

  std::string format_config(const std::vector<ListedClient>& clients) {
    add_top_level();
    add_network();
    if (role_ == Role::kGrandmaster) add_reference();
    if (role_ != Role::kRadio) add_server(clients);
    add_authentication();
    add_outputs();
    for (const Port& port : ports_) {
      if (port.is_ethernet) add_ethernet_port(port);
      if (!port.is_ethernet && port.is_client) add_parents(*port.section);
    }
    add_unused_options();
    return text_;
  }

 private:
  Port classify_port(Section& section) {
    if (const auto* mechanism = source_.find_option(section, "delay_mechanism");
        mechanism != nullptr && boost::iequals(mechanism->value, "P2P")) {
      source_.throw_error(mechanism->line_number, "delay_mechanism P2P is not supported");
    }
    const bool is_client_only = source_.get_integer(global_, "clientOnly") != 0;
    const bool is_server_only =
        source_.get_integer(section, "serverOnly") != 0 ||
        (!is_client_only &&
         source_.get_integer(global_, "clockClass", kClassFreeRunning) <= kMaxGrandmasterClass);
    if (boost::iequals(source_.get_text(section, "network_transport"), "L2"))
      return {&section, true, !is_server_only, is_server_only};
    const Port port{&section, false,
                    source_.get_integer(section, "unicast_master_table") != 0 && !is_server_only,
                    source_.get_integer(section, "unicast_listen") != 0 && !is_client_only};
    if (port.is_client || port.is_server) return port;
    throw InputError(
        fmt::format("{}: port {:?} uses multicast over UDP, which is not supported; it needs "
                    "network_transport L2, unicast_master_table or unicast_listen",
                    source_.get_path(), section.name));
  }

  /// A JSON scalar, or an array of them, is valid TOML.
  void add_key(std::string_view key, const Json& value, std::string_view comment = {}) {
    text_ += fmt::format("{} = {}{}{}\n", key, serialize_json(value), comment.empty() ? "" : "  # ",
                         comment);
  }

  /// Adds nothing if the option has `default_value`, which both programs share.
  void copy_integer(Section& section, std::string_view name, std::string_view key,
                    std::int64_t default_value = 0) {
    const std::int64_t value = source_.get_integer(section, name, default_value);
    if (value != default_value) add_key(key, value);
  }

  [[nodiscard]] std::vector<std::string> list_udp_interfaces() const {
    std::vector<std::string> names;
    for (const Port& port : ports_) {
      if (!port.is_ethernet) names.push_back(port.section->name);
    }
    return names;
  }

  void add_top_level() {
    add_key("role", to_string(role_));
    if (!list_udp_interfaces().empty())
      add_key("domain", source_.get_integer(global_, "domainNumber"));
    copy_integer(global_, "ptp_minor_version", "minor_version");
    const std::string identity = source_.get_text(global_, "clockIdentity");
    if (parse_identity(identity).value_or(0) != 0) add_key("clock_identity", identity);
  }

  void add_network() {
    text_ += "\n[network]\n";
    const std::vector<std::string> names = list_udp_interfaces();
    add_key("interface", names.empty() ? ports_.front().section->name : names.front());
    if (names.size() > 1) add_key("extra_interfaces", std::vector(names.begin() + 1, names.end()));
    has_phc_ = !boost::iequals(source_.get_text(global_, "time_stamping"), "software");
    add_key("timestamping", has_phc_ ? "hardware" : "software");
    if (names.empty()) return;
    add_key("event_dscp", source_.get_integer(global_, "dscp_event"));
    add_key("general_dscp", source_.get_integer(global_, "dscp_general"));
  }

  void add_reference() {
    text_ += "\n[reference]\n";
    add_key("source", "lease", "DECLARE: the node serves only while a feeder renews this lease.");
    copy_integer(global_, "priority2", "priority2", kDefaultPriority);
  }

  void add_server(const std::vector<ListedClient>& clients) {
    std::set<std::string> addresses;
    for (const ListedClient& client : clients) addresses.insert(client.address);
    if (list_udp_interfaces().empty()) return;
    text_ += "\n[server]\n";
    if (addresses.empty()) {
      text_ += "# DECLARE: allowed_networks, the prefixes of the clients, or use --clients.\n";
    } else {
      add_key("allowed_networks", addresses);
    }
  }

  /// Returns the keys of `section` as an inline table, or an empty string if it has none.
  std::string format_keys(Section& section) {
    const std::int64_t spp = source_.get_integer(section, "spp", -1);
    const std::int64_t key_id = source_.get_integer(section, "active_key_id");
    return spp < 0 ? "" : fmt::format("{{ spp = {}, active_key_id = {} }}", spp, key_id);
  }

  void add_authentication() {
    const auto has_keys = [this](const Port& port) { return !format_keys(*port.section).empty(); };
    auto port = std::ranges::find_if(ports_, [&](const Port& candidate) {
      return has_keys(candidate) && !candidate.is_ethernet && candidate.is_server;
    });
    if (port == ports_.end()) port = std::ranges::find_if(ports_, has_keys);
    if (port == ports_.end()) return;
    node_keys_ = format_keys(*port->section);
    text_ += "\n[authentication]\n";
    add_key("sa_file", source_.get_text(global_, "sa_file"));
    add_key("spp", source_.get_integer(*port->section, "spp"));
    add_key("active_key_id", source_.get_integer(*port->section, "active_key_id"));
    for (const Port& other : ports_) {
      if (other.is_ethernet || !other.is_server || format_keys(*other.section) == node_keys_)
        continue;
      text_ += fmt::format(
          "# DECLARE: an [[authentication.network]] table for the clients on {:?}, whose keys "
          "differ.\n",
          other.section->name);
    }
  }

  void add_keys(Section& section) {
    const std::string keys = format_keys(section);
    if (!node_keys_.empty())
      text_ += fmt::format("authentication = {}\n", keys.empty() ? "false" : keys);
  }

  void add_outputs() {
    const std::filesystem::path socket_path = source_.get_text(global_, "uds_address", "ptp4l");
    text_ += "\n[paths]\n";
    add_key("management_socket", ("/run/synctree" / socket_path.filename()).string(),
            "The service can write only here: give pmc and phc2sys this path.");
    if (source_.get_integer(global_, "free_running") != 0 || role_ == Role::kGrandmaster) return;
    text_ += "\n[output]\n";
    if (has_phc_) {
      add_key("steer_phc", true);
    } else {
      text_ += "# DECLARE: chrony_socket. ptp4l steered the system clock, which chronyd must do.\n";
    }
  }

  void add_source_keys(Section& section, bool is_ethernet) {
    copy_integer(section, "delayAsymmetry", "delay_asymmetry_ns");
    copy_integer(section, "G.8275.portDS.localPriority", "local_priority", kDefaultPriority);
    const bool has_server = std::ranges::any_of(ports_, &Port::is_server);
    text_ += fmt::format(
        "# DECLARE, {}: its limit on the time error, its timescale, and that no\n"
        "# clock below this node is above it.\n"
        "# third_party = {{ max_error_ns = 1000, timescale = \"tai\", no_synctree_ancestor = true "
        "}}\n",
        is_ethernet && has_server ? "for the server on this link" : "if it is a boundary clock");
  }

  void add_ethernet_port(const Port& port) {
    Section& section = *port.section;
    text_ += "\n[[ethernet_port]]\n";
    add_key("interface", section.name);
    add_key("role", port.is_server ? "server" : "client",
            port.is_client && source_.get_integer(global_, "clientOnly") == 0
                ? "ptp4l could also serve here. This role is fixed."
                : "");
    add_key("domain", source_.get_integer(global_, "domainNumber"));
    add_key("multicast_address", source_.get_text(section, "ptp_dst_mac", "01:1B:19:00:00:00"));
    copy_integer(section, "ingressLatency", "ingress_latency_ns");
    copy_integer(section, "egressLatency", "egress_latency_ns");
    add_keys(section);
    if (port.is_client) add_source_keys(section, true);
  }

  void add_parents(Section& section) {
    const std::int64_t table_id = source_.get_integer(section, "unicast_master_table");
    auto& tables = source_.get_tables();
    const auto table = std::ranges::find_if(tables, [&](Section& candidate) {
      return source_.get_integer(candidate, "table_id") == table_id;
    });
    if (table == tables.end()) {
      source_.throw_error(source_.find_option(section, "unicast_master_table")->line_number,
                          fmt::format("no [unicast_master_table] has table_id {}", table_id));
    }
    for (Ptp4lConfig::Option& option : table->options) {
      if (!boost::istarts_with(option.name, "UDPv")) continue;
      if (!parse_address(option.value)) {
        source_.throw_error(option.line_number,
                            fmt::format("expected an IP address, got {:?}", option.value));
      }
      option.is_used = true;
      text_ += "\n[[parent]]\n";
      add_key("address", option.value);
      if (list_udp_interfaces().size() > 1) add_key("interface", section.name);
      if (format_keys(section) != node_keys_) add_keys(section);
      add_source_keys(section, false);
    }
  }

  void add_unused_options() {
    const auto options = source_.list_unused_options();
    if (!options.empty()) text_ += "\n# Not imported:\n";
    for (const Ptp4lConfig::Option& option : options) {
      text_ += fmt::format("# line {}, {:?}: {}\n", option.line_number,
                           option.name + " " + option.value, explain_unused_option(option.name));
    }
  }

  Ptp4lConfig& source_;
  Section& global_;
  std::vector<Port> ports_;
  Role role_ = Role::kRadio;
  bool has_phc_ = false;
  std::string node_keys_;  ///< The result of `format_keys` that [authentication] has.
  std::string text_;
};

}  // namespace

std::string import_ptp4l_config(Ptp4lConfig& source, const std::vector<ListedClient>& clients) {
  return Importer(source).format_config(clients);
}

}  // namespace synctree
