#include "lab/scenario_file/text_lines.hpp"

#include <fmt/format.h>

#include "util/input_file.hpp"

namespace synctree::lab {

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r";
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

bool read_text_lines(const std::string& path, std::size_t max_size,
                     const std::function<void(std::string_view)>& handle_line) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  reject_special_file(path);
  const std::string contents = read_input_file(path, max_size);
  std::string_view text = contents;
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  if (text.find('\0') != std::string_view::npos) {
    throw InputError(path + ": the file must be UTF-8 text, but contains a NUL byte");
  }
  bool has_line_end = true;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view raw_line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(raw_line.size() + 1, text.size()));
    const std::string_view line = trim_whitespace(raw_line);
    if (line.empty() || line.starts_with('#')) continue;
    has_line_end = raw_line.data() + raw_line.size() != text.data();
    try {
      handle_line(raw_line);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}", path, line_number, error.what()));
    }
  }
  return has_line_end;
}

std::string quote_excerpt(std::string_view text) {
  constexpr std::size_t kMaxLength = 60;
  return fmt::format("{:?}{}", text.substr(0, kMaxLength), text.size() > kMaxLength ? "..." : "");
}

}  // namespace synctree::lab
