// Version 2 of the status item, which ends with the link item, which ends with the premises item.
// See ptp/wire/README.md.
#pragma once

#include "ptp/wire/byte_stream.hpp"
#include "ptp/wire/source_status.hpp"

namespace synctree::layout {

/// Each `append_` function writes a whole TLV. Each `read_` function takes a TLV's data.
void append_premises_item(ByteWriter& writer, const Premises& premises);
[[nodiscard]] Premises read_premises_item(ByteReader& data);

void append_link_item(ByteWriter& writer, const LinkStatus& link);
[[nodiscard]] LinkStatus read_link_item(ByteReader& data);

void append_status_item(ByteWriter& writer, const SourceStatus& status);
void read_status_item(ByteReader& data, SourceStatus& status);

}  // namespace synctree::layout
