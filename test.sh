#!/usr/bin/env bash
# Installs what the tests need, then checks formatting and lints and runs every test.
#
#   ./test.sh                 everything
#   ./test.sh --quick         the lints, the crates' unit tests and the modules in tests/quick.txt
#   ./test.sh --setup         only install: Debian packages, and Python's into .venv
#   ./test.sh -k firth -x     build, then only pytest, with these arguments
set -euo pipefail
cd "$(dirname "$0")"
# With a thread for each core, the oracles spin while other tests run, and take minutes for seconds.
export OPENBLAS_NUM_THREADS=2

install_debian_packages() {
  local missing=() package as_root=()
  for package in $(sed 's/#.*//' tests/packages.txt); do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing+=("$package")
  done
  ((${#missing[@]})) || return 0
  echo "Installing ${missing[*]}"
  ((EUID == 0)) || as_root=(sudo)
  "${as_root[@]}" apt-get update -q
  # The real genotypes are under /usr/share/doc, which container images tell dpkg to leave out.
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends \
    -o 'Dpkg::Options::=--path-include=/usr/share/doc/*' "${missing[@]}"
}

install_python_packages() {
  cmp -s tests/requirements.txt .venv/requirements.txt && return 0
  python3 -m venv .venv
  .venv/bin/python -m pip install -q --disable-pip-version-check -r tests/requirements.txt
  cp tests/requirements.txt .venv/requirements.txt
}

install_debian_packages
install_python_packages
python3 tests/e2e/consumers.py
[[ ${1:-} == --setup ]] && exit
export PATH="$PWD/.venv/bin:$PATH"

# Most tests start a cluster of several processes, which often wait for each other.
python_tests() {
  local workers=$(($(nproc) * 3 / 8))
  pytest --numprocesses $((workers > 2 ? workers : 2)) --dist loadgroup --no-loadscope-reorder "$@"
}

rust_checks() {
  cargo clippy --workspace --all-targets --locked -- -D warnings
  RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked
  cargo test --workspace --locked --no-fail-fast "$@"
}

case ${1:-} in
  "") for_cargo=() for_pytest=() ;;
  --quick) for_cargo=(--lib) && mapfile -t for_pytest < <(grep -v '^#' tests/quick.txt) ;;
  *)
    cargo build --release --locked
    python_tests "$@"
    exit
    ;;
esac

cargo fmt --all --check
tests/lint.sh
cargo build --release --locked

if (($(nproc) < 16)); then
  rust_checks "${for_cargo[@]}"
  python_tests "${for_pytest[@]}"
else
  # Rust's checks take the cores that the clusters leave idle.
  (renice -n 10 -p $BASHPID && rust_checks "${for_cargo[@]}") >target/rust-checks.log 2>&1 &
  status=0
  python_tests "${for_pytest[@]}" || status=$?
  if wait $!; then
    awk '/^test result/ { n += $4 } END { print n, "Rust tests passed" }' target/rust-checks.log
  else
    cat target/rust-checks.log
    status=1
  fi
  exit $status
fi
