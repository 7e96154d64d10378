"""Keeps the IDs and captions of a table current in a SQLite file, from its change feed.

Set PINRANK_URL and PINRANK_TOKEN, then run: python examples/downstream_copy.py TABLE copy.db
"""

import argparse
import sqlite3
import time
import uuid

import pinrank


def copy_table(table, database):
    """Replace the copy with the latest version, which costs less than a feed from version 0."""
    with table.scan(columns=["caption"]) as result, database:
        database.execute("DELETE FROM photos")
        for batch in result:
            database.executemany("INSERT INTO photos VALUES (:id, :caption)", batch.to_pylist())
        position = (result.table_id, result.version)
        database.execute("REPLACE INTO position VALUES (0, ?, ?, NULL)", position)
    print(f"copied version {result.version}")


def apply_changes(table, database):
    """Commit each cursor with its rows, so that a restart continues exactly there."""
    query = "SELECT table_id, version, cursor FROM position"
    table_id, version, cursor = database.execute(query).fetchone()
    start = {"cursor": cursor} if cursor else {"from_version": version}
    with table.changes(**start, columns=["caption"]) as feed, database:
        if feed.table_id != table_id:
            raise pinrank.NotFoundError(f"another table has taken the name {table.name}")
        for row in (row for batch in feed for row in batch.to_pylist()):
            if row["_change_type"] in ("insert", "update"):
                database.execute("REPLACE INTO photos VALUES (:id, :caption)", row)
            else:
                database.execute("DELETE FROM photos WHERE id = :id", row)
            if row["_cursor"]:
                database.execute("UPDATE position SET cursor = :_cursor", row)
                database.commit()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table")
    parser.add_argument("database")
    parser.add_argument("--once", action="store_true", help="exit when the copy is current")
    arguments = parser.parse_args()
    table = pinrank.connect().open_table(arguments.table)
    sqlite3.register_adapter(uuid.UUID, str)
    database = sqlite3.connect(arguments.database)
    database.executescript(
        "CREATE TABLE IF NOT EXISTS photos (id PRIMARY KEY, caption TEXT);"
        "CREATE TABLE IF NOT EXISTS position (id INTEGER PRIMARY KEY, table_id, version, cursor)"
    )
    if not database.execute("SELECT * FROM position").fetchone():
        copy_table(table, database)
    while True:
        try:
            apply_changes(table, database)
        except (pinrank.SnapshotExpiredError, pinrank.NotFoundError):
            # Values have expired, or the table or its history was replaced.
            copy_table(table, database)
        if arguments.once:
            return
        time.sleep(1)


if __name__ == "__main__":
    main()
