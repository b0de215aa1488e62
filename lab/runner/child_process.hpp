// A node process that cannot outlive the lab or set the host's clock.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "core/time.hpp"
#include "util/file_descriptor.hpp"

namespace synctree::lab {

struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

/// `flags` are those of pipe2(2).
[[nodiscard]] Pipe create_pipe(int flags);

struct Command {
  std::vector<std::string> arguments;    ///< The first is the path of the executable.
  std::vector<std::string> environment;  ///< NAME=VALUE.
};

class ChildProcess {
 public:
  /// Starts `command` in its own process group, without CAP_SYS_TIME. The kernel kills it when the
  /// calling thread ends. `log_descriptor` becomes its standard output and standard error.
  ChildProcess(const Command& command, int input_descriptor, int log_descriptor);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills the process and waits for it.
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  /// Returns once the process has ended, or after `timeout`.
  void wait_for_exit(Duration timeout) const;
  /// Returns how the process ended, such as "exited with status 2"; empty if it has not.
  [[nodiscard]] std::string describe_exit() const;

 private:
  pid_t pid_;
};

}  // namespace synctree::lab
