# shellcheck shell=bash
# Sourced by the other scripts.

tools=${XDG_CACHE_HOME:-$HOME/.cache}/trunkline/tools
export PATH=$PATH:$tools/bin
schemathesis=$tools/schemathesis-4.32.5/bin/schemathesis
git_libraries=$tools/git-libraries-1
identity_provider=$tools/oidc-provider-9.17.0
python_linters=$tools/python-linters-1

# Once a run, and only as root; anybody else makes do with the lists that are there.
update_package_lists() {
  if (($(id -u) == 0)) && [[ -z ${package_lists_are_new:-} ]]; then
    apt-get update -qq || return
    package_lists_are_new=1
  fi
}

# install_package PACKAGE: installs Debian's PACKAGE. Where it cannot, it says so and fails.
install_package() {
  if (($(id -u) != 0)) || ! command -v apt-get >/dev/null; then
    echo "The package $1 is missing, and installing it from here takes root and apt." >&2
    return 1
  fi
  update_package_lists &&
    DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$1" >/dev/null
}

# need_package PROGRAM PACKAGE: the same, unless PROGRAM is there.
need_package() {
  command -v "$1" >/dev/null || install_package "$2"
}

# Some dependencies are in C, and jemalloc is built by make.
need_c_tools() {
  need_package cc build-essential && need_package make make
}

need_schemathesis() {
  local home=${schemathesis%/bin/*}
  "$schemathesis" --version >/dev/null 2>&1 && return
  python3 -c 'import ensurepip' 2>/dev/null || install_package python3-venv || return
  python3 -m venv --clear "$home" && "$home/bin/pip" install --quiet "schemathesis==${home##*-}"
}

# Change the folder's number with a version.
need_python_linters() {
  [[ -x $python_linters/bin/ruff && -x $python_linters/bin/mypy ]] && return
  python3 -c 'import ensurepip' 2>/dev/null || install_package python3-venv || return
  python3 -m venv --clear "$python_linters" && "$python_linters/bin/pip" install --quiet ruff==0.17.9 mypy==2.5.0
}

# Git libraries with which the tests use the Git gateway. Change the folder's number with a version.
need_git_libraries() {
  local python=$git_libraries/python
  if ! "$python/bin/python" -c 'import dulwich, pygit2' 2>/dev/null; then
    python3 -c 'import ensurepip' 2>/dev/null || install_package python3-venv || return
    python3 -m venv --clear "$python" && "$python/bin/pip" install --quiet dulwich==1.2.22 pygit2==1.21.1 || return
  fi
  [[ -d $git_libraries/node_modules/isomorphic-git ]] && return
  need_package node nodejs && need_package npm npm &&
    npm install --silent --ignore-scripts --prefix "$git_libraries" isomorphic-git@1.47.2
}

# The OpenID Connect provider at which the tests sign in.
need_identity_provider() {
  [[ -d $identity_provider/node_modules/oidc-provider ]] && return
  need_package node nodejs && need_package npm npm &&
    npm install --silent --ignore-scripts --prefix "$identity_provider" "oidc-provider@${identity_provider##*-}"
}

# Every script builds the same targets. Another choice would change the dependencies' features, and
# so build many of them again.
build_everything() {
  cargo build --locked --workspace --all-targets
}

# beside_tools COMMAND...: runs it while scripts/tools installs what is missing.
beside_tools() {
  local status=0
  need_c_tools
  scripts/tools &
  "$@" || status=1
  wait $! && return $status
}
