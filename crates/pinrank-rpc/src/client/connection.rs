//! One connection that carries many concurrent calls.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use tokio::io::{AsyncRead, BufReader, WriteHalf};
use tokio::sync::{Notify, mpsc};

use super::dialer::{Dialer, ResolvedAddress};
use crate::Stream;
use crate::frame::{Frame, FrameWriter, IO_BUFFER_BYTES, MAX_FRAME_BYTES, PARTIAL_REPLY_FLAG};
use crate::transport::{TCP_USER_TIMEOUT, set_user_timeout};

const SEND_QUEUE_LENGTH: usize = 64;
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// A handle to the task that owns the socket. Calls queue while it connects.
#[derive(Clone)]
pub(super) struct Connection {
    frames: mpsc::Sender<Frame>,
    calls: Arc<Mutex<Calls>>,
    close_signal: Arc<Notify>,
}

#[derive(Default)]
struct Calls {
    last_call_id: u64,
    pending: HashMap<u64, UnboundedSender<Result<Frame>>>,
    /// Why the connection closed. No call is added to `pending` once it is set.
    failure: Option<Error>,
    is_kept_open: bool,
    /// It is absent while the task connects.
    writer: Weak<FrameWriter<WriteHalf<Stream>>>,
}

impl Calls {
    fn fail_all(&mut self, error: Error) {
        for (_, reply_sender) in self.pending.drain() {
            let _ = reply_sender.unbounded_send(Err(error.clone()));
        }
        self.failure = Some(error);
    }
}

impl Connection {
    pub fn open(dialer: Arc<Dialer>, address: String) -> Self {
        let (frames, queued_frames) = mpsc::channel(SEND_QUEUE_LENGTH);
        let connection = Self { frames, calls: Arc::default(), close_signal: Arc::default() };
        let (calls, close_signal) = (connection.calls.clone(), connection.close_signal.clone());
        tokio::spawn(async move {
            let outcome = match ResolvedAddress::look_up(&address).await {
                Ok(target) => tokio::select! {
                    outcome = exchange_frames(&dialer, &target, queued_frames, &calls) => outcome,
                    () = close_signal.notified() => Err(Error::unavailable("the peer is silent")),
                },
                Err(error) => Err(error),
            };
            let error = outcome.err().unwrap_or_else(create_closed_error);
            calls.lock().fail_all(error);
        });
        connection
    }

    pub fn is_closed(&self) -> bool {
        self.calls.lock().failure.is_some()
    }

    /// Exempts the connection from the idle timeout.
    pub fn keep_open(&self) {
        self.calls.lock().is_kept_open = true;
    }

    /// Has no effect during the name lookup, which a new connection would only start again.
    pub fn close(&self) {
        self.close_signal.notify_waiters();
    }

    /// Returns the last reply, and passes earlier ones to `receive_partial`.
    pub async fn call(
        &self,
        message: Bytes,
        payload: Bytes,
        mut receive_partial: impl FnMut(Frame),
    ) -> Result<Frame> {
        let (reply_sender, mut replies) = unbounded();
        let call = self.register_call(reply_sender)?;
        let frame = Frame { call_id: call.call_id, message, payload };
        let writer = self.calls.lock().writer.upgrade();
        let outcome = match writer {
            Some(writer) => writer.try_write_frame(frame),
            None => Err(frame),
        };
        if let Err(frame) = outcome {
            // If the task has ended, it reports the cause through `replies`.
            let _ = self.frames.send(frame).await;
        }
        loop {
            match replies.next().await.ok_or_else(create_closed_error)?? {
                frame if frame.call_id == call.call_id => return Ok(frame),
                frame => receive_partial(frame),
            }
        }
    }

    fn register_call(
        &self,
        reply_sender: UnboundedSender<Result<Frame>>,
    ) -> Result<PendingCall<'_>> {
        let mut calls = self.calls.lock();
        if let Some(error) = &calls.failure {
            return Err(error.clone());
        }
        calls.last_call_id += 1;
        let call_id = calls.last_call_id;
        calls.pending.insert(call_id, reply_sender);
        Ok(PendingCall { connection: self, call_id })
    }
}

/// Cancels a call that is dropped before its reply. Cancellation only saves work, so it is
/// skipped when the send queue is full.
struct PendingCall<'a> {
    connection: &'a Connection,
    call_id: u64,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        if self.connection.calls.lock().pending.remove(&self.call_id).is_some() {
            let _ = self
                .connection
                .frames
                .try_send(Frame { call_id: self.call_id, ..Frame::default() });
        }
    }
}

fn create_closed_error() -> Error {
    Error::unavailable("the connection is closed")
}

async fn exchange_frames(
    dialer: &Dialer,
    target: &ResolvedAddress<'_>,
    queued_frames: mpsc::Receiver<Frame>,
    calls: &Mutex<Calls>,
) -> Result<()> {
    let stream = dialer.open_native_stream(target, None).await?;
    set_user_timeout(&stream, TCP_USER_TIMEOUT).map_err(Error::unavailable)?;
    let (reader, writer) = tokio::io::split(stream);
    let writer = Arc::new(FrameWriter::new(writer));
    calls.lock().writer = Arc::downgrade(&writer);
    let outcome = tokio::select! {
        outcome = writer.write_frames(queued_frames) => outcome,
        outcome = deliver_replies(reader, calls) => outcome,
        () = close_when_idle(calls) => Ok(()),
    };
    outcome.map_err(|error| Error::unavailable(format!("the connection broke: {error}")))
}

async fn deliver_replies(reader: impl AsyncRead + Unpin, calls: &Mutex<Calls>) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(IO_BUFFER_BYTES, reader);
    loop {
        let frame = Frame::read(&mut reader, MAX_FRAME_BYTES).await?;
        let reply_sender = match frame.call_id & PARTIAL_REPLY_FLAG {
            0 => calls.lock().pending.remove(&frame.call_id),
            flag => calls.lock().pending.get(&(frame.call_id ^ flag)).cloned(),
        };
        if let Some(reply_sender) = reply_sender {
            let _ = reply_sender.unbounded_send(Ok(frame));
        }
    }
}

async fn close_when_idle(calls: &Mutex<Calls>) {
    loop {
        let last_call_id = calls.lock().last_call_id;
        tokio::time::sleep(IDLE_TIMEOUT).await;
        let mut calls = calls.lock();
        if calls.last_call_id == last_call_id && calls.pending.is_empty() && !calls.is_kept_open {
            return calls.fail_all(create_closed_error());
        }
    }
}
