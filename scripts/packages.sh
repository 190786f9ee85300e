# shellcheck shell=bash
# Sourced by the other scripts.

# need_package PROGRAM PACKAGE: installs Debian's PACKAGE unless PROGRAM is there. Where that is not
# possible, as without root, it says so and fails.
need_package() {
    command -v "$1" >/dev/null && return
    if [ "$(id -u)" != 0 ] || ! command -v apt-get >/dev/null; then
        echo "$1 is missing, and installing it takes root and apt: install the package $2" >&2
        return 1
    fi
    if [ -z "${package_lists_are_new:-}" ]; then
        apt-get update -qq || return
        package_lists_are_new=1
    fi
    DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$2" >/dev/null
}
