//! The fetch service's checks of a request.

use std::io;

use pinrank_core::{BlobHandle, ErrorCode, LeaseId};
use pinrank_rpc::blob::{
    BLOB_SERVICE, FetchBlobs, FetchReply, MAX_FETCH_BLOB_COUNT, encode_frame, read_frame,
};
use pinrank_rpc::plan::{LeaseGrant, SignedHandle};
use pinrank_rpc::testing::{create_client, get_secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::{Cluster, ClusterConfig};
use crate::coordinator::TABLE_ID;

const LEASE: LeaseId = LeaseId([3; 16]);

async fn start_cluster() -> (Cluster, FetchBlobs) {
    let cluster =
        Cluster::start(ClusterConfig { get_lengths: |_| [Some(1024), None], ..Default::default() })
            .await;
    let handle = SignedHandle::sign(&get_secret(), LEASE, cluster.plan.lock().rows[0][0].unwrap());
    let grant = LeaseGrant::sign(&get_secret(), TABLE_ID, LEASE, u64::MAX);
    (cluster, FetchBlobs { grant, handles: vec![handle] })
}

/// Sends `request` and reads its first blob, unless the worker refuses it.
async fn send_request(
    cluster: &Cluster,
    request: &FetchBlobs,
) -> io::Result<Result<(), ErrorCode>> {
    let mut stream =
        create_client().open_stream(&cluster.workers[0].address, BLOB_SERVICE).await.unwrap();
    stream.write_all(&encode_frame(1, request).await?).await?;
    if let (_, Err(refusal)) = read_frame::<FetchReply>(&mut stream).await? {
        return Ok(Err(refusal.code));
    }
    stream.read_exact(&mut vec![0; request.handles[0].handle.length as usize]).await?;
    Ok(Ok(()))
}

#[tokio::test]
async fn only_signed_ranges_under_a_current_grant_are_served() {
    let (cluster, request) = start_cluster().await;
    let send_changed_request = async |change: fn(&mut FetchBlobs)| {
        let mut request = request.clone();
        change(&mut request);
        send_request(&cluster, &request).await.unwrap()
    };
    let denied = Err(ErrorCode::PermissionDenied);
    assert_eq!(send_changed_request(|_| ()).await, Ok(()));
    assert_eq!(send_changed_request(|request| request.handles[0].handle.offset += 1).await, denied);
    assert_eq!(send_changed_request(|request| request.grant.expiry_ms -= 1).await, denied);
    let use_other_lease = |request: &mut FetchBlobs| {
        request.grant = LeaseGrant::sign(&get_secret(), TABLE_ID, LeaseId([4; 16]), u64::MAX);
    };
    assert_eq!(send_changed_request(use_other_lease).await, denied);
    let repeat_handle = |request: &mut FetchBlobs| {
        request.handles = request.handles.repeat(MAX_FETCH_BLOB_COUNT + 1)
    };
    assert_eq!(send_changed_request(repeat_handle).await, Err(ErrorCode::InvalidArgument));

    tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    let expire_grant = |request: &mut FetchBlobs| {
        request.grant = LeaseGrant::sign(&get_secret(), TABLE_ID, LEASE, 0)
    };
    assert_eq!(send_changed_request(expire_grant).await, Err(ErrorCode::Unavailable));
}

#[tokio::test]
async fn pack_that_is_too_short_closes_the_connection() {
    let (cluster, mut request) = start_cluster().await;
    let handle = BlobHandle { length: 1 << 20, ..request.handles[0].handle };
    request.handles[0] = SignedHandle::sign(&get_secret(), LEASE, handle);
    assert_eq!(
        send_request(&cluster, &request).await.unwrap_err().kind(),
        io::ErrorKind::UnexpectedEof
    );
}
