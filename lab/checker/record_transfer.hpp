// Moves a checker's records to another checker, so that one host judges a run on several.
#pragma once

#include <functional>
#include <span>

#include "lab/checker/node_monitor.hpp"
#include "lab/checker/sample_statistics.hpp"
#include "lab/checker/trace_writer.hpp"

namespace synctree::lab {

using RecordSink = std::function<void(std::span<const std::uint8_t>)>;

/// What `Checker::finish_checks` reads.
struct CheckerRecords {
  std::span<NodeMonitor> monitors;
  SampleStatistics& statistics;
  std::vector<LifecycleRecord>& lifecycle;
  TraceWriter* trace_writer;  ///< Null without a trace.
};

/// Passes `records` to `sink` in chunks.
void export_chunks(const CheckerRecords& records, const RecordSink& sink);

/// Adds one chunk to `records`, which must have a monitor for every node of the scenario. Throws
/// `std::runtime_error` if `chunk` is malformed.
void import_chunk(std::span<const std::uint8_t> chunk, const CheckerRecords& records);

}  // namespace synctree::lab
