// Reads a line-oriented text file that a user wrote.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace synctree::lab {

/// Returns `text` without leading and trailing spaces, tabs and carriage returns.
[[nodiscard]] std::string_view trim_whitespace(std::string_view text);

/// Passes `handle_line` each line of the file at `path`, except blank lines and comments,
/// which start with '#'. Adds the path and line number to an `InputError` that it throws.
/// Returns whether the last such line has a line end.
bool read_text_lines(const std::string& path, std::size_t max_size,
                     const std::function<void(std::string_view)>& handle_line);

/// Returns the start of `text` in quotes, for an error message.
[[nodiscard]] std::string quote_excerpt(std::string_view text);

}  // namespace synctree::lab
