//! Lets the machines of a run wait for each other, compare clocks, exchange values and count.
//!
//! A call is one connection with one request and one reply, each a 4-byte length and postcard.
//! Values are opaque to the server, which only stores and returns them. There is no authentication.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::clock::{Timestamp, get_time};
use crate::options::Shard;

const MAX_MESSAGE_BYTES: u32 = 1 << 30;

#[derive(Serialize, Deserialize)]
enum Request {
    GetTime,
    /// Waits for the values of all `count` participants, and returns them if `is_receiver`.
    Exchange {
        name: String,
        index: u64,
        count: u64,
        value: Vec<u8>,
        is_receiver: bool,
    },
    /// Returns the number of earlier such requests with this name.
    IncrementCounter(String),
    /// Fails every exchange from now on with this message.
    Abort(String),
}

type Reply = Result<Vec<Vec<u8>>, String>;

#[derive(Default)]
struct State {
    exchanges: HashMap<String, BTreeMap<u64, Vec<u8>>>,
    counters: HashMap<String, u64>,
    abort_message: Option<String>,
}

pub async fn serve_barriers(listener: TcpListener) -> Result<()> {
    let state = watch::Sender::new(State::default());
    loop {
        tokio::spawn(answer_request(listener.accept().await?.0, state.clone()));
    }
}

async fn answer_request(mut socket: TcpStream, state: watch::Sender<State>) -> Result<()> {
    let reply: Reply = match read_message(&mut socket).await? {
        Request::GetTime => Ok(vec![postcard::to_stdvec(&get_time())?]),
        Request::Exchange { name, index, count, value, is_receiver } => {
            state.send_modify(|state| {
                state.exchanges.entry(name.clone()).or_default().insert(index, value);
            });
            let is_complete = |state: &State| state.exchanges[&name].len() as u64 >= count;
            let mut receiver = state.subscribe();
            let state = receiver
                .wait_for(|state| is_complete(state) || state.abort_message.is_some())
                .await?;
            match &state.abort_message {
                Some(message) => Err(message.clone()),
                None => {
                    Ok(state.exchanges[&name].values().filter(|_| is_receiver).cloned().collect())
                }
            }
        }
        Request::IncrementCounter(name) => {
            let mut previous_count = 0;
            state.send_modify(|state| {
                let count = state.counters.entry(name).or_default();
                previous_count = std::mem::replace(count, *count + 1);
            });
            Ok(vec![postcard::to_stdvec(&previous_count)?])
        }
        Request::Abort(message) => {
            state.send_modify(|state| _ = state.abort_message.get_or_insert(message));
            Ok(Vec::new())
        }
    };
    write_message(&mut socket, &reply).await
}

async fn read_message<T: DeserializeOwned>(socket: &mut TcpStream) -> Result<T> {
    let (length, mut bytes) = (socket.read_u32_le().await?, Vec::new());
    ensure!(
        length <= MAX_MESSAGE_BYTES,
        "a message has {length} bytes; the limit is {MAX_MESSAGE_BYTES}"
    );
    socket.take(length.into()).read_to_end(&mut bytes).await?;
    Ok(postcard::from_bytes(&bytes)?)
}

async fn write_message(socket: &mut TcpStream, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    let length = u32::try_from(bytes.len())?.to_le_bytes();
    Ok(socket.write_all(&[&length[..], &bytes].concat()).await?)
}

/// One participant of a group that meets at the server at `address`.
#[derive(Clone, Debug)]
pub struct Barrier {
    pub address: String,
    pub participant: Shard,
}

impl Barrier {
    /// Waits until every participant has reached `name`, and returns their values in order.
    pub async fn exchange_values<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        value: &T,
    ) -> Result<Vec<T>> {
        self.send_value(name, value, true).await
    }

    /// Like [`Self::exchange_values`], but only participant 0 receives the values.
    pub async fn gather_values<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        value: &T,
    ) -> Result<Vec<T>> {
        self.send_value(name, value, self.participant.index == 0).await
    }

    /// Returns the number of earlier calls with `name`, by any participant.
    pub async fn increment_counter(&self, name: &str) -> Result<u64> {
        let call = async {
            let socket = &mut TcpStream::connect(&self.address).await?;
            let counts = call_server(socket, Request::IncrementCounter(name.to_owned())).await;
            counts?.pop().context("the reply has no count")
        };
        call.await.with_context(|| format!("counter `{name}` at {} failed", self.address))
    }

    pub async fn abort(&self, message: String) -> Result<()> {
        call_server::<()>(&mut TcpStream::connect(&self.address).await?, Request::Abort(message))
            .await
            .map(drop)
    }

    async fn send_value<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        value: &T,
        is_receiver: bool,
    ) -> Result<Vec<T>> {
        let (Shard { index, count }, value) = (self.participant, postcard::to_stdvec(value)?);
        let request = Request::Exchange { name: name.to_owned(), index, count, value, is_receiver };
        let call =
            async { call_server(&mut TcpStream::connect(&self.address).await?, request).await };
        call.await.with_context(|| format!("barrier `{name}` at {} failed", self.address))
    }
}

/// The time of another machine, read at about `local_time`.
pub struct ClockSample {
    pub round_trip: Duration,
    pub local_time: Timestamp,
    pub remote_time: Timestamp,
}

pub async fn sample_clock(address: &str) -> Result<ClockSample> {
    let (mut socket, send_time) = (TcpStream::connect(address).await?, get_time());
    let remote_time = call_server(&mut socket, Request::GetTime).await?.pop();
    let round_trip = get_time().saturating_sub(send_time);
    let remote_time = remote_time.context("the reply has no time")?;
    Ok(ClockSample { round_trip, local_time: send_time + round_trip / 2, remote_time })
}

async fn call_server<T: DeserializeOwned>(
    socket: &mut TcpStream,
    request: Request,
) -> Result<Vec<T>> {
    write_message(socket, &request).await?;
    let values = read_message::<Reply>(socket).await?.map_err(|message| anyhow!(message))?;
    values.iter().map(|bytes| Ok(postcard::from_bytes(bytes)?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn participants_receive_all_values_until_one_aborts() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        tokio::spawn(serve_barriers(listener));
        let [first, second] = [0, 1].map(|index| Barrier {
            address: address.clone(),
            participant: Shard { index, count: 2 },
        });
        let values =
            tokio::try_join!(second.exchange_values("a", &8), first.exchange_values("a", &7))?;
        assert_eq!(values, (vec![7, 8], vec![7, 8]));
        let values = tokio::try_join!(first.gather_values("b", &1), second.gather_values("b", &2))?;
        assert_eq!(values, (vec![1, 2], vec![]));

        for (barrier, name, expected) in [(&first, "a", 0), (&second, "a", 1), (&first, "b", 0)] {
            assert_eq!(barrier.increment_counter(name).await?, expected);
        }

        let (outcome, _) =
            tokio::join!(first.exchange_values("c", &()), second.abort("no route".into()));
        assert!(format!("{:#}", outcome.unwrap_err()).contains("no route"));
        Ok(())
    }
}
