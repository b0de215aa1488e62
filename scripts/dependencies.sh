#!/usr/bin/env bash
# Functions for ./run that obtain the Debian packages in packaging/dependencies/.

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    echo "run: sudo is not installed; run this as root: $*" >&2
    return 1
  fi
}

run_apt_get() {
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@"
}

# $1 is NAME:ARCHITECTURE, or NAME for a native package. dpkg-query matches NAME in any architecture.
is_package_installed() {
  local names=("$1")
  [[ $1 == *:* ]] || names=("$1:$(dpkg --print-architecture)" "$1:all")
  [[ $(dpkg-query -W -f ' ${db:Status-Status}' "${names[@]}" 2>/dev/null) == *' installed'* ]]
}

# Arguments: names of lists in packaging/dependencies/.
install_dependencies() {
  local list package missing_packages=()
  for list in "$@"; do
    while read -r package; do
      is_package_installed "$package" || missing_packages+=("$package")
    done <"packaging/dependencies/$list.txt"
  done
  ((${#missing_packages[@]})) || return 0
  echo "Installing ${missing_packages[*]}" >&2
  # One unreachable repository fails the update, but the others may still have the packages.
  run_apt_get update || true
  run_apt_get install -y --no-install-recommends "${missing_packages[@]}" >&2
}

# Unpacks the packages in unpacked.txt under the directory $1. Installing them would start their
# services, and chrony would replace the host's time daemon.
unpack_tools() {
  local tools_directory=$1 package
  mkdir -p "$tools_directory"
  while read -r package; do
    [[ -e $tools_directory/$package.unpacked ]] || (
      cd "$tools_directory" || exit
      download=(apt-get -qq download "$package")
      "${download[@]}" || { run_apt_get update && "${download[@]}"; }
      dpkg-deb --extract "$package"_*.deb .
      rm "$package"_*.deb
      touch "$package.unpacked"
    )
  done <packaging/dependencies/unpacked.txt
}
