//! Tests that a damaged database passes on what it had published, wherever the damage lies.

use cofit_core::{Digest, LedgerPosition};
use cofit_ledger::maintenance::{forget_restores, marks_for_successor, restored_positions};
use cofit_ledger::{Ledger, open};

use crate::conformance::event;
use crate::server::Server;

/// The end of a longer log that shares nothing with the database.
const OTHER_HISTORY: LedgerPosition = LedgerPosition { sequence: 9000, hash: Digest([7; 32]) };

/// A database of either kind, with a way around its triggers.
enum Database {
    Embedded(tempfile::TempDir),
    Postgres(Server),
}

impl Database {
    fn both() -> [Self; 2] {
        [Self::Embedded(tempfile::tempdir().unwrap()), Self::Postgres(Server::start())]
    }

    fn url(&self) -> String {
        match self {
            Self::Embedded(folder) => folder.path().display().to_string(),
            Self::Postgres(server) => server.url(),
        }
    }

    async fn alter(&self, sql: &str) {
        match self {
            Self::Embedded(folder) => {
                let db = rusqlite::Connection::open(folder.path().join("ledger.sqlite")).unwrap();
                db.execute_batch(&format!("DROP TRIGGER IF EXISTS entries_never_change; {sql}"))
                    .unwrap()
            }
            Self::Postgres(server) => {
                let settings = "SET search_path = cofit; SET session_replication_role = replica";
                server.client().await.batch_execute(&format!("{settings}; {sql}")).await.unwrap()
            }
        }
    }
}

async fn publish(ledger: &dyn Ledger, entries: u64) -> LedgerPosition {
    let events = (0..entries).map(|number| event(None, &number.to_string()));
    let head = ledger.append(None, events.collect()).await.unwrap();
    ledger.confirm(head.sequence).await.unwrap().head
}

/// Sets the database aside as a coordinator does, and returns what its successor must have.
async fn replace(ledger: &dyn Ledger) -> Vec<LedgerPosition> {
    ledger.set_aside(&marks_for_successor(ledger, OTHER_HISTORY).await.unwrap()).await.unwrap();
    restored_positions(ledger).await.unwrap()
}

#[tokio::test]
async fn a_mark_outlives_damage_to_the_table_of_leases() {
    // The rows of a zeroed page vanish in PostgreSQL, and cannot be read in SQLite.
    for database in Database::both() {
        let ledger = open(&database.url()).await.unwrap();
        let published = publish(&*ledger, 3).await;
        assert_eq!(replace(&*ledger).await, [published]);
        for damage in ["DELETE FROM leases", "DROP TABLE leases", "DELETE FROM spare_marks"] {
            database.alter(damage).await;
            assert_eq!(replace(&*ledger).await, [published], "after {damage}");
        }
        database.alter("DELETE FROM leases").await;
        forget_restores(&*ledger).await.unwrap();
        assert_eq!(restored_positions(&*ledger).await, Ok(Vec::new()));
    }
}

#[tokio::test]
async fn the_newest_readable_entry_is_marked_however_many_follow_it() {
    for database in Database::both() {
        let ledger = open(&database.url()).await.unwrap();
        for (readable, unreadable) in [(40, 255), (40, 256), (700, 1500), (1, 600)] {
            let newest = publish(&*ledger, readable).await;
            publish(&*ledger, unreadable).await;
            database
                .alter(&format!("UPDATE entries SET body = hash WHERE sequence > {readable}"))
                .await;
            assert_eq!(replace(&*ledger).await, [newest], "before {unreadable} unreadable entries");
            forget_restores(&*ledger).await.unwrap();
        }
    }
}
