"""A snapshot as a pyarrow dataset, for DuckDB and Polars."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from ._expressions import get_column, translate_expression
from ._iteration import guard_iteration
from .errors import InvalidArgumentError

if TYPE_CHECKING:
    from .result import Result
    from .snapshot import Snapshot


def _convert_to_utc(column: pa.Field) -> pa.Field:
    # A filter's times have the column's zone, and Polars shifts them by that zone's offset.
    data_type = column.type
    children = [_convert_to_utc(data_type.field(index)) for index in range(data_type.num_fields)]
    if pa.types.is_timestamp(data_type) and data_type.tz:
        data_type = pa.timestamp(data_type.unit, "UTC")
    elif pa.types.is_struct(data_type):
        data_type = pa.struct(children)
    elif pa.types.is_map(data_type):
        data_type = pa.map_(*children[0].type, data_type.keys_sorted)
    elif pa.types.is_large_list(data_type):
        data_type = pa.large_list(children[0])
    elif pa.types.is_list(data_type) or pa.types.is_fixed_size_list(data_type):
        data_type = pa.list_(children[0], getattr(data_type, "list_size", -1))
    return column.with_type(data_type)


class SnapshotDataset(ds.FileSystemDataset):  # type: ignore[misc]
    """The rows of a snapshot. It can be read any number of times while the snapshot's lease lives.

    It has `schema`, `scanner`, `to_batches`, `to_table`, `head` and `count_rows`. Any other use of
    a pyarrow dataset raises an error. A timestamp column with a zone has the zone UTC, and so must
    the times of a filter. In a filter, NaN equals NaN and is greater than every number.
    """

    def __init__(self, snapshot: Snapshot, takedown_version: int | None = None) -> None:
        # pyarrow's C++ code never calls a subclass. This invalid file makes it fail, where a
        # dataset without files would appear empty.
        file_format = ds.IpcFileFormat()
        fragments = [file_format.make_fragment(pa.py_buffer(b""))]
        schema = pa.schema(map(_convert_to_utc, snapshot.get_schema()))
        super().__init__(fragments, schema, file_format)
        self._snapshot, self._takedown_version = snapshot, takedown_version

    def scanner(
        self,
        columns: Sequence[str] | None = None,
        filter: pc.Expression | None = None,
        batch_size: int | None = None,
    ) -> SnapshotScanner:
        """Plan a read of `columns`, by default all, of the rows that `filter` accepts."""
        return SnapshotScanner(self, columns, filter, batch_size)

    def to_batches(self, *arguments: Any, **options: Any) -> Iterator[pa.RecordBatch]:
        """Iterate the rows of `scanner(...)`."""
        return self.scanner(*arguments, **options).to_batches()

    def to_table(self, *arguments: Any, **options: Any) -> pa.Table:
        """Read all rows of `scanner(...)`."""
        return self.scanner(*arguments, **options).to_table()

    def head(self, num_rows: int, *arguments: Any, **options: Any) -> pa.Table:
        """Read the first `num_rows` rows of `scanner(...)`."""
        return self.scanner(*arguments, **options).head(num_rows)

    def count_rows(self, filter: pc.Expression | None = None) -> int:
        """Return the number of rows that `filter` accepts."""
        if filter is None:
            with self._scan_rows(columns=[], limit=0) as result:
                return result.row_counts[0]
        return sum(batch.num_rows for batch in self.to_batches([], filter))

    def filter(self, expression: pc.Expression) -> SnapshotDataset:
        """Refuse the call. The inherited method would return a dataset without its snapshot."""
        raise NotImplementedError("pass the filter to scanner, to_batches or to_table instead")

    def _scan_rows(self, **options: Any) -> Result:
        if self._takedown_version is not None:
            options |= {"exclude_takedowns": True, "takedown_version": self._takedown_version}
        return self._snapshot.scan(**options)

    def __reduce__(self) -> tuple[type[SnapshotDataset], tuple[Snapshot, int | None]]:
        return SnapshotDataset, (self._snapshot, self._takedown_version)


class SnapshotScanner:
    """A selection of columns and rows. Each of its methods starts a scan, in bounded memory."""

    def __init__(
        self,
        dataset: SnapshotDataset,
        columns: Sequence[str] | None,
        filter: pc.Expression | None,
        batch_size: int | None,
    ) -> None:
        if not isinstance(columns, list | tuple | None):
            raise InvalidArgumentError("columns must be a list of names")
        if batch_size is not None and batch_size < 1:
            raise InvalidArgumentError(f"batch_size is {batch_size}; it must be at least 1")
        schema = dataset.schema
        names = schema.names if columns is None else list(columns)
        where, filter, filter_names = (
            (None, None, ()) if filter is None else translate_expression(filter, schema)
        )
        self._read_names = list(dict.fromkeys([*names, *filter_names]))
        self._dataset, self._filter, self._batch_size = dataset, filter, batch_size
        self.projected_schema = pa.schema(get_column(schema, name) for name in names)
        self.where: str | None = where
        """The part of the filter that the search nodes apply."""

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        """Iterate the rows."""
        return guard_iteration(self._generate_batches())

    def to_reader(self) -> pa.RecordBatchReader:
        """Return a `pyarrow.RecordBatchReader` of the rows."""
        return pa.RecordBatchReader.from_batches(self.projected_schema, self.to_batches())

    def to_table(self) -> pa.Table:
        """Read all rows."""
        return pa.Table.from_batches(self.to_batches(), self.projected_schema)

    def head(self, num_rows: int) -> pa.Table:
        """Read the first `num_rows` rows."""
        batches, row_count = [], 0
        for batch in self.to_batches():
            batches.append(batch)
            if (row_count := row_count + batch.num_rows) >= num_rows:
                break
        return pa.Table.from_batches(batches, self.projected_schema).slice(0, num_rows)

    def _generate_batches(self) -> Iterator[pa.RecordBatch]:
        with self._dataset._scan_rows(columns=self._read_names, where=self.where) as result:
            for batch in result:
                rows = pa.Table.from_batches([batch]).replace_schema_metadata()
                for index, column in enumerate(rows.schema):
                    if (converted := _convert_to_utc(column)) != column:
                        rows = rows.set_column(index, converted, rows[index].cast(converted.type))
                if self._filter is not None:
                    rows = rows.filter(self._filter)
                yield from rows.select(self.projected_schema.names).to_batches(self._batch_size)
