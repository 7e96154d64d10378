//! A cluster in a temporary directory, which is also the working and state directory of commands.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use arrow::array::RecordBatch;
use parquet::arrow::ArrowWriter;
use pinrank_bench::ClusterHarness;
use serde_json::{Value, json};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_pinrank");

pub struct Shell {
    pub cluster: Option<ClusterHarness>,
    pub variables: Vec<(&'static str, String)>,
    directory: TempDir,
}

impl Shell {
    pub fn without_cluster() -> Self {
        Self { cluster: None, variables: Vec::new(), directory: TempDir::new().unwrap() }
    }

    pub async fn start() -> Self {
        Self::start_with(1, &[]).await
    }

    pub async fn start_with(node_count: usize, options: &[&str]) -> Self {
        Self::without_cluster().start_cluster(node_count, options).await
    }

    /// Starts a cluster in the directory `data`, which may exist.
    pub async fn start_cluster(mut self, node_count: usize, options: &[&str]) -> Self {
        let options = [&["--search-threads=1"], options].concat();
        let cluster =
            ClusterHarness::start(Path::new(BINARY), &self.get_path("data"), node_count, &options)
                .await
                .unwrap();
        let urls = Vec::from_iter(cluster.manifest().nodes.iter().map(|node| node.flight.clone()));
        self.variables = vec![
            ("PINRANK_URL", urls.join(",")),
            ("PINRANK_TOKEN", cluster.manifest().token.clone()),
        ];
        self.cluster = Some(cluster);
        self
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Splits `line` at spaces, except between double quotes.
    pub fn create_command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        for (index, part) in line.split('"').enumerate() {
            command.args(if index % 2 == 1 {
                vec![part]
            } else {
                part.split_whitespace().collect()
            });
        }
        command
            .env_clear()
            .env("XDG_STATE_HOME", self.get_path("state"))
            .envs(self.variables.clone());
        command.current_dir(&self.directory).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Runs a command that must succeed, and returns its output.
    #[track_caller]
    pub fn run_command(&self, line: &str) -> String {
        let output = self.create_command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn read_rows(&self, line: &str) -> Vec<Value> {
        self.run_command(&format!("{line} --json"))
            .lines()
            .map(|row| row.parse().unwrap())
            .collect()
    }

    #[track_caller]
    pub fn read_result(&self, line: &str) -> Value {
        let [result] = self.read_rows(line).try_into().unwrap();
        result
    }

    #[track_caller]
    pub fn read_ids(&self, line: &str) -> Vec<i64> {
        self.read_rows(line)
            .iter()
            .map(|row| row["id"].as_str().unwrap().parse().unwrap())
            .collect()
    }

    #[track_caller]
    pub fn assert_failure(&self, line: &str, expected_message: &str) {
        let output = self.create_command(line).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success(), "{line} succeeded");
        assert!(
            message.contains(expected_message) && !message.contains("panicked"),
            "{line}: {message}"
        );
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::create_dir_all(self.get_path(name).parent().unwrap()).unwrap();
        std::fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn write_json_lines(&self, name: &str, rows: impl IntoIterator<Item = Value>) {
        self.write_file(name, String::from_iter(rows.into_iter().map(|row| format!("{row}\n"))));
    }

    pub fn write_parquet(&self, name: &str, batch: &RecordBatch) {
        let mut writer =
            ArrowWriter::try_new(File::create(self.get_path(name)).unwrap(), batch.schema(), None)
                .unwrap();
        writer.write(batch).unwrap();
        writer.close().unwrap();
    }

    pub fn list_directory(&self, name: &str) -> Vec<PathBuf> {
        self.get_path(name)
            .read_dir()
            .into_iter()
            .flatten()
            .map(|entry| entry.unwrap().path())
            .collect()
    }

    /// Imports the rows `ids` into table `photos`.
    pub fn import_photos(&self, ids: Range<i64>) {
        self.write_json_lines("photos.jsonl", ids.map(create_photo));
        self.run_command("import photos photos.jsonl --metric dot");
    }
}

pub fn create_photo(id: i64) -> Value {
    json!({"id": id, "embedding": [id, 1], "caption": format!("photo {id}"), "year": 2000 + id, "path": format!("{id}.jpg")})
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start_time = std::time::Instant::now();
    while !condition() {
        assert!(start_time.elapsed().as_secs() < 120, "the condition is still false");
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
}
