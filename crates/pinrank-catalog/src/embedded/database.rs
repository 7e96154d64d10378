//! The SQLite file of the embedded server. It holds the latest state and no history.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use pinrank_core::{Error, Result};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::types::FromSql;
use rusqlite::{Connection, ErrorCode, Row, params};

use super::state_checksum::StateChecksum;
use crate::local::{Change, DurableState, PendingCommit};
use crate::{CatalogLeaseId, Event, KeyValue, Revision, decode_stored_value};

const FORMAT_VERSION: i64 = 2;

/// Format version 1. A new file is migrated like an existing one.
const SCHEMA: &str = "
    CREATE TABLE counters (revision INTEGER NOT NULL, last_lease_id INTEGER NOT NULL) STRICT;
    CREATE TABLE leases (id INTEGER PRIMARY KEY, ttl_seconds INTEGER NOT NULL) STRICT;
    CREATE TABLE entries (
        key TEXT PRIMARY KEY,
        value BLOB NOT NULL,
        create_revision INTEGER NOT NULL,
        mod_revision INTEGER NOT NULL,
        lease INTEGER
    ) STRICT;
    INSERT INTO counters VALUES (1, 0);
    PRAGMA user_version = 1;";

const MIGRATION_TO_VERSION_2: &str = "
    ALTER TABLE counters ADD COLUMN checksum INTEGER;
    PRAGMA user_version = 2;";

/// In exclusive locking mode the connection keeps its file lock until it is closed.
/// `synchronous = FULL` makes each commit fsync the write-ahead log. `secure_delete` overwrites
/// deleted values, which can belong to erased rows.
const SETTINGS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = ON;
    PRAGMA fullfsync = ON;";

pub(super) struct Database {
    connection: Connection,
    checksum: StateChecksum,
}

impl Database {
    /// Opens or creates the file, locks it, and reads and verifies its state. A file that is refused
    /// stays unchanged.
    pub(super) fn open(path: &Path) -> Result<(Self, DurableState)> {
        create_private_file(path).map_err(Error::invalid_argument)?;
        // A new file has no table, and a crash during a checkpoint can leave it unreadable alone.
        let file_revision = read_revision_without_log(path).unwrap_or(0);
        let connection = Connection::open(path).map_err(convert_error)?;
        let mut database = Self { connection, checksum: StateChecksum::default() };
        let state = database.load_state(file_revision).map_err(|error| match error.code {
            pinrank_core::ErrorCode::DataCorrupted => Error::data_corrupted(format!(
                "{}; if you have replaced the file with a backup, delete '{}-wal', and otherwise \
                 restore a backup",
                error.message,
                path.display()
            )),
            _ => error,
        })?;
        Ok((database, state))
    }

    /// Writes `commits` in one transaction, with one fsync.
    pub(super) fn write_commits(&mut self, commits: &[PendingCommit]) -> rusqlite::Result<()> {
        let Some(last_commit) = commits.iter().rfind(|commit| !commit.changes.is_empty()) else {
            return Ok(());
        };
        let transaction = self.connection.transaction()?;
        for change in commits.iter().flat_map(|commit| &commit.changes) {
            write_change(&transaction, change)?;
            self.checksum.apply_change(change);
        }
        let counters = [last_commit.revision, self.checksum.compute_value(last_commit.revision)];
        transaction.execute("UPDATE counters SET revision = ?, checksum = ?", counters)?;
        transaction.commit()?;
        let mut changes = commits.iter().flat_map(|commit| &commit.changes);
        if changes.any(|change| matches!(change, Change::Compact)) {
            // The write-ahead log holds the earlier versions of pages.
            self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        }
        Ok(())
    }

    /// Creates or migrates the tables, in a transaction that commits only if the state is intact.
    fn load_state(&mut self, file_revision: Revision) -> Result<DurableState> {
        // Closing the connection would otherwise copy a foreign write-ahead log into the file.
        self.set_checkpoint_on_close(false)?;
        let version = self.initialize_schema().map_err(convert_error)?;
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(Error::invalid_argument(format!(
                "it has format version {version}; this build reads versions 1 to {FORMAT_VERSION}"
            )));
        }
        // A damaged index would make later writes miss their rows.
        let outcome: String = self.read_value("PRAGMA integrity_check(1)")?;
        if outcome != "ok" {
            return Err(Error::data_corrupted(outcome.replace('\n', " ")));
        }
        let state = self.read_state().map_err(convert_error)?;
        // The pages of an older log can form a whole earlier state, with a valid checksum.
        if state.revision < file_revision {
            return Err(Error::data_corrupted(format!(
                "it is at revision {file_revision}, but its write-ahead log ends at revision {}",
                state.revision
            )));
        }
        self.checksum = StateChecksum::new(&state);
        let checksum = self.checksum.compute_value(state.revision);
        if version == 1 {
            verify_entries(&state.entries)?;
            // The write-ahead log of a migrated file supplies a checksum, which must not be replaced.
            let update = "UPDATE counters SET checksum = ? WHERE checksum IS NULL";
            self.connection.execute(update, [checksum]).map_err(convert_error)?;
        }
        if self.read_value::<Option<i64>>("SELECT checksum FROM counters")? != Some(checksum) {
            return Err(Error::data_corrupted("its content does not match its checksum"));
        }
        self.connection.execute_batch("COMMIT").map_err(convert_error)?;
        self.set_checkpoint_on_close(true)?;
        Ok(state)
    }

    fn set_checkpoint_on_close(&self, is_enabled: bool) -> Result<()> {
        let outcome = self.connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, !is_enabled);
        outcome.map(drop).map_err(convert_error)
    }

    /// Begins a transaction, creates or migrates the tables, and returns the previous format version.
    fn initialize_schema(&self) -> rusqlite::Result<i64> {
        let connection = &self.connection;
        connection.busy_timeout(Duration::ZERO)?;
        connection.execute_batch(SETTINGS)?;
        connection.execute_batch("BEGIN EXCLUSIVE")?;
        if !connection.prepare("SELECT 1 FROM sqlite_schema")?.exists([])? {
            connection.execute_batch(SCHEMA)?;
        }
        let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        if version == 1 {
            connection.execute_batch(MIGRATION_TO_VERSION_2)?;
        }
        Ok(version)
    }

    fn read_value<T: FromSql>(&self, sql: &str) -> Result<T> {
        self.connection.query_row(sql, [], |row| row.get(0)).map_err(convert_error)
    }

    fn read_state(&self) -> rusqlite::Result<DurableState> {
        let counters = "SELECT revision, last_lease_id FROM counters";
        let (revision, last_lease_id) =
            self.connection.query_row(counters, [], |row| row.try_into())?;
        let leases = self.read_rows("SELECT id, ttl_seconds FROM leases", |row| {
            Ok((CatalogLeaseId(row.get(0)?), row.get(1)?))
        })?;
        let entries = self.read_rows("SELECT * FROM entries", |row| {
            Ok(KeyValue {
                key: row.get("key")?,
                value: row.get::<_, Vec<u8>>("value")?.into(),
                create_revision: row.get("create_revision")?,
                mod_revision: row.get("mod_revision")?,
                lease: row.get::<_, Option<i64>>("lease")?.map(CatalogLeaseId),
            })
        })?;
        Ok(DurableState { revision, last_lease_id, leases, entries })
    }

    fn read_rows<T>(
        &self,
        sql: &str,
        decode_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<Vec<T>> {
        self.connection.prepare(sql)?.query_map([], decode_row)?.collect()
    }
}

/// SQLite ignores the write-ahead log of a file that is opened as immutable.
fn read_revision_without_log(path: &Path) -> rusqlite::Result<Revision> {
    let bytes = path.as_os_str().as_encoded_bytes().iter();
    let encoded_path = String::from_iter(bytes.map(|byte| format!("%{byte:02x}")));
    let connection = Connection::open(format!("file:{encoded_path}?immutable=1&mode=ro"))?;
    connection.query_row("SELECT revision FROM counters", [], |row| row.get(0))
}

/// The values' own checksums are all that a file of format version 1 has.
fn verify_entries(entries: &[KeyValue]) -> Result<()> {
    match entries.iter().find(|entry| decode_stored_value(&entry.key, &entry.value).is_none()) {
        Some(KeyValue { key, .. }) => {
            Err(Error::data_corrupted(format!("key {key:?} does not match its checksum")))
        }
        None => Ok(()),
    }
}

fn write_change(connection: &Connection, change: &Change) -> rusqlite::Result<()> {
    let execute = |sql, values: &[&dyn rusqlite::ToSql]| {
        connection.prepare_cached(sql)?.execute(values).map(drop)
    };
    match change {
        Change::Key(Event::Put(KeyValue { key, value, create_revision, mod_revision, lease })) => {
            execute(
                "REPLACE INTO entries VALUES (?, ?, ?, ?, ?)",
                params![key, &value[..], create_revision, mod_revision, lease.map(|id| id.0)],
            )
        }
        Change::Key(Event::Delete { key, .. }) => {
            execute("DELETE FROM entries WHERE key = ?", params![key])
        }
        Change::GrantLease { id, ttl_seconds } => {
            execute("UPDATE counters SET last_lease_id = ?", params![id.0])?;
            execute("REPLACE INTO leases VALUES (?, ?)", params![id.0, ttl_seconds])
        }
        Change::RevokeLease(id) => execute("DELETE FROM leases WHERE id = ?", params![id.0]),
        Change::Compact => Ok(()),
    }
}

/// Durably creates `path`, readable only by its owner. An existing file is not opened, because
/// closing any descriptor of a file releases the POSIX locks that this process holds on it.
fn create_private_file(path: &Path) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(directory) = path.parent().filter(|_| !path.exists()) else { return Ok(()) };
    fs::create_dir_all(directory)?;
    File::options().append(true).create(true).mode(0o600).open(&path)?;
    File::open(directory)?.sync_all()
}

fn convert_error(error: rusqlite::Error) -> Error {
    match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseBusy) => Error::conflict("it is in use by another process"),
        // An error without a code is a missing row, or a value of another type.
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) | None => {
            Error::data_corrupted(error)
        }
        _ => Error::unavailable(error),
    }
}
