// Text files whose lines are words, with comments from # to the end of the line.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

namespace synctree {

struct WordLine {
  std::size_t line_number = 0;
  std::vector<std::string> words;  ///< Not empty.
};

/// Throws `InputError` if the file is unreadable or larger than `max_size` bytes.
[[nodiscard]] std::vector<WordLine> load_word_file(const std::string& path, std::size_t max_size);

}  // namespace synctree
