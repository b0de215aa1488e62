// Bounds-checked big-endian readers and writers.
#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <stdexcept>

namespace synctree {

/// A read past the end returns zero and invalidates the reader, so a parser checks only once.
class ByteReader {
 public:
  explicit ByteReader(std::span<const std::uint8_t> bytes)
      : position_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  template <typename Value>
  Value read() {
    const auto bytes = read_bytes(sizeof(Value));
    if (bytes.empty()) return Value{};
    return boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::big>(
        bytes.data());
  }

  std::span<const std::uint8_t> read_bytes(std::size_t size) {
    if (size > get_remaining_size()) [[unlikely]] {
      valid_ = false;
      position_ = end_;
      return {};
    }
    position_ += size;
    return {position_ - size, size};
  }

  /// Invalidates the reader unless `condition` holds.
  void require(bool condition) { valid_ = valid_ && condition; }

  [[nodiscard]] bool is_valid() const { return valid_; }
  [[nodiscard]] std::size_t get_remaining_size() const {
    return static_cast<std::size_t>(end_ - position_);
  }

 private:
  const std::uint8_t* position_;
  const std::uint8_t* end_;
  bool valid_ = true;
};

/// A write past the end is a programming error, and throws std::length_error.
class ByteWriter {
 public:
  explicit ByteWriter(std::span<std::uint8_t> buffer) : buffer_(buffer) {}

  template <typename Value>
  void write(Value value) {
    boost::endian::endian_store<Value, sizeof(Value), boost::endian::order::big>(
        reserve_bytes(sizeof(Value)).data(), value);
  }

  void write_bytes(std::span<const std::uint8_t> bytes) {
    std::copy(bytes.begin(), bytes.end(), reserve_bytes(bytes.size()).begin());
  }

  /// Returns the next `size` bytes, which the caller fills.
  std::span<std::uint8_t> reserve_bytes(std::size_t size) {
    if (size > get_remaining_size()) throw_overflow();
    size_ += size;
    return {buffer_.data() + (size_ - size), size};
  }

  [[nodiscard]] std::size_t get_remaining_size() const { return buffer_.size() - size_; }
  [[nodiscard]] std::span<std::uint8_t> get_written_bytes() const { return buffer_.first(size_); }

 private:
  [[noreturn, gnu::noinline]] static void throw_overflow() {
    throw std::length_error("write past the end of the message buffer");
  }

  std::span<std::uint8_t> buffer_;
  std::size_t size_ = 0;
};

}  // namespace synctree
