// Fuzzes the sa_file parser. OpenSSL must accept every key that the parser accepts.
#include "daemon/config/sa_file.hpp"
#include "ptp/wire/message_signer.hpp"
#include "util/input_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    const std::string_view text(reinterpret_cast<const char*>(data), size);
    for (const auto& association : synctree::parse_sa_file(text, "sa.cfg")) {
      const auto& links = association.link_keys;
      const synctree::MessageSigner signer(
          {association, links ? links->active_key_id : association.keys.at(0).key_id});
    }
  } catch (const synctree::InputError&) {
    // The expected result for a malformed file. Any other exception is a failure.
  }
  return 0;
}
