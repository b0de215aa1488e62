// What the operator had declared when a node measured its surveys and calibrations.
#pragma once

#include <map>
#include <string>

#include "node/node_config.hpp"

namespace synctree {

struct ParentDeclarations {
  std::uint64_t source_key = 0;
  std::string interface_name;
  PathLimits path;
  double delay_asymmetry_ns = 0;
  ThirdPartyLimits third_party;

  friend bool operator==(const ParentDeclarations&, const ParentDeclarations&) = default;
};

struct Declarations {
  std::string port;  ///< Names the local end of every link: node, interface and timestamp mode.
  OscillatorLimits oscillator;
  double max_timestamp_error_ns = 0;
  std::optional<double> max_reference_error_ns;       ///< Of the local reference.
  std::map<std::string, ParentDeclarations> parents;  ///< By `format_source_address`.

  /// Returns whether these imply all that `earlier` said about the link to `address`.
  [[nodiscard]] bool implies_link(const Declarations& earlier, const std::string& address) const;
  /// Returns whether the set that a source had under `earlier` follows from these too.
  [[nodiscard]] bool implies_source(const Declarations& earlier, std::uint64_t source_key) const;

  friend bool operator==(const Declarations&, const Declarations&) = default;
};

[[nodiscard]] Declarations make_declarations(const NodeConfig& config, std::string port);

}  // namespace synctree
