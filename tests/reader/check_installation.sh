#!/usr/bin/env bash
# Usage: check_installation.sh READER_BUILD_DIRECTORY EXAMPLES_DIRECTORY
# Installs libsynctree under a temporary prefix, and builds the example with pkg-config and CMake.
set -euo pipefail

reader_build_directory=$1
examples_directory=$2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

cmake --install "$reader_build_directory" --prefix "$PWD/prefix"
package_file=$(find "$PWD/prefix" -name synctree.pc)
read -ra flags < <(pkg-config --cflags --libs "$package_file")
cc -std=c99 -Wall -Wextra -pedantic -Werror "$examples_directory/read_clock.c" "${flags[@]}" \
  -Wl,-rpath,"$(pkg-config --variable=libdir "$package_file")" -o read_clock

cat >CMakeLists.txt <<EOF
cmake_minimum_required(VERSION 3.25)
project(consumer C)
find_package(synctree 0.1 REQUIRED)
add_subdirectory("$examples_directory" examples)
EOF
cmake -B build -DCMAKE_PREFIX_PATH="$PWD/prefix"
cmake --build build

for program in ./read_clock build/examples/{read_clock,frame_scheduler}; do
  output=$("$program" CMakeLists.txt 2>&1) && exit 1
  [[ $output == 'CMakeLists.txt: the file is not a clock page' ]]
done
