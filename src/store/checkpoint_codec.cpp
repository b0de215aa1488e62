#include "store/checkpoint_codec.hpp"

#include <bit>
#include <boost/endian/conversion.hpp>
#include <ranges>

#include "store/record_json.hpp"

namespace synctree {
namespace {

/// Every node encodes its record each second, so this builds no JSON value first.
class CborWriter {
 public:
  explicit CborWriter(std::string& output) : output_(output) { output_.reserve(kTypicalSize); }

  template <typename Value>
  void write_value(const Value& value) {
    if constexpr (std::is_same_v<Value, bool>) {
      write_byte(value ? kTrue : kFalse);
    } else if constexpr (std::is_floating_point_v<Value>) {
      write_word(kDouble, std::bit_cast<std::uint64_t>(double{value}));
    } else if constexpr (std::is_unsigned_v<Value> || std::is_enum_v<Value>) {
      write_word(kUnsigned, static_cast<std::uint64_t>(value));
    } else if constexpr (std::is_signed_v<Value>) {
      const auto word = static_cast<std::uint64_t>(std::int64_t{value});
      value < 0 ? write_word(kNegative, ~word) : write_word(kUnsigned, word);
    } else if constexpr (std::is_same_v<Value, TimeSet>) {
      write_value(TimeSetFields::from_set(value));
    } else if constexpr (std::is_same_v<Value, SourceState>) {
      write_byte(kMap);
      std::visit(
          [&](const auto& state) { write_field(kSourceStateNames.at(value.index()), state); },
          value);
      write_byte(kBreak);
    } else if constexpr (std::is_same_v<Value, std::string>) {
      write_word(kLongText, value.size());
      output_.append(value);
    } else if constexpr (requires { typename Value::mapped_type; }) {
      write_byte(kMap);
      for (const auto& [key, element] : value) {
        write_value(key);
        write_value(element);
      }
      write_byte(kBreak);
    } else if constexpr (std::ranges::range<Value>) {
      write_byte(kArray);
      for (const auto& element : value) write_value(element);
      write_byte(kBreak);
    } else if constexpr (Record<Value>) {
      write_byte(kMap);
      visit_fields(value,
                   [this](std::string_view name, const auto& field) { write_field(name, field); });
      write_byte(kBreak);
    } else {
      write_value(value.time_since_epoch().count());
    }
  }

 private:
  /// The numbers have 64 bits, a field's name has an 8-bit length, and the containers end at a
  /// break.
  enum InitialByte : std::uint8_t {
    kUnsigned = 0x1B,
    kNegative = 0x3B,
    kText = 0x78,
    kLongText = 0x7B,
    kArray = 0x9F,
    kMap = 0xBF,
    kFalse = 0xF4,
    kTrue = 0xF5,
    kDouble = 0xFB,
    kBreak = 0xFF,
  };

  static constexpr std::size_t kTypicalSize = 8192;

  void write_byte(std::uint8_t byte) { output_.push_back(static_cast<char>(byte)); }
  void write_word(InitialByte type, std::uint64_t word) {
    write_byte(type);
    boost::endian::native_to_big_inplace(word);
    output_.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  void write_field(std::string_view name, const auto& value) {
    write_byte(kText);
    write_byte(static_cast<std::uint8_t>(name.size()));
    output_.append(name);
    write_value(value);
  }
  /// Each optional member of a record is empty by default.
  template <typename Value>
  void write_field(std::string_view name, const std::optional<Value>& value) {
    if (value) write_field(name, *value);
  }

  std::string& output_;
};

}  // namespace

std::string encode_checkpoint(const CheckpointRecord& record) {
  std::string data;
  CborWriter{data}.write_value(record);
  return data;
}

std::optional<CheckpointRecord> decode_checkpoint(const std::string& data) try {
  return nlohmann::json::from_cbor(data).get<CheckpointRecord>();
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace synctree
