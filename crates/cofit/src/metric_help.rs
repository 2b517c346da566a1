//! Describes every metric. Nodes serve these texts as Prometheus's help, and the tables of
//! `docs/monitoring.md` are generated from them.

/// The name and the help of each metric, under the roles that record it.
const METRICS: &[(&str, &[(&str, &str)])] = &[
    (
        "every role",
        &[
            ("cofit_info", "1, with the `role`, `version` and `protocol`"),
            ("cofit_allocated_bytes", "The memory that the node has allocated"),
            ("cofit_allocated_peak_bytes", "The most that it has had allocated at once"),
        ],
    ),
    (
        "coordinator",
        &[
            (
                "cofit_site_ready",
                "1 if the `site` is connected, can write, and has its rows and genotypes",
            ),
            ("cofit_site_worker_threads", "The worker threads of each `site`"),
            (
                "cofit_site_pending_rounds",
                "The rounds that wait for each `site`. The highest sets the pace",
            ),
            ("cofit_site_received_bytes_total", "The bytes from each `site`"),
            ("cofit_scans", "The scans in each `state`"),
            ("cofit_published_variants_total", "The rows that it has published"),
            ("cofit_relayed_jobs_total", "The jobs that it has run for another coordinator"),
            ("cofit_ledger_ok", "1 if the ledger is current, and its last write worked"),
            ("cofit_ledger_entries", "The ledger's entries"),
            ("cofit_ledger_witnessed_entries", "The entries that half of the sites have stored"),
            ("cofit_scans_lacking_copies", "The scans with too few copies at the sites"),
            (
                "cofit_scans_lacking_archives",
                "The retired scans that too few keepers' archives are known to have",
            ),
            ("cofit_copied_batches_total", "The batches sent to keepers in the background"),
        ],
    ),
    (
        "coordinator and gateway",
        &[
            (
                "cofit_paced_messages_total",
                "The messages of long scans that were slowed for a look-up",
            ),
            (
                "cofit_repeated_pieces_total",
                "The pieces of messages that were sent again by another connection",
            ),
        ],
    ),
    ("gateway and worker", &[("cofit_link_up", "1 if the link to the `peer` is up")]),
    (
        "gateway",
        &[
            (
                "cofit_extra_connections_total",
                "The further connections that it has opened because a link lost packets",
            ),
            ("cofit_ledger_copy_bytes", "The size of its copy of the ledger"),
            (
                "cofit_ledger_copy_failing",
                "Whether that copy fails its checks, and so does not count",
            ),
            ("cofit_ledger_copy_free_bytes", "The room that its quota and disk leave"),
            ("cofit_workers", "The connected workers"),
            ("cofit_worker_threads", "The workers' threads, or 0 while some chunk has no worker"),
            ("cofit_pending_tasks", "The workers' unfinished tasks. If it stays high, add workers"),
            (
                "cofit_worker_requests_overdue_total",
                "The requests repeated because a worker was slow",
            ),
            (
                "cofit_worker_relative_speed",
                "The speed of each `worker` beside the others. Below 0.6, `cofit doctor` names it",
            ),
            ("cofit_chunks_lent_total", "The chunks copied from a busy worker to an idle one"),
            ("cofit_models_built_total", "The scans' models that it has built"),
            ("cofit_designs_sent_total", "The models sent to workers"),
            ("cofit_design_bytes_sent_total", "The bytes of models sent to workers"),
            ("cofit_uploads_total", "The masked vectors sent"),
            ("cofit_upload_bytes_total", "The masked bytes sent"),
            ("cofit_jobs_total", "The jobs by `outcome`: `signed`, `declined` or `broken`"),
            (
                "cofit_epochs_total",
                "The fresh sets of keys. It rises whenever any site's link breaks",
            ),
            (
                "cofit_write_failures_total",
                "The disconnections because `state_dir` could not be written",
            ),
        ],
    ),
    (
        "worker",
        &[
            ("cofit_worker_requests_total", "The requests by `outcome`: `done` or `failed`"),
            ("cofit_worker_designs_total", "The models that were new to it"),
            ("cofit_worker_memory_waits_total", "The times that work has waited for memory"),
            ("cofit_worker_designs_dropped_total", "The models dropped to stay within `memory_mb`"),
            (
                "cofit_worker_reads_ahead_total",
                "The chunks read ahead, by `stage`: `made`, and then `used` from the disk or `awaited` by a request before they were done",
            ),
            ("cofit_worker_read_ahead_bytes", "The disk space of the chunks read ahead"),
            (
                "cofit_worker_reads_from_files_total",
                "The chunks read from files, for an absent worker",
            ),
        ],
    ),
];

/// Gives the installed recorder the help of every metric. Only a counter's name ends in `_total`.
pub(crate) fn describe_all() {
    for &(name, help) in METRICS.iter().flat_map(|(_roles, metrics)| *metrics) {
        if name.ends_with("_total") {
            metrics::describe_counter!(name, help);
        } else {
            metrics::describe_gauge!(name, help);
        }
    }
}
