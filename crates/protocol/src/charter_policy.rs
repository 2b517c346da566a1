//! Gives a disclosure policy to a charter of release 0.1.0, which had thresholds instead.

use toml::{Table, Value};

/// The thresholds that policies replaced, each with the value that turned its rule off.
const REPLACED_THRESHOLDS: [(&str, f64); 3] =
    [("min_difference", 0.0), ("max_site_share", 1.0), ("max_leverage", 1.0)];

/// Returns the text of an equivalent charter with a policy, or `None` if `text` is not a charter of
/// release 0.1.0.
///
/// The policy is `none` if the replaced rules were all off, or if there are too few sites for any
/// other policy, and otherwise `standard`. In the second case no scan runs until an amendment
/// confirms it. The groups and `min_carriers` stay as they are.
/// Every analyst becomes an approver, since each could already request a freeze, and nothing is
/// admitted until an approver has rebuilt the history.
pub(crate) fn add_if_missing(text: &str) -> Option<String> {
    let mut charter: Table = text.parse().ok()?;
    let analysts = charter.get("analysts")?.as_array()?.iter();
    let names: Vec<_> = analysts.filter_map(|analyst| analyst.get("name").cloned()).collect();
    let has_enough_sites = charter.get("sites")?.as_array()?.len() >= cofit_disclosure::MIN_SITES;
    let rules = charter.get_mut("rules")?.as_table_mut().filter(|r| !r.contains_key("policy"))?;
    let has_checks = had_checks(rules)?;
    rules.retain(|name, _| REPLACED_THRESHOLDS.iter().all(|(replaced, _)| *replaced != name));
    let policy = if has_checks && has_enough_sites { "standard" } else { "none" };
    rules.insert("policy".into(), policy.into());
    rules.entry("min_group_size").or_insert(Value::Integer(3));
    charter.entry("approvers").or_insert(Value::Array(names));
    toml::to_string(&charter).ok()
}

/// Returns whether any of the replaced rules was on, or `None` if these `rules` do not have them.
pub(crate) fn had_checks(rules: &Table) -> Option<bool> {
    let mut has_checks = false;
    for (name, off) in REPLACED_THRESHOLDS {
        let value = rules.get(name)?;
        has_checks |= value.as_float().or(value.as_integer().map(|whole| whole as f64))? != off;
    }
    Some(has_checks)
}
