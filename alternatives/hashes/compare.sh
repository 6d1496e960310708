#!/usr/bin/env bash
# Measures other distances between the ids that are kept, on real peers. A stride of 1 keeps every id.
# The arguments go to each benchmark, as in `compare.sh --history 200000`.
set -euo pipefail
cd "$(dirname "$0")/../.."
copy=target/strides
mkdir -p $copy
git archive HEAD | tar --extract --touch --directory $copy
cd $copy
for strides in "1 1" "16 8" "64 64"; do
    read -r typing erasing <<<"$strides"
    sed -i -e "s/\(TYPING_STRIDE: usize = \).*/\1$typing;/" -e "s/\(ERASING_STRIDE: usize = \).*/\1$erasing;/" \
        crates/tideline-core/src/limits.rs
    # With every id kept, the formula for the bound would go below zero.
    sed -i 's/\(MOST_HASHES_FOR_AN_ID: usize = \).*/\10;/' crates/tideline-core/src/graph/ids.rs
    cargo build --quiet --release --target-dir target -p tideline-cli -p tideline-lab
    echo "One id in $typing of typing, and one in $erasing of erasing"
    for bench in start first-copy "catch-up --trials 30"; do
        target/release/tideline-lab bench $bench "$@"
    done
done
