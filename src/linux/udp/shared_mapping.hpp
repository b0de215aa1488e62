// Memory that the kernel shares through a descriptor.
#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <span>

#include "util/file_descriptor.hpp"

namespace synctree {

class SharedMapping {
 public:
  /// Throws std::system_error on failure.
  SharedMapping(int descriptor, std::size_t size, std::size_t offset = 0,
                int protection = PROT_READ | PROT_WRITE) {
    void* const memory =
        ::mmap(nullptr, size, protection, MAP_SHARED, descriptor, static_cast<off_t>(offset));
    check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map the kernel's memory");
    bytes_ = {static_cast<std::uint8_t*>(memory), size};
  }
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping() { ::munmap(bytes_.data(), bytes_.size()); }

  [[nodiscard]] std::span<std::uint8_t> get_bytes() const { return bytes_; }
  template <typename Value>
  [[nodiscard]] Value& get_value(std::size_t offset = 0) const {
    return *reinterpret_cast<Value*>(&bytes_[offset]);
  }

 private:
  std::span<std::uint8_t> bytes_;
};

}  // namespace synctree
