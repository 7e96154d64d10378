//! The checksum of every stored value, which covers its key too.
//!
//! A stored value is [`MARKER`], the caller's value, and the little-endian CRC-32C of the key, the
//! marker and that value. Callers never see this form. See journal/catalog-checksums.md.

use bytes::Bytes;
use pinrank_core::{Error, Result, compute_checksum, extend_checksum};

use crate::backend::{Request, Response};
use crate::{
    CompareTarget, KeyValue, MAX_TRANSACTION_OPERATIONS, Operation, RangeResult, Transaction,
};

/// The version of the stored form. It differs in at least 3 bits from the first byte of every value
/// without a checksum, and earlier builds refuse it as an unknown format version.
const MARKER: u8 = 0xDC;

/// Returns `transaction` with its values and its compares' operands in the stored form.
///
/// The failure branch also reads each key whose value is compared, after the caller's reads, so
/// that a compare that failed because of damage is not reported as a conflict.
pub(super) fn add_checksums(transaction: &Transaction) -> Transaction {
    let mut transaction = transaction.clone();
    let Transaction { compares, success, failure } = &mut transaction;
    for operation in success.iter_mut().chain(failure.iter_mut()) {
        if let Operation::Put { key, value, .. } = operation {
            *value = encode_stored_value(key, value);
        }
    }
    for compare in compares {
        let CompareTarget::Value(value) = &mut compare.target else { continue };
        *value = encode_stored_value(&compare.range.start, value);
        let read = Operation::get(&compare.range.start);
        if failure.len() < MAX_TRANSACTION_OPERATIONS && !failure.contains(&read) {
            failure.push(read);
        }
    }
    transaction
}

/// Verifies and removes the checksum of each value in `response`, which answers `request`.
pub(super) fn verify_response(request: &Request, response: &mut Response) -> Result<()> {
    let verify_range = |result: &mut RangeResult, keys_only: bool| {
        if keys_only { Ok(()) } else { result.entries.iter_mut().try_for_each(verify_entry) }
    };
    match (request, response) {
        (Request::Read(query), Response::Range(result, _)) => verify_range(result, query.keys_only),
        (Request::Transact(transaction), Response::Transaction(result, _)) => {
            let branch = if result.succeeded { &transaction.success } else { &transaction.failure };
            let queries = branch.iter().filter_map(|operation| match operation {
                Operation::Get(query) => Some(query),
                _ => None,
            });
            std::iter::zip(&mut result.reads, queries)
                .try_for_each(|(read, query)| verify_range(read, query.keys_only))
        }
        _ => Ok(()),
    }
}

/// Verifies and removes the checksum of `entry`, unless an earlier build stored it without one.
pub(super) fn verify_entry(entry: &mut KeyValue) -> Result<()> {
    let value = decode_stored_value(&entry.key, &entry.value).ok_or_else(|| {
        Error::data_corrupted(format!(
            "the value of catalog key {:?} at revision {} does not match its checksum",
            entry.key, entry.mod_revision
        ))
    })?;
    entry.value = entry.value.slice_ref(value);
    Ok(())
}

/// Returns the value that a client wrote to `key`, or `None` if `stored_value` is damaged.
pub fn decode_stored_value<'a>(key: &str, stored_value: &'a [u8]) -> Option<&'a [u8]> {
    match stored_value.split_last_chunk() {
        Some((prefix @ [MARKER, value @ ..], &checksum))
            if compute_entry_checksum(key, prefix) == checksum =>
        {
            Some(value)
        }
        _ => is_legacy_value(stored_value).then_some(stored_value),
    }
}

/// Returns whether `stored_value` has a checksum that does not match it or `key`. A value that
/// another program wrote has none.
pub fn has_checksum_mismatch(key: &str, stored_value: &[u8]) -> bool {
    stored_value.first() == Some(&MARKER) && decode_stored_value(key, stored_value).is_none()
}

/// Builds without checksums stored format versions 1 and 2, and a hexadecimal etcd member ID.
fn is_legacy_value(value: &[u8]) -> bool {
    let is_digit = |byte: &u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    matches!(value, [1 | 2, ..]) || (!value.is_empty() && value.iter().all(is_digit))
}

pub(crate) fn encode_stored_value(key: &str, value: &[u8]) -> Bytes {
    let mut stored_value = Vec::with_capacity(value.len() + crate::CHECKSUM_OVERHEAD_BYTES);
    stored_value.push(MARKER);
    stored_value.extend_from_slice(value);
    stored_value.extend(compute_entry_checksum(key, &stored_value));
    stored_value.into()
}

fn compute_entry_checksum(key: &str, marked_value: &[u8]) -> [u8; 4] {
    extend_checksum(compute_checksum(key.as_bytes()), marked_value).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_stored_value(key: &[u8], value: &[u8]) -> Result<Bytes> {
        let (key, value) = (String::from_utf8_lossy(key).into(), Bytes::copy_from_slice(value));
        let mut entry = KeyValue { key, value, create_revision: 2, mod_revision: 2, lease: None };
        verify_entry(&mut entry).map(|()| entry.value)
    }

    #[test]
    fn detects_every_truncation_and_up_to_two_flipped_bits_in_key_or_value() {
        for value in [&b""[..], b"\x01", b"\x02body", b"8e9e05c52164694d"] {
            let stored_value = encode_stored_value("key", value);
            assert_eq!(read_stored_value(b"key", &stored_value).unwrap(), value);
            for length in 0..stored_value.len() {
                read_stored_value(b"key", &stored_value[..length]).unwrap_err();
            }
            let entry = [b"key", &stored_value[..]].concat();
            for first_bit in 0..entry.len() * 8 {
                for second_bit in 0..=first_bit {
                    let mut entry = entry.clone();
                    for bit in std::collections::BTreeSet::from([first_bit, second_bit]) {
                        entry[bit / 8] ^= 1 << (bit % 8);
                    }
                    read_stored_value(&entry[..3], &entry[3..]).unwrap_err();
                }
            }
        }
    }

    #[test]
    fn returns_the_values_of_earlier_builds_unchanged() {
        for value in [&b"\x01"[..], b"\x02long body", b"8e9e05c52164694d"] {
            assert_eq!(read_stored_value(b"key", value).unwrap(), value);
        }
    }

    #[test]
    fn the_decoder_of_earlier_builds_refuses_the_stored_form() {
        let stored_value = encode_stored_value("key", &crate::encode_value(&7u8));
        let error = crate::decode_value::<u8>(&stored_value).unwrap_err();
        assert!(error.message.contains("format version 220"), "{error}");
    }
}
