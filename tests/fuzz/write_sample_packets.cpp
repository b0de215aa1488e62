// Writes each sample message, unsigned and signed, to a file: fuzzing seeds and tshark's input.
#include <filesystem>
#include <fstream>
#include <iostream>

#include "tests/wire/sample_messages.hpp"

int main(int argc, char** argv) {
  namespace samples = synctree::samples;
  if (argc != 2) {
    std::cerr << "usage: write_sample_packets OUTPUT_DIRECTORY\n";
    return 2;
  }
  const std::filesystem::path output_directory = argv[1];
  samples::LastPacketSink sink;
  for (const bool is_signed : {false, true}) {
    synctree::PortConfig config{.identity = samples::kServerPort.clock_identity};
    if (is_signed) config.authentication = samples::make_authentication();
    synctree::MessagePort port(config, sink);
    for (const auto& [name, message] : samples::make_messages()) {
      port.send_message({}, message);
      std::ofstream file(output_directory / (is_signed ? "signed_" + name : name),
                         std::ios::binary);
      file.exceptions(std::ios::failbit | std::ios::badbit);
      file << std::string(sink.payload.begin(), sink.payload.end()) << std::flush;
    }
  }
}
