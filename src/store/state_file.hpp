// The state file. A node without one takes longer to lock.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "node/saved_state.hpp"

namespace synctree {

/// Returns an identifier that no copy of the file has. Throws `std::system_error` on failure.
[[nodiscard]] std::string read_file_id(const std::string& path);

/// `file_id` identifies the file that holds the text.
[[nodiscard]] std::string format_state_file(const SavedState& state,
                                            const std::string& file_id = {});
/// Throws `InputError` unless `text` is of this version, with a frequency within `max_offset_ppb`.
[[nodiscard]] SavedState parse_state_file(std::string_view text, double max_offset_ppb,
                                          const std::string& file_id = {});

/// Empty if the file does not exist. Throws `InputError` if it is unusable.
[[nodiscard]] std::optional<SavedState> load_state_file(const std::string& path,
                                                        double max_offset_ppb);
/// Replaces the file atomically and waits for the disk. Throws std::system_error on failure.
void save_state_file(const std::string& path, const SavedState& state);
/// Appends spaces to the existing file until it is as long as the text of `state`. Returns false on
/// failure, which leaves its contents valid.
[[nodiscard]] bool extend_state_file(const std::string& path, const SavedState& state);
/// Gives a file of release 0.6.0 or earlier a digest of `declarations`. The first one is a symbolic
/// link beside it, until the next save. Otherwise it rewrites the file in place, with the digest
/// and its `measurements`. Returns false on failure, which can leave it damaged.
[[nodiscard]] bool mark_legacy_file(const std::string& path, const SavedState& measurements,
                                    const Declarations& declarations);
/// Returns whether such a file has no digest yet, or that of `declarations`.
[[nodiscard]] bool matches_legacy_file(const std::string& path, const Declarations& declarations);
/// Rewrites the existing file in place. Returns false on failure, which can leave it damaged.
[[nodiscard]] bool overwrite_state_file(const std::string& path, const SavedState& state);

}  // namespace synctree
