.PHONY: build test lint

# Leaves the program and its lab in target/release.
build: editor
	cargo build --release --locked -p tideline-cli -p tideline-lab

# Leaves the packages for this system in target/dist, with their checksums.
# Where MinGW and NSIS are installed, that includes the installer for Windows.
.PHONY: dist dist-native dist-windows test-dist
dist: dist-native $(if $(and $(shell command -v x86_64-w64-mingw32-gcc),$(shell command -v makensis)),dist-windows)

dist-native: build
	packaging/build target/release/tideline target/dist

dist-windows: editor
	packaging/windows/build release target/dist

test-dist: dist-native
	packaging/linux/check target/dist
	packaging/macos/check target/release/tideline

# Type-checks and lints the program for a Mac. Its C is not compiled, since that takes Apple's SDK.
.PHONY: check-macos
check-macos: editor
	CC_aarch64_apple_darwin=true AR_aarch64_apple_darwin=$(CURDIR)/packaging/macos/empty-archive \
		packaging/cargo-for aarch64-apple-darwin clippy --locked --profile trial -p tideline-cli -- -D warnings

# Tries the build for Windows under Wine: the tests of the platform and the store, and then the installer,
# with a Linux peer and a browser. WINDOWS_PROFILE=release tries the very program that is shipped.
WINDOWS_PROFILE ?= trial
WINDOWS_TEST = packaging/cargo-for x86_64-pc-windows-gnu test --locked --profile trial -p tideline-platform -p tideline-store
# The others try every byte of a file or seal a home many times, which takes Wine many minutes.
WINDOWS_STORE_TESTS ?= home:: copies:: blobs:: log::a_ damage::a_write_that_meets damage::the_loss_of \
	acknowledged::an_open_log acknowledged::the_intact keys::sealing_spares
.PHONY: windows-programs test-windows under-wine
test-windows: windows-programs program
	$(MAKE) under-wine

windows-programs: editor
	packaging/windows/build $(WINDOWS_PROFILE) target/windows
	$(WINDOWS_TEST) --test platform --test store --no-run

under-wine:
	packaging/windows/with-wine sh -c 'failed=0; \
		$(WINDOWS_TEST) --test platform || failed=1; \
		$(WINDOWS_TEST) --test store -- --test-threads 2 $(WINDOWS_STORE_TESTS) || failed=1; \
		npm --prefix web run test-windows && exit $$failed'

# .config/nextest.toml sorts the Rust tests into groups. Every command selects the whole workspace, so
# that each dependency is built once, with one set of features.
TEST = cargo nextest run --workspace --locked
.PHONY: nextest
nextest:
	@cargo nextest --version >/dev/null 2>&1 || cargo install --locked cargo-nextest

# `make test` builds the libraries' own tests and these suites, and runs those that are in no group.
suites = $(basename $(notdir $(patsubst %/main.rs,%,$(wildcard $(1:=/tests/*.rs) $(1:=/tests/*/main.rs)))))
QUICK_SUITES = $(filter-out protocol,$(call suites,crates/* testing/core-tests testing/model testing/*sim))
QUICK_PROGRAMS = --lib $(addprefix --test ,$(QUICK_SUITES))
QUICK = group(@global) & (kind(lib) $(foreach suite,$(QUICK_SUITES),| binary(=$(suite))))

# The editor's tests drive the program that Cargo builds for the others. `make -j2 test` runs the two
# side by side.
test: test-rust test-web

.PHONY: test-programs test-rust test-web test-ci
test-programs: editor nextest
	$(TEST) $(QUICK_PROGRAMS) --no-run

test-rust: test-programs
	$(TEST) $(QUICK_PROGRAMS) -E '$(QUICK)'

test-web: test-programs
	npm --prefix web test

# Plants failures, to see that .ci/run would name them.
test-ci: web/node_modules nextest
	python3 -B .ci/test_parts.py

# What to run before each merge. The stories are those that differ from BASE, and those that STORIES names.
BASE ?= main
CHANGED_STORIES = $(shell git diff --name-only --diff-filter=d --merge-base $(BASE) -- \
	$(addprefix testing/stories/,lost access wrong stops) | sed 's|testing/stories/||; s|\.[a-z]*$$||')
.PHONY: check check-seeds check-stories
check: editor
	$(MAKE) -k -j5 --output-sync=target lint-format lint-web lint-python lint-rust long-programs
	$(MAKE) -k -j4 --output-sync=target test check-seeds check-stories

check-seeds: long-programs
	target/debug/tideline-lab sim --seeds 0..1000

check-stories: long-programs
	$(if $(strip $(CHANGED_STORIES) $(STORIES)),TIDELINE_BIN=target/debug testing/stories/run --these $(CHANGED_STORIES) $(STORIES))

.PHONY: test-long long-programs test-long-computed test-long-rust test-examples test-long-web
test-long: test-long-computed test-long-rust test-examples test-long-web

long-programs: editor nextest
	cargo test --workspace --locked --no-run
	cargo test --workspace --locked --no-run --test departed_keys

test-long-computed: long-programs
	$(TEST) -E 'group(computed)'

test-long-rust: long-programs
	$(TEST) -E '(group(long) | group(@global)) - ($(QUICK))'
	target/debug/examples/removal

test-examples: long-programs
	cargo test --workspace --locked --no-fail-fast --doc

test-long-web: long-programs
	npm --prefix web run test-long

.PHONY: lint-format lint-web lint-python lint-rust lint-docs
lint: lint-format lint-web lint-python lint-rust lint-docs

lint-format:
	cargo fmt --all --check

lint-web: web/node_modules
	npm --prefix web run lint
	for story in testing/stories/*/*.mjs; do node --check $$story || exit 1; done

PYTHON_TOOLS = .ci/failures.py .ci/parts.py .ci/schedule.py testing/stories/run testing/soak/play
lint-python: target/python
	target/python/bin/ruff check .ci testing/stories $(PYTHON_TOOLS)
	target/python/bin/mypy --strict --scripts-are-modules --cache-dir target/mypy $(PYTHON_TOOLS)

target/python: .ci/requirements.txt
	python3 -m venv $@
	$@/bin/pip install --quiet --requirement $< || { rm -r $@; exit 1; }
	touch $@

# `--all-targets` leaves out the suites that are marked `test = false`, and `--test '*'` does not.
lint-rust: editor
	cargo clippy --workspace --all-targets --locked --keep-going -- -D warnings
	cargo clippy --workspace --test '*' --locked --keep-going -- -D warnings

lint-docs: editor
	RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked --keep-going

# Plays the stories of bugs. Each must hold, or fail for its own reason if its bug is open.
.PHONY: stories known-bug-crowd known-bug-floods story-laptop known-bug-overload
stories: build
	testing/stories/run $(STORY_OPTIONS)

known-bug-crowd: build
	testing/stories/run stops/crowd_jams_its_hubs_line; test $$? = 1

known-bug-floods: build
	testing/stories/run stops/floods_delay_agreement_on_a_removal; test $$? = 1

story-laptop: build
	testing/stories/run stops/whole_laptop_returns_slowly_through_a_hub

known-bug-overload: build
	testing/stories/run stops/overloaded_peers_miss_ten_seconds; test $$? = 1

# Plays the chosen tests of real peers over and over on starved processors, and counts the failures.
# STORIES are names, TESTS is a filter for nextest, and BROWSER has arguments for Playwright.
SOAK_RUNS ?= 300
.PHONY: soak
soak: long-programs
	TIDELINE_BIN=$${TIDELINE_BIN:-target/debug} testing/soak/play --runs $(SOAK_RUNS) $(SOAK_OPTIONS) \
		$(if $(STORIES),--stories $(STORIES)) $(if $(TESTS),--tests '$(TESTS)') $(if $(BROWSER),--browser $(BROWSER))

# The tests and stories that depend on a race, time or memory. Each part needs eight quiet cores.
.PHONY: alone-programs test-alone alone-protocol alone-hub alone-storms alone-stories alone-timed alone-web
ALONE = --release --locked -p tideline-cli -p tideline-lab -p tideline-audit
test-alone: alone-protocol alone-hub alone-storms alone-stories alone-timed alone-web

# This makes all that `make build` does, too.
alone-programs: editor nextest
	cargo build $(ALONE) --lib --bins --test protocol --test hub_abuse --test audit

alone-protocol: alone-programs
	cargo nextest run $(ALONE) --test protocol

alone-hub: alone-programs
	failed=0; for group in timed waiting; do \
		cargo nextest run $(ALONE) --test hub_abuse -E "group($$group)" || failed=1; \
	done; exit $$failed

alone-timed: long-programs
	$(TEST) --tests --test departed_keys -E 'group(timed)'

# Its tests share one drill, so they must run in one process.
alone-storms: alone-programs
	cargo test $(ALONE) --test audit -- --test-threads 1

alone-web: long-programs
	npm --prefix web run test-alone

alone-stories: alone-programs
	testing/stories/run --alone

# Flips every eleventh byte of a log in turn, where `make test` tries a small sample.
.PHONY: test-damage
test-damage: long-programs
	$(TEST) --test store --run-ignored only

# The attacks of docs/DEFECTS.md on real peers. They need libfaketime, and
# 6 GB of memory for each that runs at once.
ATTACK_OPTIONS ?= --test-threads 2
.PHONY: test-attacks
test-attacks: long-programs
	$(TEST) --run-ignored all -E 'group(attacks)' $(ATTACK_OPTIONS)

# Real peers behind every kind of router, after every kind of absence, where `make test` tries a
# few. It needs root, and fails if a catch-up takes over ten seconds, or stays relayed where it need not.
GET_ONLINE = target/release/tideline-lab bench get-online --history 50000 --trials 3 --timeout-s 10
.PHONY: test-networks
test-networks: build
	$(GET_ONLINE) --network home,random-ports,stacked,hotel,ipv6,proxy --absence wifi,lid,sleep,line,restart,early-start
	$(GET_ONLINE) --network home,hotel --link hotel --turnover
	$(GET_ONLINE) --network ipv6 --colleagues ipv6 --expect-direct
	$(GET_ONLINE) --network home,stacked --colleagues stacked --expect-direct
	$(GET_ONLINE) --network random-ports --dialable 1 --expect-direct
	$(GET_ONLINE) --network home --hubs 0 --dialable 1 --online 5
	$(GET_ONLINE) --network local --hubs 0 --absence wifi,lid,restart,early-start
	$(GET_ONLINE) --network hotel --hubs 2 --absence hub-dies,hub-returns

# Has a SAT solver check the rule's guarantee on every history up to these sizes, where `make test`
# stops at eight operations. Each line takes one core for up to an hour, but the last two may take a day.
.PHONY: check-rule
check-rule:
	cargo run --release --locked -p tideline-rule-check -- lasting --operations 13 --people 5
	cargo run --release --locked -p tideline-rule-check -- deletion --operations 12 --people 6
	cargo run --release --locked -p tideline-rule-check -- unruly --operations 20 --people 7
	cargo run --release --locked -p tideline-rule-check -- lasting --operations 15 --people 6
	cargo run --release --locked -p tideline-rule-check -- deletion --operations 15 --people 6

# Breaks the engine on purpose, one way at a time, and fails if the tests do not notice.
.PHONY: mutants
mutants:
	testing/core-tests/mutants.sh testing/core-tests/mutants.txt crates/tideline-core/src -p tideline-core-tests --test check
	testing/core-tests/mutants.sh testing/sim/mutants.txt crates -p tideline-sim --test stories
	testing/core-tests/mutants.sh testing/sim/delays.txt crates/tideline-sync/src -p tideline-sync --test sync

# Puts each scheme of admission that lost in place of the real one. What it costs is in target/mutants.
.PHONY: schemes
schemes:
	testing/core-tests/mutants.sh alternatives/admission/schemes.txt crates/tideline-sync/src -p tideline-sync --test sync -- \
		--nocapture one_quota million_keystrokes different_flood different_junk different_forks an_import_offered

# The simulator at length, where `make test` tries a few hundred seeds.
SIM_SEEDS ?= 0..100000
MAIL_SEEDS ?= 0..1000
.PHONY: sim sim-days sim-mail
sim: build
	$(MAKE) -k -j2 --output-sync=target sim-days sim-mail

sim-days:
	failed=0; for day in "" --charters; do \
		target/release/tideline-lab sim --seeds $(SIM_SEEDS) $$day || failed=1; \
	done; exit $$failed

# More threads would only queue for the lock of SQLite's allocator.
sim-mail:
	target/release/tideline-lab sim --seeds $(MAIL_SEEDS) --mail --jobs 4

# The fixed seeds that .ci/run tries, each with and without charters.
.PHONY: sim-fixed
sim-fixed:
	$(MAKE) sim SIM_SEEDS=0..50000

# Fuzzes each of the engine's decoders, guided by coverage. The engine has no unsafe code, so there
# is no need for a sanitizer, nor for the nightly compiler that one takes.
FUZZ_SECONDS ?= 60
.PHONY: fuzz
fuzz:
	cargo fuzz --version || cargo install cargo-fuzz --locked
	for target in $$(cargo fuzz list --fuzz-dir testing/fuzz); do \
		cargo fuzz run --fuzz-dir testing/fuzz --sanitizer none $$target -- -max_total_time=$(FUZZ_SECONDS) || exit 1; \
	done

# Searches for the validly signed histories that cost a peer most for each byte, and lists the worst.
COST_SECONDS ?= 600
COST_SEED ?= 0
.PHONY: fuzz-cost cost-mutants
fuzz-cost:
	cargo run --release --locked -p tideline-cost-fuzzer -- search --seconds $(COST_SECONDS) --seed $(COST_SEED)

# Puts known defects of cost back, one at a time, and fails if the fuzzer's corpus does not notice.
cost-mutants:
	testing/core-tests/mutants.sh testing/cost-fuzzer/mutants.txt crates -p tideline-cost-fuzzer --test corpus

# Real peers play a removal in mid-edit, a backdating attempt and a duel, and check every claim.
.PHONY: demo
demo: build
	target/release/tideline-lab demo --offer-editors

# Holds the small scripts to their deadlines, which `make test` extends. It needs a quiet machine.
.PHONY: scripts-small
scripts-small: build
	failed=0; for script in scripts/small/*.jsonl; do \
		target/release/tideline-lab run $$script || failed=1; \
	done; exit $$failed

# Plays the full-size scripts: 300 real peers on two million operations. They need about 25 GB of
# room under TMPDIR and 50 GB of memory. SCRIPTS picks some.
SCRIPTS ?= return absence duel everyone splits siege removed faults strangers trustees crowd prolific mixtures slow-hub
.PHONY: scripts
scripts: build
	failed=0; for name in $(SCRIPTS); do \
		target/release/tideline-lab run scripts/full/$$name.jsonl || failed=1; \
	done; exit $$failed

# The editor is built first, and Cargo then puts it inside the program.
.PHONY: editor
editor: web/dist/index.html

# Building it needlessly would have Cargo compile the program again.
web/dist/index.html: web/node_modules web/index.html web/vite.config.ts $(shell find web/src web/public)
	npm --prefix web run build

web/node_modules: web/package-lock.json
	npm --prefix web ci --no-audit --no-fund --ignore-scripts
	touch $@

# Leaves target/debug/tideline. Naming a small suite too gives it the tests' features, so nothing is built twice.
PROGRAM = cargo build --workspace --locked --bin tideline --test vectors
.PHONY: program
program: editor
	$(PROGRAM)

# Generates the editor's types from the API's description. A test fails while they are out of date.
.PHONY: types
types: web/node_modules
	REWRITE_OPENAPI=1 cargo test --workspace --locked --lib the_stored_description
	$(PROGRAM)
	npm --prefix web run types

# These drive a real Chromium against real peers. Where there is none, test-editor says so and runs
# the tests that need no browser; with CI set, it fails.
.PHONY: test-editor bench-editor bench-together pictures
test-editor: editor
	$(PROGRAM)
	npm --prefix web test
	npm --prefix web run test-long

bench-editor: build
	TIDELINE=$(CURDIR)/target/release/tideline npm --prefix web run bench

# The marks that three people are shown while they type in one paragraph for ten minutes.
bench-together: build
	cd web && TIDELINE=$(CURDIR)/target/release/tideline npx playwright test --project together --workers 3

# Every screen, light, dark and narrow, into web/test-results/pictures; those of docs/images beside them.
pictures: editor
	$(PROGRAM)
	npm --prefix web run pictures

# Real peers under faults and attacks, recorded and held against each promise: docs/PROMISES.md.
# A run takes about a minute, and several cores.
AUDIT_SEEDS ?= $(shell seq 1 24)
AUDIT_HUB_SEEDS ?= $(shell seq 25 36)
AUDIT_THEFT_SEEDS ?= $(shell seq 37 42)
AUDIT_JOBS ?= $(shell echo $$((($$(nproc) + 3) / 4)))
.PHONY: audit
audit: build
	cargo build --release --locked -p tideline-audit
	target/release/tideline-audit run --jobs $(AUDIT_JOBS) $(AUDIT_SEEDS) $(addprefix --with-hub=,$(AUDIT_HUB_SEEDS)) \
		$(addprefix --with-theft=,$(AUDIT_THEFT_SEEDS))

# Every benchmark behind docs/PERFORMANCE.md, one at a time, which takes several hours.
PROSE ?= /usr/share/common-licenses/GPL-3
.PHONY: bench
bench: build
	sed 's|$$| --prose $(PROSE)|' scripts/benchmarks.txt | xargs -L 1 target/release/tideline-lab bench > target/bench.jsonl
	target/release/tideline-lab bench plot target/bench.jsonl target/catch-up.svg

# Measures Tideline against its rivals and against the designs that lost, on three fresh histories each.
# It takes about half an hour. SIZE="--history 200000" takes a few minutes.
RUNS ?= 1 2 3
RIVALS = --release --manifest-path alternatives/rivals/Cargo.toml --target-dir target/rivals
.PHONY: compare compare-rivals compare-reconciliation compare-signatures compare-hashes compare-spreading
compare: compare-rivals compare-reconciliation compare-signatures compare-hashes compare-spreading

compare-spreading:
	cargo run --release --locked -p spreading

compare-rivals:
	cargo test $(RIVALS)
	for run in $(RUNS); do cargo run $(RIVALS) -- compare $(SIZE) || exit 1; done
	for trace in $(wildcard ../shared/data/traces/*.json.gz); do cargo run $(RIVALS) -- trace $$trace || exit 1; done

compare-reconciliation compare-signatures: compare-%:
	for run in $(RUNS); do cargo run --release --locked -p $* -- $(SIZE) || exit 1; done

compare-hashes:
	alternatives/hashes/compare.sh $(SIZE)
