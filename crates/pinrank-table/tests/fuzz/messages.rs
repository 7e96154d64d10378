//! The native protocol and the blob protocol.

use futures::executor::block_on;
use pinrank_core::api::parse_json;
use pinrank_core::{BlobHandle, Error, LeaseId, TableId, TokenId};
use pinrank_rpc::blob::{FetchBlobs, FetchReply, encode_frame, read_frame};
use pinrank_rpc::codec::{decode_message, encode_message};
use pinrank_rpc::plan::{LeaseGrant, OpenRead, SignedHandle};
use pinrank_rpc::testing::{encode_connection, get_secret, is_welcome, start_server};
use pinrank_rpc::{Role, Router};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fuzzer::fuzz_decoder;
use crate::requests::{READ_REQUESTS, plan_request};
use crate::samples::create_runtime;

fn create_frame(message: &impl Serialize) -> Vec<u8> {
    block_on(encode_frame(1, message)).unwrap().into()
}

fn create_reads() -> [OpenRead; 4] {
    READ_REQUESTS.map(|json| OpenRead::new(parse_json("request", json.as_bytes()).unwrap()))
}

#[test]
fn fuzz_read_messages() {
    let samples = create_reads().map(|open| encode_message(&open).unwrap());
    fuzz_decoder("read messages", &samples, |input| {
        decode_message(input).is_ok_and(|open: OpenRead| plan_request(open.request).is_ok())
    });
}

/// Each input is all that one connection sends. It is accepted if the handshake succeeds.
#[test]
fn fuzz_connections() {
    let runtime = create_runtime();
    let mut router = Router::new();
    router.add(|_: OpenRead| async { Err(Error::not_found("there is no table")) });
    let server = runtime.block_on(async { start_server(router) });
    let token = get_secret().create_token(Role::Read, TokenId([0; 8]));
    let samples = create_reads().map(|open| block_on(encode_connection(&token, &open)));
    fuzz_decoder("connections", &samples, |input| {
        runtime.block_on(async {
            let mut socket = TcpStream::connect(&server.address).await.unwrap();
            let mut output = Vec::new();
            let exchange = async {
                socket.write_all(input).await?;
                socket.shutdown().await?;
                socket.read_to_end(&mut output).await
            };
            exchange.await.is_ok() && is_welcome(&output).await
        })
    });
}

#[test]
fn fuzz_blob_requests() {
    let (secret, lease) = (get_secret(), LeaseId([1; 16]));
    let handle = BlobHandle { offset: 8, length: 70_000, checksum: 5, ..BlobHandle::EMPTY };
    let request = FetchBlobs {
        grant: LeaseGrant::sign(&secret, TableId([2; 16]), lease, 1000),
        handles: vec![SignedHandle::sign(&secret, lease, handle); 2],
    };
    fuzz_decoder("blob requests", &[create_frame(&request)], |mut input| {
        let Ok((_, FetchBlobs { grant, handles })) = block_on(read_frame(&mut input)) else {
            return false;
        };
        let is_granted = grant.verify(&secret, 0).is_ok();
        assert!(!is_granted || (grant.lease, grant.expiry_ms) == (lease, 1000));
        for signed in handles {
            assert!(signed.verify(&secret, &grant).is_err() || signed.handle == handle);
        }
        true
    });
}

#[test]
fn fuzz_blob_replies() {
    let error = Error::unavailable("the pack is missing");
    let replies: [FetchReply; 2] = [Ok(vec![Ok(()), Err(error.clone())]), Err(error)];
    fuzz_decoder("blob replies", &replies.map(|reply| create_frame(&reply)), |mut input| {
        block_on(read_frame::<FetchReply>(&mut input)).is_ok()
    });
}
