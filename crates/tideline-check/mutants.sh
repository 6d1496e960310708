#!/usr/bin/env bash
# Breaks a copy of the engine in each of the ways in mutants.txt, and fails unless the tests notice.
set -euo pipefail
cd "$(dirname "$0")/../.."

copy=target/mutants/tree
rm -rf "$copy"
mkdir -p "$copy"
git ls-files -z --cached --others --exclude-standard | xargs -0 tar -c | tar -xm -C "$copy"
cd "$copy"
# The copy has no shared data beside it, so the tests that need that are skipped.
unset CI
export CARGO_TARGET_DIR=../build

check() {
  cargo test --locked -p tideline-check --test check "$@" </dev/null >../log 2>&1
}

die() {
  echo "$1" >&2
  exit 1
}

check || die "The tests fail with no mutation: see target/mutants/log."

caught=0
survived=0
while read -r fault && read -r file && read -r find && read -r replacement; do
  path=crates/tideline-core/src/$file
  original=$(<"$path")
  [[ $original == *"$find"* ]] || die "$file no longer says '$find': update mutants.txt."
  printf '%s\n' "${original/"$find"/"$replacement"}" >"$path"
  check --no-run || die "The mutant '$fault' does not compile: see target/mutants/log."
  if check; then
    echo "SURVIVED: $fault"
    survived=$((survived + 1))
  else
    echo "caught by $(grep -c '^test .*FAILED$' ../log): $fault"
    caught=$((caught + 1))
  fi
  printf '%s\n' "$original" >"$path"
done < <(grep -v -e '^#' -e '^$' crates/tideline-check/mutants.txt)

echo "$caught caught, $survived survived"
[[ $survived == 0 ]]
