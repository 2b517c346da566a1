# Builds and tests the packages. For a tag, it attaches them to a draft release, which a maintainer publishes.
name: Release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

defaults:
  run:
    # Naming the shell turns on pipefail.
    shell: bash

jobs:
  packages:
    runs-on: ubuntu-24.04
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - run: rustup default 1.95
      - run: deploy/package.sh
      - name: Check that the tag names this version
        if: github.ref_type == 'tag'
        run: test -e "target/dist/cofit-${GITHUB_REF_NAME#v}-x86_64-linux.tar.gz"
      - name: Test the packages, and an install from git that compiles
        run: |
          python3 -m venv .venv
          .venv/bin/pip install -r tests/requirements.txt
          COFIT_PACKAGES=target/dist .venv/bin/pytest tests/operating/test_packages.py
      - name: Run the demo on glibc 2.17
        run: |
          tar -xzf target/dist/cofit-*-linux.tar.gz -C "$RUNNER_TEMP" --strip-components 1
          docker run --rm --init --volume "$RUNNER_TEMP/bin:/opt/cofit:ro" \
            quay.io/pypa/manylinux2014_x86_64 /opt/cofit/cofit demo
      - uses: actions/upload-artifact@v4
        with:
          name: packages
          path: target/dist

  draft:
    if: github.ref_type == 'tag'
    needs: packages
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          name: packages
      - run: gh release create "$GITHUB_REF_NAME" --draft --verify-tag --notes "See CHANGELOG.md." cofit-* SHA256SUMS
        env:
          GH_TOKEN: ${{ github.token }}
          GH_REPO: ${{ github.repository }}
