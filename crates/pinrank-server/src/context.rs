//! What all roles of a node share. It depends on no role, so that every role can depend on it.

use pinrank_catalog::Membership;
use pinrank_core::ClusterId;
use pinrank_rpc::{Authenticator, RpcClient};
use pinrank_table::Tables;

pub(crate) struct NodeContext {
    pub cluster_id: ClusterId,
    pub authenticator: Authenticator,
    pub membership: Membership,
    pub rpc_client: RpcClient,
    pub tables: Tables,
}
