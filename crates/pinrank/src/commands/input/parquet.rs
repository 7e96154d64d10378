//! Parquet input.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Fields, Schema, TimeUnit};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowGroups};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels, parquet_to_arrow_schema};
use parquet::basic::Type;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::Int96Type;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::Length;
use pinrank_core::restore_struct_nulls;

use super::parquet_pages::CheckedRowGroups;
use super::range_index;
use super::spark_calendar::SparkCalendar;
use super::{
    BATCH_BYTES, Batches, Contents, Layout, check_not_concatenated, group_by_size, map_leaf_types,
};
use crate::commands::export::{
    ExportMetadata, decode_table_fields, find_entry, is_original_export, is_written_by_export,
    read_verified_footer,
};

/// Limits a batch whose rows are larger than the mean.
const MAX_BATCH_ROWS: u64 = 1024;
const COLUMN_BATCH_ROWS: usize = 1 << 16;

pub(super) fn read_layout(file: Contents) -> Result<Layout> {
    let metadata = Arc::new(read_verified_footer(&file)?);
    // The checksum proves more, and an export's values may look like the boundary of two files.
    if !is_written_by_export(metadata.file_metadata()) {
        check_footer(&file, &metadata)?;
    }
    let (footer, groups) = (metadata.file_metadata(), metadata.row_groups());
    let row_groups =
        CheckedRowGroups { file, metadata: metadata.clone(), indexes: 0..groups.len() };
    Ok(Layout {
        decompressed: None,
        ranges: group_by_size(groups.iter().map(|group| group.total_byte_size())),
        fields: decode_table_fields(footer)?.map_or_else(|| read_fields(&row_groups), Ok)?,
        export: ExportMetadata::decode(footer)?,
        is_original_export: is_original_export(footer),
        range_index: find_entry(footer, range_index::METADATA_KEY)
            .and_then(range_index::parse_name),
    })
}

/// Refuses a footer that does not describe all rows of the file.
fn check_footer(file: &Contents, metadata: &ParquetMetaData) -> Result<()> {
    let row_count: i128 =
        metadata.row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
    let declared_count = metadata.file_metadata().num_rows();
    // Some writers leave the total at 0.
    ensure!(
        declared_count == 0 || row_count == declared_count.into(),
        "the footer is corrupt: it declares {declared_count} rows, but its row groups have {row_count}"
    );
    let mut data_ends = Vec::new();
    for chunk in metadata.row_groups().iter().flat_map(|group| group.columns()) {
        let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
        ensure!(
            start >= 0 && chunk.compressed_size() >= 0,
            "the footer is corrupt: a column chunk has a negative offset or size"
        );
        data_ends.push(start.saturating_add(chunk.compressed_size()));
        data_ends.extend(
            chunk
                .column_index_offset()
                .zip(chunk.column_index_length())
                .map(|(offset, length)| offset.saturating_add(length.into())),
        );
    }
    // The column indexes and the footer hold values, which may look like the boundary.
    let tail_start = file.len().saturating_sub(FOOTER_SIZE as u64);
    let tail = FooterTail::try_from(&file.read_range(tail_start..file.len())?[..])?;
    let footer_start = tail_start.saturating_sub(tail.metadata_length() as u64);
    check_not_concatenated(file, footer_start, data_ends.into_iter(), b"PAR1PAR1")
}

fn read_fields(row_groups: &CheckedRowGroups) -> Result<Fields> {
    let footer = row_groups.metadata.file_metadata();
    let schema = parquet_to_arrow_schema(footer.schema_descr(), footer.key_value_metadata())?;
    let units = footer.schema_descr().columns().iter().enumerate().map(|(index, column)| {
        let unit =
            (column.physical_type() == Type::INT96).then(|| choose_int96_unit(row_groups, index));
        unit.transpose().with_context(|| format!("column '{}'", column.path().string()))
    });
    let mut units = units.collect::<Result<Vec<_>>>()?.into_iter();
    Ok(map_leaf_types(schema.fields(), &mut |leaf| match (leaf, units.next().flatten()) {
        (DataType::Timestamp(_, zone), Some(unit)) => DataType::Timestamp(unit, zone.clone()),
        _ => leaf.clone(),
    }))
}

/// Returns a unit that holds all values of an INT96 column. The decoder would truncate or wrap them.
fn choose_int96_unit(row_groups: &CheckedRowGroups, column_index: usize) -> Result<TimeUnit> {
    const EPOCH_JULIAN_DAY: i128 = 2_440_588;
    const DAY_NANOSECONDS: i128 = 86_400_000_000_000;
    let column = row_groups.metadata.file_metadata().schema_descr().column(column_index);
    let (mut fits_microseconds, mut fits_nanoseconds) = (true, true);
    for pages in row_groups.column_chunks(column_index)? {
        let mut reader = ColumnReaderImpl::<Int96Type>::new(column.clone(), pages?);
        loop {
            let (mut definitions, mut repetitions, mut values) =
                (Vec::new(), Vec::new(), Vec::new());
            let (_, _, level_count) = reader.read_records(
                COLUMN_BATCH_ROWS,
                Some(&mut definitions),
                Some(&mut repetitions),
                &mut values,
            )?;
            if level_count == 0 {
                break;
            }
            for value in &values {
                let [low, high, day] = [0, 1, 2].map(|index| value.data()[index]);
                let nanoseconds = (i128::from(day as i32) - EPOCH_JULIAN_DAY) * DAY_NANOSECONDS
                    + i128::from(i64::from(high) << 32 | i64::from(low));
                fits_microseconds &= nanoseconds == i128::from(value.to_micros()) * 1000;
                fits_nanoseconds &= nanoseconds == i128::from(value.to_nanos());
            }
        }
    }
    ensure!(
        fits_microseconds || fits_nanoseconds,
        "no timestamp type holds its INT96 values: they have nanoseconds, and years outside 1677 to 2262"
    );
    Ok(if fits_microseconds { TimeUnit::Microsecond } else { TimeUnit::Nanosecond })
}

/// Reads all columns, or only the one at `column_index`. `fields` are those of the layout.
pub(super) fn read_batches(
    file: Contents,
    indexes: Range<u64>,
    fields: &Fields,
    column_index: Option<usize>,
) -> Result<Batches> {
    let metadata = Arc::new(ParquetMetaDataReader::new().parse_and_finish(&file)?);
    let schema = metadata.file_metadata().schema_descr_ptr();
    let calendar =
        SparkCalendar::from_footer(metadata.file_metadata()).filter(|_| column_index.is_none());
    let is_export = is_written_by_export(metadata.file_metadata());
    let row_groups =
        CheckedRowGroups { file, metadata, indexes: indexes.start as usize..indexes.end as usize };
    let (mask, batch_rows) = if let Some(index) = column_index {
        (ProjectionMask::roots(&schema, [index]), COLUMN_BATCH_ROWS)
    } else {
        let row_bytes =
            row_groups.row_groups().map(|group| group.total_byte_size() / group.num_rows().max(1));
        (
            ProjectionMask::all(),
            (BATCH_BYTES / row_bytes.fold(1, i64::max) as u64).clamp(1, MAX_BATCH_ROWS) as usize,
        )
    };
    // Views refer to a dictionary's values, which other types would copy into each row.
    let view_fields = map_leaf_types(fields, &mut |leaf| match leaf {
        DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
        DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
        other => other.clone(),
    });
    let levels = parquet_to_arrow_field_levels(&schema, mask, Some(&view_fields))?;
    let reader =
        ParquetRecordBatchReader::try_new_with_row_groups(&levels, &row_groups, batch_rows, None)?;
    let empty_batch = RecordBatch::new_empty(reader.schema());
    let (expected_count, mut row_count) = (row_groups.num_rows(), 0);
    Ok(Box::new(reader.chain([Ok(empty_batch)]).map(move |batch| {
        let batch = restore_struct_nulls(batch?)?;
        row_count += batch.num_rows();
        ensure!(
            batch.num_rows() > 0 || row_count == expected_count,
            "the file is corrupt: row groups that declare {expected_count} rows have {row_count}"
        );
        if let Some(calendar) = &calendar {
            calendar.check_batch(&batch)?;
        }
        if is_export && column_index.is_none() {
            restore_date64(batch, &view_fields)
        } else {
            Ok(batch)
        }
    })))
}

/// Reinterprets the timestamps that an export wrote for the `Date64` values of `fields`. A write's
/// own cast would refuse those with a time of day.
fn restore_date64(batch: RecordBatch, fields: &Fields) -> Result<RecordBatch> {
    let integer_fields = map_leaf_types(fields, &mut |leaf| match leaf {
        DataType::Date64 => DataType::Int64,
        other => other.clone(),
    });
    let (schema, mut columns, _) = batch.into_parts();
    let mut batch_fields = schema.fields().to_vec();
    for (index, (field, integer_field)) in fields.iter().zip(&integer_fields).enumerate() {
        if field != integer_field {
            columns[index] =
                cast(&cast(&columns[index], integer_field.data_type())?, field.data_type())?;
            batch_fields[index] = field.clone();
        }
    }
    Ok(RecordBatch::try_new(Schema::new(batch_fields).into(), columns)?)
}
