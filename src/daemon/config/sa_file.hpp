// Reads linuxptp's security association file (sa_file). docs/security.md describes the format.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "ptp/wire/security_association.hpp"

namespace synctree {

/// Throws `InputError` if the file's mode exposes its keys. Ignores a missing file.
void check_sa_file_mode(const std::string& path);

/// Throws `InputError` with `path` and the line. No error contains text from the file, because
/// any of it may be a misplaced secret.
[[nodiscard]] std::vector<SecurityAssociation> parse_sa_file(std::string_view text,
                                                             std::string_view path);

}  // namespace synctree
