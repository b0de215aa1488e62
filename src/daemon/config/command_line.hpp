// The argument checks, exit statuses and error output that the programs share.
#pragma once

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <system_error>

#include "util/input_file.hpp"

namespace synctree {

/// Accepts a decimal number from `min` to `max`, for `CLI::Option::transform`. `CLI::Range` alone
/// accepts NaN, and CLI11 reads an integer with a leading zero as octal.
template <typename Number>
CLI::Validator make_range_validator(Number min, Number max) {
  const auto normalize_number = [](std::string& text) -> std::string {
    const std::size_t start = text.starts_with('+') || text.starts_with('-') ? 1 : 0;
    while (text[start] == '0' && text[start + 1] >= '0' && text[start + 1] <= '9') {
      text.erase(start, 1);
    }
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? "Value " + text + " is not a number"
                                                          : "";
  };
  return (CLI::Validator(normalize_number, "") & CLI::Range(min, max)).description("");
}

/// With `require_subcommand(1)`, CLI11 would report an unknown command as a missing one.
inline void require_command(CLI::App& app) {
  app.require_subcommand(0, 1)->callback([&app] {
    if (app.get_subcommands().empty()) throw CLI::RequiredError("A command");
  });
}

/// Parses the arguments, runs the callbacks of `app` and returns the exit status: 0 on success,
/// 2 for bad arguments or a bad configuration, and `failure_status` for any other failure.
inline int run_command_line(CLI::App& app, int argument_count, char** arguments,
                            int failure_status = EXIT_FAILURE) {
  constexpr int kInputErrorStatus = 2;
  try {
    app.parse(argument_count, arguments);
    if (std::fflush(stdout) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
    }
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kInputErrorStatus;
  } catch (const InputError& error) {
    std::cerr << error.what() << '\n';
    return kInputErrorStatus;
  } catch (const std::exception& error) {
    std::cerr << app.get_name() << ": " << error.what() << '\n';
    return failure_status;
  }
}

}  // namespace synctree
