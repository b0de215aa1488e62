#include "synctreectl/ptp4l_config.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cstdlib>

#include "synctreectl/word_file.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{1} << 20;
constexpr std::size_t kMaxSectionCount = 256;

std::string normalize_name(const std::string& name) {
  if (name == "masterOnly") return "serverOnly";
  return name == "slaveOnly" ? "clientOnly" : name;
}

}  // namespace

Ptp4lConfig::Ptp4lConfig(std::string path, const std::vector<std::string>& interface_names)
    : path_(std::move(path)) {
  Section* section = nullptr;
  for (const auto& [line_number, words] : load_word_file(path_, kMaxFileSize)) {
    const std::string line = fmt::to_string(fmt::join(words, " "));
    if (line.starts_with('[')) {
      const std::string name = boost::trim_copy_if(line, boost::is_any_of("[] "));
      if (name.empty() || !line.ends_with(']'))
        throw_error(line_number, fmt::format("expected [SECTION], got {:?}", line));
      if (ports_.size() + tables_.size() == kMaxSectionCount)
        throw_error(line_number, fmt::format("the file has over {} sections", kMaxSectionCount));
      section = &open_section(name);
    } else if (section == nullptr) {
      throw_error(line_number, fmt::format("{:?} precedes the first section", line));
    } else {
      section->options.push_back({line_number, normalize_name(words[0]),
                                  line.substr(std::min(line.size(), words[0].size() + 1))});
    }
  }
  for (const std::string& name : interface_names) std::ignore = open_section(name);
}

Ptp4lConfig::Section& Ptp4lConfig::open_section(const std::string& name) {
  if (boost::iequals(name, "global")) return global_;
  if (boost::iequals(name, "unicast_master_table")) return tables_.emplace_back(Section{name});
  const auto port = std::ranges::find(ports_, name, &Section::name);
  return port != ports_.end() ? *port : ports_.emplace_back(Section{name});
}

const Ptp4lConfig::Option* Ptp4lConfig::find_option(Section& section, std::string_view name) {
  const Option* result = nullptr;
  for (Section* const scope : {&global_, &section}) {
    for (Option& option : scope->options) {
      if (option.name != name) continue;
      option.is_used = true;
      result = &option;
    }
  }
  return result;
}

std::string Ptp4lConfig::get_text(Section& section, std::string_view name,
                                  std::string_view default_value) {
  const Option* const option = find_option(section, name);
  return option != nullptr ? option->value : std::string(default_value);
}

std::int64_t Ptp4lConfig::get_integer(Section& section, std::string_view name,
                                      std::int64_t default_value) {
  const Option* const option = find_option(section, name);
  if (option == nullptr) return default_value;
  char* end = nullptr;
  const std::int64_t value = std::strtoll(option->value.c_str(), &end, 0);
  if (option->value.empty() || *end != '\0') {
    throw_error(option->line_number,
                fmt::format("{} must be an integer, got {:?}", name, option->value));
  }
  return value;
}

void Ptp4lConfig::throw_error(std::size_t line_number, std::string_view message) const {
  throw InputError(fmt::format("{}:{}: {}", path_, line_number, message));
}

std::vector<Ptp4lConfig::Option> Ptp4lConfig::list_unused_options() const {
  std::vector<Option> options = global_.options;
  for (const auto* sections : {&ports_, &tables_}) {
    for (const Section& section : *sections)
      options.insert(options.end(), section.options.begin(), section.options.end());
  }
  std::erase_if(options, [](const Option& option) { return option.is_used; });
  std::ranges::sort(options, {}, &Option::line_number);
  return options;
}

}  // namespace synctree
