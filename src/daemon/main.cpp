#include <csignal>

#include "daemon/config/command_line.hpp"
#include "daemon/daemon.hpp"

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log pipe must not end the time service.
  std::string config_path = synctree::kDefaultConfigPath;
  CLI::App app("The synctree PTP daemon: a grandmaster, relay or radio.", "synctreed");
  app.add_option("-c,--config", config_path, "The configuration file")->capture_default_str();
  app.set_version_flag("--version", "synctreed " SYNCTREE_VERSION);
  app.callback([&] { synctree::Daemon(config_path).run(); });
  return synctree::run_command_line(app, argument_count, arguments);
}
