#!/bin/bash
# Usage: tests/fuzz/run.sh SECONDS [NAME...]
# Builds each NAME_fuzzer.cpp (default: all) with libFuzzer, ASan and UBSan, and runs it for SECONDS.
# With 0 seconds, it only builds them.
# The corpora, logs and failing inputs are in build/fuzz/.
set -euo pipefail

duration_s=${1:?usage: tests/fuzz/run.sh SECONDS [NAME...]}
names=("${@:2}")
cd "$(dirname "$0")/../.."
if ((${#names[@]} == 0)); then
  mapfile -t names < <(basename --suffix=_fuzzer.cpp tests/fuzz/*_fuzzer.cpp)
fi

build_directory=build/fuzz
cmake -S . -B "$build_directory" -G Ninja --log-level=WARNING \
  -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ -DSYNCTREE_SANITIZE=ON \
  -DCMAKE_CXX_FLAGS="-O1 -g1 -D_GLIBCXX_ASSERTIONS -fsanitize=fuzzer-no-link"
cmake --build "$build_directory" --target write_sample_packets "${names[@]/%/_fuzzer}"
((duration_s > 0)) || exit 0
for name in packet frame; do
  mkdir -p "$build_directory/corpus/$name"
  "$build_directory/test-bin/write_sample_packets" "$build_directory/corpus/$name"
done
cp -r tests/fuzz/seeds/. "$build_directory/corpus"

cd "$build_directory"
declare -A process_ids
for name in "${names[@]}"; do
  mkdir -p "corpus/$name"
  "test-bin/${name}_fuzzer" -seed=1 -max_total_time="$duration_s" -max_len=2048 -timeout=20 \
    -len_control=0 -artifact_prefix="$name-" "corpus/$name" 2>"$name.log" &
  process_ids[$name]=$!
done
for name in "${names[@]}"; do
  if ! wait "${process_ids[$name]}"; then
    tail -n 60 "$name.log"
    exit 1
  fi
  echo "$name: $(tail -n 1 "$name.log")"
done
