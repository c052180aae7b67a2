# Sourced by ./run and ./test: installs whatever a build needs and this machine lacks.

RUST_VERSION=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
export PATH="$PATH:$HOME/.cargo/bin"

has() { command -v "$1" >/dev/null; }

# install_package PACKAGE: installs a Debian package, or fails.
install_package() {
    has apt-get || return
    local as_root=()
    [ "$(id -u)" = 0 ] || as_root=(sudo)
    echo "Installing $1" >&2
    "${as_root[@]}" apt-get update -qq &&
        "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "$1"
}

# need COMMAND PACKAGE: installs the package unless the command is there.
need() {
    has "$1" || install_package "$2" || { echo "Keelhaul needs $1. Install it, and try again." >&2; exit 1; }
}

rust_is_recent() {
    has cargo && printf '%s\n' "$RUST_VERSION" "$(cargo --version | cut -d ' ' -f 2)" | sort -V -C
}

need cc build-essential
if ! rust_is_recent; then
    if ! has rustup; then
        need curl curl
        curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path --default-toolchain none
    fi
    rustup toolchain install "$RUST_VERSION" --profile default
    export PATH="$HOME/.cargo/bin:$PATH" RUSTUP_TOOLCHAIN=$RUST_VERSION
fi
