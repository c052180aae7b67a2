# Sourced by ./run, ./test and .ci/run: installs whatever they need and this machine lacks, and says so first.

RUST_VERSION=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
export PATH="$PATH:$HOME/.cargo/bin"

has() { command -v "$1" >/dev/null; }

# announce WHAT: tells the user of an installation. At a terminal it leaves a moment to decline.
announce() {
    echo "Keelhaul is about to install $1." >&2
    if [ -t 0 ]; then
        echo "Press Ctrl-C within 5 seconds if you would rather do that yourself." >&2
        sleep 5
    fi
}

# in_turn COMMAND...: runs an installer that cannot run twice at once, as the stages of .ci/run would have it.
in_turn() {
    if has flock; then flock --close tools/setup.sh "$@"; else "$@"; fi
}

# install_package PACKAGE: installs a Debian package, or fails.
install_package() {
    has apt-get || return
    local as_root=() apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=900)
    [ "$(id -u)" = 0 ] || as_root=(sudo)
    announce "the system package $1, with ${as_root[*]:+sudo }apt-get"
    # apt waits for the lock of its packages, but not for that of its lists.
    local said deadline=$((SECONDS + 900))
    until said=$(in_turn "${as_root[@]}" env LC_ALL=C "${apt[@]}" update 2>&1); do
        [[ $said == *"Could not get lock"* ]] && ((SECONDS < deadline)) || { echo "$said" >&2; return 1; }
        sleep 2
    done
    in_turn "${as_root[@]}" "${apt[@]}" install -y --no-install-recommends "$1"
}

# need COMMAND PACKAGE: installs the package unless the command is there.
need() {
    has "$1" || install_package "$2" || { echo "Keelhaul needs $1. Install it, and try again." >&2; exit 1; }
}

# need_crate NAME VERSION [OPTION...]: builds a program from its crate, unless it is there.
need_crate() {
    has "$1" && return
    announce "$1 $2, with cargo install"
    cargo install --quiet --locked "$1" --version "$2" "${@:3}"
}

# need_python PACKAGE...: installs Python packages into an environment under target/, and puts it on the PATH.
need_python() {
    local environment=$PWD/target/python package
    if [ ! -x "$environment/bin/pip" ]; then
        python3 -c 'import ensurepip' 2> /dev/null || install_package python3-venv
        in_turn python3 -m venv "$environment"
    fi
    for package in "$@"; do
        "$environment/bin/pip" show --quiet "$package" 2> /dev/null && continue
        announce "the Python package $package, into $environment"
        in_turn "$environment/bin/pip" install --quiet --constraint tools/python-versions.txt "$package"
    done
    export PATH="$environment/bin:$PATH"
}

rust_is_recent() {
    # rustup would fetch the version in rust-toolchain.toml unasked, so it is told not to.
    local version
    has cargo && version=$(RUSTUP_AUTO_INSTALL=0 cargo --version 2> /dev/null) &&
        printf '%s\n' "$RUST_VERSION" "$(cut -d ' ' -f 2 <<< "$version")" | sort -V -C
}

need cc build-essential
if ! rust_is_recent; then
    announce "Rust $RUST_VERSION, with rustup, under $HOME/.rustup and $HOME/.cargo"
    if ! has rustup; then
        need curl curl
        curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path --default-toolchain none
    fi
    export PATH="$HOME/.cargo/bin:$PATH"
    rustup toolchain install
fi
