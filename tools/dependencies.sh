# shellcheck shell=bash disable=SC2034
# The project's dependencies on Debian 12, and their installation. Sourced by ./dev.

readonly RAFT_PACKAGE='libraft-dev=0.22.1-1~bpo12+1' # Only the backports suite has raft_step().
readonly RUFF_VERSION=0.16.9
readonly BUILD_PACKAGES=(
  g++ cmake ninja-build ccache git pkgconf python3 python3-numpy iproute2 nftables
  "$RAFT_PACKAGE" libxxhash-dev libcli11-dev libtomlplusplus-dev nlohmann-json3-dev libspdlog-dev
  libfmt-dev libsodium-dev libboost1.81-dev libzmq3-dev liburing-dev
  libgtest-dev libgmock-dev
)
readonly LINT_PACKAGES=(clang-format clang-tidy shellcheck mypy)
readonly TEST_PACKAGES=(
  python3-pytest python3-pytest-xdist python3-pip python3-setuptools python3-wheel spin strace
  rpm cpio chromium chromium-driver python3-selenium python3-jsonschema openssl
)
readonly SWEEP_PACKAGES=(python3-matplotlib)
readonly FUZZ_PACKAGES=(clang libclang-rt-dev)

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# is_installed NAME[=VERSION]
is_installed() {
  local state
  state=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}=${Version}' "${1%%=*}" \
    2>/dev/null) || return 1
  [[ $state == "installed $1" || $state == "installed $1="* ]]
}

# get_suite_uri CODENAME: prints the mirror from which apt reads a Debian suite, if any.
get_suite_uri() {
  # shellcheck disable=SC2016
  apt-get indextargets --format '$(REPO_URI)' "Codename: $1" 'Component: main' | sed -n 1p
}

# Adds bookworm-backports from the mirror that already serves bookworm.
enable_backports() {
  [[ -z $(get_suite_uri bookworm-backports) ]] || return 0
  local uri
  uri=$(get_suite_uri bookworm)
  [[ -n $uri ]] || exit_with_error "apt has no source for the suite bookworm; expected Debian 12"
  # apt refuses two entries for one mirror and suite, so this runs only if the suite is absent.
  echo "deb $uri bookworm-backports main" |
    run_as_root tee /etc/apt/sources.list.d/tfb-backports.list >/dev/null
  run_as_root apt-get update -qq
}

install_packages() {
  local package missing_packages=()
  for package in "$@"; do
    is_installed "$package" || missing_packages+=("$package")
  done
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}"
  run_as_root apt-get update -qq
  if ! is_installed "$RAFT_PACKAGE"; then
    enable_backports
    missing_packages+=("${RAFT_PACKAGE/-dev/0}") # The development package needs the same version.
  fi
  run_as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --yes --no-install-recommends "${missing_packages[@]}" >/dev/null
}

# Puts ruff on PATH. Debian 12 has no package of it, so it comes from conda-forge if it is missing.
# Fails if neither ruff nor micromamba is installed.
install_ruff() {
  local prefix=$PWD/build/ruff-$RUFF_VERSION
  PATH=$prefix/bin:$PATH
  command -v ruff >/dev/null && return
  command -v micromamba >/dev/null &&
    micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "ruff=$RUFF_VERSION"
}

# Puts prometheus and promtool on PATH. The package is only unpacked, because its installation would
# start a service that listens on every interface.
install_prometheus() {
  local prefix=$PWD/build/prometheus
  PATH=$prefix/usr/bin:$PATH
  command -v prometheus >/dev/null && command -v promtool >/dev/null && return
  mkdir -p "$prefix"
  run_as_root apt-get update -qq
  (cd "$prefix" && apt-get download -qq prometheus && dpkg-deb --extract prometheus_*.deb .)
}

# install_toolchain GCC_VERSION [PACKAGE...]: installs that compiler with glibc 2.34 from conda-forge
# into build/gcc-GCC_VERSION. Its subdirectory debian/ has links to the third-party headers, because
# /usr/include also has those of Debian's glibc.
install_toolchain() {
  local prefix=$PWD/build/gcc-$1
  [[ ! -d $prefix/debian ]] || return 0
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "gxx_linux-64=$1" \
    sysroot_linux-64=2.34 "${@:2}"
  mkdir -p "$prefix/debian/include"
  ln -s /usr/include/{boost,CLI,fmt,nlohmann,raft.h,sodium,sodium.h,toml++,xxhash.h} \
    "$prefix/debian/include"
}
