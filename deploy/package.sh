#!/usr/bin/env bash
# Builds a wheel and a tarball that hold the same program. It uploads nothing.
set -euo pipefail

die() { echo "package: $*" >&2; exit 1; }
usage() {
  cat >&2 <<'TEXT'
usage: deploy/package.sh [--program FILE] [--out DIR] [image]

  --program FILE   package this build, instead of building one for glibc 2.17
  --out DIR        where the packages go [default: target/dist]
  image            also build a container image, with Podman or Docker
TEXT
  exit 2
}

root=$(realpath "$(dirname "$0")/..")
given='' dist=$root/target/dist has_image=false
while (($#)); do
  case $1 in
    --program) (($# > 1)) || usage; given=$(realpath --canonicalize-existing "$2"); shift ;;
    --out) (($# > 1)) || usage; dist=$(realpath --canonicalize-missing "$2"); shift ;;
    image) has_image=true ;;
    *) usage ;;
  esac
  shift
done

cd "$root"
umask 022
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
tools=$root/target/package-tools
[[ -x $tools/bin/pip ]] || python3 -m venv "$tools"
pip() { "$tools/bin/pip" --quiet --disable-pip-version-check "$@"; }

built=$given
if [[ ! $given ]]; then
  # Zig links against the old glibc, whatever this system has.
  target=$(uname -m)-unknown-linux-gnu
  pip install cargo-zigbuild==0.25.1 ziglang==0.17.1
  PATH=$tools/bin:$PATH cargo zigbuild --release --locked --target "$target.2.17" --target-dir target
  built=target/$target/release/cofit
fi

version=$("$built" --version | cut -d' ' -f2)
name=cofit-$version-$(uname -m)-linux
program=$scratch/$name/bin/cofit
install -D --strip "$built" "$program"
glibc=$(objdump -p "$program" | grep -oP 'GLIBC_\K[\d.]+' | sort -V | tail -1)
[[ $given ]] || printf '%s\n' "$glibc" 2.17 | sort -VC || die "the program needs glibc $glibc, and must run on 2.17"

COFIT_PROGRAM=$program COFIT_WHEEL_SYSTEM=manylinux_${glibc//./_} pip wheel --no-deps --wheel-dir "$scratch/dist" .
compgen -G "$scratch/dist/cofit-$version-*.whl" >/dev/null || die "the program is $version, but this source is not"
cp -r --parents README.md CHANGELOG.md LICENSE-* docs python/examples deploy/{systemd,slurm} "$scratch/$name"
if compgen -G 'changes/*.*.md' >/dev/null; then
  # The changes since the last release become a section of the packaged changelog.
  PATH=$PATH:$tools/bin
  command -v towncrier >/dev/null || pip install "$(grep ^towncrier tests/requirements.txt)"
  { echo; towncrier build --draft --version "$version" 2>/dev/null; } >"$scratch/changes.md"
  sed -i -e "/^<!-- releases -->/r $scratch/changes.md" "$scratch/$name/CHANGELOG.md"
fi
sed -i '/^The changes since the last release/,+1d' "$scratch/$name/CHANGELOG.md"
python3 docs/build/source_links.py "$scratch/$name"
tar -C "$scratch" --owner=0 --group=0 --sort=name -czf "$scratch/dist/$name.tar.gz" "$name"

(cd "$scratch/dist" && sha256sum -- *.whl *.tar.gz >SHA256SUMS)
mkdir -p "$dist"
rm -f "$dist"/cofit-*.whl "$dist"/cofit-*-linux.tar.gz
cp "$scratch"/dist/* "$dist"
cat "$dist/SHA256SUMS"

if $has_image; then
  engine=$(command -v podman || command -v docker) || die "cannot build the image: install Podman or Docker"
  "$engine" build --file deploy/Containerfile --tag "cofit:$version" "$scratch/$name"
  "$engine" run --rm "cofit:$version" --version
fi
