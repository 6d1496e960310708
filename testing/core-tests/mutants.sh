#!/usr/bin/env bash
# Breaks a copy of the code in each of the ways in a list, and fails unless the tests notice.
# Usage: mutants.sh LIST DIRECTORY TEST-ARGUMENTS..., where the list's files are under the directory.
set -euo pipefail
cd "$(dirname "$0")/../.."

list=$1 directory=$2 tests=("${@:3}")
copy=target/mutants/tree
rm -rf "$copy"
mkdir -p "$copy"
git ls-files -z --cached --others --exclude-standard | xargs -0 tar -c | tar -xm -C "$copy"
cd "$copy"
# The copy has no shared data beside it, so the tests that need that are skipped.
unset CI
export CARGO_TARGET_DIR=../build

check() {
  cargo test --locked "$@" "${tests[@]}" </dev/null >../log 2>&1
}

die() {
  echo "$1" >&2
  exit 1
}

check || die "The tests fail with no mutation: see target/mutants/log."

caught=0
survived=0
while read -r fault && read -r file && read -r find && read -r replacement; do
  path=$directory/$file
  original=$(<"$path")
  [[ $original == *"$find"* ]] || die "$file no longer says '$find': update $list."
  printf '%s\n' "${original/"$find"/"$replacement"}" >"$path"
  check --no-run || die "The mutant '$fault' does not compile: see target/mutants/log."
  if check; then
    echo "SURVIVED: $fault"
    survived=$((survived + 1))
  else
    echo "caught by $(grep -c '^test .*FAILED$' ../log): $fault"
    caught=$((caught + 1))
    cp ../log "../$fault.log"
  fi
  printf '%s\n' "$original" >"$path"
done < <(grep -v -e '^#' -e '^$' "$list")

echo "$caught caught, $survived survived"
[[ $survived == 0 ]]
