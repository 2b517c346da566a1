#!/bin/bash
# Prints the CPU seconds of importing one synthetic site in each format, on one thread.
#
#     bench/import_time.sh target/release/cofit FOLDER
#
# The files are made once, in FOLDER, so that two programs can be timed on the same ones. `narrow`
# is a PGEN of many variants and few people, whose time is mostly that of matching alleles.
set -eu
cofit=$(realpath "$1")
mkdir -p "$2"
cd "$2"
[ -f site.pub ] || "$cofit" key new site.key >site.pub

time_import() {
    [ -d "$1" ] || "$cofit" synth --out "$1" --format "$2" --sites 1 --people "$3" --variants "$4" >/dev/null 2>&1
    cd "$1"
    cat >worker.toml <<END
key = "../site.key"
gateway = "127.0.0.1:1"
gateway_key = "$(cat ../site.pub)"
store = "store"
threads = 1
[genotypes]
files = ["sites/site01/genotypes.$2*"]
variants = "variants.tsv"
END
    # Releases without `site check` take no declarations.
    if "$cofit" site check --help >/dev/null 2>&1; then cat sites/site01/declarations.toml >>worker.toml; fi
    rm -rf store
    TIMEFORMAT="$1 %U"
    time "$cofit" import --worker worker.toml >import.log 2>&1
    echo "$1 store $(cat store/chunks.* | cksum)"
    rm -r store
}

grep -m1 'model name' /proc/cpuinfo
pids=
for site in "vcf vcf 20000 8000" "bcf bcf 20000 15000" "bgen bgen 20000 30000" \
    "pgen pgen 20000 100000" "bed bed 20000 150000" "narrow pgen 200 2000000"; do
    # shellcheck disable=SC2086
    time_import $site 2>&1 &
    pids="$pids $!"
done
for pid in $pids; do wait "$pid"; done
