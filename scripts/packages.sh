# shellcheck shell=bash
# Sourced by the other scripts.

# install_package PACKAGE: installs Debian's PACKAGE. Where it cannot, it says so and fails.
install_package() {
  if (($(id -u) != 0)) || ! command -v apt-get >/dev/null; then
    echo "The package $1 is missing, and installing it from here takes root and apt." >&2
    return 1
  fi
  if [[ -z ${package_lists_are_new:-} ]]; then
    apt-get update -qq || return
    package_lists_are_new=1
  fi
  DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$1" >/dev/null
}

# need_package PROGRAM PACKAGE: the same, unless PROGRAM is there.
need_package() {
  command -v "$1" >/dev/null || install_package "$2"
}
