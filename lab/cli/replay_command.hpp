// The `replay` command.
#pragma once

#include <CLI/App.hpp>

namespace synctree::lab {

void add_replay_command(CLI::App& app);

}  // namespace synctree::lab
