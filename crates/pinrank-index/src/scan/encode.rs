//! The queries of a pass, quantized for its segment.

use super::collector::Collector;
use super::plan::{Member, Pass};
use crate::Kernel;
use crate::codes::{
    NibbleCodes, Precision, Prefilter, PrefixCodes, PrefixQuery, QueryCode, RunCodes,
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
    Prefix(&'a PrefixCodes, Vec<PrefixQuery>),
    Runs(&'a RunCodes, Vec<QueryCode>),
}

pub struct EncodedQueries<'a> {
    pub members: Vec<EncodedMember>,
    pub prefilter: Option<PrefilterQueries<'a>>,
}

impl<'a> EncodedQueries<'a> {
    #[inline(always)]
    pub fn new(kernel: Kernel, pass: &Pass<'a>, collectors: &[Collector]) -> Self {
        let mut members = Vec::with_capacity(pass.count_members());
        let mut prefilter = pass.prefilter.map(|prefilter| match prefilter {
            Prefilter::Nibbles(nibbles) => PrefilterQueries::Nibbles(nibbles, Vec::new()),
            Prefilter::Prefix(prefix) => PrefilterQueries::Prefix(prefix, Vec::new()),
            Prefilter::Runs(runs) => PrefilterQueries::Runs(runs, Vec::new()),
        });
        for (group_index, group) in pass.groups.iter().enumerate() {
            for &member in &group.members {
                let vector = &collectors[member.query_index].query.vector;
                let query = pass.codes.frame.transform_query(vector);
                let row_code = pass.codes.encode_query(kernel, &query, Precision::Full);
                let fine_code = pass.codes.encode_fine_query(kernel, &query);
                members.push(EncodedMember { member, group_index, row_code, fine_code });
                match &mut prefilter {
                    Some(PrefilterQueries::Nibbles(nibbles, codes)) => {
                        codes.push(nibbles.encode_query(kernel, &query));
                    }
                    Some(PrefilterQueries::Prefix(prefix, codes)) => {
                        codes.push(prefix.quantizer.encode_query(kernel, &query));
                    }
                    Some(PrefilterQueries::Runs(_, codes)) => {
                        codes.push(RunCodes::encode_query(kernel, &pass.codes.frame, &query));
                    }
                    None => {}
                }
            }
        }
        Self { members, prefilter }
    }
}
