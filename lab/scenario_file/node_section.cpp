// Reads the `node` array, expands each `count` and creates the links.
#include <cmath>
#include <unordered_map>

#include "lab/model/addressing.hpp"
#include "lab/scenario_file/sections.hpp"
#include "node/node_config.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kMaxNameLength = 64;

/// One element of the `node` array, and the nodes that it expands to.
struct NodeGroup {
  TomlTable table;
  NodeIndex first_node = 0;
  NodeIndex end_node = 0;
};

using NodeIndexByName = std::unordered_map<std::string, NodeIndex>;

/// Names become file names and CSV fields, and are matched by patterns.
std::string read_node_name(const TomlValue& value) {
  std::string name = value.to_string();
  const auto is_alphanumeric = [](unsigned char character) { return std::isalnum(character) != 0; };
  const auto is_allowed = [&](unsigned char character) {
    return is_alphanumeric(character) || character == '-' || character == '_' || character == '.';
  };
  if (name.empty() || name.size() > kMaxNameLength || !is_alphanumeric(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    value.throw_error(
        fmt::format("must be 1 to {} letters, digits, '-', '_' or '.' and start with a letter or "
                    "digit, got {:?}",
                    kMaxNameLength, name));
  }
  return name;
}

/// Rounds up, but not a product such as 30 * 0.1 that only binary rounding puts above an integer.
double scale_count(std::uint32_t count, double scale) {
  return std::ceil(count * scale * (1 - 1e-12));
}

ScenarioNode read_node(const TomlTable& table, const Scenario& scenario) {
  ScenarioNode node;
  node.name = read_node_name(table.get_value("name"));
  node.role = read_enum(table.get_value("role"), Role::kRadio);
  node.oscillator_class =
      read_class_index(table.get_value("oscillator"), scenario.oscillator_classes, "oscillator");
  node.burst_down = find_burst_class(table, "burst_down", scenario);
  node.burst_up = find_burst_class(table, "burst_up", scenario);
  const double max_clients = scale_count(table.get_integer("max_clients", node.max_clients),
                                         std::max(scenario.radio_scale, 1.0));
  node.max_clients = static_cast<std::uint32_t>(std::min<double>(max_clients, kMaxNodeCount));
  node.max_exchange_rate_hz = table.find_number("max_exchange_rate_hz", {16, 1e9});
  node.start_s = get_interval(table, "start_s", {}, kTimeRange);
  node.lock_required = table.get_boolean("lock_required", true);
  node.gnss_error_ns = table.find_number("gnss_error_ns", {0, 1e9});
  if (node.role == Role::kGrandmaster && node.gnss_error_ns)
    table.throw_error("gnss_error_ns", "is not allowed for a grandmaster");
  // A grandmaster with a backup runs as a relay with a local reference.
  if (node.role == Role::kGrandmaster && !table.get_array("parents").empty()) {
    node.role = Role::kRelay;
    node.gnss_error_ns =
        scenario.oscillator_classes[node.oscillator_class].declared_max_error_ns.value_or(
            NodeConfig{}.max_reference_error_ns);
  }
  if (const auto value = table.find_value("frequency_reference")) {
    node.frequency_reference = read_class_index(*value, scenario.oscillator_classes, "oscillator");
    if (node.role == Role::kGrandmaster) value->throw_error("is not allowed for a grandmaster");
    if (!scenario.oscillator_classes[*node.frequency_reference].declared_max_detection_s)
      value->throw_error("must name a class with declared.max_detection_s");
  }
  node.third_party = table.get_boolean("third_party", false);
  if (node.third_party && (node.role != Role::kGrandmaster || scenario.authentication)) {
    table.throw_error("third_party", "requires role = \"grandmaster\" and authentication = false");
  }
  node.ethernet = table.get_boolean("ethernet", false);
  if (node.ethernet && !node.third_party)
    table.throw_error("ethernet", "requires third_party = true");
  return node;
}

NodeGroup expand_group(const TomlTable& table, Scenario& scenario, NodeIndexByName& indices) {
  const ScenarioNode node = read_node(table, scenario);
  const auto count_value = table.find_value("count");
  const double scale = node.role == Role::kRadio ? scenario.radio_scale : 1;
  const double count =
      count_value ? scale_count(count_value->to_integer<std::uint32_t>(), scale) : 1;
  const auto first_node = static_cast<NodeIndex>(scenario.nodes.size());
  if (first_node + count > kMaxNodeCount) {
    table.throw_error("count",
                      fmt::format("makes {} nodes with radio_scale {}; the limit is {}",
                                  first_node + count, scenario.radio_scale, kMaxNodeCount));
  }
  for (std::uint32_t index = 0; index < count; ++index) {
    std::string& name = scenario.nodes.emplace_back(node).name;
    if (count_value) name += fmt::format("-{}", index);
    if (!indices.emplace(name, first_node + index).second) {
      table.throw_error("name", fmt::format("duplicates the node name {:?}", name));
    }
  }
  return {table, first_node, static_cast<NodeIndex>(scenario.nodes.size())};
}

std::vector<NodeIndex> read_parents(const NodeGroup& group, const Scenario& scenario,
                                    const NodeIndexByName& indices) {
  std::vector<NodeIndex> parents;
  for (const TomlValue& value : group.table.get_array("parents")) {
    const std::string name = value.to_string();
    const auto reject_if = [&](bool condition, std::string_view description) {
      if (condition) value.throw_error(fmt::format("names {}: {:?}", description, name));
    };
    const auto match = indices.find(name);
    reject_if(match == indices.end(), "an undefined node");
    const NodeIndex parent = match->second;
    reject_if(group.first_node <= parent && parent < group.end_node, "the node itself");
    reject_if(scenario.nodes[parent].role == Role::kRadio, "a radio, which serves no clients");
    reject_if(std::ranges::count(parents, parent) > 0, "a parent twice");
    if (parents.size() == kMaxParentCount) {
      value.throw_error(fmt::format("exceeds the limit of {} parents", kMaxParentCount));
    }
    parents.push_back(parent);
  }
  const bool is_grandmaster =
      read_enum(group.table.get_value("role"), Role::kRadio) == Role::kGrandmaster;
  if (!is_grandmaster && parents.empty())
    group.table.throw_error("parents", "must name at least one node");
  return parents;
}

/// Returns the link between the nodes. It exists already if `parent` is earlier and lists `node`.
LinkIndex connect_parent(Scenario& scenario, NodeIndex node, NodeIndex parent,
                         ClassIndex link_class) {
  for (const ParentLink& reverse : scenario.nodes[parent].parents) {
    if (reverse.node != node) continue;
    scenario.links[reverse.link].mutual = true;
    return reverse.link;
  }
  const auto link = static_cast<LinkIndex>(scenario.links.size());
  scenario.links.push_back({node, parent, link_class});
  scenario.nodes[node].links.push_back(link);
  scenario.nodes[parent].links.push_back(link);
  return link;
}

void connect_group(const NodeGroup& group, Scenario& scenario, const NodeIndexByName& indices) {
  const std::vector<NodeIndex> parents = read_parents(group, scenario, indices);
  if (parents.empty() && !group.table.find_value("link")) return;
  const TomlValue link_value = group.table.get_value("link");
  if (link_value.is_array() && link_value.to_array().size() != parents.size())
    link_value.throw_error(
        fmt::format("must have one class for each of the {} parents", parents.size()));
  std::vector<ClassIndex> link_classes;
  for (const TomlValue& value :
       link_value.is_array() ? link_value.to_array() : std::vector{link_value})
    link_classes.push_back(read_class_index(value, scenario.link_classes, "link"));
  for (NodeIndex node = group.first_node; node < group.end_node; ++node) {
    for (std::size_t index = 0; const NodeIndex parent : parents) {
      const LinkIndex link =
          connect_parent(scenario, node, parent, link_classes[index++ % link_classes.size()]);
      scenario.nodes[node].parents.push_back({parent, link});
    }
  }
}

/// A `vendor_radios` table.
struct VendorRadios {
  TomlValue value;
  std::uint32_t count = 0;
  ClassIndex link_class = 0;
  ScenarioNode radio{.lock_required = false, .is_vendor_radio = true};
};

std::optional<VendorRadios> find_vendor_radios(const TomlTable& owner, const Scenario& scenario) {
  const std::optional<TomlValue> value = owner.find_value("vendor_radios");
  if (!value) return std::nullopt;
  const TomlTable table = value->to_table();
  VendorRadios result{*value,
                      table.get_integer<std::uint32_t>("count", 1, {0, kMaxEthernetPortCount}),
                      read_class_index(table.get_value("link"), scenario.link_classes, "link")};
  const auto& clock = scenario.link_classes[result.link_class].transparent_clock;
  if (clock && clock->two_step)
    table.throw_error("link", "must not have a two-step transparent clock");
  result.radio.oscillator_class =
      read_class_index(table.get_value("oscillator"), scenario.oscillator_classes, "oscillator");
  result.radio.start_s = get_interval(table, "start_s", {}, kTimeRange);
  return result;
}

void add_vendor_radios(NodeIndex site, const VendorRadios& radios, Scenario& scenario,
                       NodeIndexByName& indices) {
  if (scenario.nodes[site].third_party) radios.value.throw_error("is not allowed with third_party");
  if (scenario.nodes.size() + radios.count > kMaxNodeCount)
    radios.value.throw_error(fmt::format("exceeds the limit of {} nodes", kMaxNodeCount));
  for (std::uint32_t index = 0; index < radios.count; ++index) {
    const auto node = static_cast<NodeIndex>(scenario.nodes.size());
    const std::string name = fmt::format("vendor-{}-{}", scenario.nodes[site].name, index);
    if (!indices.emplace(name, node).second)
      radios.value.throw_error(fmt::format("duplicates the node name {:?}", name));
    scenario.nodes.emplace_back(radios.radio).name = name;
    scenario.nodes[node].parents = {
        {site, connect_parent(scenario, node, site, radios.link_class)}};
    scenario.nodes[site].vendor_radios.push_back(node);
  }
}

}  // namespace

void read_nodes(const TomlTable& root, Scenario& scenario) {
  NodeIndexByName indices;
  std::vector<NodeGroup> groups;
  for (const TomlValue& value : root.get_value("node").to_array()) {
    groups.push_back(expand_group(value.to_table(), scenario, indices));
  }
  if (scenario.nodes.empty()) root.throw_error("node", "must define at least one node");
  for (const NodeGroup& group : groups) connect_group(group, scenario, indices);
  const std::optional<VendorRadios> default_radios = find_vendor_radios(root, scenario);
  for (const NodeGroup& group : groups) {
    const std::optional<VendorRadios> own_radios = find_vendor_radios(group.table, scenario);
    for (NodeIndex site = group.first_node; site < group.end_node; ++site) {
      const auto& radios =
          own_radios || scenario.nodes[site].role != Role::kRadio ? own_radios : default_radios;
      if (radios) add_vendor_radios(site, *radios, scenario, indices);
    }
  }
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    std::ranges::sort(scenario.nodes[node].links, {},
                      [&](LinkIndex link) { return scenario.links[link].get_peer(node); });
  }
}

}  // namespace synctree::lab
