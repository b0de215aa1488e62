// Reads a file that a user wrote, in any format.
#pragma once

#include <cstddef>
#include <stdexcept>
#include <string>

namespace synctree {

/// An error in a user's input. Programs print the message and exit with status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Returns the contents of the file at `path`. Throws `InputError` if it is unreadable or larger
/// than `max_size` bytes.
[[nodiscard]] std::string read_input_file(const std::string& path, std::size_t max_size);

/// Throws `InputError` if `path` is a FIFO, socket or device, whose read may block without limit.
void reject_special_file(const std::string& path);

}  // namespace synctree
