#include "lab/checker/record_transfer.hpp"

#include "lab/model/byte_archive.hpp"

namespace synctree::lab {

// Outside the unnamed namespace, because `transfer_value` finds it by argument-dependent lookup.
static void transfer_members(auto& archive, SpanSet& spans) {
  std::vector<TimeSpan> elements;
  for (const Span& span : spans) elements.push_back({span.lower(), span.upper()});
  archive.transfer_values(elements);
  spans = to_span_set(elements);
}

namespace {

enum class ChunkType : std::uint8_t { kMonitor, kTotals, kTraceRows };

}  // namespace

void export_chunks(const CheckerRecords& records, const RecordSink& sink) {
  for (const NodeMonitor& monitor : records.monitors) {
    sink(serialize_values(ChunkType::kMonitor, monitor.node, monitor));
  }
  sink(serialize_values(ChunkType::kTotals, records.statistics, records.lifecycle));
  if (records.trace_writer == nullptr) return;
  records.trace_writer->visit_rows([&](const std::vector<TraceRow>& rows) {
    sink(serialize_values(ChunkType::kTraceRows, rows));
  });
}

void import_chunk(std::span<const std::uint8_t> chunk, const CheckerRecords& records) {
  ByteReader reader(chunk);
  ChunkType type{};
  reader.transfer_values(type);
  if (type == ChunkType::kMonitor) {
    NodeIndex node = kNoNode;
    reader.transfer_values(node);
    if (node < records.monitors.size()) reader.transfer_values(records.monitors[node]);
  } else if (type == ChunkType::kTotals) {
    SampleStatistics statistics = records.statistics;
    std::vector<LifecycleRecord> lifecycle;
    reader.transfer_values(statistics, lifecycle);
    reader.require_completion();
    records.statistics.merge(statistics);
    std::ranges::copy(lifecycle, std::back_inserter(records.lifecycle));
  } else if (records.trace_writer != nullptr) {
    std::vector<TraceRow> rows;
    reader.transfer_values(rows);
    for (const TraceRow& row : rows) records.trace_writer->add_row(row);
  }
  reader.require_completion();
}

}  // namespace synctree::lab
