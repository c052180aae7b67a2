# Sourced by ./test and .ci/run, after setup.sh: installs what the tests need.

need_crate cargo-nextest 0.9.132 --debug
PATH=$PATH:/usr/sbin need ip iproute2
need curl curl
need xz xz-utils
need pgrep procps
need promtool prometheus
need qemu-x86_64 qemu-user
python3 -c 'import ensurepip' 2>/dev/null || install_package python3-venv ||
    echo "Could not install Python with venv. The Python client's tests need it." >&2
has chromium || has chromium-browser || has google-chrome || install_package chromium ||
    echo "Could not install Chromium, so the console's test in a browser is skipped." >&2
# The store is tested on a real S3 server, and read with DuckDB.
need_crate s3s-fs 0.14.1 --features binary --debug --config profile.dev.opt-level=1 --config profile.dev.debug=false
need_python duckdb
# The clients are built and tested, others are generated from the API's description, and the API is held against it.
need go golang-go
need javac default-jdk-headless
need mvn maven
need npm npm
need_python aiohttp openapi-generator-cli openapi-spec-validator schemathesis
# They are tried behind both of these, and the program is packed.
PATH=$PATH:/usr/sbin need nginx nginx-light
PATH=$PATH:/usr/sbin need haproxy haproxy
need dpkg-shlibdeps dpkg-dev

# The issuers' template in C is compiled.
need make make
need clang clang
need wasm-ld lld

tools/fetch-packages
