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
  - How it works:
      - The pooled fit: pooled-fit.md
      - Masked sums: masked-sums.md
      - The disclosure policy: policy.md
      - How results are kept: durability.md
  - For analysts:
      - A first scan: analysing.md
      - From a study's file to a paper's tables: studies.md
      - Models: models.md
      - Strata, interactions and outside cohorts: strata.md
      - Gene tests: genes.md
      - Exports and reports: results.md
      - When a scan is held: held-scans.md
      - Signals, credible sets and colocalisation: fine-mapping.md
      - Fits and polygenic scores: scores.md
      - The web page: web.md
      - Python: python.md
  - For a site's operator:
      - Joining a consortium: joining.md
      - Preparing data: preparing-data.md
      - Running a site: running-a-site.md
      - When somebody withdraws: withdrawals.md
      - Quality control: quality-control.md
      - Imputation: imputation.md
  - For the organiser:
      - Starting a consortium: operating.md
      - Changing the charter: charter.md
      - Storing the results: ledger.md
      - Backups and recovery: backups.md
      - Upgrading: upgrading.md
      - Performance: performance.md
      - Scale: scale.md
  - What can go wrong:
      - Threat model: threat-model.md
      - Limits: limits.md
      - Known issues: known-issues.md
      - How each promise is checked: promises.md
  - Reference:
      - Commands: commands.md
      - Settings: settings.md
      - How input files are read: input-rules.md
      - Disclosure rules: disclosure.md
      - Metrics and logs: monitoring.md
      - Glossary: glossary.md
  - For developers:
      - The protocol: protocol.md
      - The shared pass: shared-pass.md
