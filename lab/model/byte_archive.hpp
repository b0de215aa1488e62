// Binary serialization between processes of one build.
#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <stdexcept>
#include <type_traits>
#include <vector>

namespace synctree::lab {

/// Transfers `value` in the direction of `archive`. A type that is not trivially copyable must be a
/// vector, string or optional, or list its members in `transfer_members`, as a method or a free
/// function.
template <typename Value>
void transfer_value(auto& archive, Value& value) {
  if constexpr (requires { value.transfer_members(archive); }) {
    value.transfer_members(archive);
  } else if constexpr (std::is_trivially_copyable_v<Value>) {
    archive.transfer_bytes(std::as_writable_bytes(std::span(&value, 1)));
  } else if constexpr (requires { value.resize(0); }) {
    archive.transfer_size(value);
    for (auto& element : value) transfer_value(archive, element);
  } else if constexpr (requires { value.has_value(); }) {
    bool has_value = value.has_value();
    transfer_value(archive, has_value);
    if (has_value) transfer_value(archive, value ? *value : value.emplace());
  } else {
    transfer_members(archive, value);
  }
}

class ByteWriter {
 public:
  template <typename... Values>
  void transfer_values(const Values&... values) {
    (transfer_value(*this, const_cast<Values&>(values)), ...);
  }
  void transfer_bytes(std::span<const std::byte> bytes) {
    bytes_.resize(bytes_.size() + bytes.size());
    std::memcpy(&bytes_[bytes_.size() - bytes.size()], bytes.data(), bytes.size());
  }
  void transfer_size(const auto& values) { transfer_values(values.size()); }
  [[nodiscard]] std::vector<std::uint8_t> take_bytes() { return std::move(bytes_); }

 private:
  std::vector<std::uint8_t> bytes_;
};

class ByteReader {
 public:
  explicit ByteReader(std::span<const std::uint8_t> bytes) : bytes_(bytes) {}

  void transfer_values(auto&... values) { (transfer_value(*this, values), ...); }
  void transfer_bytes(std::span<std::byte> bytes) {
    is_truncated_ |= bytes_.size() < bytes.size();
    if (is_truncated_) return;
    std::memcpy(bytes.data(), bytes_.data(), bytes.size());
    bytes_ = bytes_.subspan(bytes.size());
  }
  void transfer_size(auto& values) {
    std::size_t size = 0;
    transfer_values(size);
    is_truncated_ |= size > bytes_.size();
    if (!is_truncated_) values.resize(size);
  }
  [[nodiscard]] bool is_complete() const { return !is_truncated_ && bytes_.empty(); }
  /// Throws `std::runtime_error` unless `is_complete`.
  void require_completion() const {
    if (!is_complete()) throw std::runtime_error("a serialized value has the wrong size");
  }

 private:
  std::span<const std::uint8_t> bytes_;
  bool is_truncated_ = false;
};

[[nodiscard]] std::vector<std::uint8_t> serialize_values(const auto&... values) {
  ByteWriter writer;
  writer.transfer_values(values...);
  return writer.take_bytes();
}

/// Throws `std::runtime_error` unless `bytes` holds exactly one `Value`.
template <typename Value>
[[nodiscard]] Value deserialize_value(std::span<const std::uint8_t> bytes) {
  Value value{};
  ByteReader reader(bytes);
  reader.transfer_values(value);
  reader.require_completion();
  return value;
}

}  // namespace synctree::lab
