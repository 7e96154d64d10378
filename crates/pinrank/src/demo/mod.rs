//! `pinrank demo`: a verified batch on a temporary cluster, under writes and a paused worker.

mod archive;
mod batch;
mod picture;

use std::pin::pin;
use std::time::Instant;

use anyhow::Result;
use clap::{Args, Parser};
use futures::FutureExt;
use pinrank_client::api::{CreateTable, CreateToken, Role, SetDisplay};
use pinrank_client::{Client, ClientOptions};

use self::archive::{
    Archive, BLOB_COLUMN, CAPTION_COLUMN, INITIAL_ROW_COUNT, RIGHTS_COLUMN, USABLE_RIGHTS,
    VECTOR_COLUMN,
};
use crate::cluster::{ClusterOptions, LocalCluster};
use crate::process::listen_for_stop_signal;

const TABLE_NAME: &str = "photos";

#[derive(Args)]
pub struct DemoCommand {
    /// Keep the cluster running afterwards, and print the URL of its web page
    #[arg(long)]
    serve: bool,
    /// The first of the consecutive ports to use, or 0 for free ones
    #[arg(long, default_value_t = 0)]
    port: u16,
}

impl DemoCommand {
    pub async fn run(self) -> Result<()> {
        let (mut stop_signal, start_time) = (pin!(listen_for_stop_signal()?), Instant::now());
        let directory = tempfile::TempDir::with_prefix("pinrank-demo-")?;
        let arguments = [
            "up",
            &format!("--port={}", self.port),
            &format!("--data-dir={}", directory.path().display()),
        ];
        let cluster = match LocalCluster::start(&ClusterOptions::try_parse_from(arguments)?).await {
            // Ctrl-C also reaches the nodes, which makes their start fail.
            Err(_) if stop_signal.as_mut().now_or_never().is_some() => return Ok(()),
            outcome => outcome?,
        };
        let (node_count, path) = (cluster.manifest().nodes.len(), directory.path().display());
        println!("Started {node_count} node processes in {path} ({:.2?}).", start_time.elapsed());

        let outcome = tokio::select! {
            biased;
            () = stop_signal => Ok(()),
            outcome = self.use_cluster(&cluster) => outcome,
        };
        cluster.stop().await;
        directory.close()?;
        println!("Stopped the cluster and removed its data.");
        outcome
    }

    async fn use_cluster(&self, cluster: &LocalCluster) -> Result<()> {
        let (manifest, start_time) = (cluster.manifest(), Instant::now());
        let urls: Vec<_> = manifest.nodes.iter().map(|node| &node.flight).collect();
        let client = Client::connect(&urls, ClientOptions::new(&manifest.token)).await?;

        let archive = tokio::task::spawn_blocking(Archive::generate).await??;
        let definition = CreateTable {
            table: TABLE_NAME.to_owned(),
            vector_column: VECTOR_COLUMN.to_owned(),
            blob_columns: vec![BLOB_COLUMN.to_owned()],
            ..CreateTable::default()
        };
        let table =
            client.create_table(definition, archive.rows.slice(0, INITIAL_ROW_COUNT)).await?;
        // The pictures are small enough to be their own thumbnails.
        let display = SetDisplay {
            table: TABLE_NAME.to_owned(),
            caption_column: Some(CAPTION_COLUMN.to_owned()),
            thumbnail_column: Some(BLOB_COLUMN.to_owned()),
            image_column: Some(BLOB_COLUMN.to_owned()),
            rights_column: Some(RIGHTS_COLUMN.to_owned()),
            usable_values: vec![USABLE_RIGHTS.into()],
        };
        client.call_action(&display).await?;
        println!(
            "Generated and loaded {INITIAL_ROW_COUNT} photos with captions and rights ({:.2?}).",
            start_time.elapsed()
        );

        batch::demonstrate_batch(&table, &archive, manifest.nodes[1].pid).await?;
        if !self.serve {
            return Ok(());
        }
        let token = client
            .call_action(&CreateToken {
                role: Role::Read,
                name: "demo page".to_owned(),
                tables: None,
                reference_prefixes: Vec::new(),
                ttl_seconds: None,
            })
            .await?
            .token;
        // The link ranks by the first ingested photo, which the demo's writes have not deleted.
        println!(
            "Browse the archive (Ctrl-C stops the demo):\n\n  {}/#token={token}&table={TABLE_NAME}&like={INITIAL_ROW_COUNT}\n",
            manifest.nodes[0].http
        );
        println!(
            "The nodes' URLs and an admin token are in {}.",
            cluster.manifest_path().display()
        );
        std::future::pending().await
    }
}
