// A configuration file of ptp4l, which records the options that have been read.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace synctree {

class Ptp4lConfig {
 public:
  struct Option {
    std::size_t line_number = 0;
    std::string name;  ///< masterOnly and slaveOnly have their names from linuxptp 4.
    std::string value;
    bool is_used = false;
  };

  struct Section {
    std::string name;
    std::vector<Option> options;
  };

  /// `interface_names` are those of ptp4l's -i options. Throws `InputError`.
  Ptp4lConfig(std::string path, const std::vector<std::string>& interface_names);

  /// Returns the last value in `section`, or else in [global].
  [[nodiscard]] const Option* find_option(Section& section, std::string_view name);
  [[nodiscard]] std::string get_text(Section& section, std::string_view name,
                                     std::string_view default_value = {});
  /// Throws `InputError` if the value is not an integer.
  [[nodiscard]] std::int64_t get_integer(Section& section, std::string_view name,
                                         std::int64_t default_value = 0);
  [[noreturn]] void throw_error(std::size_t line_number, std::string_view message) const;

  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] Section& get_global() { return global_; }
  [[nodiscard]] std::vector<Section>& get_ports() { return ports_; }
  [[nodiscard]] std::vector<Section>& get_tables() { return tables_; }
  /// In the order of the file.
  [[nodiscard]] std::vector<Option> list_unused_options() const;

 private:
  [[nodiscard]] Section& open_section(const std::string& name);

  std::string path_;
  Section global_{"global"};
  std::vector<Section> ports_;
  std::vector<Section> tables_;  ///< Each [unicast_master_table].
};

}  // namespace synctree
