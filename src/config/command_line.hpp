// The exit statuses and error output that synctreed and synctreectl share.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <iostream>

#include "toml_reader/toml_reader.hpp"

namespace synctree {

/// Parses the arguments, runs the callbacks of `app` and returns the exit status: 0 on success,
/// 2 for bad arguments or a bad configuration, and 1 for any other failure.
inline int run_command_line(CLI::App& app, int argument_count, char** arguments) {
  constexpr int kInputErrorStatus = 2;
  try {
    app.parse(argument_count, arguments);
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kInputErrorStatus;
  } catch (const InputError& error) {
    std::cerr << error.what() << '\n';
    return kInputErrorStatus;
  } catch (const std::exception& error) {
    std::cerr << app.get_name() << ": " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}

}  // namespace synctree
