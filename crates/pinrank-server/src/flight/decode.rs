//! Decodes the IPC messages of `DoPut`. Arrow's Flight decoder copies every message whose body is
//! not aligned to 64 bytes. This copies only misaligned arrays, which blobs never are.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::{DictionaryBatch, Message, MessageHeader, root_as_message};
use arrow_flight::FlightData;
use futures::{Stream, TryStreamExt, stream};
use pinrank_core::ipc::validate_array_lengths;
use pinrank_core::memory_pool::Consumer;
use pinrank_core::{Error, Result};

use super::messages::{MAX_MESSAGE_BYTES, reserve_message};
use crate::upload_memory::RetainedMemory;

const MAX_EXEMPT_DICTIONARY_BYTES: usize = 1 << 20;

pub(super) struct BatchDecoder {
    schema: SchemaRef,
    dictionaries: HashMap<i64, ArrayRef>,
    /// The decoded size of each of `dictionaries`. `reservation` has their sum.
    dictionary_sizes: HashMap<i64, usize>,
    /// A dictionary outlives the memory of its message, because any later batch may reference it.
    reservation: RetainedMemory,
}

impl BatchDecoder {
    pub fn new(first_message: Option<FlightData>) -> Result<Self> {
        match first_message {
            Some(message) if parse_header(&message)?.header_type() == MessageHeader::Schema => {
                let schema = Arc::new(run_reader(|| Schema::try_from(&message))?);
                let (dictionaries, dictionary_sizes) = Default::default();
                let reservation =
                    RetainedMemory::new(Consumer::Dictionaries, MAX_EXEMPT_DICTIONARY_BYTES);
                Ok(Self { schema, dictionaries, dictionary_sizes, reservation })
            }
            _ => Err(Error::invalid_argument("the DoPut stream does not start with a schema")),
        }
    }

    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Yields the batches of `messages`. Each counts toward the budget until the next is requested.
    pub fn decode_messages(
        self,
        messages: impl Stream<Item = Result<FlightData>> + Unpin,
    ) -> impl Stream<Item = Result<RecordBatch>> {
        stream::try_unfold(
            (self, messages, None),
            |(mut decoder, mut messages, permit)| async move {
                drop(permit);
                while let Some(message) = messages.try_next().await? {
                    let byte_count = count_decompressed_bytes(&message)?;
                    let permit =
                        reserve_message(Consumer::DecompressedMessages, byte_count).await?;
                    if let Some(batch) = decoder.decode_message(message)? {
                        return Ok(Some((batch, (decoder, messages, permit))));
                    }
                }
                Ok(None)
            },
        )
    }

    /// Returns `None` for a dictionary, which later batches may reference.
    fn decode_message(&mut self, message: FlightData) -> Result<Option<RecordBatch>> {
        let (header, body) = (parse_header(&message)?, &message.data_body.clone().into());
        let (schema, version) = (self.schema(), &header.version());
        if let Some(dictionary) = header.header_as_dictionary_batch() {
            let byte_count = count_decompressed_bytes(&message)?.max(message.data_body.len());
            self.reserve_dictionary(dictionary, byte_count)?;
            let dictionaries = &mut self.dictionaries;
            run_reader(|| read_dictionary(body, dictionary, &schema, dictionaries, version))?;
            return Ok(None);
        }
        let layout = header.header_as_record_batch().ok_or_else(|| {
            Error::invalid_argument("a DoPut message after the schema is not a record batch")
        })?;
        let dictionaries = &self.dictionaries;
        let batch =
            run_reader(|| read_record_batch(body, layout, schema, dictionaries, None, version))?;
        validate_array_lengths(&batch).map(|()| Some(batch))
    }

    /// Reserves `byte_count` for `dictionary`, which extends or replaces the one with its ID.
    fn reserve_dictionary(&mut self, dictionary: DictionaryBatch, byte_count: usize) -> Result<()> {
        let size = self.dictionary_sizes.entry(dictionary.id()).or_default();
        if !dictionary.isDelta() {
            self.dictionaries.remove(&dictionary.id());
            *size = 0;
        }
        *size += byte_count;
        let total_bytes = self.dictionary_sizes.values().sum();
        if total_bytes > MAX_MESSAGE_BYTES {
            return Err(Error::invalid_argument(format!(
                "the dictionaries of a DoPut stream have {total_bytes} uncompressed bytes; the limit \
                 is {MAX_MESSAGE_BYTES}, so send the columns without dictionary encoding"
            )));
        }
        self.reservation.set_size(total_bytes)
    }
}

/// Sums the lengths that compressed buffers declare in their first 8 bytes, which Arrow enforces.
fn count_decompressed_bytes(message: &FlightData) -> Result<usize> {
    let header = parse_header(message)?;
    let layout =
        header.header_as_record_batch().or_else(|| header.header_as_dictionary_batch()?.data());
    let buffers =
        layout.filter(|layout| layout.compression().is_some()).and_then(|layout| layout.buffers());
    let lengths = buffers.into_iter().flatten().filter_map(|buffer| {
        let bytes =
            message.data_body.get(buffer.offset() as usize..)?.get(..buffer.length() as usize)?;
        usize::try_from(i64::from_le_bytes(*bytes.first_chunk()?)).ok()
    });
    Ok(lengths.fold(0, usize::saturating_add))
}

fn parse_header(message: &FlightData) -> Result<Message<'_>> {
    root_as_message(&message.data_header).map_err(create_malformed_error)
}

/// Arrow's IPC reader panics on some malformed buffer offsets.
fn run_reader<T>(read: impl FnOnce() -> Result<T, ArrowError>) -> Result<T> {
    let outcome = catch_unwind(AssertUnwindSafe(read));
    outcome.map_err(|_| create_malformed_error("invalid layout"))?.map_err(create_malformed_error)
}

pub(super) fn create_malformed_error(cause: impl std::fmt::Display) -> Error {
    Error::invalid_argument(format!("a DoPut message is malformed: {cause}"))
}
