#include "synctreectl/word_file.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <iterator>
#include <sstream>

#include "util/input_file.hpp"

namespace synctree {

std::vector<WordLine> load_word_file(const std::string& path, std::size_t max_size) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string text = read_input_file(path, max_size);
  if (text.find('\0') != std::string::npos)
    throw InputError(path + ": the file has a NUL byte; save it as UTF-8 text");
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  boost::replace_all(text, "\r\n", "\n");
  boost::replace_all(text, "\r", "\n");
  std::istringstream stream(text);
  std::vector<WordLine> lines;
  std::size_t line_number = 0;
  for (std::string line; std::getline(stream, line);) {
    std::istringstream content(line.substr(0, line.find('#')));
    WordLine result{++line_number, {std::istream_iterator<std::string>(content), {}}};
    if (!result.words.empty()) lines.push_back(std::move(result));
  }
  return lines;
}

}  // namespace synctree
