# Builds docs/ into a searchable website. CONTRIBUTING.md has the commands.
site_name: cofit
site_description: Genome-wide association studies across sites that keep their participants' records
site_dir: target/site
use_directory_urls: false

theme:
  name: readthedocs
  # This theme would load its syntax highlighter from another server.
  highlightjs: false

extra_css:
  - site.css

plugins:
  - search

hooks:
  - docs/build/source_links.py

exclude_docs: |
  /build/

markdown_extensions:
  - toc:
      permalink: true

validation:
  omitted_files: warn
  unrecognized_links: warn
  anchors: warn

nav:
  - Introduction: index.md
  - Installing: installing.md
  - Frequently asked questions: faq.md
  - Known issues: known-issues.md
  - Limits: limits.md
  - Glossary: glossary.md
  - For analysts:
      - A first scan: analysing.md
      - Studies: studies.md
      - Models: models.md
      - Exports and reports: results.md
      - Disclosure rules and held scans: disclosure.md
      - The web page: web.md
      - Python: python.md
  - For a site's operator:
      - Joining a consortium: joining.md
      - Connecting through a proxy: proxy.md
      - Preparing data: preparing-data.md
      - Withdrawals: withdrawals.md
      - Keeping results: keepers.md
      - Quality control: quality-control.md
      - Imputation: imputation.md
  - For the organiser:
      - Operating a consortium: operating.md
      - Settings: settings.md
      - The ledger: ledger.md
      - Metrics and logs: monitoring.md
      - Upgrading: upgrading.md
  - Privacy and security:
      - Threat model: threat-model.md
      - Protocol: protocol.md
      - Hostile input: hostile-input.md
  - Evidence:
      - The five promises: promises.md
      - Fault tests: faults.md
      - Simulation: simulation.md
      - Performance: performance.md
      - Scale: scale.md
  - Numerical methods:
      - The shared pass: shared-pass.md
