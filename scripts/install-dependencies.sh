#!/usr/bin/env bash
# Installs the missing packages on Debian 12.
# Usage: install-dependencies.sh build|demo|test|lint|bench
#   build  compilers, libraries, packaging tools and etcd
#   demo   also PostgreSQL and FUSE
#   test   also a browser, promtool and, if micromamba is on PATH, MinIO, ruff and PostgreSQL 16 to 18
#   lint   the same, but fails without ruff
#   bench  as lint, and also fio and, from conda-forge into .tools/, Valkey
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(
    ccache clang-19 cmake etcd-server libabsl-dev libarchive-dev libboost1.81-dev libcli11-dev
    libcurl4-openssl-dev libexpected-dev libfmt-dev libfuse3-dev libgmock-dev libgtest-dev
    libisal-dev libjemalloc-dev liblz4-dev libpq-dev libpugixml-dev libspdlog-dev libssl-dev
    libtomlplusplus-dev liburing-dev libxxhash-dev libzstd-dev mold ninja-build
    libipsec-mb-dev nlohmann-json3-dev pkg-config prometheus-cpp-dev dpkg-dev file
)
[ "$1" = build ] || packages+=(fuse3 postgresql-15)
if [[ $1 != build && $1 != demo ]]; then
    packages+=(
        bzip2 ca-certificates clang-format-19 clang-tidy-19 curl gcc git libclang-rt-19-dev llvm-19
        mypy procps python3-psycopg2 python3-pytest python3-pytest-xdist spin
        chromium chromium-driver python3-jsonschema python3-selenium python3-yaml
        g++ python3-pip python3-setuptools python3-typeshed python3-wheel zstd e2fsprogs
        iproute2 nftables openssl
    )
fi
[ "$1" != bench ] || packages+=(fio)

missing_packages=()
for package in "${packages[@]}"; do
    status=$(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null || true)
    [ "$status" = installed ] || missing_packages+=("$package")
done
if [ ${#missing_packages[@]} -gt 0 ]; then
    echo "Installing ${missing_packages[*]}" >&2
    root_prefix=()
    [ "$(id -u)" -eq 0 ] || root_prefix=(sudo)
    "${root_prefix[@]}" apt-get update -qq
    "${root_prefix[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -y -qq --no-install-recommends "${missing_packages[@]}" >&2
fi

[[ $1 != build && $1 != demo ]] || exit 0

if ! { [ -x .tools/bin/ruff ] && [ -x .tools/bin/minio ]; }; then
    # conda-meta marks the directory as one that micromamba may replace.
    mkdir -p .tools/conda-meta
    if command -v micromamba >/dev/null; then
        micromamba create --yes --quiet --prefix "$PWD/.tools" --channel conda-forge ruff minio-server
    else
        cat >&2 <<'END'
micromamba is not on PATH. It installs the programs that Debian 12 lacks from conda-forge:
MinIO and PostgreSQL 16 to 18, without which `make test` skips their tests, and ruff, which
`make lint` and `make format` need. It is one executable: download micromamba-linux-64 from
https://github.com/mamba-org/micromamba-releases/releases, save it as `micromamba` in a
directory on PATH, and run `chmod +x` on it.
END
        [ "$1" = test ] || [ -x .tools/bin/ruff ] || exit 1
    fi
fi

if [ "$1" = test ]; then
    for major_version in 16 17 18; do
        prefix=$PWD/.tools/postgresql-$major_version
        [ -x "$prefix/bin/postgres" ] ||
            micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge \
                "postgresql=$major_version" ||
            echo "PostgreSQL $major_version cannot be installed, so its tests are skipped." >&2
    done
fi

# Installing Debian's package would also start a Prometheus server.
if ! [ -x .tools/bin/promtool ]; then
    (
        cd .tools
        apt-get download -qq prometheus
        dpkg-deb --fsys-tarfile prometheus_*.deb | tar --extract --strip-components=2 ./usr/bin/promtool
        rm prometheus_*.deb
    )
fi

if [ "$1" = bench ] && ! [ -x .tools/bin/valkey-server ]; then
    micromamba install --yes --quiet --prefix "$PWD/.tools" --channel conda-forge valkey-server
fi
