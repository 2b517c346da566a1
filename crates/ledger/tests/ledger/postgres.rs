//! Tests the PostgreSQL back end against rollbacks, missing replicas, stalled clients and TLS
//! errors.

use std::sync::Arc;
use std::time::Duration;

use cofit_ledger::{Ledger, LedgerError, open, open_even_if_damaged};

use crate::conformance::{ALL, batch, batches, event};
use crate::server::Server;

async fn fresh() -> (Server, [Arc<dyn Ledger>; 2]) {
    let server = Server::start();
    let url = server.url();
    let handles = tokio::try_join!(open(&url), open(&url)).unwrap();
    (server, handles.into())
}

conformance!(fresh);

#[tokio::test(start_paused = true)]
async fn a_coordinator_waits_for_a_primary_after_a_command_has_given_up() {
    let port = crate::free_ports(2);
    let url = format!("postgres://cofit@127.0.0.1:{port},127.0.0.1:{}/cofit", port + 1);
    let limit = Duration::from_secs(600);
    assert!(tokio::time::timeout(limit, open(&url)).await.is_ok_and(|opened| opened.is_err()));
    assert!(tokio::time::timeout(limit, open_even_if_damaged(&url)).await.is_err());
}

#[tokio::test]
async fn the_database_itself_refuses_changes() {
    let (server, [ledger, _]) = fresh().await;
    ledger.append(None, vec![batch("a", [0, 1], "rows")]).await.unwrap();
    let client = server.client().await;
    for (sql, refusal) in [
        ("UPDATE cofit.entries SET body = ''", "insert-only"),
        ("DELETE FROM cofit.entries", "insert-only"),
        ("TRUNCATE cofit.claims", "insert-only"),
        ("INSERT INTO cofit.entries SELECT * FROM cofit.entries", "extend the chain"),
        (
            "INSERT INTO cofit.entries
             SELECT 2, hash, hash, kind, name, 0, '[[0,6]]', note, body FROM cofit.entries",
            "already published",
        ),
    ] {
        let error = client.batch_execute(sql).await.unwrap_err();
        assert!(error.as_db_error().unwrap().message().contains(refusal), "{sql}");
    }

    let tamper = "DROP TRIGGER fill_only ON cofit.entries; UPDATE cofit.entries SET body = 'x'";
    client.batch_execute(tamper).await.unwrap();
    assert_eq!(batches(&*ledger, "a", 0, ALL, 0).await, Ok(vec![(1, Vec::new())]));
}

#[tokio::test]
async fn a_server_back_on_an_old_disk_is_noticed() {
    let (server, [ledger, _]) = fresh().await;
    server.restart("cp -a data old");
    let _ = ledger.confirm(0).await; // finds its connection dead
    ledger.append(None, vec![event(None, "1")]).await.unwrap();
    server.restart("rm -r data; mv old data");
    let _ = ledger.confirm(0).await;
    assert!(matches!(ledger.events(0, ALL).await, Err(LedgerError::Corrupt(_))));
    assert!(matches!(ledger.append(None, vec![]).await, Err(LedgerError::Corrupt(_))));
}

#[tokio::test]
async fn a_commit_that_no_replica_has_is_neither_acknowledged_nor_shown() {
    let (server, [writer, reader]) = fresh().await;
    server.restart("echo \"synchronous_standby_names = 'absent'\" >>data/postgresql.conf");
    let _ = writer.witnessed().await;
    let _ = reader.witnessed().await;
    let client = server.client().await;
    let cancel_waits = async {
        let sql =
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        loop {
            client.batch_execute(sql).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let attempts = async {
        // The retries find their key, and their variant, there already.
        for entry in [event(Some("k"), ""), batch("a", [0], "")] {
            for _ in 0..2 {
                let outcome = writer.append(None, vec![entry.clone()]).await;
                assert!(matches!(outcome, Err(LedgerError::Unavailable(_))), "{outcome:?}");
            }
        }
        assert!(matches!(reader.events(0, ALL).await, Err(LedgerError::Unavailable(_))));
        assert!(matches!(reader.published("a").await, Err(LedgerError::Unavailable(_))));
    };
    tokio::select! { () = attempts => {}, () = cancel_waits => {} }
    let visible = client.query("SELECT FROM cofit.entries", &[]).await.unwrap();
    assert_eq!(visible.len(), 2, "the unreplicated entries should be visible on the primary");
}

#[tokio::test]
async fn a_client_stalled_with_the_lock_is_evicted() {
    let (server, [ledger, _]) = fresh().await;
    let stalled = server.client().await;
    stalled.batch_execute("BEGIN; SELECT cofit.enter(0, '')").await.unwrap();
    assert!(matches!(ledger.confirm(0).await, Err(LedgerError::Unavailable(_))));
    ledger.confirm(0).await.unwrap();
}

#[tokio::test]
async fn hosts_that_refuse_or_hang_are_skipped() {
    let server = Server::start();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let hosts = format!("@{},127.0.0.1:1,", silent.local_addr().unwrap());
    open(&server.url().replace('@', &hosts)).await.unwrap().confirm(0).await.unwrap();

    let error = open("postgres://cofit:secret@127.0.0.1:1/x").await.err().unwrap().to_string();
    assert!(error.contains("127.0.0.1:1") && !error.contains("secret"), "{error}");
}

#[tokio::test]
async fn tls_is_used_and_checked_as_the_url_asks() {
    let server = Server::start();
    assert!(open(&format!("{}?sslmode=require", server.url())).await.is_err());
    server.restart(
        r#"new="owned openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        for ca in right wrong; do $new -subj /CN=ca -keyout $ca.key -out $ca.pem; done
        $new -subj /CN=server -CA right.pem -CAkey right.key -addext subjectAltName=DNS:localhost \
            -addext basicConstraints=CA:false -keyout data/server.key -out data/server.crt
        echo "ssl = on" >>data/postgresql.conf
        echo "hostssl all all all trust" >data/pg_hba.conf"#,
    );
    let roots = format!("sslrootcert={}", server.path().display());
    for (host, options, opens) in [
        ("127.0.0.1", "disable".into(), false),
        ("127.0.0.1", "require".into(), true),
        ("localhost", format!("verify-full&{roots}/right.pem"), true),
        ("127.0.0.1", format!("verify-full&{roots}/right.pem"), false),
        ("127.0.0.1", format!("verify-ca&{roots}/right.pem"), true),
        ("localhost", format!("verify-ca&{roots}/wrong.pem"), false),
        ("localhost", "verify-full".into(), false),
    ] {
        let url = format!("{}?sslmode={options}", server.url().replace("127.0.0.1", host));
        let error = open(&url).await.err();
        assert_eq!(error.is_none(), opens, "{url}: {error:?}");
    }
}

/// The table has 200,000 batches, and one pass over their kinds takes longer than a small
/// statement may.
#[tokio::test]
async fn the_events_of_a_large_ledger_on_a_slow_disk_can_be_read() {
    let (server, [ledger, _]) = fresh().await;
    let client = server.client().await;
    let fill = "DROP TRIGGER extend_the_chain ON cofit.entries;
        INSERT INTO cofit.entries SELECT n, sha256(''), sha256(''), 'batch', 'a', 0, '[]', '', ''
        FROM generate_series(1, 200000) AS n";
    client.batch_execute(fill).await.unwrap();
    ledger.append(None, vec![event(None, "ended")]).await.unwrap();
    let slow_down = "ALTER TABLE cofit.entries RENAME TO stored;
        CREATE SEQUENCE passes;
        CREATE FUNCTION slowly(kind text) RETURNS text LANGUAGE plpgsql STABLE AS $$
        BEGIN PERFORM pg_sleep(11) WHERE nextval('passes') = 1; RETURN kind; END $$;
        CREATE VIEW cofit.entries AS SELECT sequence, hash, previous, name, variants, note, body,
            published, CASE sequence WHEN 1 THEN slowly(kind) ELSE kind END AS kind FROM cofit.stored";
    client.batch_execute(slow_down).await.unwrap();
    assert_eq!(ledger.events(0, ALL).await, Ok(vec![(200_001, b"ended".to_vec())]));
}
