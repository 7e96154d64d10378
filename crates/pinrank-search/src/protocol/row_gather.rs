//! Copies rows out of several Arrow IPC record batches, without decoding each into arrays.
//!
//! A search keeps about three rows of each node's reply, and creating the arrays of a reply costs
//! far more than that. Only the result is validated. See journal/search-coordinator-cpu.md.

use std::ops::Range;

use arrow::array::{ArrayData, BooleanBufferBuilder, OffsetSizeTrait, RecordBatch, make_array};
use arrow::buffer::{Buffer, MutableBuffer};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc;
use arrow::util::bit_util::get_bit;
use pinrank_core::{Error, Result};

/// Consecutive values of one source, with the index of that source.
type Run = (usize, Range<usize>);

/// Returns row `rows[i].1` of source `rows[i].0`, for each `i`. A source is the header and the
/// uncompressed body of an IPC record batch with `schema`, which has only stored types.
pub(crate) fn gather_rows<'a>(
    schema: SchemaRef,
    sources: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    rows: &[(usize, usize)],
) -> Result<RecordBatch> {
    let parse_source = |(header, body)| Ok((parse_header(header)?, body));
    let sources = sources.into_iter().map(parse_source).collect::<Result<_>>()?;
    let mut reader = SourceReader { sources, node_index: 0, buffer_index: 0 };
    let create_run = |&(source, row): &(usize, usize)| match reader.sources[source].0.length() {
        row_count if (row as i64) < row_count => Ok((source, row..row + 1)),
        row_count => Err(Error::internal(format!("a reply of {row_count} rows lacks row {row}"))),
    };
    let runs: Vec<Run> = rows.iter().map(create_run).collect::<Result<_>>()?;
    let columns = (schema.fields().iter())
        .map(|field| Ok(make_array(reader.gather_array(field.data_type(), &runs)?)))
        .collect::<Result<_>>()?;
    Ok(RecordBatch::try_new(schema, columns)?)
}

pub(crate) fn parse_header(header: &[u8]) -> Result<ipc::RecordBatch<'_>> {
    let batch = ipc::root_as_message(header).map_err(Error::internal)?.header_as_record_batch();
    batch.ok_or_else(|| Error::internal("the IPC message is not a record batch"))
}

/// Walks the field nodes and buffers of all sources in step, in the depth-first order of IPC.
struct SourceReader<'a> {
    sources: Vec<(ipc::RecordBatch<'a>, &'a [u8])>,
    node_index: usize,
    buffer_index: usize,
}

impl<'a> SourceReader<'a> {
    fn gather_array(&mut self, data_type: &DataType, runs: &[Run]) -> Result<ArrayData> {
        // The type of a dropped column has a node, and no buffer.
        if data_type.is_null() {
            self.node_index += 1;
            return Ok(ArrayData::new_null(data_type, count_values(runs)));
        }
        let builder = ArrayData::builder(data_type.clone())
            .len(count_values(runs))
            .null_bit_buffer(self.gather_validity(runs)?);
        let builder = match data_type {
            DataType::Boolean => {
                let bitmaps = self.read_buffers()?;
                builder
                    .add_buffer(gather_bits(runs, |source, index| get_bit(bitmaps[source], index)))
            }
            DataType::Utf8 | DataType::Binary => {
                let (offsets, runs) = self.gather_offsets::<i32>(runs)?;
                builder.add_buffer(offsets).add_buffer(self.gather_values(1, &runs)?)
            }
            DataType::LargeUtf8 | DataType::LargeBinary => {
                let (offsets, runs) = self.gather_offsets::<i64>(runs)?;
                builder.add_buffer(offsets).add_buffer(self.gather_values(1, &runs)?)
            }
            DataType::List(field) | DataType::Map(field, _) => {
                let (offsets, runs) = self.gather_offsets::<i32>(runs)?;
                builder
                    .add_buffer(offsets)
                    .add_child_data(self.gather_array(field.data_type(), &runs)?)
            }
            DataType::LargeList(field) => {
                let (offsets, runs) = self.gather_offsets::<i64>(runs)?;
                builder
                    .add_buffer(offsets)
                    .add_child_data(self.gather_array(field.data_type(), &runs)?)
            }
            DataType::FixedSizeList(field, length) => {
                let scale_run =
                    |(source, range): &Run| (*source, scale_range(range, *length as usize));
                let runs = Vec::from_iter(runs.iter().map(scale_run));
                builder.add_child_data(self.gather_array(field.data_type(), &runs)?)
            }
            DataType::Struct(fields) => {
                let children =
                    fields.iter().map(|field| self.gather_array(field.data_type(), runs));
                builder.child_data(children.collect::<Result<_>>()?)
            }
            DataType::FixedSizeBinary(width) => {
                builder.add_buffer(self.gather_values(*width as usize, runs)?)
            }
            _ => {
                let width = (data_type.primitive_width())
                    .ok_or_else(|| Error::internal(format!("{data_type} is not a stored type")))?;
                builder.add_buffer(self.gather_values(width, runs)?)
            }
        };
        Ok(builder.build()?)
    }

    /// Returns the next buffer of each source.
    fn read_buffers(&mut self) -> Result<Vec<&'a [u8]>> {
        let index = self.buffer_index;
        self.buffer_index += 1;
        let mut buffers = Vec::with_capacity(self.sources.len());
        for &(batch, body) in &self.sources {
            let buffer =
                batch.buffers().filter(|buffers| index < buffers.len()).and_then(|buffers| {
                    let location = buffers.get(index);
                    body.get(location.offset() as usize..)?.get(..location.length() as usize)
                });
            buffers.push(
                buffer.ok_or_else(|| Error::internal(format!("a reply lacks buffer {index}")))?,
            );
        }
        Ok(buffers)
    }

    fn gather_validity(&mut self, runs: &[Run]) -> Result<Option<Buffer>> {
        let node_index = self.node_index;
        self.node_index += 1;
        // The bitmap of an array without nulls may be empty.
        let has_nulls = |(batch, _): &(ipc::RecordBatch<'_>, &[u8])| {
            batch.nodes().is_some_and(|nodes| nodes.get(node_index).null_count() > 0)
        };
        if !self.sources.iter().any(has_nulls) {
            self.buffer_index += 1;
            return Ok(None);
        }
        let bitmaps = self.read_buffers()?;
        let null_flags = Vec::from_iter(self.sources.iter().map(has_nulls));
        let is_valid =
            |source: usize, index| !null_flags[source] || get_bit(bitmaps[source], index);
        Ok(Some(gather_bits(runs, is_valid)))
    }

    fn gather_values(&mut self, width: usize, runs: &[Run]) -> Result<Buffer> {
        let buffers = self.read_buffers()?;
        let mut values = MutableBuffer::with_capacity(count_values(runs) * width);
        for (source, range) in runs {
            values.extend_from_slice(&buffers[*source][scale_range(range, width)]);
        }
        Ok(values.into())
    }

    /// Returns the offsets of the result, and the runs of the values that they refer to.
    fn gather_offsets<O: OffsetSizeTrait>(&mut self, runs: &[Run]) -> Result<(Buffer, Vec<Run>)> {
        let buffers = self.read_buffers()?;
        let mut offsets = Vec::with_capacity(count_values(runs) + 1);
        offsets.push(O::zero());
        let (mut value_runs, mut value_count) = (Vec::with_capacity(runs.len()), 0);
        // The offsets of an empty array may be absent.
        for (source, range) in runs.iter().filter(|(_, range)| !range.is_empty()) {
            // A body has no alignment in memory.
            let read_offset = |index: usize| match O::IS_LARGE {
                true => u64::from_le_bytes(buffers[*source].as_chunks().0[index]) as usize,
                false => u32::from_le_bytes(buffers[*source].as_chunks().0[index]) as usize,
            };
            let values = read_offset(range.start)..read_offset(range.end);
            for index in range.clone() {
                let offset = value_count + read_offset(index + 1) - values.start;
                offsets.push(O::from_usize(offset).ok_or_else(|| {
                    Error::internal(format!("offset {offset} exceeds the limit of its column"))
                })?);
            }
            value_count += values.len();
            value_runs.push((*source, values));
        }
        Ok((offsets.into(), value_runs))
    }
}

fn gather_bits(runs: &[Run], read_bit: impl Fn(usize, usize) -> bool) -> Buffer {
    let mut bits = BooleanBufferBuilder::new(count_values(runs));
    for (source, range) in runs {
        range.clone().for_each(|index| bits.append(read_bit(*source, index)));
    }
    bits.into()
}

fn count_values(runs: &[Run]) -> usize {
    runs.iter().map(|(_, range)| range.len()).sum()
}

fn scale_range(range: &Range<usize>, factor: usize) -> Range<usize> {
    range.start * factor..range.end * factor
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::compute::interleave_record_batch;
    use arrow::datatypes::{Field, Schema, TimeUnit};
    use arrow::json::ReaderBuilder;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use serde_json::{Value, json};

    use super::*;
    use crate::protocol::EncodedRows;

    fn create_schema() -> SchemaRef {
        let create_item = |data_type| Arc::new(Field::new_list_field(data_type, true));
        let flat_types = [
            DataType::Boolean,
            DataType::Int8,
            DataType::Float64,
            DataType::Decimal128(20, 0),
            DataType::Timestamp(TimeUnit::Millisecond, None),
            DataType::Utf8,
            DataType::LargeUtf8,
            DataType::Binary,
            DataType::FixedSizeBinary(2),
        ];
        let create_fields = |types: Vec<DataType>| {
            let create_field =
                |(index, data_type)| Field::new(format!("c{index}"), data_type, true);
            Vec::from_iter(types.into_iter().enumerate().map(create_field))
        };
        let record = DataType::Struct(create_fields(flat_types.to_vec()).into());
        let [key, value] = [("keys", false), ("values", true)]
            .map(|(name, is_nullable)| Field::new(name, DataType::Utf8, is_nullable));
        let nested_types = [
            DataType::Null,
            DataType::List(create_item(record.clone())),
            DataType::LargeList(create_item(DataType::List(create_item(DataType::Boolean)))),
            DataType::FixedSizeList(create_item(DataType::Float32), 3),
            Field::new_map("", "entries", key, value, false, true).data_type().clone(),
            record,
        ];
        Arc::new(Schema::new(create_fields([&nested_types[..], &flat_types].concat())))
    }

    fn create_value(data_type: &DataType, null_share: f64, random: &mut StdRng) -> Value {
        if random.random_bool(null_share) {
            return Value::Null;
        }
        let (length, number) = (random.random_range(0..4), random.random::<i8>());
        let mut create_child = |field: &Field| create_value(field.data_type(), null_share, random);
        match data_type {
            DataType::Null => Value::Null,
            DataType::Boolean => json!(number > 0),
            DataType::Utf8 | DataType::LargeUtf8 => json!(format!("é{number}").repeat(length)),
            DataType::Binary => json!(format!("{number:02x}").repeat(length)),
            DataType::FixedSizeBinary(_) => json!(format!("{number:02x}00")),
            DataType::List(item) | DataType::LargeList(item) => {
                (0..length).map(|_| create_child(item)).collect()
            }
            DataType::FixedSizeList(item, length) => {
                (0..*length).map(|_| create_child(item)).collect()
            }
            DataType::Struct(fields) => {
                fields.iter().map(|field| (field.name().clone(), create_child(field))).collect()
            }
            DataType::Map(..) => {
                (0..length).map(|key| (key.to_string(), format!("{number}"))).collect()
            }
            _ => json!(number),
        }
    }

    #[test]
    fn result_equals_the_interleaved_batches() {
        let (schema, random) = (create_schema(), &mut StdRng::seed_from_u64(1));
        let row_type = DataType::Struct(schema.fields().clone());
        for _ in 0..100 {
            let create_batch = |_| {
                let null_share = [0.0, 0.3][random.random_range(0..2)];
                let rows = std::iter::repeat_with(|| create_value(&row_type, null_share, random));
                let rows = Vec::from_iter(rows.filter(|row| !row.is_null()).take(20));
                let mut decoder = ReaderBuilder::new(schema.clone()).build_decoder().unwrap();
                decoder.serialize(&rows).unwrap();
                let batch = decoder.flush().unwrap().unwrap();
                batch.slice(random.random_range(0..10), random.random_range(0..11))
            };
            let batches = Vec::from_iter((0..3).map(create_batch));
            let rows = Vec::from_iter((0..random.random_range(0..40)).filter_map(|_| {
                let (source, row) = (random.random_range(0..3), random.random_range(0..10));
                (row < batches[source].num_rows()).then_some((source, row))
            }));
            let encoded =
                Vec::from_iter(batches.iter().map(|rows| EncodedRows::encode(rows).unwrap()));
            let expected = interleave_record_batch(&Vec::from_iter(&batches), &rows).unwrap();
            assert_eq!(EncodedRows::gather(schema.clone(), &encoded, &rows), Ok(expected));
        }
    }
}
