#!/usr/bin/env bash
# Builds this program again, as target/ids-on-disk/hashes, on a copy of the engine that leaves stored
# ids on disk. The shipped engine does no I/O, so the alternative cannot be an option of it.
set -euo pipefail
cd "$(dirname "$0")/../.."
copy=target/ids-on-disk
rm -rf $copy/alternatives $copy/crates
mkdir -p $copy
tar --create --exclude target Cargo.* alternatives crates | tar --extract --touch --directory $copy

cd $copy
engine=crates/tideline-core/src
cp alternatives/hashes/src/ids_on_disk.rs $engine/graph/
sed -i \
    -e 's/^mod cut;/&\nmod ids_on_disk;/' \
    -e 's/ ids: Vec<OpId>,/ ids: ids_on_disk::Ids,/' \
    -e 's/ ids: Vec::new(),/ ids: ids_on_disk::Ids::from_environment(),/' \
    -e 's/self.ids\[op.0 as usize\]/self.ids.get(op.0 as usize)/' \
    -e 's/&self.ids$/self.ids.later()/' \
    -e 's/self.ids.iter().rposition(|other| \*other/(0..self.ids.len()).rposition(|at| self.ids.get(at)/' \
    $engine/graph/mod.rs
sed -i 's/self.ids()\[ops.start.0 as usize..ops.end.0 as usize\].iter()/(ops.start.0..ops.end.0).map(|op| self.id(Op(op)))/' \
    $engine/pack/write.rs
sed -i 's/graph.ids.reserve(operations);/_ = operations;/' $engine/graph/snapshot.rs
cargo build --release --target-dir target --package hashes
cp target/release/hashes .
