#include "lab/replay/csv_reader.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/tokenizer.hpp>

#include "core/text_format.hpp"
#include "lab/scenario_file/text_lines.hpp"
#include "ptp/wire/codec.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{1} << 30;
constexpr std::size_t kTimestampCount = 4;
constexpr std::size_t kNanosecondDigitCount = 9;
/// No timestamp error or frequency offset explains a lower value.
constexpr Duration kMinRoundTrip = -1s;

struct Column {
  std::size_t index = 0;
  std::string name;  ///< In lower case.
};

std::vector<std::string> split_fields(std::string_view line, char separator) {
  using Separator = boost::escaped_list_separator<char>;
  const boost::tokenizer<Separator, std::string_view::iterator> tokens(
      line, Separator("", std::string(1, separator), "\""));
  std::vector<std::string> fields;
  for (const std::string& token : tokens) fields.emplace_back(trim_whitespace(token));
  return fields;
}

char find_separator(std::string_view header) {
  return std::ranges::max(std::array{'\t', ';', ','}, {}, [&](char separator) {
    return split_fields(trim_whitespace(header), separator).size();
  });
}

Column find_column(std::string_view header, const std::string& name) {
  const std::vector<std::string> fields =
      split_fields(boost::to_lower_copy(std::string(header)), find_separator(header));
  std::vector<Column> matches;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const std::string& field = fields[index];
    if (field == name || field == name + "_ns" || field == name + "_s") {
      matches.push_back({index, field});
    }
  }
  if (matches.size() != 1) {
    throw InputError(
        fmt::format("the header must have exactly one column {0}, {0}_ns or {0}_s, got {1}", name,
                    quote_excerpt(header)));
  }
  return matches.front();
}

/// Moves the decimal point in the text, because a double cannot hold a timestamp.
std::optional<std::int64_t> parse_seconds_as_ns(std::string text) {
  const std::size_t point_index = std::min(text.find('.'), text.size());
  const std::size_t decimal_count = text.erase(point_index, 1).size() - point_index;
  if (decimal_count > kNanosecondDigitCount || !parse_integer<std::uint64_t>(text))
    return std::nullopt;
  return parse_integer<std::int64_t>(text.append(kNanosecondDigitCount - decimal_count, '0'));
}

Duration parse_timestamp(const std::string& text, const Column& column) {
  const bool is_seconds = column.name.ends_with("_s");
  const auto value_ns = is_seconds ? parse_seconds_as_ns(text) : parse_integer<std::int64_t>(text);
  if (value_ns && *value_ns >= 0 && Duration{*value_ns} <= kMaxWireTime) return Duration{*value_ns};
  const std::string expected =
      is_seconds ? fmt::format("0 to {:g} seconds with at most {} decimals",
                               to_seconds(kMaxWireTime), kNanosecondDigitCount)
                 : fmt::format("an integer of 0 to {:g} ns (name the column {:.2}_s for seconds)",
                               to_nanoseconds(kMaxWireTime), column.name);
  throw InputError(
      fmt::format("{} must be {}, got {}", column.name, expected, quote_excerpt(text)));
}

}  // namespace

std::vector<RecordedExchange> read_timestamp_csv(const std::string& path) {
  std::vector<RecordedExchange> exchanges;
  std::array<Column, kTimestampCount> columns;
  std::size_t field_count = 0;
  char separator = 0;
  std::size_t max_last_field_size = 0;
  bool ends_in_short_timestamp = false;
  const bool has_line_end = read_text_lines(path, kMaxFileSize, [&](std::string_view line) {
    ends_in_short_timestamp = false;
    if (field_count == 0) separator = find_separator(line);
    const bool is_tab_separated = separator == '\t';
    if (!is_tab_separated) line = trim_whitespace(line);
    std::vector<std::string> fields = split_fields(line, separator);
    if (std::ranges::all_of(fields, &std::string::empty)) return;
    while (is_tab_separated && fields.size() > field_count && fields.back().empty())
      fields.pop_back();
    if (field_count == 0) {
      field_count = fields.size();
      columns = {find_column(line, "t1"), find_column(line, "t2"), find_column(line, "t3"),
                 find_column(line, "t4")};
      return;
    }
    if (fields.size() != field_count) {
      throw InputError(
          fmt::format("the row has {} fields and the header has {}", fields.size(), field_count));
    }
    std::array<Duration, kTimestampCount> times{};
    for (std::size_t index = 0; index < kTimestampCount; ++index) {
      const std::string& field = fields[columns[index].index];
      if (field.empty()) return;
      times[index] = parse_timestamp(field, columns[index]);
    }
    if (const Duration round_trip = (times[1] - times[0]) + (times[3] - times[2]);
        round_trip < kMinRoundTrip) {
      throw InputError(
          fmt::format("the round trip (t2 - t1) + (t4 - t3) is {:.3g} s, so a timestamp is "
                      "truncated or wrong; delete the row",
                      to_seconds(round_trip)));
    }
    exchanges.push_back({Sample{kDownstream, OscillatorTime{times[1]}, RemoteTime{times[0]}},
                         Sample{kUpstream, OscillatorTime{times[2]}, RemoteTime{times[3]}}});
    max_last_field_size = std::max(max_last_field_size, fields.back().size());
    ends_in_short_timestamp = fields.back().size() < max_last_field_size &&
                              std::ranges::count(columns, field_count - 1, &Column::index) > 0;
  });
  // Truncated decimals are a valid timestamp, and cannot be told from omitted zeros.
  if (ends_in_short_timestamp && !has_line_end) exchanges.pop_back();
  return exchanges;
}

}  // namespace synctree::lab
