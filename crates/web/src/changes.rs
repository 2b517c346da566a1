//! Tells a page which fields of a long list have changed since it last asked.
//!
//! The page polls every second. With thousands of scans, the whole list would take megabytes each time.

use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Map, Value};

/// The latest state of a list, with the version at which each field last changed.
pub(crate) struct ChangingList(Mutex<Versions>);

struct Versions {
    /// The version since which items have only been added at the end. An earlier one gets the whole list.
    first: u64,
    newest: u64,
    items: Vec<Item>,
}

struct Item {
    key: String,
    added: u64,
    /// Each field's name, value and version.
    fields: Vec<(String, Value, u64)>,
}

/// What a page must apply to its copy of a list.
#[derive(Serialize)]
pub(crate) struct Changes {
    /// What the page sends with its next request.
    version: u64,
    /// Whether the page must first empty its copy.
    is_whole: bool,
    /// The key and the changed fields of each item that has any, or is new, in the list's order.
    items: Vec<(String, Map<String, Value>)>,
}

impl Default for ChangingList {
    /// Begins at a random version, so that a page's version from another process gets the whole list.
    /// JavaScript holds integers exactly up to 2^53.
    fn default() -> Self {
        let first = 1 + (getrandom::u64().expect("the operating system gives random bytes") >> 12);
        Self(Mutex::new(Versions { first, newest: first, items: Vec::new() }))
    }
}

impl ChangingList {
    /// Takes the list's present `items`, and returns the changes for a page that has the version `since`.
    /// A field that an item no longer has becomes null.
    pub(crate) fn update(&self, items: Vec<(String, Map<String, Value>)>, since: u64) -> Changes {
        let list = &mut *self.0.lock();
        list.newest += 1;
        let version = list.newest;
        let keys = items.iter().map(|(key, _)| key).take(list.items.len());
        if !keys.eq(list.items.iter().map(|item| &item.key)) {
            (list.first, list.items) = (version, Vec::new());
        }
        for (index, (key, fields)) in items.into_iter().enumerate() {
            if index == list.items.len() {
                list.items.push(Item { key, added: version, fields: Vec::new() });
            }
            list.items[index].update(fields, version);
        }
        let is_whole = !(list.first..version).contains(&since);
        let since = if is_whole { 0 } else { since };
        let items = list.items.iter().filter_map(|item| item.changes(since)).collect();
        Changes { version, is_whole, items }
    }
}

impl Item {
    fn update(&mut self, mut fields: Map<String, Value>, version: u64) {
        for (name, value, changed) in &mut self.fields {
            let new = fields.remove(name).unwrap_or_default();
            if new != *value {
                (*value, *changed) = (new, version);
            }
        }
        self.fields.extend(fields.into_iter().map(|(name, value)| (name, value, version)));
    }

    fn changes(&self, since: u64) -> Option<(String, Map<String, Value>)> {
        let changed = self.fields.iter().filter(|&&(.., version)| version > since);
        let changed = Map::from_iter(changed.map(|(name, value, _)| (name.clone(), value.clone())));
        (self.added > since || !changed.is_empty()).then(|| (self.key.clone(), changed))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn each_page_gets_what_has_changed_since_its_own_version() {
        let list = ChangingList::default();
        let poll = |items: &Value, since| {
            let changes = list.update(from_value(items.clone()).unwrap(), since);
            (changes.version, (changes.is_whole, json!(changes.items)))
        };
        let first = json!([["a", {"rows": 1, "left": 9}], ["b", {"rows": 0}]]);
        let (slow, whole) = poll(&first, 0);
        assert_eq!(whole, (true, first.clone()));
        assert_eq!(poll(&first, slow).1, (false, json!([])));

        let second = json!([["a", {"rows": 2}], ["b", {"rows": 0}], ["c", {}]]);
        let changed = (false, json!([["a", {"rows": 2, "left": null}], ["c", {}]]));
        let (quick, changes) = poll(&second, slow);
        assert_eq!(changes, changed);
        assert_eq!(poll(&second, quick).1, (false, json!([])));
        assert_eq!(poll(&second, slow).1, changed);
        assert!(poll(&second, quick + 100).1.0, "that version is another process's");

        let after_loss = json!([["a", {"rows": 2}], ["c", {}]]);
        assert_eq!(poll(&after_loss, quick).1, (true, after_loss.clone()));
        assert_eq!(poll(&after_loss, slow).1, (true, after_loss));
    }
}
