#include "linux/phc/link_monitor.hpp"

#include <array>
#include <boost/container_hash/hash.hpp>
#include <filesystem>

#include "linux/network_interface.hpp"

namespace synctree {

LinkMonitor::LinkMonitor(std::vector<std::string> interface_names, int phc_index)
    : interface_names_(std::move(interface_names)) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/class/net", error)) {
    if (std::filesystem::exists(entry.path() / "device", error) &&
        find_phc_index(entry.path().filename()) == phc_index) {
      counter_files_.emplace_back(
          ::open((entry.path() / "carrier_changes").c_str(), O_RDONLY | O_CLOEXEC));
    }
  }
}

std::size_t LinkMonitor::read_state_hash() const {
  std::size_t hash = 0;
  for (const std::string& name : interface_names_) boost::hash_combine(hash, has_carrier(name));
  for (const FileDescriptor& file : counter_files_) {
    std::array<char, 16> digits{};
    boost::hash_combine(hash, ::pread(file.get(), digits.data(), digits.size(), 0));
    boost::hash_combine(hash, digits);
  }
  return hash;
}

}  // namespace synctree
