# A cross build broke every later native build

- **Found by** the independent test of the packages: `packages/arm64_breaks_native_build`.
- **Symptom.** After `./run arm64`, `./run build` failed in CMake.
- **Cause.** The dependency check took an arm64 package for the native one.
- **Fix.** It queries each package with its architecture.
- **Test.** `test_package_of_another_architecture_does_not_count_as_installed`.
- **Cost.** The two architectures of prometheus-cpp-dev conflict, so each change of target installs it again.
