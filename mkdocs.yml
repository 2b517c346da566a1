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
  - For analysts:
      - A first scan: analysing.md
      - From a study's file to a paper's tables: studies.md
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
      - The ledger: ledger.md
      - Upgrading: upgrading.md
      - Performance: performance.md
      - Scale: scale.md
  - What can go wrong:
      - Threat model: threat-model.md
      - Limits: limits.md
      - Known issues: known-issues.md
  - Reference:
      - Commands: commands.md
      - Settings: settings.md
      - Metrics and logs: monitoring.md
      - Glossary: glossary.md
  - For developers:
      - The protocol: protocol.md
      - The shared pass: shared-pass.md
      - Hostile input: hostile-input.md
      - The fits in detail: developers/numerics.md
      - The disclosure rules in full: developers/disclosure-rules.md
      - How the sites are compared: developers/site-checks.md
      - The imputation model: developers/imputation-model.md
      - Lost sites and repeated submissions: developers/scheduling.md
      - Amendments, keys and the audit log: developers/membership.md
      - Inside the ledger: developers/ledger.md
      - Exports and verification: developers/exports.md
      - The web page: developers/web-page.md
      - Stored formats: developers/stored-formats.md
      - How each promise is checked: developers/promises.md
      - Fault tests: developers/faults.md
      - Simulation: developers/simulation.md
