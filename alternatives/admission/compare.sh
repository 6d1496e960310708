#!/usr/bin/env bash
# Runs the same honest work and the same attacks on room and turns, and on today's quotas, alternately.
# The heart of the old scheme is in room-and-turns/, for reading. This builds all of it from its commit.
# Usage: compare.sh [OLD NEW], where each is a folder that holds `tideline` and `tideline-lab`.
set -euo pipefail
cd "$(dirname "$0")/../.."

old=${1:-target/room-and-turns/target/release} new=${2:-target/release}
if (($# == 0)); then
  make build
  mkdir -p target/room-and-turns
  git archive e437d16 | tar -x -C target/room-and-turns
  make -C target/room-and-turns build
fi

compare() {
  for build in "$old" "$new"; do
    echo "# $build: $*"
    "$build/tideline-lab" "$@" --seed 1 --history "${HISTORY:-2000000}" || echo "# failed"
  done
}

for work in pastes keystrokes; do
  compare bench import --work "$work"
done
for attack in small-forks large-forks pastes keystrokes; do
  compare bench siege --attack "$attack" --since
done
