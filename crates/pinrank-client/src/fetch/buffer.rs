//! The memory of one output batch's blobs, which several connections fill concurrently.
//!
//! Each blob owns a disjoint region of one allocation. All replicas hold the same bytes, so the
//! transfers of one blob share its region: the one that is ahead appends, and the others discard
//! what they receive. A hedge therefore needs no memory of its own. A region is locked only during
//! a non-blocking read, and a late transfer cannot reach it once it has been taken.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::{BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use pinrank_core::extend_checksum;
use pinrank_rpc::plan::SignedHandle;
use tokio::io::AsyncBufRead;
use tokio::sync::Notify;
use tokio_util::io::poll_read_buf;

use super::pool::{Budget, Charge, compute_capacity};

/// Bytes are checksummed after each read, while they are still in the L2 cache.
const MAX_READ_BYTES: usize = 256 << 10;

/// The non-empty blobs of one batch, consecutive in memory.
pub(crate) struct BlobBuffer {
    handles: Vec<SignedHandle>,
    length: usize,
    budget: Arc<Budget>,
    /// Allocated at the first read, so that a fast consumer cycles through few buffers.
    allocation: OnceLock<Allocation>,
    received_bytes: AtomicUsize,
    unverified_count: AtomicUsize,
    completion: Notify,
}

struct Allocation {
    regions: Vec<Mutex<Region>>,
    charge: Mutex<Option<Charge>>,
}

#[derive(Default)]
struct Region {
    /// The prefix of the blob that has arrived.
    bytes: BytesMut,
    checksum: u32,
    is_verified: bool,
}

impl BlobBuffer {
    /// An upper estimate of the memory that tracks one blob: its handle, region and queue entry.
    pub const OVERHEAD_BYTES_PER_BLOB: usize = 256;

    pub fn new(handles: Vec<SignedHandle>, budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self {
            length: handles.iter().map(|signed| signed.handle.length as usize).sum(),
            unverified_count: AtomicUsize::new(handles.len()),
            handles,
            budget,
            allocation: OnceLock::new(),
            received_bytes: AtomicUsize::new(0),
            completion: Notify::new(),
        })
    }

    /// Returns the memory that the buffer takes once it is allocated.
    pub fn get_memory_bytes(&self) -> usize {
        compute_capacity(self.length) + self.handles.len() * Self::OVERHEAD_BYTES_PER_BLOB
    }

    pub fn get_handles(&self) -> &[SignedHandle] {
        &self.handles
    }

    pub fn get_received_bytes(&self) -> usize {
        self.received_bytes.load(Ordering::Relaxed)
    }

    pub fn is_complete(&self) -> bool {
        self.unverified_count.load(Ordering::Acquire) == 0
    }

    /// Supports one waiter at a time.
    pub async fn wait_until_complete(&self) {
        while !self.is_complete() {
            self.completion.notified().await;
        }
    }

    /// Takes the concatenated blobs out of a complete buffer, without copying them.
    pub fn take_bytes(&self) -> (Bytes, Option<Charge>) {
        assert!(self.is_complete(), "only verified blobs may be emitted");
        let Some(allocation) = self.allocation.get() else { return (Bytes::new(), None) };
        let mut bytes = BytesMut::new();
        for region in &allocation.regions {
            bytes.unsplit(std::mem::take(&mut region.lock().bytes));
        }
        let charge = allocation.charge.lock().take().expect("a buffer is taken once");
        (charge.freeze_buffer(bytes), Some(charge))
    }

    /// Fills the blob at `index`, for which there is no transfer, with verified `bytes`.
    pub fn copy_blob(&self, index: usize, bytes: &[u8]) {
        assert_eq!(bytes.len(), self.handles[index].handle.length as usize);
        let allocation = self.allocation.get_or_init(|| self.allocate_regions());
        let mut region = allocation.regions[index].lock();
        region.bytes.extend_from_slice(bytes);
        region.is_verified = true;
        self.count_verified_blob();
    }

    fn count_verified_blob(&self) {
        if self.unverified_count.fetch_sub(1, Ordering::AcqRel) == 1 {
            self.completion.notify_one();
        }
    }

    /// Lists the blobs of a buffer that starts at `position` in its stream.
    pub(super) fn list_slots(
        self: &Arc<Self>,
        mut position: u64,
    ) -> impl Iterator<Item = BlobSlot> {
        (0..self.handles.len()).map(move |index| {
            let slot = BlobSlot { buffer: self.clone(), index, position };
            position += slot.length() as u64;
            slot
        })
    }

    fn allocate_regions(&self) -> Allocation {
        let (mut bytes, charge) = self.budget.allocate_buffer(self.length);
        // Splitting from the end leaves the spare capacity with the last region, so that joining
        // the regions restores the whole allocation.
        let mut start = self.length;
        let split_region = |signed: &SignedHandle| {
            start -= signed.handle.length as usize;
            Mutex::new(Region { bytes: bytes.split_off(start), ..Region::default() })
        };
        let mut regions: Vec<_> = self.handles.iter().rev().map(split_region).collect();
        regions.reverse();
        Allocation { regions, charge: Mutex::new(Some(charge)) }
    }
}

/// The destination of one blob.
#[derive(Clone)]
pub(super) struct BlobSlot {
    buffer: Arc<BlobBuffer>,
    index: usize,
    /// The bytes of the stream that precede the blob. It is unique within the stream.
    pub position: u64,
}

/// The effect of one [`BlobSlot::poll_receive`].
pub(super) struct ReadOutcome {
    /// The bytes consumed from the reader: 0 at its end.
    pub byte_count: usize,
    /// Whether the read completed the blob with a wrong checksum, which empties the slot.
    pub is_mismatch: bool,
}

impl BlobSlot {
    pub fn signed_handle(&self) -> &SignedHandle {
        &self.buffer.handles[self.index]
    }

    pub fn length(&self) -> usize {
        self.signed_handle().handle.length as usize
    }

    pub fn is_filled(&self) -> bool {
        let allocation = self.buffer.allocation.get();
        allocation.is_some_and(|allocation| allocation.regions[self.index].lock().is_verified)
    }

    /// Reads once from `reader`, whose next byte is byte `offset` of a blob with `checksum`.
    pub fn poll_receive(
        &self,
        context: &mut Context<'_>,
        mut reader: Pin<&mut impl AsyncBufRead>,
        offset: usize,
        checksum: u32,
    ) -> Poll<io::Result<ReadOutcome>> {
        let buffer = &self.buffer;
        let allocation = buffer.allocation.get_or_init(|| buffer.allocate_regions());
        let region = &mut *allocation.regions[self.index].lock();
        if region.is_verified || region.bytes.len() != offset {
            let end = if region.bytes.len() > offset { region.bytes.len() } else { self.length() };
            let byte_count =
                ready!(reader.as_mut().poll_fill_buf(context))?.len().min(end - offset);
            reader.consume(byte_count);
            return Poll::Ready(Ok(ReadOutcome { byte_count, is_mismatch: false }));
        }

        let mut destination = (&mut region.bytes).limit(MAX_READ_BYTES.min(self.length() - offset));
        let byte_count = ready!(poll_read_buf(reader, context, &mut destination))?;
        region.checksum = extend_checksum(region.checksum, &region.bytes[offset..]);
        buffer.received_bytes.fetch_add(byte_count, Ordering::Relaxed);
        let is_mismatch =
            region.bytes.len() == self.length() && !self.verify_region(region, checksum);
        Poll::Ready(Ok(ReadOutcome { byte_count, is_mismatch }))
    }

    fn verify_region(&self, region: &mut Region, checksum: u32) -> bool {
        region.is_verified = region.checksum == checksum;
        if !region.is_verified {
            region.bytes.clear();
            region.checksum = 0;
            self.buffer.received_bytes.fetch_sub(self.length(), Ordering::Relaxed);
        } else {
            self.buffer.count_verified_blob();
        }
        region.is_verified
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use pinrank_core::{BlobHandle, LeaseId, compute_checksum};
    use pinrank_rpc::testing::get_secret;

    use super::*;
    use crate::fetch::BufferPool;

    fn create_buffer(blobs: &[&str], budget: &Arc<Budget>) -> (Arc<BlobBuffer>, Vec<BlobSlot>) {
        let sign_blob = |blob: &&str| {
            let (length, checksum) = (blob.len() as u32, compute_checksum(blob.as_bytes()));
            let handle = BlobHandle { length, checksum, ..BlobHandle::EMPTY };
            SignedHandle::sign(&get_secret(), LeaseId([0; 16]), handle)
        };
        let buffer = BlobBuffer::new(blobs.iter().map(sign_blob).collect(), budget.clone());
        let slots = buffer.list_slots(0).collect();
        (buffer, slots)
    }

    /// Delivers `text` from byte `offset` of the blob, and returns whether it caused a mismatch.
    fn deliver_text(slot: &BlobSlot, mut offset: usize, text: &str) -> bool {
        let (mut reader, mut is_mismatch) = (text.as_bytes(), false);
        let context = &mut Context::from_waker(Waker::noop());
        while !reader.is_empty() {
            let Poll::Ready(Ok(outcome)) = slot.poll_receive(
                context,
                Pin::new(&mut reader),
                offset,
                slot.signed_handle().handle.checksum,
            ) else {
                panic!("a slice is always readable");
            };
            offset += outcome.byte_count;
            is_mismatch |= outcome.is_mismatch;
        }
        is_mismatch
    }

    #[test]
    fn late_transfer_cannot_write_to_a_recycled_buffer() {
        let budget = BufferPool::default().add_budget(1024);
        let (first_buffer, first_slots) = create_buffer(&["abcdef", "ghijklmnopq"], &budget);
        deliver_text(&first_slots[1], 0, "ghijklmnopq");
        deliver_text(&first_slots[0], 0, "ab");
        assert!(!first_buffer.is_complete());
        deliver_text(&first_slots[0], 0, "abcdef");
        let (first_bytes, _) = first_buffer.take_bytes();
        assert_eq!(first_bytes, "abcdefghijklmnopq");
        let address = first_bytes.as_ptr();
        drop(first_bytes);

        let (second_buffer, second_slots) = create_buffer(&["ABCDEFGHIJKLMNOPQR"], &budget);
        deliver_text(&second_slots[0], 0, "ABCDEFGHIJKLMNOPQR");
        deliver_text(&first_slots[0], 2, "cdef");
        deliver_text(&first_slots[0], 0, "abcdef");
        let (second_bytes, _) = second_buffer.take_bytes();
        assert_eq!(second_bytes, "ABCDEFGHIJKLMNOPQR");
        assert_eq!(second_bytes.as_ptr(), address);
    }

    #[test]
    fn corrupt_prefix_from_one_replica_is_discarded() {
        let (buffer, slots) = create_buffer(&["abcdef"], &BufferPool::default().add_budget(1024));
        assert!(!deliver_text(&slots[0], 0, "aXc"));
        assert!(deliver_text(&slots[0], 0, "abcdef"));
        assert!(!deliver_text(&slots[0], 3, "def"));
        assert!(!slots[0].is_filled());

        assert!(!deliver_text(&slots[0], 0, "abcdef"));
        assert_eq!(buffer.take_bytes().0, "abcdef");
    }
}
