//! The SQLite file of the embedded server. It holds the latest state and no history.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use pinrank_core::{Error, Result};
use rusqlite::{Connection, ErrorCode, Row, params};

use crate::local::{Change, DurableState, PendingCommit};
use crate::{CatalogLeaseId, Event, KeyValue};

const FORMAT_VERSION: i64 = 1;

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
    INSERT INTO counters VALUES (1, 0);";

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
}

impl Database {
    /// Opens or creates the file, locks it and reads its state.
    pub(super) fn open(path: &Path) -> Result<(Self, DurableState)> {
        create_private_file(path).map_err(Error::invalid_argument)?;
        let connection = Connection::open(path).map_err(convert_error)?;
        let mut database = Self { connection };
        let version = database.initialize_schema().map_err(convert_error)?;
        if version != FORMAT_VERSION {
            return Err(Error::invalid_argument(format!(
                "it has format version {version}; this build reads version {FORMAT_VERSION}"
            )));
        }
        let state = database.read_state().map_err(convert_error)?;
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
        }
        transaction.execute("UPDATE counters SET revision = ?", [last_commit.revision])?;
        transaction.commit()?;
        let mut changes = commits.iter().flat_map(|commit| &commit.changes);
        if changes.any(|change| matches!(change, Change::Compact)) {
            // The write-ahead log holds the earlier versions of pages.
            self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        }
        Ok(())
    }

    /// Creates the tables in an empty file, and returns the file's format version.
    fn initialize_schema(&mut self) -> rusqlite::Result<i64> {
        self.connection.busy_timeout(Duration::ZERO)?;
        self.connection.execute_batch(SETTINGS)?;
        let transaction =
            self.connection.transaction_with_behavior(rusqlite::TransactionBehavior::Exclusive)?;
        if !transaction.prepare("SELECT 1 FROM sqlite_schema")?.exists([])? {
            transaction.execute_batch(SCHEMA)?;
            transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
        }
        let version = transaction.pragma_query_value(None, "user_version", |row| row.get(0))?;
        transaction.commit()?;
        Ok(version)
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
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => Error::data_corrupted(error),
        _ => Error::unavailable(error),
    }
}
