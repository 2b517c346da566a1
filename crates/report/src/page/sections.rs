//! The sections of the HTML report, each rendered by one method.

use cofit_core::Method;

use super::Report;
use super::html::{grouped, note, rounded, scientific_p, table};
use crate::export::method_name;
use crate::plot::escape;
use crate::provenance::PROGRAM;
use crate::signals::{region_spans, without_estimate};
use crate::summary::{Locus, MAX_LOCUS_GAP_BASES, caveat_regions, inflation_by_frequency};

/// The number of loci shown at first. Further ones are in a collapsed table.
const MAX_EXPANDED_LOCI: usize = 25;
/// The number of loci in both tables together, which bounds the page's size.
const MAX_LISTED_LOCI: usize = 2000;

/// Cuts a long name or allele, and gives its length, since the start alone may be another variant's.
fn shortened(text: &str, limit: usize) -> String {
    match text.chars().count() {
        length if length > limit => format!("{text:.limit$}… ({length})"),
        _ => text.into(),
    }
}

impl Report<'_> {
    pub(super) fn overview(&self) -> String {
        let (provenance, full) = (&self.results.provenance, self.results.full_site_set());
        let mut words = vec![format!("Scan {}", provenance.scan)];
        words.extend(self.results.name.clone());
        words.extend(provenance.field("stratum").map(|stratum| format!("stratum {stratum}")));
        words.extend(provenance.field("model").map(|model| format!("{model} regression")));
        words.extend(provenance.field("consortium").map(String::from));
        let loci = if self.loci.len() == 1 { "significant locus" } else { "significant loci" };
        let figures = [
            (full.map(|site_set| grouped(site_set.people)), "people"),
            (full.and_then(|site_set| site_set.cases).map(grouped), "cases"),
            (full.and_then(|site_set| site_set.controls()).map(grouped), "controls"),
            (full.map(|site_set| site_set.sites.len().to_string()), "sites"),
            (Some(grouped(self.status_counts.fitted())), "estimates"),
            (Some(grouped(self.status_counts.withheld)), "withheld"),
            (Some(grouped(self.loci.len() as u64)), loci),
            (self.inflation.map(|found| format!("{:.3}", found.lambda)), "genomic inflation"),
        ];
        let figures = figures.map(|(figure, label)| {
            figure.map_or_else(String::new, |figure| format!("<div><b>{figure}</b>{label}</div>"))
        });
        note(&escape(&words.join(" · ")))
            + r#"<div class="figures">"#
            + &figures.concat()
            + "</div>"
    }

    pub(super) fn warnings(&self) -> String {
        let (results, status_counts) = (self.results, &self.status_counts);
        let reduced = results.site_sets().iter().filter(|site_set| results.is_reduced(site_set));
        let counted = [
            (status_counts.pending, "have no result yet, so this report is partial"),
            (
                status_counts.refused,
                "were refused because a site was lost; <code>cofit scan resume</code> runs them again",
            ),
            (
                reduced.map(|site_set| site_set.rows).sum(),
                "were run on fewer sites, and so with less power",
            ),
        ];
        let counted = counted.into_iter().filter(|(count, _)| *count > 0);
        let mut warnings: Vec<_> =
            counted.map(|(count, what)| format!("{} variants {what}.", grouped(count))).collect();
        warnings.extend(results.scope().map(|scope| escape(&scope)));
        for notice in results.notices.iter().chain(&results.counts().notices()) {
            warnings.extend(Some(escape(notice)).filter(|notice| !warnings.contains(notice)));
        }
        warnings.iter().map(|warning| format!("<p class=\"warning\">{warning}</p>\n")).collect()
    }

    pub(super) fn associations(&self) -> String {
        let mut html = format!("<h2>Associations</h2>\n{}", self.manhattan.svg);
        html += &note(
            "The dashed line is <i>P</i> = 5 × 10<sup>−8</sup>. \
             Where the axis is broken, it is logarithmic above the break.",
        );
        html += "<h2>Lead variants</h2>\n";
        if self.status_counts.fitted() == 0 {
            return html + "<p>No variant has an estimate.</p>";
        } else if self.loci.is_empty() {
            return html + "<p>No variant reaches genome-wide significance.</p>";
        }
        html += &note(&format!(
            "Significant variants within {} kb of each other are one locus, whatever their linkage. \
             Effects and frequencies are those of ALT. The last column counts the variants around a \
             locus that are withheld or have no estimate. If one of them is causal, the lead and any \
             credible set are only its proxies.",
            MAX_LOCUS_GAP_BASES / 1000
        ));
        let listed = &self.loci[..self.loci.len().min(MAX_LISTED_LOCI)];
        let (shown, collapsed) = listed.split_at(listed.len().min(MAX_EXPANDED_LOCI));
        html += &self.lead_table(shown);
        if !collapsed.is_empty() {
            let (count, rest) = (grouped(collapsed.len() as u64), self.lead_table(collapsed));
            html += &format!("<details><summary>The next {count} loci</summary>{rest}</details>");
        }
        html
    }

    fn lead_table(&self, loci: &[Locus]) -> String {
        let spans = region_spans(&self.results.list, self.loci.clone());
        let row = |locus: &Locus| {
            let (variant, status) =
                (self.results.list.get(locus.lead), self.results.get(locus.lead));
            let estimate = status.estimate()?;
            let span = spans.iter().find(|span| span.variants.contains(&locus.lead));
            let around = span.map_or(0..0, |span| span.variants.clone());
            let is_linear = estimate.method == Method::LeastSquares;
            Some([
                escape(&shortened(variant.id, 30)),
                escape(&format!("{}:{}", variant.chromosome, variant.position)),
                escape(&[variant.reference, variant.alternate].map(|a| shortened(a, 10)).join("/")),
                rounded(status.calls()?.alt_frequency),
                rounded(estimate.beta),
                rounded(estimate.se),
                if is_linear { "–".into() } else { rounded(estimate.beta.exp()) },
                scientific_p(estimate.log10p),
                grouped(status.site_set()?.people),
                method_name(estimate.method).into(),
                grouped(locus.significant),
                grouped((locus.end - locus.start).div_ceil(1000)),
                grouped(without_estimate(around, |at| self.results.get(at)).count() as u64),
            ])
        };
        let headings = [
            "Variant",
            "Position",
            "REF/ALT",
            "#Freq.",
            "#Beta",
            "#SE",
            if self.results.provenance.field("model") == Some("cox") { "#HR" } else { "#OR" },
            "#<i>P</i>",
            "#N",
            "Method",
            "#Significant",
            "#Span (kb)",
            "#No estimate",
        ];
        table(headings, loci.iter().filter_map(row))
    }

    pub(super) fn calibration(&self) -> String {
        let strata = [("5% or more", 0.05..1.0), ("1% to 5%", 0.01..0.05), ("Under 1%", 0.0..0.01)];
        let strata =
            strata.map(|(name, minor)| (name, inflation_by_frequency(self.results, minor)));
        let rows =
            [("Any", self.inflation)].into_iter().chain(strata).filter_map(|(name, found)| {
                Some([name.into(), grouped(found?.variants), format!("{:.3}", found?.lambda)])
            });
        let table = table(["Minor allele frequency", "#Variants", "#λ<sub>GC</sub>"], rows);
        let note = note(
            "λ<sub>GC</sub> is the median test statistic over its value under no association. It rises \
             with polygenicity, and with confounding by ancestry or by site. The grey band holds 95% \
             of independent null tests at each rank.",
        );
        let plot = &self.qq.svg;
        format!("<h2>Calibration</h2>\n<div class=\"beside\">{plot}<div>{table}{note}</div></div>")
    }

    pub(super) fn outcomes(&self) -> String {
        let status_counts = &self.status_counts;
        let withheld = format!("Withheld: {}", self.results.counts().withheld_reasons());
        let outcomes = [
            (status_counts.maximum_likelihood, "OK", "Fitted by maximum likelihood"),
            (status_counts.log_f, "OK", "Fitted with the log-F penalty"),
            (status_counts.firth, "OK", "Fitted with Firth's penalty"),
            (status_counts.least_squares, "OK", "Fitted by least squares"),
            (status_counts.withheld, "WITHHELD", &withheld),
            (status_counts.collinear, "COLLINEAR", "Explained by the covariates"),
            (
                status_counts.no_convergence,
                "NO_CONVERGENCE",
                "No estimate to the promised precision",
            ),
            (status_counts.refused, "REFUSED", "A site was lost"),
            (status_counts.pending, "–", "Not run yet"),
        ];
        let total = outcomes.iter().map(|(count, ..)| count).sum::<u64>() as f64;
        let rows =
            outcomes.into_iter().filter(|(count, ..)| *count > 0).map(|(count, status, what)| {
                let share = format!("{}%", rounded(100.0 * count as f64 / total));
                [status.into(), what.into(), grouped(count), share]
            });
        let table = table(["Status", "Meaning", "#Variants", "#Share"], rows);
        format!("<h2>Variants by status</h2>\n{table}")
    }

    pub(super) fn site_sets(&self) -> String {
        let results = self.results;
        let rows =
            results.site_sets().iter().filter(|site_set| site_set.rows > 0).map(|site_set| {
                let without: Vec<_> = results.lost_sites(site_set).map(|s| s.as_str()).collect();
                let sites = match without.as_slice() {
                    [] => site_set.label.replace(',', ", "),
                    without => format!("All but {}", without.join(", ")),
                };
                let [cases, controls] = [site_set.cases, site_set.controls()]
                    .map(|count| count.map_or("–".into(), grouped));
                [escape(&sites), grouped(site_set.people), cases, controls, grouped(site_set.rows)]
            });
        let mut html = "<h2>Site sets</h2>\n".to_owned()
            + &table(["Sites", "#People", "#Cases", "#Controls", "#Variants"], rows);
        let regions = caveat_regions(results);
        if !regions.is_empty() {
            let rows = regions.iter().map(|region| {
                let [first, last] = [region.first, region.last].map(|at| results.list.get(at));
                let (from, to) = (grouped(first.position), grouped(last.position));
                let what = region.caveat.label().into();
                [what, escape(first.chromosome), from, to, grouped(region.variants)]
            });
            html += &table(
                ["Not on the full site set", "Chromosome", "#From", "#To", "#Variants"],
                rows,
            );
        }
        html
    }

    pub(super) fn provenance(&self) -> String {
        let provenance = &self.results.provenance;
        let fields = provenance.fields.iter().filter(|(_, value)| !value.is_empty());
        let rows = fields.map(|(name, value)| {
            [escape(&name.replace('_', " ")), escape(value).replace(',', ",<wbr>")]
        });
        let footer = note(&format!(
            "Written by {PROGRAM}. Exact results can tell case status to someone who holds a \
             participant's genome, so treat them as controlled-access data."
        ));
        format!("<h2>Provenance</h2>\n{}{footer}", table(["Scan", &escape(&provenance.scan)], rows))
    }
}
