#include <csignal>

#include "daemon/config/command_line.hpp"
#include "daemon/daemon.hpp"
#include "daemon/event_log.hpp"

namespace synctree {
namespace {

void run_daemon(const std::string& config_path) {
  try {
    EventLoop loop;
    Daemon(loop, config_path).run();
  } catch (const std::exception&) {
    flush_log();
    constexpr unsigned kErrorOutputTimeoutS = 5;
    alarm(kErrorOutputTimeoutS);  // Ends the process if standard error blocks the error message.
    throw;
  }
  flush_log();
}

}  // namespace
}  // namespace synctree

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log pipe must not end the time service.
  std::string config_path = synctree::kDefaultConfigPath;
  CLI::App app("The synctree PTP daemon: a grandmaster, relay or radio.", "synctreed");
  app.add_option("-c,--config", config_path, "The configuration file")->capture_default_str();
  app.set_version_flag("--version", "synctreed " SYNCTREE_VERSION);
  app.callback([&] { synctree::run_daemon(config_path); });
  return synctree::run_command_line(app, argument_count, arguments);
}
