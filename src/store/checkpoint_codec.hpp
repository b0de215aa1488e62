// The checkpoint as the clock page's file holds it: CBOR (RFC 8949) with the names of
// record_fields.hpp.
#pragma once

#include <string>

#include "node/checkpoint_record.hpp"

namespace synctree {

[[nodiscard]] std::string encode_checkpoint(const CheckpointRecord& record);
/// Empty unless `data` is a record.
[[nodiscard]] std::optional<CheckpointRecord> decode_checkpoint(const std::string& data);

}  // namespace synctree
