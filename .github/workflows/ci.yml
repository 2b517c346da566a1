name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-latest
    timeout-minutes: 180
    container:
      # test.sh installs Debian's packages, so the job runs in a Debian image.
      image: rust:1.95-bookworm
      # The fault tests kill processes, which an init process must reap, and they mount small
      # file systems in order to fill them.
      options: --init --privileged --shm-size 2g
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - run: rustup component add clippy rustfmt
      - run: ./test.sh

  documents:
    runs-on: ubuntu-latest
    timeout-minutes: 10
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - run: python3 -m venv target/mkdocs
      - run: target/mkdocs/bin/pip install -r docs/build/requirements.txt
      - run: target/mkdocs/bin/mkdocs build --strict
      - uses: actions/upload-artifact@v4
        with:
          name: documents
          path: target/site

  dependencies:
    runs-on: ubuntu-latest
    timeout-minutes: 10
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - uses: EmbarkStudios/cargo-deny-action@v2
