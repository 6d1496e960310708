.PHONY: build test lint

build:
	cargo build --release --locked

test:
	cargo test --workspace --locked

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

# Flips every eleventh byte of a log in turn, where `make test` tries a small sample.
.PHONY: test-damage
test-damage:
	cargo test -p tideline-store --locked -- --ignored
