// Records the clock pages of one host, and the messages of its probes, until it is killed.

// GCC 12 warns about CLI11's own conversion of an option to a map.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <CLI/CLI.hpp>
#pragma GCC diagnostic pop

#include <boost/asio/io_context.hpp>
#include <iostream>
#include <random>

#include "service_probe.hpp"

namespace audit {
namespace {

struct Options {
  std::filesystem::path page_directory;
  std::filesystem::path output_directory;
  std::vector<std::int32_t> node_indices;
  RelayPorts relay_ports;
  std::vector<std::string> addresses;
  std::uint32_t host_index = 0;
  std::uint16_t port = 0;
};

[[noreturn]] void record_pages(const Options& options) {
  std::vector<Udp::endpoint> endpoints;
  endpoints.reserve(options.addresses.size());
  for (const std::string& address : options.addresses) {
    endpoints.emplace_back(boost::asio::ip::make_address(address), options.port);
  }
  boost::asio::io_context context;
  PageSet pages(options.page_directory, options.node_indices);
  PeerProbe peer_probe(context, pages, endpoints, options.host_index,
                       options.output_directory / "arrivals.bin");
  ServiceProbe service_probe(
      context, pages, Udp::endpoint(endpoints[options.host_index].address(), options.port + 1),
      options.relay_ports, options.output_directory / "service.bin");
  RecordFile<Reading> readings(options.output_directory / "readings.bin");

  // At least 16 rounds a second, at a phase that is independent of the daemons' timers.
  std::uniform_int_distribution interval_us(40'000, 62'000);
  std::minstd_rand generator(options.host_index + 1);
  for (std::uint64_t round_index = 0;; ++round_index) {
    for (const std::int32_t node_index : options.node_indices) {
      readings.append_record(pages.read_page(node_index));
    }
    readings.flush_records();
    service_probe.send_requests(round_index);
    peer_probe.send_requests(round_index);
    context.run_for(std::chrono::microseconds(interval_us(generator)));
  }
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  audit::Options options;
  CLI::App app("Records the clock pages of one host for the independent check");
  app.add_option("--page-directory", options.page_directory, "Holds INDEX.clock")->required();
  app.add_option("--output-directory", options.output_directory, "For the records")->required();
  app.add_option("--nodes", options.node_indices, "Indices of this host's nodes")->required();
  app.add_option("--relay", options.relay_ports, "Event port and index of one relay");
  app.add_option("--addresses", options.addresses, "Hosts, the reference host first")->required();
  app.add_option("--host-index", options.host_index, "Index into --addresses")->required();
  app.add_option("--port", options.port, "First of the reader's three UDP ports")->required();
  CLI11_PARSE(app, argc, argv);
  try {
    audit::record_pages(options);
  } catch (const std::exception& error) {
    std::cerr << "audit_reader: " << error.what() << '\n';
    return 1;
  }
}
