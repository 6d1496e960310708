# Builds the packages for each system when a version is tagged, and drafts a release that holds them.
name: Release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  build:
    strategy:
      fail-fast: false
      matrix:
        runner: [ubuntu-24.04, ubuntu-24.04-arm, macos-14, macos-15-intel]
    runs-on: ${{ matrix.runner }}
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with:
          node-version: 20
      - run: rustup update stable
      - run: make dist-native
      - if: runner.os == 'macOS'
        run: cargo test --locked -p tideline-platform -p tideline-store
      - if: runner.os == 'Linux'
        run: |
          sudo apt-get update
          sudo apt-get install -y desktop-file-utils
          make test-dist
      - uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.runner }}
          path: |
            target/dist/tideline-*.tar.xz
            target/dist/tideline_*.deb
            target/dist/tideline-*.dmg

  windows:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with:
          node-version: 20
      - run: rustup update stable && rustup target add x86_64-pc-windows-gnu
      - run: sudo apt-get update && sudo apt-get install -y gcc-mingw-w64-x86-64-win32 nsis
      - run: make dist-windows
      - uses: actions/upload-artifact@v4
        with:
          name: windows
          path: target/dist/tideline-*.exe

  # Wine cannot show how NTFS and access lists behave.
  on-windows:
    runs-on: windows-2025
    steps:
      - uses: actions/checkout@v4
      - run: rustup update stable
      - run: cargo test --locked -p tideline-platform -p tideline-store --test platform --test store

  draft:
    if: github.ref_type == 'tag'
    needs: [build, windows, on-windows]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          merge-multiple: true
      - run: sha256sum tideline* >SHA256SUMS
      - run: gh release create "$GITHUB_REF_NAME" --draft --repo "$GITHUB_REPOSITORY" --notes "See CHANGELOG.md." tideline* SHA256SUMS
        env:
          GH_TOKEN: ${{ github.token }}
