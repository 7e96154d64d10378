//! The queries of a pass, quantized for its segment.

use super::collector::Collector;
use super::plan::{Member, Pass};
use crate::Kernel;
use crate::codes::{
    ClusterCodes, ClusterQueries, NibbleCodes, Precision, Prefilter, QueryCode, RunCodes,
};

/// A member with its query quantized for the row codes.
pub struct EncodedMember {
    pub member: Member,
    pub group_index: usize,
    pub row_code: QueryCode,
    pub fine_code: QueryCode,
}

/// A prefilter, and each member's query quantized for it.
pub enum PrefilterQueries<'a> {
    Nibbles(&'a NibbleCodes, Vec<QueryCode>),
    Clusters(&'a ClusterCodes, ClusterQueries),
    Runs(&'a RunCodes, Vec<QueryCode>),
}

pub struct EncodedQueries<'a> {
    pub members: Vec<EncodedMember>,
    pub prefilter: Option<PrefilterQueries<'a>>,
}

impl<'a> EncodedQueries<'a> {
    #[inline(always)]
    pub fn new(kernel: Kernel, pass: &Pass<'a>, collectors: &[Collector]) -> Self {
        let (frame, mut members, mut queries) = (&pass.codes.frame, Vec::new(), Vec::new());
        for (group_index, group) in pass.groups.iter().enumerate() {
            for &member in &group.members {
                let query = frame.transform_query(&collectors[member.query_index].query.vector);
                let row_code = pass.codes.encode_query(kernel, &query, Precision::Full);
                let fine_code = pass.codes.encode_fine_query(kernel, &query);
                members.push(EncodedMember { member, group_index, row_code, fine_code });
                queries.push(query);
            }
        }
        let mut codes = Vec::new();
        let prefilter = match pass.prefilter {
            Some(Prefilter::Nibbles(nibbles)) => {
                for query in &queries {
                    codes.push(nibbles.encode_query(kernel, query));
                }
                Some(PrefilterQueries::Nibbles(nibbles, codes))
            }
            Some(Prefilter::Runs(runs)) => {
                for query in &queries {
                    codes.push(RunCodes::encode_query(kernel, frame, query));
                }
                Some(PrefilterQueries::Runs(runs, codes))
            }
            Some(Prefilter::Clusters(clusters)) => Some(PrefilterQueries::Clusters(
                clusters,
                ClusterQueries::new(kernel, clusters, &queries),
            )),
            None => None,
        };
        Self { members, prefilter }
    }
}
