//! Reads `synchronous_standby_names`, since an ordinary role sees only the names of the replicas
//! that are connected, and not whether they count as synchronous.

/// Returns whether the `connected` replicas are enough for a commit under this setting.
pub(super) fn are_enough(setting: &str, connected: &[String]) -> bool {
    let (wanted, names) = match setting.trim().strip_suffix(')').and_then(|s| s.split_once('(')) {
        Some((method, names)) => {
            (method.trim_matches(|c: char| !c.is_ascii_digit()).parse().unwrap_or(1), names)
        }
        None => (usize::from(!setting.trim().is_empty()), setting),
    };
    let is_listed = |replica: &&String| {
        let mut names = names.split(',').map(|name| name.trim().trim_matches('"'));
        names.any(|name| name == "*" || name.eq_ignore_ascii_case(replica))
    };
    connected.iter().filter(is_listed).count() >= wanted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_the_setting_is_read() {
        let connected = ["one".to_owned(), "Node-2".to_owned()];
        for setting in
            ["", "*", "x, ONE", "ANY 1 (\"node-2\", x)", "2(*)", "first 2 (one,\"Node-2\")"]
        {
            assert!(are_enough(setting, &connected), "{setting}");
        }
        for setting in ["absent", "ANY 3 (*)", "2 (one, x)", "FIRST 1 (x, y)"] {
            assert!(!are_enough(setting, &connected), "{setting}");
        }
        assert!(are_enough("", &[]) && !are_enough("ANY 1 (*)", &[]));
    }
}
