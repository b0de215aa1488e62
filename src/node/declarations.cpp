#include "node/declarations.hpp"

#include "core/limit_implication.hpp"
#include "source/local_reference.hpp"

namespace synctree {

bool Declarations::implies_link(const Declarations& earlier, const std::string& address) const {
  if (!parents.contains(address) || !earlier.parents.contains(address)) return false;
  const ParentDeclarations& parent = parents.at(address);
  const ParentDeclarations& earlier_parent = earlier.parents.at(address);
  return port == earlier.port && implies_limits(oscillator, earlier.oscillator) &&
         max_timestamp_error_ns <= earlier.max_timestamp_error_ns &&
         parent.source_key == earlier_parent.source_key &&
         parent.interface_name == earlier_parent.interface_name &&
         implies_limits(parent.path, earlier_parent.path) &&
         parent.third_party == earlier_parent.third_party;
}

bool Declarations::implies_source(const Declarations& earlier, std::uint64_t source_key) const {
  if (source_key == LocalReference::kSourceKey)
    return max_reference_error_ns && max_reference_error_ns <= earlier.max_reference_error_ns;
  return std::ranges::any_of(earlier.parents, [&](const auto& entry) {
    const auto& [address, parent] = entry;
    return parent.source_key == source_key && implies_link(earlier, address) &&
           parents.at(address).delay_asymmetry_ns == parent.delay_asymmetry_ns;
  });
}

Declarations make_declarations(const NodeConfig& config, std::string port) {
  Declarations declarations{std::move(port), config.oscillator, config.max_timestamp_error_ns};
  if (config.has_local_reference)
    declarations.max_reference_error_ns = config.max_reference_error_ns;
  for (const ParentConfig& parent : config.parents) {
    declarations.parents[format_source_address(parent)] = {
        compute_source_key(parent), parent.interface_name, parent.path, parent.delay_asymmetry_ns,
        parent.third_party};
  }
  return declarations;
}

}  // namespace synctree
